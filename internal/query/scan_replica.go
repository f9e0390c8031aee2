package query

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment"
)

const (
	// A scan reads its first serialBlockCount blocks alone, which fills a dense page. It shares the blocks up to
	// maxParallelBlockCount with idle cores. Beyond that it is a long scan, and keeps to one core.
	serialBlockCount      = 2
	maxParallelBlockCount = 256
	// minStepBlockCount and minStepSourceCount keep a step longer than the wake-up of a thread.
	minStepBlockCount  = 2
	minStepSourceCount = 4
)

func (r *replica) handleScan(ctx context.Context, request *scanRequest) (*scanResponse, error) {
	if request.IsRefusable && r.store.Pool.IsCongested() {
		return nil, failure.Errorf(failure.Overloaded, "node %d, which serves the query's groups, has too many scans waiting", r.store.Self.Node)
	}
	selected, deadline := &request.Selection, time.Now().Add(request.Budget)
	expression, err := r.filters.parse(selected.Filter)
	if err != nil {
		return nil, err
	}
	r.indexes.recordScan(selected.Sources, expression)
	s, err := r.startSession(ctx, selected.Class, selected.Sources)
	if err != nil {
		return nil, err
	}
	defer s.close()
	s.isParallel = request.Options.IsParallel
	scan := &scanJob{s, s.openAll(ctx), deadline, segment.ScanRequest{
		Filter: expression, Snapshot: &selected.Snapshot, Range: selected.Range, Descending: request.Descending, Limit: request.Limit,
	}}
	if !s.isParallel { // The query is dense, so one scan fills the buffer.
		scan.request.Buffer = make([]segment.Match, request.Limit)
	}
	run := scan.runByRange
	if segment.IsLookup(expression) {
		run = scan.runBySource
	}
	for ctx.Err() == nil {
		result, err := run(ctx)
		if failed, ok := errors.AsType[*segment.SourceError](err); ok {
			s.recordFailure(failed.Index, failed.Err)
			scan.own.sources[failed.Index] = nil
			continue
		}
		var rows rowList
		if rowCount := min(len(result.Matches), request.RowCount); rowCount > 0 && len(result.Matches) >= request.MinMatchCount {
			rows = s.renderMatches(ctx, scan.own, result.Matches[:rowCount], request.Options)
		}
		return &scanResponse{result.Matches, result.Remaining, result.Stats, s.failures, s.task.IsStarved(), rows}, err
	}
	return nil, ctx.Err()
}

// scanJob is the scan of one request. The source indexes in its results and errors are those of the request.
type scanJob struct {
	*session
	own      *worker
	deadline time.Time
	request  segment.ScanRequest
}

// scanStep is the scan of a range in every stride-th source from first on.
type scanStep struct {
	keys          row.Range
	first, stride int
}

// runBySource divides the sources among the idle cores. It suits a filter that rules out nearly all blocks.
func (j *scanJob) runBySource(ctx context.Context) (segment.ScanResult, error) {
	steps := make([]scanStep, max(1, min(j.countSteps(), len(j.names)/minStepSourceCount)))
	for index := range steps {
		steps[index] = scanStep{j.request.Range, index, len(steps)}
	}
	var result segment.ScanResult
	err := j.addSteps(ctx, &result, steps)
	return result, err
}

// runByRange scans in waves, each as long as the density of the matches so far predicts, and divides each wave's
// blocks among the idle cores.
func (j *scanJob) runByRange(ctx context.Context) (segment.ScanResult, error) {
	result, descending := segment.ScanResult{Remaining: j.request.Range}, j.request.Descending
	var bounds []row.Key
	if j.countIdleCores() > 0 {
		bounds = segment.ListBlockBounds(j.own.sources, j.request.Range, descending, maxParallelBlockCount)
	}
	// isLast is set if bounds lists every block of the range, so that the last wave can extend to its end.
	isLast := len(bounds) < maxParallelBlockCount
	for passedCount, waveCount := 0, serialBlockCount; ; {
		waveCount = min(waveCount, len(bounds)-passedCount)
		steps, rest := make([]scanStep, max(1, min(j.countSteps(), waveCount/minStepBlockCount))), result.Remaining
		for index := range steps {
			keys := rest
			if end := passedCount + (index+1)*waveCount/len(steps); end < len(bounds) || waveCount > 0 && !isLast {
				keys = stopAt(rest, bounds[end-1], descending)
			}
			steps[index], rest = scanStep{keys, 0, 1}, skipRange(rest, keys, descending)
		}
		err := j.addSteps(ctx, &result, steps)
		if err != nil || rest.IsEmpty() || result.Remaining != rest || len(result.Matches) >= j.request.Limit {
			return result, err
		}
		passedCount += waveCount
		waveCount = 1 + int(float64(passedCount)*min(roundGrowth, estimateGrowth(len(result.Matches), j.request.Limit-len(result.Matches))))
	}
}

// countSteps returns two steps for each core that could take part, which evens out their loads.
func (j *scanJob) countSteps() int {
	if idleCount := j.countIdleCores(); idleCount > 0 {
		return 2 * (idleCount + 1)
	}
	return 1
}

// addSteps runs steps, which start where result ends and are in scan order, and extends result as far as they leave
// no gap.
func (j *scanJob) addSteps(ctx context.Context, result *segment.ScanResult, steps []scanStep) error {
	descending, missingCount := j.request.Descending, j.request.Limit-len(result.Matches)
	results, errs := make([]segment.ScanResult, len(steps)), make([]error, len(steps))
	for index, step := range steps {
		results[index].Remaining = step.keys
	}
	var foundCount atomic.Int64
	j.runSteps(ctx, j.own, j.countIdleCores(), len(steps), func(w *worker, index int) bool {
		results[index], errs[index] = j.runStep(ctx, w, steps[index], missingCount)
		isFinal := foundCount.Add(int64(len(results[index].Matches))) >= int64(missingCount) || !results[index].Remaining.IsEmpty()
		return !isFinal || steps[index].stride > 1 // Other sources can have earlier matches.
	})
	if err := errors.Join(errs...); err != nil {
		return err
	}
	scanned := stopAt(j.request.Range, getEnd(steps[len(steps)-1].keys, descending), descending)
	for _, stepResult := range results {
		scanned = excludeRemaining(scanned, stepResult.Remaining, descending)
		if result.Add(stepResult.Stats); result.Matches == nil {
			result.Matches = stepResult.Matches
		} else {
			result.Matches = append(result.Matches, stepResult.Matches...)
		}
	}
	if result.Remaining = skipRange(j.request.Range, scanned, descending); len(steps) > 1 {
		result.Matches = slices.DeleteFunc(result.Matches, func(match segment.Match) bool { return !scanned.Contains(match.Key) })
		slices.SortFunc(result.Matches, func(a, b segment.Match) int {
			if descending {
				return b.Key.Compare(a.Key)
			}
			return a.Key.Compare(b.Key)
		})
	}
	return nil
}

func (j *scanJob) runStep(ctx context.Context, w *worker, step scanStep, limit int) (segment.ScanResult, error) {
	var sources []segment.Source
	var indexes []int
	for index := step.first; index < len(w.sources); index += step.stride {
		if w.sources[index] != nil {
			sources, indexes = append(sources, w.sources[index]), append(indexes, index)
		}
	}
	request := j.request
	request.Range, request.Limit, request.Yield = step.keys, limit, w.task.Yield
	// A scan that waited past its deadline still does enough work to be worth the round.
	request.ShouldStop = func() bool { return ctx.Err() != nil || w.task.HasRunLong() && time.Now().After(j.deadline) }
	result, err := segment.Scan(sources, request)
	if failed, ok := errors.AsType[*segment.SourceError](err); ok {
		failed.Index = indexes[failed.Index]
	}
	for index := range result.Matches {
		result.Matches[index].Source = indexes[result.Matches[index].Source]
	}
	return result, err
}

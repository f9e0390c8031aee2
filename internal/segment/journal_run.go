package segment

import (
	"bytes"
	"iter"
	"math"
	"sync"
	"sync/atomic"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/pacing"
)

// journalRun holds consecutive batches of a shard. It sorts and indexes them into a part when a scan first reaches
// its time bounds, which the batch headers give.
type journalRun struct {
	shard row.ShardID
	// start and end bound the batch offsets.
	start, end uint32
	summary    row.Summary
	// weight counts the rows, and large rows more than once.
	weight  int
	content atomic.Pointer[runContent]

	buildMutex sync.Mutex
	// resumeBuild runs the build in progress, if there is one, up to its next yield.
	resumeBuild func() (struct{}, bool)
}

// runContent has the encoded batches of a run until it is final and built, and its part once it is built.
type runContent struct {
	batches   [][]byte
	batchSize int64
	part      *Part
	buildErr  error
}

func (r *journalRun) isFinal() bool { return r.weight >= finalRunWeight }

func newJournalRun(shard row.ShardID, start uint32) *journalRun {
	run := &journalRun{shard: shard, start: start, end: start}
	run.content.Store(new(runContent))
	return run
}

// addBatch copies the next batch into a run that is not yet published.
func (r *journalRun) addBatch(header row.BatchHeader, batch []byte) {
	r.summary.Add(header.Summarize(row.Position{Shard: r.shard, Offset: r.end}))
	r.end, r.weight = r.end+1, r.weight+int(max(1, header.RowCount, header.DecodedSize/bytesPerWeight))
	content := r.content.Load()
	content.batches, content.batchSize = append(content.batches, bytes.Clone(batch)), content.batchSize+int64(len(batch))
}

// mergeRuns returns an unbuilt run with the batches of consecutive runs, which still have theirs.
func mergeRuns(runs []*journalRun) *journalRun {
	merged := newJournalRun(runs[0].shard, runs[0].start)
	content := merged.content.Load()
	for _, run := range runs {
		merged.end, merged.weight = run.end, merged.weight+run.weight
		merged.summary.Add(run.summary)
		source := run.content.Load()
		content.batches, content.batchSize = append(content.batches, source.batches...), content.batchSize+source.batchSize
	}
	return merged
}

// loadPart returns the run's part. The build is a coroutine that any caller resumes, so concurrent callers share it
// and none waits for one that has yielded.
func (r *journalRun) loadPart(cache *Cache, pacer *pacing.Pacer) (*Part, error) {
	for {
		if content := r.content.Load(); content.isBuilt() {
			return content.part, content.buildErr
		}
		r.advanceBuild(cache)
		pacer.YieldNow()
	}
}

func (c *runContent) isBuilt() bool { return c.part != nil || c.buildErr != nil }

func (r *journalRun) advanceBuild(cache *Cache) {
	r.buildMutex.Lock()
	defer r.buildMutex.Unlock()
	if r.resumeBuild == nil {
		// Callers resume the coroutine until it returns, so it needs no stop function.
		r.resumeBuild, _ = iter.Pull(func(suspend func(struct{}) bool) {
			content := *r.content.Load()
			if content.part, content.buildErr = r.buildPart(content.batches, cache, func() { suspend(struct{}{}) }); r.isFinal() {
				content.batches, content.batchSize = nil, 0
			}
			r.content.Store(&content)
		})
	}
	r.resumeBuild()
}

func (r *journalRun) buildPart(batches [][]byte, cache *Cache, yield func()) (part *Part, err error) {
	if !r.isFinal() {
		// The run will soon be merged. A private cache is freed with it, and evicts nothing useful.
		cache = NewCache(math.MaxInt64)
	}
	// A run is always one part. It exceeds finalRunWeight by less than one request, which bounds its size.
	builder := NewBuilder(BuilderOptions{
		geometry: &geometry{blockRows: 1024, blockSize: 256 << 10, dictionarySize: 1 << 20, isFast: true},
		Yield:    yield,
		Emit: func(file []byte, info catalog.PartInfo) (err error) {
			part, err = OpenPart(bytes.NewReader(file), info, cache)
			return err
		},
	})
	builder.options.MaxPartSize = math.MaxInt
	for index, batch := range batches {
		if err := builder.AddBatch(row.Position{Shard: r.shard, Offset: r.start + uint32(index)}, batch); err != nil {
			return nil, err
		}
	}
	if err := builder.Finish(); err != nil {
		return nil, err
	}
	if part == nil || part.info.Summary != r.summary {
		return nil, newCorruptError("shard %d: the rows at offsets %d to %d contradict their batch headers", r.shard, r.start, r.end-1)
	}
	return part, nil
}

func (r *journalRun) getMemorySize() int64 {
	content := r.content.Load()
	size := 256 + content.batchSize + 24*int64(len(content.batches))
	if content.part != nil {
		if size += content.part.info.FileSize; !r.isFinal() {
			size += content.part.cache.GetMemorySize()
		}
	}
	return size
}

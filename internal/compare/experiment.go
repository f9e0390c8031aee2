package compare

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	pageLimit = 1000
	// singleRequestFactor multiplies the repetitions of lines that time one short request.
	singleRequestFactor = 4
	// cpuResolution is the tick of process_cpu_seconds_total, in seconds.
	cpuResolution = 0.01
)

// experiment is a kind of query. It yields one line of the report for each of its units.
type experiment struct {
	family, name string
	units        []string
	repetitions  int
	drawQuery    func(repetition int) query
	// measure returns one value for each unit.
	measure func(context.Context, store, query) ([]float64, answer, error)
}

func (r *runner) listExperiments() []experiment {
	data, few, many := r.data, r.options.Repetitions, singleRequestFactor*r.options.Repetitions
	latency, latencyAndCPU := []string{unitLatency}, []string{unitLatency, unitCPU}
	newPagingExperiment := func(name string, isDescending, isWindowed bool) experiment {
		return experiment{"next", name, latency, few, func(int) query {
			q := data.drawServiceQuery(isDescending)
			q.isWindowed = isWindowed
			return q
		}, r.measureNextPages}
	}
	experiments := []experiment{
		{"newest", "newest", latency, many, func(int) query { return data.drawServiceQuery(true) }, measureFirstPage},
		{"newest", "newest+word", latency, many, func(repetition int) query {
			q := data.drawServiceQuery(true)
			q.word = words[repetition%len(words)]
			return q
		}, measureFirstPage},
		newPagingExperiment("next desc", true, false),
		newPagingExperiment("next asc", false, false),
	}
	if len(r.stores) > 1 {
		experiments = append(experiments, newPagingExperiment("next desc/w", true, true), newPagingExperiment("next asc/w", false, true))
	}
	return append(experiments,
		experiment{"trace", "trace ID", latency, many, func(int) query { return data.drawTraceQuery() }, measureFirstPage},
		experiment{"count", "substring", latencyAndCPU, few, func(repetition int) query {
			q := data.drawFullQuery()
			q.substring = substrings[repetition%len(substrings)]
			return q
		}, measureCount},
		experiment{"count", "regex", latencyAndCPU, few, func(repetition int) query {
			q := data.drawFullQuery()
			q.regex = regexes[repetition%len(regexes)]
			return q
		}, measureCount},
		experiment{"export", "export", []string{unitRowsPerCPU}, few, func(int) query { return data.drawFullQuery() }, r.measureExport},
	)
}

// runExperiment adds the lines of e to the report. After a failure or a wrong answer they have no figures.
func (r *runner) runExperiment(ctx context.Context, e experiment) {
	lines := make([]*Line, len(e.units))
	for index, unit := range e.units {
		lines[index] = &Line{Name: e.name, Unit: unit}
	}
	r.report.Lines = append(r.report.Lines, lines...)
	for repetition := range e.repetitions {
		if err := r.runRepetition(ctx, e, repetition, lines); err != nil {
			r.report.Errors = append(r.report.Errors, fmt.Sprintf("%s: %v", e.name, err))
			for _, line := range lines {
				*line = Line{Name: line.Name, Unit: line.Unit}
			}
			return
		}
	}
}

func (r *runner) runRepetition(ctx context.Context, e experiment, repetition int, lines []*Line) error {
	q := e.drawQuery(repetition)
	answers := make([]answer, len(r.stores))
	for turn := range r.stores {
		index := (turn + repetition) % len(r.stores) // The stores take turns to go first.
		s := r.stores[index]
		values, result, err := e.measure(ctx, s, q)
		if err != nil {
			return fmt.Errorf("%s: query %#q: %w", s.getName(), s.describeQuery(q), err)
		}
		answers[index] = result
		for unit, value := range values {
			series := lines[unit].addSample(index, value)
			series.Filters, series.RowCounts = append(series.Filters, s.describeQuery(q)), append(series.RowCounts, result.rowCount)
		}
	}
	if last := len(answers) - 1; answers[0] != answers[last] {
		return fmt.Errorf("answers to %#q differ: tollway has %v, peer has %v", r.stores[last].describeQuery(q), answers[0], answers[last])
	}
	return nil
}

func measureFirstPage(ctx context.Context, s store, q query) ([]float64, answer, error) {
	keys, elapsed, err := s.newPager(q)(ctx)
	if err != nil {
		return nil, answer{}, err
	}
	if q.traceID != "" && len(keys) == 0 {
		return nil, answer{}, errors.New("no row has the trace ID of an appended row")
	}
	result, err := summarizePages(keys, q.isDescending, len(keys) < pageLimit)
	return []float64{getMilliseconds(elapsed)}, result, err
}

// measureNextPages returns the mean latency of the pages after the first.
func (r *runner) measureNextPages(ctx context.Context, s store, q query) ([]float64, answer, error) {
	readPage := s.newPager(q)
	var keys []rowKey
	var total time.Duration
	pageCount := 0
	for ; pageCount <= r.options.PageCount && len(keys) == pageCount*pageLimit; pageCount++ {
		page, elapsed, err := readPage(ctx)
		if err != nil {
			return nil, answer{}, err
		}
		if keys = append(keys, page...); pageCount > 0 {
			total += elapsed
		}
	}
	if pageCount < 2 {
		return nil, answer{}, fmt.Errorf("%d rows match; expected a full first page, so increase --rows", len(keys))
	}
	result, err := summarizePages(keys, q.isDescending, len(keys) < pageCount*pageLimit)
	return []float64{getMilliseconds(total) / float64(pageCount-1)}, result, err
}

func measureCount(ctx context.Context, s store, q query) ([]float64, answer, error) {
	var result answer
	elapsed, cpuSeconds, err := measureCost(ctx, s, func() (err error) {
		result.rowCount, err = s.countRows(ctx, q)
		return err
	})
	return []float64{getMilliseconds(elapsed), 1000 * max(cpuSeconds, cpuResolution)}, result, err
}

func (r *runner) measureExport(ctx context.Context, s store, q query) ([]float64, answer, error) {
	var result answer
	_, cpuSeconds, err := measureCost(ctx, s, func() error { return s.exportRows(ctx, q, result.addRow) })
	if expected := r.data.summarizeRows(); err == nil && result != expected {
		err = fmt.Errorf("exported %v; expected %v", result, expected)
	}
	return []float64{getRowsPerCPU(r.data.rowCount, cpuSeconds)}, result, err
}

func measureCost(ctx context.Context, s store, operation func() error) (elapsed time.Duration, cpuSeconds float64, err error) {
	before, err := s.readUsage(ctx)
	if err != nil {
		return 0, 0, err
	}
	start := time.Now()
	if err := operation(); err != nil {
		return 0, 0, err
	}
	elapsed = time.Since(start)
	after, err := s.readUsage(ctx)
	return elapsed, after.cpuSeconds - before.cpuSeconds, err
}

func getMilliseconds(duration time.Duration) float64 { return 1000 * duration.Seconds() }

func getRowsPerCPU(rowCount int, cpuSeconds float64) float64 {
	return float64(rowCount) / max(cpuSeconds, cpuResolution)
}

package segment

import (
	"math"
	"slices"
	"sort"
)

// lateRun is a copy of the oldest rows of a section, and serves them instead of its runs. Without it, a few late rows in
// each run would make a scan of any earlier time decode the whole journal. It takes at most one in runsPerSection of the
// rows, so it is no larger than a run.
type lateRun struct {
	// run has one synthetic batch, which stays in memory. It is nil if the runs have no late rows.
	run *journalRun
	// endTime is above the time of every row in run, and not above that of any other row of the runs.
	endTime int64
}

// getLateRun returns the lateRun that covers the run with that index. Until it is built, the result serves no row.
func (p *journalPrefix) getLateRun(runIndex int) lateRun {
	if late := p.runs[runIndex-runIndex%runsPerSection].late.Load(); late != nil {
		return *late
	}
	return lateRun{endTime: math.MinInt64}
}

// buildLateRun sets the lateRun of runs, which must be final, on the first of them.
func (l *journalLoader) buildLateRun(runs []*journalRun) error {
	readers := make([]runReader, len(runs))
	extent := runExtent{start: runs[0].start, end: runs[len(runs)-1].end, minTime: math.MaxInt64, weight: finalRunWeight}
	maxTime, rowCount := int64(math.MinInt64), 0
	for index, run := range runs {
		order, err := l.loadOrder(run)
		if err != nil {
			return err
		}
		readers[index] = runReader{loader: l, run: run, order: order}
		extent.minTime, maxTime, rowCount = min(extent.minTime, run.minTime), max(maxTime, run.maxTime), rowCount+int(run.rowCount)
	}
	endTime := findEndTime(readers, rowCount/runsPerSection)
	if uint64(endTime-extent.minTime) <= uint64(maxTime-endTime) {
		runs[0].late.Store(&lateRun{endTime: math.MinInt64}) // The oldest rows do not even double the time span.
		return nil
	}
	rows, err := copyRowsBefore(readers, endTime)
	if err != nil {
		return err
	}
	batch := new(journalBatch)
	batch.rows.Store(rows)
	extent.maxTime, extent.rowCount = endTime-1, uint32(len(rows.rows))
	extent.slices = []batchSlice{{batch, 0, extent.rowCount}}
	runs[0].late.Store(&lateRun{&journalRun{runExtent: extent}, endTime})
	return nil
}

// findEndTime returns the greatest time of a row that at most maxCount rows precede.
func findEndTime(readers []runReader, maxCount int) int64 {
	endTime := int64(math.MinInt64)
	for _, candidates := range readers {
		times := candidates.order.block.times
		count := sort.Search(len(times), func(index int) bool {
			earlierCount := 0
			for _, reader := range readers {
				earlierCount += reader.countRowsBefore(times[index])
			}
			return earlierCount > maxCount
		})
		if count > 0 {
			endTime = max(endTime, times[count-1])
		}
	}
	return endTime
}

func (r *runReader) countRowsBefore(time int64) int {
	count, _ := slices.BinarySearch(r.order.block.times, time)
	return count
}

func copyRowsBefore(readers []runReader, endTime int64) (*batchRows, error) {
	var set definitionSet
	var codes translator
	copied := new(batchRows)
	for _, reader := range readers {
		order := reader.order
		codes.reset(&order.dictionary.definitions, &set)
		for index, reference := range order.references[:reader.countRowsBefore(endTime)] {
			values, err := reader.loadValues(reference)
			if err != nil {
				return nil, err
			}
			copied.data = append(copied.data, values...)
			copied.rows = append(copied.rows, batchRow{
				order.block.times[index], order.block.indexes[index], codes.translateOrigin(uint32(order.block.originCodes[index])),
				codes.translateShape(uint32(reference.shapeCode)), uint32(len(copied.data)),
			})
			reader.loader.pacer.AddWork(50 + len(values)/4)
		}
	}
	copied.definitions, copied.definitionsSize = set.definitions, set.size
	return copied, nil
}

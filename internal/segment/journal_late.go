package segment

import (
	"math"
	"slices"

	"github.com/tovana/tollway/internal/row"
)

const (
	// timeSampleCount is the number of rows from which the time span of a section is estimated.
	timeSampleCount = 512
	expectedRowSize = 384
	// maxLateBodySize bounds the values of a late run, which no cache evicts.
	maxLateBodySize = 32 << 20
)

// separateLateRows copies the rows that are far older than the rest of a full section to its late run, and returns the
// new section. Otherwise a few late rows in each batch would make a scan of any earlier time open the whole journal.
func (l *journalLoader) separateLateRows(sectionIndex int) (*journalSection, error) {
	section := l.sections[sectionIndex]
	var groups []rowGroup
	for _, run := range section.runs {
		for _, slice := range run.slices {
			order, err := l.loadOrder(slice.batch)
			if err != nil {
				return nil, err
			}
			groups = append(groups, rowGroup{&order.definitions, order.rows[slice.startRow:slice.endRow]})
		}
	}
	endTime, lateCount, size := findLateEndTime(groups, section.extent.rowCount), 0, 0
	for _, group := range groups {
		lateRows, _ := splitRows(group.rows, endTime)
		lateCount += len(lateRows)
	}
	if section.isWarm = true; 0 < lateCount && lateCount <= maxRunRows {
		separated := section
		separated.lateEndTime = endTime
		var err error
		if size, err = l.buildLateRun(&separated, groups, lateCount); err != nil {
			return nil, err
		} else if size > 0 {
			section = separated
		}
	}
	x := l.index
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if !x.sections[sectionIndex].isWarm {
		x.sections = slices.Clone(x.sections)
		x.sections[sectionIndex] = section
		x.derivedSize.Add(int64(size))
	}
	return &x.sections[sectionIndex], nil
}

// findLateEndTime returns the time before which rows are late: a quarter of the span of the middle nine tenths of the
// rows before the start of that span. Fewer rows than fit in a run precede it.
func findLateEndTime(groups []rowGroup, rowCount int) int64 {
	times, rowIndex := make([]int64, 0, timeSampleCount), 0
	for _, group := range groups {
		for ; rowIndex < len(group.rows); rowIndex += rowCount/timeSampleCount + len(times)%3 { // A constant step could be the size of every batch.
			times = append(times, group.rows[rowIndex].time)
		}
		rowIndex -= len(group.rows)
	}
	slices.Sort(times)
	low, high := times[len(times)/20], times[len(times)-1-len(times)/20]
	margin := int64(uint64(high-low) / 4)
	return max(low, math.MinInt64+margin) - margin
}

// buildLateRun moves the late rows of groups, which parallels the slices of section, to its late run. It returns the memory
// size of that, or 0 if they are too large, and section is then invalid.
func (l *journalLoader) buildLateRun(section *journalSection, groups []rowGroup, lateCount int) (size int, err error) {
	body := make([]byte, 0, lateCount*expectedRowSize)
	var lateExtent journalExtent
	rows, rest := make([]batchRow, 0, lateCount), groups
	section.runs, section.extent = slices.Clone(section.runs), journalExtent{}
	for runIndex := range section.runs {
		run := &section.runs[runIndex]
		run.slices, run.journalExtent = slices.Clone(run.slices), journalExtent{}
		for sliceIndex := range run.slices {
			slice, group, firstRow := &run.slices[sliceIndex], &rest[sliceIndex], len(rows)
			lateRows, otherRows := splitRows(group.rows, section.lateEndTime)
			lateExtent.addExtent(slice.getExtent(lateRows))
			slice.journalExtent, rows = slice.getExtent(otherRows), append(rows, lateRows...)
			group.rows = rows[firstRow:]
			if body, err = l.moveValues(body, slice.batch, group.rows); err != nil || len(body) > maxLateBodySize {
				return 0, err
			}
			run.addExtent(slice.journalExtent)
		}
		rest = rest[len(run.slices):]
		section.extent.addExtent(run.journalExtent)
	}
	batch := new(journalBatch)
	order, size := l.index.definitions.newOrder(rows, groups...)
	batch.order.Store(order)
	batch.body.Store(new(slices.Clone(body)))
	section.last.addSlice(batch, lateExtent, 0)
	return size + len(body), nil
}

// splitRows divides sorted rows into those before time and the others.
func splitRows(rows []batchRow, time int64) (before, others []batchRow) {
	count := 0
	for count < len(rows) && rows[count].time < time {
		count++
	}
	return rows[:count], rows[count:]
}

// getExtent returns the exact extent of consecutive rows of the slice.
func (s *batchSlice) getExtent(rows []batchRow) journalExtent {
	if len(rows) == 0 {
		return journalExtent{}
	}
	return journalExtent{rows[0].time, rows[len(rows)-1].time, s.start, s.end, len(rows)}
}

// moveValues appends the values of rows, which are copies of some of batch, to lateBody, and updates their offsets.
func (l *journalLoader) moveValues(lateBody []byte, batch *journalBatch, rows []batchRow) ([]byte, error) {
	for index := range rows {
		body, err := l.loadBody(batch)
		if err != nil {
			return nil, err
		}
		values := rows[index].getValues(body)
		rows[index].valuesOffset, lateBody = uint32(len(lateBody)), row.AppendBytes(lateBody, values)
		l.pacer.AddWork(300 + len(values)/4)
	}
	return lateBody, nil
}

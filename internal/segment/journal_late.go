package segment

import (
	"math"
	"slices"

	"github.com/tovana/tollway/internal/row"
)

// timeSampleCount is the number of rows from which the time span of a section is estimated.
const timeSampleCount = 512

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
	for index, group := range groups {
		if count := slices.IndexFunc(group.rows, func(r batchRow) bool { return r.time >= endTime }); count >= 0 {
			groups[index].rows = group.rows[:count]
		}
		lateCount += len(groups[index].rows)
	}
	if section.isWarm = true; 0 < lateCount && lateCount <= maxRunRows {
		var err error
		if size, err = l.buildLateRun(&section, groups, lateCount); err != nil {
			return nil, err
		}
		section.lateEndTime = endTime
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

// buildLateRun moves the rows of groups, which parallels the slices of section, to its late run. It returns the memory
// size of that.
func (l *journalLoader) buildLateRun(section *journalSection, groups []rowGroup, lateCount int) (size int, err error) {
	var body []byte
	var lateExtent journalExtent
	rows, rest := make([]batchRow, 0, lateCount), groups
	section.runs, section.extent = slices.Clone(section.runs), journalExtent{}
	for runIndex := range section.runs {
		run := &section.runs[runIndex]
		run.slices, run.journalExtent = slices.Clone(run.slices), journalExtent{}
		for sliceIndex := range run.slices {
			slice, group := &run.slices[sliceIndex], &rest[sliceIndex]
			if late := group.rows; len(late) > 0 {
				rows = append(rows, late...)
				group.rows = rows[len(rows)-len(late):]
				lateExtent.addExtent(journalExtent{late[0].time, late[len(late)-1].time, slice.start, slice.end, len(late)})
				if body, err = l.moveLateRows(body, slice, group.rows); err != nil {
					return 0, err
				}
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

// moveLateRows excludes rows, which are copies of its first ones, from slice, and moves their values to the end of lateBody.
func (l *journalLoader) moveLateRows(lateBody []byte, slice *batchSlice, rows []batchRow) ([]byte, error) {
	order, err := l.loadOrder(slice.batch)
	if err != nil {
		return nil, err
	}
	if slice.rowCount -= len(rows); slice.rowCount > 0 {
		slice.minTime = order.rows[slice.startRow+len(rows)].time
	}
	body, err := l.loadBody(slice.batch)
	for index := 0; index < len(rows) && err == nil; index++ {
		values := rows[index].getValues(body)
		rows[index].valuesOffset, lateBody = uint32(len(lateBody)), row.AppendBytes(lateBody, values)
		l.pacer.AddWork(300 + len(values)/4)
	}
	return lateBody, err
}

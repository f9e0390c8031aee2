package segment

import (
	"math/bits"
	"sort"
	"sync"

	"github.com/tovana/tollway/internal/row"
)

// maxAdvanceSteps bounds the steps of a journalScan between two tests of ScanRequest.ShouldStop.
const maxAdvanceSteps = 32

// journalScan yields the matches of a prefix in scan order. It merges sections, runs and batches by their bounds, and
// opens each only when the merge reaches it.
type journalScan struct {
	*scanner
	cursor    *cursor
	loader    journalLoader
	evaluator journalEvaluator
	heap      nodeHeap
	// The batches at the offsets [start, end) are visible.
	start, end uint32
}

var journalScanPool = sync.Pool{New: func() any { return new(journalScan) }}

func (p *journalPrefix) addCursors(s *scanner, sourceIndex int) {
	j := journalScanPool.Get().(*journalScan)
	j.scanner, j.loader, j.heap.isDescending, j.end = s, journalLoader{journalPrefix: p, pacer: &s.pacer}, s.Descending, p.length
	if s.Snapshot != nil {
		j.start = p.findOffset(0, s.Snapshot.IsInBase)
		j.end = p.findOffset(j.start, s.Snapshot.Contains)
	}
	for sectionIndex := range len(p.sections) + 1 {
		section := p.getSection(sectionIndex)
		if j.isRelevant(&section.extent) {
			j.heap.push(&section.extent, runLocation{sectionIndex: sectionIndex})
		}
		if j.isRelevant(&section.last.journalExtent) {
			j.heap.push(&section.last.journalExtent, runLocation{section, sectionIndex, len(section.runs)})
		}
	}
	j.cursor = &cursor{bound: s.getStartBound(), sourceIndex: sourceIndex, journal: j}
	if j.updateCursor(); !j.cursor.isExhausted {
		s.cursors = append(s.cursors, j.cursor)
	}
	s.journals = append(s.journals, j)
}

// findOffset returns the first offset, from start on, for which isPassed is false.
func (p *journalPrefix) findOffset(start uint32, isPassed func(row.Position) bool) uint32 {
	return start + uint32(sort.Search(int(p.length-start), func(index int) bool {
		return !isPassed(row.Position{Shard: p.index.shard, Offset: start + uint32(index)})
	}))
}

// releaseJournals returns the memory of the scans of journals to their pools.
func (s *scanner) releaseJournals() {
	for _, j := range s.journals {
		j.evaluator.release()
		clear(j.heap.nodes)
		*j = journalScan{heap: nodeHeap{entries: j.heap.entries[:0], nodes: j.heap.nodes[:0]}}
		journalScanPool.Put(j)
	}
}

func (j *journalScan) isRelevant(extent *journalExtent) bool {
	return extent.rowCount > 0 && extent.start < j.end && j.start < extent.end && j.Range.OverlapsTimes(extent.minTime, extent.maxTime)
}

// updateCursor moves the cursor's bound to the first node.
func (j *journalScan) updateCursor() {
	c := j.cursor
	if c.isExhausted = j.heap.count == 0; c.isExhausted {
		return
	}
	n := j.heap.getFirst()
	if c.hasMatch = n.matches != 0; c.hasMatch {
		rowIndex := j.heap.getMatchRow(n)
		c.bound, c.position = j.getBound(n.order.getKey(rowIndex)), n.order.getOrigin(rowIndex).position
	} else {
		time := j.heap.convertTime(j.heap.entries[0].rank)
		c.raiseBound(j.scanner, time, time)
	}
}

func (j *journalScan) takeMatch() Match {
	n := j.heap.getFirst()
	rowIndex := j.heap.getMatchRow(n)
	match := Match{n.order.getKey(rowIndex), j.cursor.position, j.cursor.sourceIndex}
	n.matches &^= 1 << (rowIndex - n.startRow)
	j.moveSlice(n)
	j.updateCursor()
	return match
}

// advance works until the next match is known, or for a short time.
func (j *journalScan) advance() (err error) {
	if j.evaluator.Expression == nil {
		cache := j.loader.index.results
		if j.filterKey == "" {
			cache = nil
		}
		j.evaluator = newJournalEvaluator(j.Filter, &j.loader, cache, false)
	}
	bytesRead := j.loader.bytesRead
	for step := 0; step < maxAdvanceSteps && err == nil && j.loader.bytesRead == bytesRead && j.heap.count > 0 && j.heap.getFirst().matches == 0; step++ {
		switch n := j.heap.getFirst(); {
		case n.section == nil:
			j.openSection(n.sectionIndex)
		case n.slice == nil:
			err = j.openRun(n.runLocation)
		case n.order == nil:
			err = j.openSlice(n)
		default:
			err = j.evaluateZone(n)
		}
		j.pacer.AddWork(200)
	}
	j.stats.BytesRead += j.loader.bytesRead - bytesRead
	j.updateCursor()
	return err
}

// openSection replaces the first node with those of the full runs of a section that can have a match.
func (j *journalScan) openSection(sectionIndex int) {
	j.heap.removeFirst()
	section := j.loader.getSection(sectionIndex)
	for runIndex := range section.runs {
		run, location := &section.runs[runIndex], runLocation{section, sectionIndex, runIndex}
		if !j.isRelevant(&run.journalExtent) {
			continue
		}
		if zones, passedZones := j.findZones(location); zones != 0 {
			j.heap.push(&run.journalExtent, location)
		} else {
			j.countRun(passedZones)
			j.stats.RowsScanned += int64(run.rowCount * bits.OnesCount64(passedZones) / zonesPerRun)
		}
	}
}

// countRun counts a run in which the token filters leave zones. Known results count like the tests that found them,
// since the coordinator plans by the density of matches.
func (j *journalScan) countRun(zones zoneMask) {
	if zones == 0 {
		j.stats.BlocksSkipped++
	} else {
		j.stats.BlocksScanned++
	}
}

// openRun replaces the first node with the slices of a run that can have a match.
func (j *journalScan) openRun(location runLocation) (err error) {
	j.heap.removeFirst()
	run := location.section.getRun(location.runIndex)
	zones, passedZones := j.findZones(location)
	// A filter costs more than a scan of its run, and is not built for a scan that reaches only the run's late rows.
	if zones != 0 && j.Range.High.Time > run.maxTime {
		var hasGrown bool
		if hasGrown, err = j.evaluator.extendFilters(location); hasGrown {
			zones, passedZones = j.findZones(location)
		}
	}
	j.countRun(zones | passedZones)
	for index, rest := 0, zones|passedZones; rest != 0; index++ {
		slice := &run.slices[index]
		if slice.zones&rest != 0 && j.isRelevant(&slice.journalExtent) {
			if j.stats.RowsScanned += int64(slice.countRows(passedZones)); slice.zones&zones != 0 {
				n := j.heap.push(&slice.journalExtent, location)
				n.slice, n.zones = slice, slice.zones&zones
			}
		}
		rest &^= slice.zones
	}
	return err
}

// findZones returns the zones of a run that can have a match, and those that only the results of earlier tests rule out.
func (j *journalScan) findZones(run runLocation) (zones, passedZones zoneMask) {
	byTokens, byResults := j.evaluator.findZones(run, true)
	byTokens &= getBitRange(0, run.section.getRun(run.runIndex).zoneCount)
	return byTokens & byResults, byTokens &^ byResults
}

// openSlice restricts the first node to the rows in the scan's range.
func (j *journalScan) openSlice(n *scanNode) (err error) {
	slice := n.slice
	if n.order, err = j.loader.loadOrder(slice.batch); err != nil {
		return err
	}
	if n.rows = (indexRange{slice.endRow - slice.rowCount, slice.endRow}); slice.minTime <= j.Range.Low.Time {
		n.rows.start = n.order.findRow(n.rows, &j.Range.Low)
	}
	if slice.maxTime >= j.Range.High.Time {
		n.rows.end = n.order.findRow(n.rows, &j.Range.High)
	}
	if n.rows.isEmpty() {
		n.zones = 0
	} else {
		n.zones &= slice.getZones(n.rows)
	}
	if bits.OnesCount64(n.zones) == 1 && n.rows.end-n.rows.start == slice.rowCount { // The zone's own bound would only cost a cache miss.
		return j.evaluateZone(n)
	}
	j.moveSlice(n)
	return nil
}

// evaluateZone finds the visible matches in the next zone of the first node.
func (j *journalScan) evaluateZone(n *scanNode) (err error) {
	n.zone = j.heap.getNextBit(n.zones)
	zone := n.slice.getZoneRows(n.zone)
	n.zones, n.startRow, n.allRows = n.zones&^(1<<n.zone), zone.start, getBitRange(0, zone.end-zone.start)
	rows := getBitRange(n.rows.start-zone.start, n.rows.end-zone.start)
	n.matches, err = j.evaluator.selectRows(&n.journalZone, rows)
	j.stats.RowsScanned, j.matchCount = j.stats.RowsScanned+int64(bits.OnesCount64(rows)), j.matchCount+int64(bits.OnesCount64(n.matches))
	// Only the rows of a late run differ in position.
	for rest := n.matches; rest != 0 && (n.slice.start < j.start || n.slice.end > j.end); rest &= rest - 1 {
		if offset := n.order.getOrigin(zone.start + bits.TrailingZeros64(rest)).position.Offset; offset < j.start || offset >= j.end {
			n.matches &^= rest & -rest
		}
	}
	j.moveSlice(n)
	return err
}

// moveSlice moves the first node, an opened slice, to its next match or zone.
func (j *journalScan) moveSlice(n *scanNode) {
	switch {
	case n.matches != 0:
		j.heap.moveFirst(n.order.rows[j.heap.getMatchRow(n)].time)
	case n.zones != 0:
		zone := n.slice.getZoneRows(j.heap.getNextBit(n.zones))
		j.heap.moveFirst(n.order.rows[indexRange{max(zone.start, n.rows.start), min(zone.end, n.rows.end)}.getNext(j.Descending)].time)
	default:
		j.heap.removeFirst()
	}
}

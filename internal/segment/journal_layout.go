package segment

import (
	"math"
	"math/bits"
)

// The rows of a journal are sorted only within each batch. Up to zoneRows consecutive rows of a batch are a zone, so a
// set of them is one word. zonesPerRun consecutive zones are a run, and runsPerSection runs a section. The layout
// follows from the batch headers, and a new batch changes no zone. See journal/busy-shard.md.
const (
	zoneRows       = 64
	zonesPerRun    = 64
	maxRunRows     = zoneRows * zonesPerRun
	runsPerSection = 16
)

// rowMask has one bit per row of a zone, and zoneMask one per zone of a run.
type (
	rowMask  = uint64
	zoneMask = uint64
)

const allZones = ^zoneMask(0)

// getBitRange returns the word with those of the bits [start, end) that exist.
func getBitRange(start, end int) uint64 {
	return (1<<uint(max(end, 0)) - 1) &^ (1<<uint(max(start, 0)) - 1)
}

// journalExtent bounds some rows of a shard. The zero value has no row.
type journalExtent struct {
	minTime, maxTime int64
	// start and end bound the batch offsets.
	start, end uint32
	rowCount   int
}

func (e *journalExtent) addExtent(other journalExtent) {
	if e.rowCount == 0 {
		*e = other
	} else if other.rowCount > 0 {
		*e = journalExtent{min(e.minTime, other.minTime), max(e.maxTime, other.maxTime), min(e.start, other.start), max(e.end, other.end), e.rowCount + other.rowCount}
	}
}

// batchSlice is the zones of one batch in one run. They hold its sorted rows [startRow, endRow), of which the extent
// covers the last rowCount. The section's late run serves the others.
type batchSlice struct {
	journalExtent
	batch            *journalBatch
	zones            zoneMask
	startRow, endRow int
}

func (s *batchSlice) getZoneRows(zone int) indexRange {
	start := s.startRow + zoneRows*(zone-bits.TrailingZeros64(s.zones))
	return indexRange{start, min(start+zoneRows, s.endRow)}
}

// getZones returns the zones that hold rows, which must not be empty.
func (s *batchSlice) getZones(rows indexRange) zoneMask {
	return getBitRange((rows.start-s.startRow)/zoneRows, (rows.end-1-s.startRow)/zoneRows+1) << bits.TrailingZeros64(s.zones)
}

// countRows returns the number of the slice's rows in zones.
func (s *batchSlice) countRows(zones zoneMask) int {
	lastZone := bits.Len64(s.zones) - 1
	return zoneRows*bits.OnesCount64(zones&s.zones) - int(zones>>lastZone&1)*((s.startRow-s.endRow)&(zoneRows-1))
}

// journalRun is the unit of token filters.
type journalRun struct {
	journalExtent
	slices    []batchSlice
	zoneCount int
}

// addSlice adds as many rows of batch, from startRow on, as fit, and returns the index of the next.
func (r *journalRun) addSlice(batch *journalBatch, extent journalExtent, startRow int) (endRow int) {
	extent.rowCount = min(extent.rowCount-startRow, (zonesPerRun-r.zoneCount)*zoneRows)
	endRow, endZone := startRow+extent.rowCount, r.zoneCount+(extent.rowCount+zoneRows-1)/zoneRows
	r.slices, r.zoneCount = append(r.slices, batchSlice{extent, batch, getBitRange(r.zoneCount, endZone), startRow, endRow}), endZone
	r.addExtent(extent)
	return endRow
}

func (r *journalRun) getLastBatch() *journalBatch { return r.slices[len(r.slices)-1].batch }

// journalSection is the unit of late runs and of the results of predicates. A copy does not change when the journal grows.
type journalSection struct {
	// extent covers runs, which are full.
	extent journalExtent
	runs   []journalRun
	// last is the growing run of the last section. In any other it is the late run, which has all rows before lateEndTime.
	last        journalRun
	lateEndTime int64
	// isWarm is set once the section has a late run, or needs none.
	isWarm  bool
	filters *sectionFilters
}

func newJournalSection() journalSection {
	return journalSection{lateEndTime: math.MinInt64, filters: new(sectionFilters)}
}

// getRun returns one of runs, or last for the index after them.
func (s *journalSection) getRun(runIndex int) *journalRun {
	if runIndex == len(s.runs) {
		return &s.last
	}
	return &s.runs[runIndex]
}

// countFinalRuns returns the number of runs that have rows and do not grow.
func (s *journalSection) countFinalRuns() int {
	if s.isWarm && s.last.rowCount > 0 {
		return len(s.runs) + 1
	}
	return len(s.runs)
}

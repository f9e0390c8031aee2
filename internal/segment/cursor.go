package segment

import (
	"slices"

	"github.com/tovana/tollway/internal/row"
)

// A cursor filters rows in windows that grow, so that a source from which a page takes few rows costs little.
const (
	firstWindowRows = 16
	windowGrowth    = 4
	// A scan that has already filtered many rows starts each source with a window of 1/scannedRowsDivisor as many.
	scannedRowsDivisor = 16
)

// allRowIndexes has each index at that index. It is constant.
var allRowIndexes = func() (indexes [maxBlockRows]uint16) {
	for index := range indexes {
		indexes[index] = uint16(index)
	}
	return indexes
}()

// cursor iterates over the matches of one part, or of one run of a journal, in scan order.
type cursor struct {
	// bound is where the cursor's remaining rows start: an inclusive lower bound, or when descending an exclusive
	// upper bound. If hasMatch is set, it is exact.
	bound                 row.Key
	hasMatch, isExhausted bool
	sourceIndex           int

	// Exactly one of part and journal is set.
	part    *Part
	journal *runReader
	*partScan
}

// partScan is the state of a cursor that the merge has reached.
type partScan struct {
	reader    partReader
	evaluator evaluator
	// candidates has an element for each block, which is false if the block cannot match.
	candidates []bool
	// zones has the zones of a run that can match.
	zones zoneMask
	// blocks holds the blocks not yet entered, and rows the current block's rows not yet filtered.
	blocks, rows indexRange
	windowRows   int
	window       []uint16
	// matches holds the last window's remaining matches, in scan order.
	matches []uint16
}

func newPartScan(s *scanner) *partScan {
	return &partScan{evaluator: evaluator{expression: s.Filter}, windowRows: int(min(maxBlockRows, firstWindowRows+s.stats.RowsScanned/scannedRowsDivisor))}
}

// indexRange is the half-open interval [start, end).
type indexRange struct{ start, end int }

func (r indexRange) isEmpty() bool { return r.start >= r.end }

// getNext returns the index that a scan visits next.
func (r indexRange) getNext(descending bool) int {
	if descending {
		return r.end - 1
	}
	return r.start
}

// takeNext removes and returns up to count indexes that a scan visits next.
func (r *indexRange) takeNext(count int, descending bool) indexRange {
	if count = min(count, r.end-r.start); descending {
		r.end -= count
		return indexRange{r.end, r.end + count}
	}
	r.start += count
	return indexRange{r.start - count, r.start}
}

func (p *Part) addCursors(s *scanner, sourceIndex int) {
	s.addCursor(cursor{sourceIndex: sourceIndex, part: p}, p.info.Summary.MinTime, p.info.Summary.MaxTime)
}

// raiseBound moves the bound in scan order, given that the next rows have times from minTime to maxTime.
func (c *cursor) raiseBound(s *scanner, minTime, maxTime int64) {
	if s.Descending && maxTime < c.bound.Time {
		c.bound = row.Key{Time: maxTime + 1}
	} else if !s.Descending && minTime > c.bound.Time {
		c.bound = row.Key{Time: minTime}
	}
}

// advance does one step of work on a cursor without a match: it opens the part, or filters one window of rows.
func (c *cursor) advance(s *scanner) (err error) {
	switch {
	case c.partScan != nil:
		err = c.filterWindow(s)
	case c.journal != nil:
		err = c.openRun(s)
	default:
		err = c.openPart(s)
	}
	if err != nil {
		return err
	}
	if c.journal != nil {
		s.stats.BytesRead, c.journal.loader.bytesRead = s.stats.BytesRead+c.journal.loader.bytesRead, 0
	} else {
		s.stats.BytesRead, c.reader.bytesRead = s.stats.BytesRead+c.reader.bytesRead, 0
	}
	if !c.isExhausted {
		c.updateBound(s)
	}
	return nil
}

// openRun consults the filters first, so that a run that they rule out is not sorted.
func (c *cursor) openRun(s *scanner) error {
	s.pacer.AddWork(300)
	// A filter costs more than a scan of its run, and is not built for a scan that reaches only the run's late rows.
	zones, err := c.journal.findZones(s.Filter, s.Range.High.Time > c.journal.run.maxTime)
	if c.isExhausted = zones == 0; err != nil || c.isExhausted {
		s.stats.BlocksSkipped++
		return err
	}
	c.partScan = newPartScan(s)
	c.zones = zones
	if err := c.journal.open(&c.reader); err != nil {
		return err
	}
	s.stats.BlocksScanned++
	c.rows = indexRange{max(c.reader.findRow(s.Range.Low), c.journal.countRowsBefore(c.journal.minTime)), c.reader.findRow(s.Range.High)}
	return nil
}

func (c *cursor) openPart(s *scanner) (err error) {
	c.partScan = newPartScan(s)
	c.reader, c.candidates = partReader{part: c.part, cache: c.part.cache, pacer: &s.pacer}, make([]bool, len(c.part.blocks))
	if c.blocks.start, err = c.reader.findBlock(s.Range.Low); err != nil {
		return err
	}
	if c.blocks.end, err = c.reader.findBlock(s.Range.High); err != nil {
		return err
	}
	if end := c.blocks.end; end < len(c.part.blocks) && s.Range.OverlapsTimes(c.part.blocks[end].minTime, c.part.blocks[end].maxTime) {
		c.blocks.end++
	}
	for blockIndex := c.blocks.start; blockIndex < c.blocks.end; blockIndex++ {
		c.candidates[blockIndex] = true
	}
	c.reader.pruneBlocks(s.Filter, c.candidates)
	s.pacer.AddWork(1000)
	return nil
}

func (c *cursor) filterWindow(s *scanner) (err error) {
	reader := &c.reader
	if c.rows.isEmpty() {
		reader.isTransient = s.IsTransient || !reader.cache.admitsScan(s.stats.BytesRead)
		if err := reader.loadBlock(c.blocks.takeNext(1, s.Descending).start); err != nil {
			return err
		}
		s.stats.BlocksScanned++
		if c.rows = (indexRange{reader.findRow(s.Range.Low), reader.findRow(s.Range.High)}); c.rows.isEmpty() {
			return nil
		}
	}
	window := c.rows.takeNext(c.windowRows, s.Descending)
	c.windowRows = min(c.windowRows*windowGrowth, maxBlockRows)
	c.window = resize(c.window, window.end-window.start)
	copy(c.window, allRowIndexes[window.start:])
	if c.journal != nil && c.zones != allZones {
		references := c.journal.order.references
		c.window = keepRows(c.window, func(rowIndex uint16) bool { return c.zones>>references[rowIndex].zone&1 != 0 })
	}
	s.stats.RowsScanned += int64(len(c.window))
	if c.matches, err = c.evaluator.selectRows(reader, c.window, true); err != nil {
		return err
	}
	needsSnapshot := s.Snapshot != nil && !s.Snapshot.ContainsShards(reader.dictionary.minShard, reader.dictionary.maxShard)
	needsLength := c.journal != nil && c.journal.run.end > c.journal.loader.length
	if needsSnapshot || needsLength {
		c.matches = slices.DeleteFunc(c.matches, func(rowIndex uint16) bool {
			position := reader.getOrigin(int(rowIndex)).position
			return needsLength && position.Offset >= c.journal.loader.length || needsSnapshot && !s.Snapshot.Contains(position)
		})
	}
	if s.Descending {
		slices.Reverse(c.matches)
	}
	s.pacer.AddWork(200 + len(c.window) + 10*len(c.matches))
	// The next block may have only this time as its bound, and the scan must still make progress.
	c.bound = s.getBound(reader.getKey(window.getNext(!s.Descending)))
	return nil
}

// updateBound moves the bound to the next match, unfiltered row or candidate block.
func (c *cursor) updateBound(s *scanner) {
	if c.hasMatch = len(c.matches) > 0; c.hasMatch {
		c.bound = s.getBound(c.reader.getKey(int(c.matches[0])))
		return
	}
	if !c.rows.isEmpty() {
		c.bound = s.getBound(c.reader.getKey(c.rows.getNext(s.Descending)))
		return
	}
	for ; !c.blocks.isEmpty(); c.blocks.takeNext(1, s.Descending) {
		if blockIndex := c.blocks.getNext(s.Descending); c.candidates[blockIndex] {
			c.raiseBound(s, c.part.blocks[blockIndex].minTime, c.part.blocks[blockIndex].maxTime)
			return
		}
		s.stats.BlocksSkipped++
	}
	c.isExhausted = true
	c.reader.pooled.release()
}

func (c *cursor) getMatchPosition() row.Position {
	return c.reader.getOrigin(int(c.matches[0])).position
}

func (c *cursor) takeMatch(s *scanner) Match {
	match := Match{c.reader.getKey(int(c.matches[0])), c.getMatchPosition(), c.sourceIndex}
	c.matches = c.matches[1:]
	c.updateBound(s)
	return match
}

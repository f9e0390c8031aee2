package segment

import (
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tovana/tollway/internal/segment/pacing"
	"github.com/tovana/tollway/internal/segment/radix"
	"github.com/tovana/tollway/internal/segment/scratch"
)

// sortKeyBits is the number of leading time bits by which the rows of a run are radix-sorted.
const sortKeyBits = 44

// batchSlice is the rows [startRow, endRow) of a batch. Only a batch that outweighs a run has several.
type batchSlice struct {
	*journalBatch
	startRow, endRow uint32
}

// runExtent describes consecutive rows of a shard, from their batch headers.
type runExtent struct {
	slices []batchSlice
	// start and end bound the batch offsets.
	start, end       uint32
	minTime, maxTime int64
	// weight counts the rows, and large rows more than once.
	rowCount, weight uint32
}

func (e *runExtent) addSlice(slice batchSlice, rowWeight uint32) {
	if e.rowCount == 0 {
		e.start, e.minTime, e.maxTime = slice.offset, math.MaxInt64, math.MinInt64
	}
	rowCount := slice.endRow - slice.startRow
	e.slices, e.end = append(e.slices, slice), slice.offset+1
	e.minTime, e.maxTime = min(e.minTime, slice.header.MinTime), max(e.maxTime, slice.header.MaxTime)
	e.rowCount, e.weight = e.rowCount+rowCount, e.weight+rowCount*rowWeight
}

func (e *runExtent) isFinal() bool { return e.weight >= finalRunWeight }

// journalRun is the unit in which a journal is sorted and filtered. Both happen on first use.
type journalRun struct {
	runExtent
	// sectionMinTime and sectionMaxTime bound the rows of this run and of those before it in its section.
	sectionMinTime, sectionMaxTime int64
	order                          cacheSlot[runOrder]
	wasSorted                      atomic.Bool
	// filters is replaced as a whole, under filterMutex.
	filters     atomic.Pointer[[]zoneFilter]
	filterMutex sync.Mutex
	// late is set on the first run of a section, once all are warm.
	late atomic.Pointer[lateRun]
}

func (r *journalRun) getMemorySize() int {
	size := 128
	for _, f := range r.getFilters() {
		size += 128 + 4*len(f.masks)
	}
	if order := r.order.Load(); order != nil && !r.isFinal() {
		size += order.getMemorySize()
	}
	if late := r.late.Load(); late != nil && late.run != nil {
		size += late.run.getMemorySize() + late.run.slices[0].rows.Load().getMemorySize()
	}
	return size
}

// runOrder presents the rows of a run as a sorted block. Their values stay in the batches, but the block of a final
// run gets a column for each field that scans test often.
type runOrder struct {
	dictionary dictionary
	block      block
	references []rowReference
	// testedRowCounts counts, by column, the rows in which scans have tested its field. It is nil if the block has no layout.
	testedRowCounts []atomic.Int64
	memo            runMemo
}

// rowReference locates a row in the batches of its run.
type rowReference struct {
	// rowIndex counts from the slice's startRow. shapeCode refers to runOrder.dictionary.
	sliceIndex, rowIndex, shapeCode uint16
	zone                            uint8
}

func (o *runOrder) getMemorySize() int {
	return 256 + o.dictionary.memorySize + o.block.getMemorySize() + 8*len(o.references)
}

// loadOrder returns the order of a run, which it sorts if the cache does not hold it.
func (l *journalLoader) loadOrder(run *journalRun) (*runOrder, error) {
	if order := run.order.Load(); order != nil {
		l.index.cache.getValue(cacheKey{owner: &run.order})
		return order, nil
	}
	batches, err := l.loadRun(run)
	if err != nil {
		return nil, err
	}
	order := run.order.Load() // Another caller can have sorted the run while this one yielded.
	if order != nil {
		return order, nil
	}
	sorter := runSorterPool.Get().(*runSorter)
	order = sorter.sortRun(run, batches)
	runSorterPool.Put(sorter)
	order.dictionary.minShard, order.dictionary.maxShard = l.index.shard, l.index.shard
	if run.wasSorted.Store(true); run.isFinal() {
		run.order.setValue(l.index.cache, order, order.getMemorySize(), tierIndex)
	} else {
		run.order.Store(order) // The next query usually replaces this run, so it must not evict anything.
	}
	l.pacer.AddWork(60 * int(run.rowCount))
	return order, nil
}

// loadRun returns the decoded batch of each slice of a run.
func (l *journalLoader) loadRun(run *journalRun) (batches []*batchRows, err error) {
	batches = make([]*batchRows, len(run.slices))
	for index := range batches {
		if batches[index], err = l.loadRows(run.slices[index:]); err != nil {
			return nil, err
		}
	}
	return batches, nil
}

// runSorter holds the reusable memory for sorting runs.
type runSorter struct {
	translator translator
	// rows is in append order.
	rows              []unsortedRow
	words, shapeCodes []uint64
	sorter            radix.Sorter
}

type unsortedRow struct {
	time       int64
	index      uint32
	originCode uint16
	reference  rowReference
}

var runSorterPool = sync.Pool{New: func() any { return new(runSorter) }}

func (s *runSorter) sortRun(run *journalRun, batches []*batchRows) *runOrder {
	var set definitionSet
	s.rows = s.rows[:0]
	zoneRows := run.getZoneRows()
	for sliceIndex, slice := range run.slices {
		s.translator.reset(&batches[sliceIndex].definitions, &set)
		for rowIndex, r := range batches[sliceIndex].rows[slice.startRow:slice.endRow] {
			shapeCode, zone := s.translator.translateShape(r.shapeCode), uint32(len(s.rows))/zoneRows
			s.rows = append(s.rows, unsortedRow{
				r.time, r.index, uint16(s.translator.translateOrigin(r.originCode)),
				rowReference{uint16(sliceIndex), uint16(rowIndex), uint16(shapeCode), uint8(zone)},
			})
		}
	}
	s.translator.source, s.translator.target = nil, nil
	rowCount := len(s.rows)
	o := &runOrder{
		dictionary: dictionary{definitions: set.definitions},
		block:      block{times: make([]int64, rowCount), indexes: make([]uint32, rowCount), originCodes: make([]uint16, rowCount)},
		references: make([]rowReference, rowCount),
	}
	s.shapeCodes = scratch.Resize(s.shapeCodes, rowCount)
	for rowIndex, word := range s.sortRows(run, set.origins) {
		r := &s.rows[uint16(word)]
		o.block.times[rowIndex], o.block.indexes[rowIndex], o.block.originCodes[rowIndex] = r.time, r.index, r.originCode
		o.references[rowIndex], s.shapeCodes[rowIndex] = r.reference, uint64(r.reference.shapeCode)
	}
	d := &o.dictionary
	d.addShapes(d.shapes)
	d.listSharedFields()
	d.fieldIndexes, d.memorySize = nil, 3*set.size/2+32*(cap(d.fields)+cap(d.sharedFields))
	if run.isFinal() {
		o.addLayout(s.shapeCodes)
	}
	return o
}

// sortRows returns words whose low 16 bits are indexes into s.rows, in order of key and position.
func (s *runSorter) sortRows(run *journalRun, origins []origin) []uint64 {
	timeBits := bits.Len64(uint64(run.maxTime - run.minTime))
	droppedBits := max(0, timeBits-sortKeyBits)
	s.words = scratch.Resize(s.words, len(s.rows))
	for index := range s.rows {
		s.words[index] = uint64(s.rows[index].time-run.minTime)>>droppedBits<<16 | uint64(index)
	}
	words := s.sorter.Sort(s.words, 16, 16+timeBits-droppedBits, new(pacing.Pacer))
	compareRows := func(leftWord, rightWord uint64) int {
		left, right := &s.rows[uint16(leftWord)], &s.rows[uint16(rightWord)]
		if result := origins[left.originCode].getKey(left.time, left.index).Compare(origins[right.originCode].getKey(right.time, right.index)); result != 0 {
			return result
		}
		return int(uint16(leftWord)) - int(uint16(rightWord))
	}
	for start := 0; start < len(words); {
		end := start + 1
		for end < len(words) && words[end]>>16 == words[start]>>16 {
			end++
		}
		if end-start > 1 {
			slices.SortFunc(words[start:end], compareRows)
		}
		start = end
	}
	return words
}

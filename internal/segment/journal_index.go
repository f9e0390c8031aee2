package segment

import (
	"math/rand/v2"
	"slices"
	"sort"
	"sync"

	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/filter"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/pacing"
)

const (
	// finalRunWeight is the weight at which a run stops growing. A run has fewer than twice as many rows.
	finalRunWeight = maxBlockRows / 2
	// bytesPerWeight is the decoded size that weighs as much as a row.
	bytesPerWeight = 512
	// batchesPerRead bounds one read, so that a caller that has yielded skips what others have read meanwhile.
	batchesPerRead = 256
	// batchOverhead is the memory of a journalBatch, its batchSlice and its entry in firstOffsets.
	batchOverhead = 160
)

// ReadFunc visits the encoded batches of a shard at the offsets [from, to). batch is valid only during visit.
type ReadFunc = func(from, to uint32, visit func(offset uint32, batch []byte) error) error

// JournalIndex is the in-memory index of one shard. It holds batch headers and token filters. Decoded batches and
// their sort order are in a Cache, and are read from the journal again after an eviction. A JournalIndex is safe for
// concurrent use, and holds no lock while it reads or yields.
type JournalIndex struct {
	shard row.ShardID
	cache *Cache
	// id stands for the index in cache keys.
	id uint64
	// filterKeys holds each filter that can have results in the cache.
	filterKeys sync.Map

	mutex      sync.Mutex
	batchCount uint32
	// runs holds the final runs in offset order, and pending the rows after them.
	runs    []*journalRun
	pending runExtent
	// tail is the latest copy of pending, or nil.
	tail *journalRun
	// firstOffsets maps hashRequest to the first batch with that hash, which tells Fetch the run to try first.
	firstOffsets map[uint64]uint32
}

// NewJournalIndex returns an empty index of the shard.
func NewJournalIndex(shard row.ShardID, cache *Cache) *JournalIndex {
	return &JournalIndex{shard: shard, cache: cache, id: rand.Uint64(), firstOffsets: map[uint64]uint32{}}
}

func hashRequest(node row.NodeID, sequence row.Sequence) uint64 {
	return row.HashOrigin(node, sequence, row.Position{})
}

// GetPrefix returns the source of exactly the first length batches. It reads only the headers that no other call has
// read yet. Scan and Fetch call read again for the rows that they need.
//
// yield is optional. It is called during this call and during a Fetch from the result.
func (x *JournalIndex) GetPrefix(length uint32, read ReadFunc, yield func()) (Source, error) {
	return x.readPrefix(length, read, yield)
}

func (x *JournalIndex) readPrefix(length uint32, read ReadFunc, yield func()) (*journalPrefix, error) {
	pacer := pacing.Pacer{Yield: yield}
	for {
		runs, next := x.getRuns(length)
		if next >= length {
			return &journalPrefix{index: x, runs: runs, length: length, read: read, yield: yield}, nil
		}
		if err := x.readBatches(read, next, next+min(length-next, batchesPerRead), func(offset uint32, batch []byte) error {
			pacer.AddWork(500 + len(batch)/4)
			return x.addBatch(offset, batch)
		}); err != nil {
			return nil, err
		}
	}
}

// readBatches calls read, and checks that it visits exactly the offsets [from, to).
func (x *JournalIndex) readBatches(read ReadFunc, from, to uint32, visit func(offset uint32, batch []byte) error) error {
	next := from
	err := read(from, to, func(offset uint32, batch []byte) error {
		if offset != next || offset == to {
			return newCorruptError("shard %d: read offset %d, expected offset %d below %d", x.shard, offset, next, to)
		}
		next++
		return visit(offset, batch)
	})
	if err == nil && next != to {
		return failure.Errorf(failure.Missing, "shard %d: read ended at offset %d, expected %d", x.shard, next, to)
	}
	return err
}

// getRuns returns the number of batches read so far and, if that is at least length, the runs of that prefix.
func (x *JournalIndex) getRuns(length uint32) (runs []*journalRun, batchCount uint32) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.batchCount < length {
		return nil, x.batchCount
	}
	runs = x.runs[:sort.Search(len(x.runs), func(index int) bool { return x.runs[index].start >= length })]
	if x.pending.rowCount == 0 || x.pending.start >= length {
		return runs, x.batchCount
	}
	if x.tail == nil || x.tail.end < min(length, x.pending.end) {
		x.tail = x.newRun()
	}
	return append(slices.Clip(runs), x.tail), x.batchCount
}

// addBatch adds the header of the batch at offset, unless a concurrent caller already has.
func (x *JournalIndex) addBatch(offset uint32, encoded []byte) error {
	header, err := row.ParseBatchHeader(encoded)
	if err != nil {
		return newCorruptError("shard %d, offset %d: %w", x.shard, offset, err)
	}
	if header.RowCount > row.MaxRequestRows {
		return newCorruptError("shard %d, offset %d: batch has %d rows, more than %d", x.shard, offset, header.RowCount, row.MaxRequestRows)
	}
	hash := hashRequest(header.Node, header.Sequence)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if offset < x.batchCount {
		return nil
	}
	x.batchCount++
	if _, ok := x.firstOffsets[hash]; !ok {
		x.firstOffsets[hash] = offset
	}
	batch := &journalBatch{header: header, offset: offset}
	rowWeight := max(1, header.DecodedSize/bytesPerWeight/max(1, header.RowCount))
	sliceRows := max(1, finalRunWeight/rowWeight)
	for start := uint32(0); start < header.RowCount; start += sliceRows {
		if x.pending.addSlice(batchSlice{batch, start, min(header.RowCount, start+sliceRows)}, rowWeight); x.pending.isFinal() {
			x.runs, x.pending, x.tail = append(x.runs, x.newRun()), runExtent{}, nil
		}
	}
	return nil
}

// Warm does ahead of time what scans of the first length batches would do: it decodes and sorts them, sets their late
// rows apart, and builds the token filters of fields. It does not repeat work whose result the cache has evicted.
func (x *JournalIndex) Warm(length uint32, read ReadFunc, fields []filter.Field, yield func()) error {
	prefix, err := x.readPrefix(length, read, yield)
	if err != nil {
		return err
	}
	loader := &journalLoader{journalPrefix: prefix, pacer: &pacing.Pacer{Yield: yield}, isWarming: true}
	for index, run := range prefix.runs {
		if err := loader.warmRun(run, fields); err != nil {
			return err
		}
		if (index+1)%runsPerSection != 0 || !run.isFinal() {
			continue
		}
		if runs := prefix.runs[index+1-runsPerSection : index+1]; runs[0].late.Load() == nil {
			if err := loader.buildLateRun(runs); err != nil {
				return err
			}
		}
		if late := prefix.getLateRun(index); late.run != nil {
			if err := loader.warmRun(late.run, fields); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *journalLoader) warmRun(run *journalRun, fields []filter.Field) error {
	if !run.wasSorted.Load() {
		if _, err := l.loadOrder(run); err != nil {
			return err
		}
	}
	for _, field := range fields {
		if _, err := l.loadFilter(run, field); err != nil {
			return err
		}
	}
	return nil
}

// GetMemorySize returns the number of bytes that the index holds outside its cache.
func (x *JournalIndex) GetMemorySize() int64 {
	runs, size := x.getAllRuns()
	size *= batchOverhead
	for _, run := range runs {
		size += run.getMemorySize()
	}
	return int64(size)
}

// ReleaseCache removes the entries of the index from its cache. The index stays usable.
func (x *JournalIndex) ReleaseCache() {
	runs, _ := x.getAllRuns()
	for filterKey := range x.filterKeys.Range {
		for sectionIndex := range len(runs)/runsPerSection + 1 {
			x.cache.removeValue(x.getResultsKey(sectionIndex, filterKey.(string)))
		}
	}
	for _, run := range runs {
		x.releaseOrder(run)
		if late := run.late.Load(); late != nil && late.run != nil {
			x.releaseOrder(late.run)
		}
		for _, slice := range run.slices {
			x.cache.removeValue(cacheKey{owner: &slice.rows})
		}
	}
}

func (x *JournalIndex) releaseOrder(run *journalRun) {
	if order := run.order.Load(); order != nil {
		for index := range order.block.decoded {
			x.cache.removeValue(cacheKey{owner: &order.block.decoded[index]})
		}
	}
	x.cache.removeValue(cacheKey{owner: &run.order})
}

func (x *JournalIndex) getAllRuns() (runs []*journalRun, batchCount int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if runs = x.runs; x.tail != nil {
		runs = append(slices.Clip(runs), x.tail)
	}
	return runs, int(x.batchCount)
}

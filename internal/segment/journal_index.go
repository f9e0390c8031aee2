package segment

import (
	"slices"
	"sort"
	"sync"

	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/pacing"
)

const (
	// finalRunWeight is the weight at which a run is never merged again.
	finalRunWeight = 8192
	// bytesPerWeight is the decoded size that weighs as much as a row.
	bytesPerWeight = 512
	// mergeFanIn is the number of runs of one tier that are merged. It is also the ratio between the tiers' weights.
	mergeFanIn = 16
	// batchesPerRead bounds one read, so that a caller that has yielded skips what others have read meanwhile.
	batchesPerRead = 256
)

// JournalIndex is the in-memory index of one shard. It grows only when a query asks for a longer prefix. It is safe
// for concurrent use, and holds no lock while it reads or yields.
type JournalIndex struct {
	shard row.ShardID
	cache *Cache

	mutex sync.Mutex
	// runs covers the offsets from 0 without a gap. Its elements are never overwritten.
	runs []*journalRun
	// pending holds the batches after runs that have been read but that no prefix includes yet.
	pending *journalRun
	// firstOffsets maps hashRequest to the first batch with that hash, which tells Fetch the run to try first.
	firstOffsets map[uint64]uint32
}

// NewJournalIndex returns an empty index of the shard.
func NewJournalIndex(shard row.ShardID, cache *Cache) *JournalIndex {
	return &JournalIndex{shard: shard, cache: cache, pending: newJournalRun(shard, 0), firstOffsets: map[uint64]uint32{}}
}

func hashRequest(node row.NodeID, sequence row.Sequence) uint64 {
	return row.HashOrigin(node, sequence, row.Position{})
}

// GetPrefix returns the source of exactly the first length batches. It calls read for those that no other call has
// read yet, and only copies them: Scan and Fetch index the runs that they need.
//
// yield is optional. It is called during this call, and during a Fetch from the result that has to index a run.
func (x *JournalIndex) GetPrefix(
	length uint32, read func(from, to uint32, visit func(offset uint32, batch []byte) error) error, yield func(),
) (Source, error) {
	pacer := pacing.Pacer{Yield: yield}
	for {
		runs, next := x.getRuns(length)
		if next >= length {
			return &journalPrefix{index: x, runs: runs, length: length, yield: yield}, nil
		}
		end := next + min(length-next, batchesPerRead)
		if err := read(next, end, func(offset uint32, batch []byte) error {
			if offset != next || offset == end {
				return newCorruptError("shard %d: read offset %d, expected offset %d below %d", x.shard, offset, next, end)
			}
			next++
			pacer.AddWork(500 + len(batch)/2)
			return x.addBatch(offset, batch)
		}); err != nil {
			return nil, err
		}
		if next != end {
			return nil, failure.Errorf(failure.Missing, "shard %d: read ended at offset %d, expected %d", x.shard, next, end)
		}
	}
}

// getRuns returns the number of batches read so far and, if that is at least length, the runs of that prefix.
func (x *JournalIndex) getRuns(length uint32) (runs []*journalRun, batchCount uint32) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.pending.start < length && length <= x.pending.end {
		x.publishPendingLocked()
	}
	return x.runs[:sort.Search(len(x.runs), func(index int) bool { return x.runs[index].start >= length })], x.pending.end
}

// addBatch adds the batch at offset, unless a concurrent caller already has.
func (x *JournalIndex) addBatch(offset uint32, batch []byte) error {
	header, err := row.ParseBatchHeader(batch)
	if err != nil {
		return newCorruptError("shard %d, offset %d: %w", x.shard, offset, err)
	}
	hash := hashRequest(header.Node, header.Sequence)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if offset < x.pending.end {
		return nil
	}
	if _, ok := x.firstOffsets[hash]; !ok {
		x.firstOffsets[hash] = offset
	}
	if x.pending.addBatch(header, batch); x.pending.isFinal() {
		x.publishPendingLocked()
	}
	return nil
}

// publishPendingLocked appends the pending run, and merges the trailing runs if together they are final, or if a
// tier has too many. So each row is encoded at most once per tier.
func (x *JournalIndex) publishPendingLocked() {
	run := x.pending
	x.runs, x.pending = append(x.runs, run), newJournalRun(x.shard, run.end)
	for tierWeight := finalRunWeight; tierWeight > mergeFanIn; tierWeight /= mergeFanIn {
		start, weight := len(x.runs)-1, run.weight
		for start > 0 && x.runs[start-1].weight < tierWeight {
			start, weight = start-1, weight+x.runs[start-1].weight
		}
		if count := len(x.runs) - start; count > 1 && weight >= tierWeight && (tierWeight == finalRunWeight || count >= mergeFanIn) {
			x.runs = append(slices.Clip(x.runs[:start]), mergeRuns(x.runs[start:]))
			return
		}
	}
}

// GetMemorySize returns the number of bytes that the index holds outside the shared cache.
func (x *JournalIndex) GetMemorySize() int64 {
	x.mutex.Lock()
	runs, size := x.runs, x.pending.getMemorySize()+32*int64(len(x.firstOffsets))
	x.mutex.Unlock()
	for _, run := range runs {
		size += run.getMemorySize()
	}
	return size
}

// journalPrefix is the Source of the first length batches of a shard. Its last run may hold more.
type journalPrefix struct {
	index  *JournalIndex
	runs   []*journalRun
	length uint32
	yield  func()
}

func (p *journalPrefix) addCursors(s *scanner, sourceIndex int) {
	for _, run := range p.runs {
		if run.summary.RowCount > 0 {
			s.addCursor(cursor{sourceIndex: sourceIndex, run: run, prefix: p}, run.summary.MinTime, run.summary.MaxTime)
		}
	}
}

func (p *journalPrefix) fetchRows(keys []row.Key, visit func(row.Row) bool) error {
	pacer, readers := &pacing.Pacer{Yield: p.yield}, make([]*partReader, len(p.runs))
	return visitRows(keys, visit, func(key row.Key) (*partReader, int, error) {
		// Later runs are tried because a repeated request can have rows that its first copy rejected.
		for runIndex := p.findFirstRun(key); runIndex < len(p.runs); runIndex++ {
			run := p.runs[runIndex]
			if run.summary.RowCount == 0 || key.Time < run.summary.MinTime || key.Time > run.summary.MaxTime {
				continue
			}
			if readers[runIndex] == nil {
				part, err := run.loadPart(p.index.cache, pacer)
				if err != nil {
					return nil, -1, err
				}
				readers[runIndex] = &partReader{part: part, cache: part.cache, pacer: pacer}
			}
			reader := readers[runIndex]
			if rowIndex, err := reader.seekKey(key); err != nil || rowIndex >= 0 && reader.getOrigin(rowIndex).position.Offset < p.length {
				return reader, rowIndex, err
			}
		}
		return nil, -1, nil
	})
}

// findFirstRun returns the index of the first run that can hold key, or the run count.
func (p *journalPrefix) findFirstRun(key row.Key) int {
	p.index.mutex.Lock()
	offset, ok := p.index.firstOffsets[hashRequest(key.Node, key.Sequence)]
	p.index.mutex.Unlock()
	return sort.Search(len(p.runs), func(index int) bool { return ok && p.runs[index].end > offset })
}

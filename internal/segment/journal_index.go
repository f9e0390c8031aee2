package segment

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"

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
)

// JournalIndex is the in-memory index of one shard. It grows only when a query asks for a longer prefix, and it is
// safe for concurrent use.
type JournalIndex struct {
	shard row.ShardID
	cache *Cache
	// readLock is held while the index is extended.
	readLock yieldingLock
	// runs covers the offsets from 0 without a gap. The slice is immutable.
	runs atomic.Pointer[[]*journalRun]

	offsetMutex sync.RWMutex
	// firstOffsets maps hashRequest to the first batch with that hash, which tells Fetch the run to try first.
	firstOffsets map[uint64]uint32
}

// NewJournalIndex returns an empty index of the shard.
func NewJournalIndex(shard row.ShardID, cache *Cache) *JournalIndex {
	x := &JournalIndex{shard: shard, cache: cache, readLock: newYieldingLock(), firstOffsets: map[uint64]uint32{}}
	x.runs.Store(new([]*journalRun))
	return x
}

func hashRequest(node row.NodeID, sequence row.Sequence) uint64 {
	return row.HashOrigin(node, sequence, row.Position{})
}

// GetPrefix returns the source of exactly the first length batches. It calls read for those that no earlier call
// has read, and only copies them: Scan and Fetch index the runs that they need.
//
// yield is optional. It is called during this call and during a Fetch from the result. Other callers may be waiting
// for the work in progress; they call their own yield function meanwhile.
func (x *JournalIndex) GetPrefix(
	length uint32, read func(from, to uint32, visit func(offset uint32, batch []byte) error) error, yield func(),
) (Source, error) {
	if getLength(*x.runs.Load()) < length {
		if err := x.extendRuns(length, read, &pacing.Pacer{Yield: yield}); err != nil {
			return nil, err
		}
	}
	runs := *x.runs.Load()
	count := sort.Search(len(runs), func(index int) bool { return runs[index].start >= length })
	return &journalPrefix{index: x, runs: runs[:count], length: length, yield: yield}, nil
}

func getLength(runs []*journalRun) uint32 {
	if len(runs) == 0 {
		return 0
	}
	return runs[len(runs)-1].end
}

func (x *JournalIndex) extendRuns(
	length uint32, read func(from, to uint32, visit func(offset uint32, batch []byte) error) error, pacer *pacing.Pacer,
) error {
	x.readLock.lock(pacer)
	defer x.readLock.unlock()
	start := getLength(*x.runs.Load())
	if start >= length {
		return nil
	}
	run, content := x.newRun(start)
	err := read(start, length, func(offset uint32, batch []byte) error {
		header, err := row.ParseBatchHeader(batch)
		if err != nil {
			return newCorruptError("shard %d, offset %d: %w", x.shard, offset, err)
		}
		if offset != run.end || offset >= length {
			return newCorruptError("shard %d: read offset %d, expected offset %d of %d batches", x.shard, offset, run.end, length)
		}
		x.addRequest(hashRequest(header.Node, header.Sequence), offset)
		run.summary.Add(header.Summarize(row.Position{Shard: x.shard, Offset: offset}))
		run.end, run.weight = offset+1, run.weight+int(max(1, header.RowCount, header.DecodedSize/bytesPerWeight))
		content.batches, content.batchSize = append(content.batches, slices.Clone(batch)), content.batchSize+int64(len(batch))
		if run.isFinal() {
			run.cache = x.cache
			x.publishRun(run)
			run, content = x.newRun(offset + 1)
		}
		pacer.AddWork(500 + len(batch)/2)
		return nil
	})
	if run.end > run.start {
		x.publishRun(run)
	}
	if err == nil && run.end != length {
		return failure.Errorf(failure.Missing, "shard %d: read %d batches, expected %d", x.shard, run.end, length)
	}
	return err
}

func (x *JournalIndex) newRun(start uint32) (*journalRun, *runContent) {
	run, content := &journalRun{shard: x.shard, start: start, end: start, buildLock: newYieldingLock()}, new(runContent)
	run.content.Store(content)
	return run, content
}

func (x *JournalIndex) addRequest(hash uint64, offset uint32) {
	x.offsetMutex.Lock()
	defer x.offsetMutex.Unlock()
	if _, ok := x.firstOffsets[hash]; !ok {
		x.firstOffsets[hash] = offset
	}
}

// publishRun appends a run, and merges the trailing runs if they are heavy enough to be final or are too many.
func (x *JournalIndex) publishRun(run *journalRun) {
	runs := append(slices.Clip(*x.runs.Load()), run)
	for tierWeight := finalRunWeight; tierWeight > 1; tierWeight /= mergeFanIn {
		start, weight := len(runs)-1, run.weight
		for start > 0 && runs[start-1].weight < tierWeight {
			start, weight = start-1, weight+runs[start-1].weight
		}
		if count := len(runs) - start; count > 1 && weight >= tierWeight && (tierWeight == finalRunWeight || count >= mergeFanIn) {
			runs = append(runs[:start], mergeRuns(runs[start:], x.cache))
			clear(runs[len(runs):cap(runs)])
			break
		}
	}
	x.runs.Store(&runs)
}

// GetMemorySize returns the number of bytes that the index holds outside the shared cache.
func (x *JournalIndex) GetMemorySize() int64 {
	runs := *x.runs.Load()
	size := 32 * int64(getLength(runs))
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
			s.addCursor(cursor{sourceIndex: sourceIndex, run: run, offsetLimit: uint64(p.length)}, run.summary.MinTime, run.summary.MaxTime)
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
				part, err := run.loadPart(pacer)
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
	p.index.offsetMutex.RLock()
	offset, ok := p.index.firstOffsets[hashRequest(key.Node, key.Sequence)]
	p.index.offsetMutex.RUnlock()
	return sort.Search(len(p.runs), func(index int) bool { return ok && p.runs[index].end > offset })
}

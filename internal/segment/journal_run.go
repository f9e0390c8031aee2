package segment

import (
	"bytes"
	"math"
	"sync/atomic"
	"time"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/pacing"
)

// lockPollInterval is how long a goroutine waits for a yieldingLock between two yields.
const lockPollInterval = 200 * time.Microsecond

// yieldingLock is a mutex whose holder may yield. Its waiters yield too, so the holder can always resume, even if
// yielding means giving up one of a bounded number of worker slots.
type yieldingLock chan struct{}

func newYieldingLock() yieldingLock { return make(yieldingLock, 1) }

func (l yieldingLock) lock(pacer *pacing.Pacer) {
	for {
		select {
		case l <- struct{}{}:
			return
		case <-time.After(lockPollInterval):
			pacer.YieldNow()
		}
	}
}

func (l yieldingLock) unlock() { <-l }

// journalRun holds consecutive batches of a shard. It sorts and indexes them into a part when a scan first reaches
// its time bounds, which the batch headers give.
type journalRun struct {
	shard row.ShardID
	// start and end bound the batch offsets.
	start, end uint32
	summary    row.Summary
	// weight counts the rows, and large rows more than once.
	weight int
	// cache is nil for a run that will be merged. Such a run has a private cache that is freed with it.
	cache *Cache

	buildLock yieldingLock
	content   atomic.Pointer[runContent]
}

// runContent has the encoded batches of a run until it is final and built, and its part once it is built.
type runContent struct {
	batches   [][]byte
	batchSize int64
	part      *Part
}

func (r *journalRun) isFinal() bool { return r.weight >= finalRunWeight }

// mergeRuns returns an unbuilt run with the batches of consecutive runs that are not final.
func mergeRuns(runs []*journalRun, cache *Cache) *journalRun {
	merged, content := &journalRun{shard: runs[0].shard, start: runs[0].start, buildLock: newYieldingLock()}, new(runContent)
	for _, run := range runs {
		merged.end, merged.weight = run.end, merged.weight+run.weight
		merged.summary.Add(run.summary)
		source := run.content.Load()
		content.batches, content.batchSize = append(content.batches, source.batches...), content.batchSize+source.batchSize
	}
	if merged.content.Store(content); merged.isFinal() {
		merged.cache = cache
	}
	return merged
}

// loadPart returns the run's part. Concurrent callers share one build.
func (r *journalRun) loadPart(pacer *pacing.Pacer) (*Part, error) {
	if part := r.content.Load().part; part != nil {
		return part, nil
	}
	r.buildLock.lock(pacer)
	defer r.buildLock.unlock()
	content := *r.content.Load()
	if content.part != nil {
		return content.part, nil
	}
	var err error
	if content.part, err = r.buildPart(content.batches, pacer); err != nil {
		return nil, err
	}
	if r.isFinal() {
		content.batches, content.batchSize = nil, 0
	}
	r.content.Store(&content)
	return content.part, nil
}

func (r *journalRun) buildPart(batches [][]byte, pacer *pacing.Pacer) (part *Part, err error) {
	cache := r.cache
	if !r.isFinal() {
		cache = NewCache(math.MaxInt64)
	}
	// A run is always one part. It exceeds finalRunWeight by less than one request, which bounds its size.
	builder := NewBuilder(BuilderOptions{
		geometry: &geometry{blockRows: 1024, blockSize: 256 << 10, dictionarySize: 1 << 20, isFast: true},
		Yield:    pacer.Yield,
		Emit: func(file []byte, info catalog.PartInfo) (err error) {
			part, err = OpenPart(bytes.NewReader(file), info, cache)
			return err
		},
	})
	builder.options.MaxPartSize = math.MaxInt
	for index, batch := range batches {
		if err := builder.AddBatch(row.Position{Shard: r.shard, Offset: r.start + uint32(index)}, batch); err != nil {
			return nil, err
		}
	}
	if err := builder.Finish(); err != nil {
		return nil, err
	}
	if part == nil || part.info.Summary != r.summary {
		return nil, newCorruptError("shard %d: the rows at offsets %d to %d contradict their batch headers", r.shard, r.start, r.end-1)
	}
	return part, nil
}

func (r *journalRun) getMemorySize() int64 {
	content := r.content.Load()
	size := 256 + content.batchSize + 24*int64(len(content.batches))
	if content.part != nil {
		if size += content.part.info.FileSize; !r.isFinal() {
			size += content.part.cache.GetMemorySize()
		}
	}
	return size
}

package journal_test

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/journal"
	"github.com/tovana/tollway/internal/vfs/memfs"
)

// writerOffset is the offset of the node ID in a batch's header.
const writerOffset = 3

// appendAtIntervals sends count batches to each shard in an open loop, and returns the number that took any time.
func (f *fixture) appendAtIntervals(count, writerCount int, interval time.Duration, otherShards ...*catalog.Shard) int {
	var appends sync.WaitGroup
	var delayedCount atomic.Int64
	for range count {
		batch := newBatch(uint64(len(f.batches)), 200)
		binary.LittleEndian.PutUint32(batch[writerOffset:], uint32(len(f.batches)%writerCount))
		f.batches = append(f.batches, batch)
		for _, shard := range append([]*catalog.Shard{f.shard}, otherShards...) {
			appends.Go(func() {
				startTime := time.Now()
				if err := f.Client.Append(f.Context(), shard, batch); err != nil || time.Since(startTime) > journal.PairingTimeout {
					f.Errorf("error %v after %v, expected a commit within %v", err, time.Since(startTime), journal.PairingTimeout)
				} else if time.Since(startTime) > 0 {
					delayedCount.Add(1)
				}
			})
			time.Sleep(interval)
		}
	}
	appends.Wait()
	synctest.Wait()
	return int(delayedCount.Load())
}

func TestBusyShardPairsBatches(t *testing.T) {
	runWithShard(t, func(f *fixture) {
		f.appendAtIntervals(100, 8, 3*time.Millisecond)
		syncCount := f.countOperations(followerA, memfs.OpSync)
		if f.appendAtIntervals(101, 8, 3*time.Millisecond); syncCount.Load() != 51 {
			f.Errorf("101 batches needed %d syncs, expected 51", syncCount.Load())
		}
		f.expectSeal(201, false)
	})
}

func TestOtherBatchesDoNotWait(t *testing.T) {
	defer journal.PairBatchesOfOneWriter()()
	runWithShard(t, func(f *fixture) {
		if count := f.appendAtIntervals(100, 8, 2*journal.PairingTimeout); count > 0 {
			f.Errorf("%d batches of a quiet shard waited, expected 0", count)
		}
		if count := f.appendAtIntervals(100, 8, time.Millisecond, f.OpenJournal(0, allNodes)[0]); count > 0 {
			f.Errorf("%d batches of shards that share a log waited, expected 0", count)
		}
		startTime := time.Now()
		if f.commitBatches(500); time.Since(startTime) > 10*journal.PairingTimeout {
			f.Errorf("a serial client waited for %v, expected at most 10 timeouts", time.Since(startTime))
		}
	})
}

func TestWaitingBatchEndsWithItsShardOrCall(t *testing.T) {
	defer journal.PairBatchesOfOneWriter()()
	runWithShard(t, func(f *fixture) {
		f.appendAtIntervals(100, 8, time.Millisecond)
		result := make(chan error)
		startAppend := func(ctx context.Context) {
			batch := newBatch(uint64(len(f.batches)), 200)
			f.batches = append(f.batches, batch)
			go func() { result <- f.Client.Append(ctx, f.shard, batch) }()
			synctest.Wait()
			f.expectFrontier(len(f.batches) - 1)
		}
		ctx, cancel := context.WithCancel(f.Context())
		startAppend(ctx)
		cancel()
		f.expectCode(<-result, failure.Unavailable)
		synctest.Wait()
		startAppend(f.Context())
		f.fenceReplica(sequencer, 101)
		f.expectCode(<-result, failure.Fenced)
		f.expectSeal(101, false)
	})
}

func TestBatchesOfFewWritersDoNotWait(t *testing.T) {
	runWithShard(t, func(f *fixture) {
		if count := f.appendAtIntervals(200, 7, time.Millisecond); count > 0 {
			f.Errorf("%d batches of 7 writers waited, expected 0", count)
		}
	})
}

func TestRandomCrashesWithPairs(t *testing.T) {
	defer journal.PairBatchesOfOneWriter()()
	TestRandomCrashes(t)
}

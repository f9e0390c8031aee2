package segment

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/row"
)

func getPrefix(t *testing.T, index *JournalIndex, batches []testBatch, length int) Source {
	t.Helper()
	source, err := index.GetPrefix(uint32(length), newShardReader(batches), nil)
	requireNoError(t, err)
	return source
}

func TestJournalPrefixesMatchModel(t *testing.T) {
	for seed, maxRowCount := range []int{1, 3, 10, 40, 300} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 4))
			all := generateBatches(random, 200, maxRowCount)
			batches, published := selectShard(all, 2), selectShard(all, 1)[:3]
			index, parts := NewJournalIndex(2, NewCache(1<<30)), openParts(t, buildParts(t, published, BuilderOptions{}), NewCache(1<<30))
			for length := 0; length <= len(batches); length += 1 + random.IntN(2) {
				source, visibleLength := getPrefix(t, index, batches, length), length
				if random.IntN(2) == 0 {
					visibleLength = random.IntN(length + 1)
					source = getPrefix(t, index, batches, visibleLength)
				}
				if random.IntN(maxRowCount) < 10 || length >= len(batches)-1 {
					model := buildModel(t, slices.Concat(published, batches[:visibleLength]))
					compareRandomScans(t, random, append([]Source{source}, parts...), model, 1)
				}
			}
		})
	}
}

// newGrowingShard returns batches with ascending times.
func newGrowingShard(batchCount, rowsPerBatch int) (batches []testBatch) {
	for offset := range batchCount {
		request := newRequest(1, uint64(offset))
		for rowIndex := range rowsPerBatch {
			_ = request.AddRow(0, int64(offset*rowsPerBatch+rowIndex), row.Record{})
		}
		batches = append(batches, testBatch{row.Position{Shard: 1, Offset: uint32(offset)}, encodeRequest(request)})
	}
	return batches
}

// The runs of these shards are final, so scans use their token filters. The last has batches that span runs.
func TestJournalFiltersMatchModel(t *testing.T) {
	for seed, size := range []struct{ batchCount, maxRowCount, cacheSize int }{{3000, 20, 1 << 30}, {200, 300, 300_000}, {12, 12_000, 1 << 30}} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 5))
			batches, cache := selectShard(generateBatches(random, size.batchCount, size.maxRowCount), 2), NewCache(int64(size.cacheSize))
			index, model := NewJournalIndex(2, cache), buildModel(t, batches)
			sources := []Source{getPrefix(t, index, batches, len(batches))}
			for range 20 {
				request := ScanRequest{Filter: parseQuery(t, generateQuery(random, random.IntN(3))), Range: row.FullRange(), Descending: random.IntN(2) == 0}
				requireNoError(t, compareScan(t, sources, request, model))
			}
			if index.derivedSize.Load() == 0 || cache.GetMemorySize() > int64(size.cacheSize) {
				t.Errorf("filters take %d bytes, and the cache holds %d", index.derivedSize.Load(), cache.GetMemorySize())
			}
			if index.ReleaseCache(); cache.GetMemorySize() != 0 {
				t.Errorf("cache holds %d bytes after ReleaseCache", cache.GetMemorySize())
			}
			requireNoError(t, compareScan(t, sources, ScanRequest{Range: row.FullRange()}, model))
		})
	}
}

func TestJournalWarmBuildsRequestedFilters(t *testing.T) {
	batches, request := newNumberedBatch(3*maxRunRows), ScanRequest{Filter: parseQuery(t, "trace_id=0700000000000000 NOT n8"), Range: row.FullRange()}
	index, fields := NewJournalIndex(1, NewCache(1<<30)), AppendFilterFields(nil, request.Filter)
	if len(fields) != 1 || fields[0].Name != "trace_id" {
		t.Fatalf("filter fields are %v, expected trace_id", fields)
	}
	requireNoError(t, index.Warm(1, newShardReader(batches), fields, nil))
	request.Range.High.Time = 100 // A scan of this range builds no filter itself.
	result, err := Scan([]Source{getPrefix(t, index, nil, 1)}, request)
	if requireNoError(t, err); len(result.Matches) != 1 || result.BlocksSkipped == 0 || result.BytesRead > 0 {
		t.Errorf("scan found %d matches with %+v, expected 1 match, skipped runs and no read", len(result.Matches), result.Stats)
	}
}

func TestJournalDecodesOnlyReachedBatches(t *testing.T) {
	batches, index := newGrowingShard(50, 1000), NewJournalIndex(1, nil)
	source := getPrefix(t, index, batches, len(batches))
	_, err := Scan([]Source{source}, ScanRequest{Range: row.FullRange(), Descending: true, Limit: 10})
	requireNoError(t, err)
	for offset, batch := range index.batches {
		if isLast := offset == len(batches)-1; batch.wasDecoded.Load() != isLast {
			t.Errorf("batch %d of %d: wasDecoded is %t", offset, len(batches), !isLast)
		}
	}
	model := buildModel(t, batches)
	requireNoError(t, compareFetch(t, source, []row.Key{model[5].Key, model[30_000].Key}, []row.Row{model[5].Row, model[30_000].Row}))
	if err := fetchRows(getPrefix(t, index, batches, 1), []row.Key{model[1000].Key}, nil); failure.GetCode(err) != failure.Missing {
		t.Errorf("fetch beyond the prefix returned %v, expected Missing", err)
	}
}

// A caller that never returns from Yield must not block another. Here the other caller runs inside Yield.
func TestJournalHoldsNoLockWhileYielding(t *testing.T) {
	batches := newGrowingShard(1000, 10)
	model := buildModel(t, batches)
	for _, yieldsInScan := range []bool{false, true} {
		index, hasYielded := NewJournalIndex(1, NewCache(1<<30)), false
		yield := sync.OnceFunc(func() {
			hasYielded = true
			requireNoError(t, compareScan(t, []Source{getPrefix(t, index, batches, 1000)}, ScanRequest{Range: row.FullRange()}, model))
		})
		if yieldsInScan {
			getPrefix(t, index, batches, 1000)
		}
		source, err := index.GetPrefix(1000, newShardReader(batches), yield)
		requireNoError(t, err)
		if requireNoError(t, compareScan(t, []Source{source}, ScanRequest{Range: row.FullRange(), Yield: yield}, model)); !hasYielded {
			t.Error("yield was not called")
		}
	}
}

func TestJournalServesConcurrentCallers(t *testing.T) {
	batches, index := newGrowingShard(100, 100), NewJournalIndex(1, NewCache(100_000))
	model := buildModel(t, batches)
	var group sync.WaitGroup
	for caller := range 4 {
		group.Go(func() {
			for length := caller; length <= len(batches); length += 12 {
				sources := []Source{getPrefix(t, index, batches, length)}
				if err := compareScan(t, sources, ScanRequest{Range: row.FullRange()}, model[:100*length]); err != nil || index.GetMemorySize() < int64(length*batchOverhead) {
					t.Errorf("length %d: error %v, memory size %d", length, err, index.GetMemorySize())
				}
			}
		})
	}
	group.Wait()
}

func TestJournalReportsBadReads(t *testing.T) {
	batches, index, readError := newGrowingShard(10, 2), NewJournalIndex(1, nil), errors.New("read failed")
	if _, err := index.GetPrefix(5, func(_, _ uint32, _ func(uint32, []byte) error) error { return readError }, nil); !errors.Is(err, readError) {
		t.Errorf("error is %v, expected %v", err, readError)
	}
	if _, err := index.GetPrefix(5, newShardReader(batches[:3]), nil); failure.GetCode(err) != failure.Missing {
		t.Errorf("short read returned %v, expected Missing", err)
	}
	_, err := index.GetPrefix(5, func(from, _ uint32, visit func(uint32, []byte) error) error { return visit(from+1, batches[0].encoded) }, nil)
	requireCorrupt(t, err, "skipped offset")
	requireNoError(t, compareScan(t, []Source{getPrefix(t, index, batches, 9)}, ScanRequest{Range: row.FullRange()}, buildModel(t, batches[:9])))

	batches[9].encoded[row.BatchHeaderSize-1]++
	_, err = Scan([]Source{getPrefix(t, index, batches, 10)}, ScanRequest{Range: row.FullRange()})
	requireCorrupt(t, err, "false batch header")
}

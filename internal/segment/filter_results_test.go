package segment

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
)

// sparseQueries match from one row in 50 of generateSparseShard, which is too many to cache, to none.
var sparseQueries = []string{"value<20", "value<4", "value<4 AND NOT value=1", "value=1 OR value=7", "rare", "rare AND value<500", "absent"}

// generateSparseShard returns batches of shard 2 with late rows, equal times and copies.
func generateSparseShard(random *rand.Rand, rowCount int) (batches []testBatch) {
	for rowNumber := 0; rowNumber < rowCount; {
		batch := testBatch{position: row.Position{Shard: 2, Offset: uint32(len(batches))}}
		if len(batches) > 0 && random.IntN(20) == 0 {
			batch.encoded = batches[len(batches)-1].encoded
		} else {
			request := newRequest(1, uint64(len(batches)))
			for range 1 + random.IntN(300) {
				var own row.Record
				own.Add(row.SectionTop, []byte("value"), newInt(random.Int64N(1000)))
				own.Add(row.SectionTop, []byte("body"), newString([]string{"rare", "common"}[min(1, random.IntN(500))]))
				time := int64(rowNumber / 3)
				if rowNumber++; random.IntN(50) == 0 {
					time = -random.Int64N(1 << 40)
				}
				_ = request.AddRow(0, time, own)
			}
			batch.encoded = encodeRequest(request)
		}
		batches = append(batches, batch)
	}
	return batches
}

// compareRepeatedScans repeats a few filters, so that results are stored under one range and snapshot and used under others.
func compareRepeatedScans(t *testing.T, random *rand.Rand, sources []Source, model []modelRow, batchCount int) {
	for range 3 * len(sparseQueries) {
		low := random.IntN(len(model))
		request := ScanRequest{
			Filter: parseQuery(t, pickElement(random, sparseQueries...)), Descending: random.IntN(2) == 0, Limit: pickElement(random, 0, 25),
			Range:      pickElement(random, row.FullRange(), row.Range{Low: model[low].Key, High: model[low+random.IntN(len(model)-low)].Key}),
			ShouldStop: pickElement(random, nil, func() bool { return random.IntN(30) == 0 }),
			Snapshot:   pickElement(random, nil, &catalog.Snapshot{LastShard: 2, Frontiers: []row.Position{{Shard: 2, Offset: uint32(random.IntN(batchCount))}}}),
		}
		requireNoError(t, compareScan(t, sources, request, model))
	}
}

func TestCachedResultsMatchModel(t *testing.T) {
	for seed, cacheSize := range []int64{1 << 30, 1 << 30, 2_500_000} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 8))
			batches := generateSparseShard(random, 15*maxRunRows)
			model, index := buildModel(t, batches), NewJournalIndex(2, NewCache(cacheSize))
			compareRepeatedScans(t, random, openParts(t, buildParts(t, batches, BuilderOptions{}), NewCache(cacheSize)), model, len(batches))
			compareRepeatedScans(t, random, []Source{getPrefix(t, index, batches, len(batches))}, model, len(batches))
			// The late run now serves rows that the stored results of the other runs have too.
			requireNoError(t, index.Warm(uint32(len(batches)), newShardReader(batches), nil, nil))
			for _, length := range []int{len(batches), len(batches) / 2} {
				compareRepeatedScans(t, random, []Source{getPrefix(t, index, batches, length)}, buildModel(t, batches[:length]), length)
			}
		})
	}
}

func TestRepeatedSparsePageReadsNothing(t *testing.T) {
	batches, cache := generateSparseShard(rand.New(rand.NewPCG(1, 9)), 10*maxBlockRows), NewCache(1<<30)
	sources, model := openParts(t, buildParts(t, batches, BuilderOptions{}), cache), buildModel(t, batches)
	request := ScanRequest{Filter: parseQuery(t, "rare"), Range: row.FullRange()}
	readPage := func() (text []byte, err error) {
		result, err := Scan(sources, request)
		var keys []row.Key
		for _, match := range result.Matches {
			keys = append(keys, match.Key)
		}
		err = errors.Join(err, FetchPage(sources[0], slices.Compact(keys), 3, &text, nil, func() bool { return true }))
		return text, err
	}
	// The first block of a scan is tested in windows, and stored by a scan in the other order.
	for _, request.Descending = range []bool{true, false} {
		requireNoError(t, compareScan(t, sources, request, model))
	}
	part := sources[0].(*Part)
	for _, f := range part.blocks {
		cache.removeValue(cacheKey{contentHash: part.info.ContentHash, header: f.header})
	}
	part.file = failingReader{errors.New("input/output error")}
	if text, err := readPage(); err != nil || len(text) == 0 {
		t.Errorf("repeated page has %d bytes and error %v, expected rows from the cache", len(text), err)
	}
	part.isDegraded.Store(true)
	if _, err := readPage(); err == nil {
		t.Error("scan of a degraded part used results that its filters had pruned")
	}
}

func TestFilterKeysDiffer(t *testing.T) {
	queries := map[string]string{}
	for _, query := range []string{"a", "NOT a", "a AND b", "a OR b", "a AND (b OR c)", "(a AND b) OR c", "ab", `"a b"`, "x=a", "x!=a", "x:a"} {
		key := getFilterKey(parseQuery(t, query))
		if other, ok := queries[key]; ok || key == "" {
			t.Errorf("%s has the key %q, like %q", query, key, other)
		}
		queries[key] = query
	}
}

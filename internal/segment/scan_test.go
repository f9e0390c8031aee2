package segment

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/row"
)

func generateBuilderOptions(random *rand.Rand, model []modelRow) BuilderOptions {
	options := BuilderOptions{MaxPartSize: pickElement(random, 0, 0, 20_000)}
	for range random.IntN(4) {
		options.Boundaries = append(options.Boundaries, pickElement(random, model...).Key.Time)
	}
	if random.IntN(4) > 0 {
		options.geometry = &geometry{pickElement(random, 1, 7, 100), pickElement(random, 300, 1<<20), pickElement(random, 1, 3000, 1<<20)}
	}
	return options
}

// compareRandomScans compares scans with random filters, ranges, snapshots and page sizes against the model.
func compareRandomScans(t *testing.T, random *rand.Rand, sources []Source, model []modelRow, scanCount int) {
	for range scanCount {
		query := pickElement(random, "", generateQuery(random, 0), generateQuery(random, 0), generateQuery(random, 3))
		request := ScanRequest{
			Filter: parseQuery(t, query), Range: row.FullRange(), Descending: random.IntN(2) == 0,
			Limit: pickElement(random, 0, 1, 30, 10_000), ShouldStop: pickElement(random, nil, nil, func() bool { return true }),
		}
		if len(model) > 0 && random.IntN(2) == 0 {
			low := random.IntN(len(model))
			high := model[low+random.IntN(len(model)-low)].Key
			request.Range = pickElement(random, row.Range{Low: model[low].Key, High: high}, row.NewTimeRange(model[low].Key.Time, high.Time+1))
		}
		if random.IntN(3) == 0 {
			request.Snapshot = &catalog.Snapshot{LastShard: row.ShardID(2 + random.IntN(2)), Frontiers: []row.Position{{Shard: 2, Offset: random.Uint32N(8)}}}
		}
		t.Logf("query %q, request %+v", query, request)
		requireNoError(t, compareScan(t, sources, request, model))
	}
}

func TestScanMatchesModel(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			batches := generateBatches(random, 1+random.IntN(25), 30)
			model := buildModel(t, batches)
			options := generateBuilderOptions(random, model)
			parts := buildParts(t, batches, options)
			checkParts(t, parts, batches)
			for _, part := range parts {
				if summary := part.info.Summary; slices.ContainsFunc(options.Boundaries, func(b int64) bool { return summary.MinTime < b && b <= summary.MaxTime }) {
					t.Errorf("part %+v spans one of the boundaries %v", summary, options.Boundaries)
				}
			}
			sources := openParts(t, parts, pickElement(random, NewCache(1<<30), NewCache(1<<30), NewCache(200_000)))
			compareRandomScans(t, random, sources, model, 25)

			var compacted []testPart
			builder := newCollectingBuilder(generateBuilderOptions(random, model), &compacted)
			for _, source := range sources {
				requireNoError(t, builder.AddPart(source.(*Part)))
			}
			requireNoError(t, builder.Finish())
			checkParts(t, compacted, batches)
			compareRandomScans(t, random, openParts(t, compacted, NewCache(1<<30)), model, 5)
		})
	}
}

// newNumberedBatch returns rows with the times 0 to rowCount-1, each with its number in three fields.
func newNumberedBatch(rowCount int) []testBatch {
	request := newRequest(1, 1)
	var shared row.Record
	shared.Add(row.SectionResource, []byte("service.name"), newString("checkout"))
	request.SetShared(shared)
	for number := range int64(rowCount) {
		var own row.Record
		own.Add(row.SectionTop, []byte("body"), newString(fmt.Sprintf("request n%d done", number)))
		own.Add(row.SectionTop, []byte("trace_id"), newFixed(row.KindID, uint64(number)))
		own.Add(row.SectionTop, []byte("value"), newInt(number))
		_ = request.AddRow(0, number, own)
	}
	return []testBatch{{row.Position{Shard: 1}, encodeRequest(request)}}
}

func TestScanSkipsBlocks(t *testing.T) {
	parts := buildParts(t, newNumberedBatch(2000), BuilderOptions{geometry: &geometry{100, 1 << 20, 1 << 20}})
	for _, test := range []struct {
		query                     string
		matchCount, maxBlockCount int
	}{
		{"trace_id=0700000000000000", 1, 1},
		{"trace_id=ff00000000000007", 0, 0},
		{"n777", 1, 2},
		{`body=~" n777 d.ne"`, 1, 2},
		{"n777 OR value>=1999", 2, 3},
		{"done AND value<50", 50, 1},
		{"service.name=billing", 0, 0},
		{"resource_label.service_name=billing", 0, 0},
		{"absent:*", 0, 0},
	} {
		result, err := Scan(openParts(t, parts, nil), ScanRequest{Filter: parseQuery(t, test.query), Range: row.FullRange()})
		requireNoError(t, err)
		if len(result.Matches) != test.matchCount || result.BlocksScanned > int64(test.maxBlockCount) || result.BlocksScanned+result.BlocksSkipped != 20 {
			t.Errorf("%s: %d matches with %+v, expected %d in at most %d blocks", test.query, len(result.Matches), result.Stats, test.matchCount, test.maxBlockCount)
		}
	}
}

type failingReader struct{ err error }

func (r failingReader) ReadAt([]byte, int64) (int, error) { return 0, r.err }

func TestScanReadsSourceOnlyWhenReached(t *testing.T) {
	sources := openParts(t, buildParts(t, newNumberedBatch(200), BuilderOptions{Boundaries: []int64{100}}), nil)
	readError := errors.New("input/output error")
	sources[1].(*Part).file = failingReader{readError}
	result, err := Scan(sources, ScanRequest{Range: row.FullRange(), Limit: 100})
	requireNoError(t, err)
	_, err = Scan(sources, ScanRequest{Range: result.Remaining})
	if failed, ok := errors.AsType[*SourceError](err); !ok || failed.Index != 1 || !errors.Is(err, readError) {
		t.Errorf("error is %v, expected the read error of source 1", err)
	}
}

func TestFetchStopsAndRejectsAbsentKeys(t *testing.T) {
	batches := newNumberedBatch(10)
	source, key := openParts(t, buildParts(t, batches, BuilderOptions{}), nil)[0], buildModel(t, batches)[5].Key
	for _, absent := range []row.Key{{Time: -1}, key.Successor(), {Time: 10}} {
		requireNoError(t, fetchRows(source, []row.Key{key, absent}, func(row.Row) bool { return false }))
		if err := fetchRows(source, []row.Key{key, absent}, func(row.Row) bool { return true }); failure.GetCode(err) != failure.Missing {
			t.Errorf("fetch of %+v returned %v, expected Missing", absent, err)
		}
	}
}

func TestCacheStaysWithinBudget(t *testing.T) {
	batches, cache := newNumberedBatch(5000), NewCache(50_000)
	sources := openParts(t, buildParts(t, batches, BuilderOptions{geometry: &geometry{100, 1 << 20, 1 << 20}}), cache)
	requireNoError(t, compareScan(t, sources, ScanRequest{Range: row.FullRange(), Limit: 1000}, buildModel(t, batches)))
	if size := cache.GetMemorySize(); size == 0 || size > 50_000 {
		t.Errorf("cache holds %d bytes, expected 1 to 50000", size)
	}
	for scanCount := range cachingDecodeCount + 1 {
		if result, _ := Scan(sources, ScanRequest{Range: row.NewTimeRange(4950, 5000)}); scanCount == cachingDecodeCount && result.BytesRead > 0 {
			t.Errorf("repeated scan of the most recently used block read %d bytes", result.BytesRead)
		}
	}
}

package segment

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/workload"
)

// newShard returns batches of shard 1, whose requests addRows fills.
func newShard(batchCount int, addRows func(offset int, request *row.Request)) (batches []testBatch) {
	for offset := range batchCount {
		request := newRequest(1, uint64(offset))
		addRows(offset, request)
		batches = append(batches, testBatch{row.Position{Shard: 1, Offset: uint32(offset)}, encodeRequest(request)})
	}
	return batches
}

func newTextRecord(section row.Section, name, text string) (record row.Record) {
	record.Add(section, []byte(name), newString(text))
	return record
}

func selectPrefix(model []modelRow, length int) []modelRow {
	return slices.DeleteFunc(slices.Clone(model), func(r modelRow) bool { return int(r.position.Offset) >= length })
}

func TestJournalReusesPredicateResultsInOtherFilters(t *testing.T) {
	batches, _ := generateWorkload(t, workload.MixReference, 6000)
	model, index := buildModel(t, batches), NewJournalIndex(1, NewCache(1<<30))
	sources := []Source{getPrefix(t, index, batches, len(batches))}
	for _, query := range []string{`"imeou"`, "severity=ERROR"} {
		requireNoError(t, compareScan(t, sources, ScanRequest{Filter: parseQuery(t, query), Range: row.FullRange()}, model))
	}
	for _, query := range []string{`severity=ERROR NOT "imeou"`, `(severity=ERROR OR "imeou") service.name=checkout NOT absent=1`} {
		index.ReleaseBodies()
		request := ScanRequest{Filter: parseQuery(t, query), Range: row.FullRange()}
		result, err := Scan(sources, request)
		if requireNoError(t, err); len(result.Matches) == 0 || result.BytesRead > 0 {
			t.Errorf("%s: scan found %d matches and read %d bytes, expected some and 0", query, len(result.Matches), result.BytesRead)
		}
		requireNoError(t, compareScan(t, sources, request, model))
	}
}

// Each batch has more words per row, so the filter of the only run has to grow.
func TestJournalFilterGrowsWithItsRun(t *testing.T) {
	batches := newShard(20, func(offset int, request *row.Request) {
		for rowIndex := range 100 {
			var words []string
			for wordIndex := range offset {
				words = append(words, fmt.Sprintf("w%dx%dx%d", offset, rowIndex, wordIndex))
			}
			_ = request.AddRow(0, int64(rowIndex), newTextRecord(row.SectionTop, "body", strings.Join(words, " ")))
		}
	})
	index := NewJournalIndex(1, NewCache(1<<30))
	for length := range len(batches) + 1 {
		for offset := 1; offset < length; offset++ {
			query := fmt.Sprintf("w%dx%dx0", offset, 4*length)
			result, err := Scan([]Source{getPrefix(t, index, batches, length)}, ScanRequest{Filter: parseQuery(t, query), Range: row.FullRange()})
			if requireNoError(t, err); len(result.Matches) != 1 || result.RowsScanned > 3*zoneRows {
				t.Errorf("%s in %d batches: %d matches with %+v, expected 1 from at most 3 zones", query, length, len(result.Matches), result.Stats)
			}
		}
	}
}

func TestJournalWithManyDefinitionsMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 10))
	batches := newShard(60, func(offset int, request *row.Request) {
		for range 100 {
			request.SetShared(newTextRecord(row.SectionResource, fmt.Sprint("f", random.IntN(5)), fmt.Sprintf("v%d %0100d", random.IntN(3), random.Uint32())))
			time := pickElement(random, int64(offset), random.Int64N(100), math.MinInt64+1, math.MaxInt64-1)
			_ = request.AddRow(0, time, newTextRecord(row.SectionAttributes, fmt.Sprint("f", random.IntN(200)), fmt.Sprint("v", random.IntN(3))))
		}
	})
	model, index := buildModel(t, batches), NewJournalIndex(1, NewCache(1<<30))
	sources := []Source{getPrefix(t, index, batches, len(batches))}
	for _, query := range []string{"f1:v1", "f199:* OR f150=v2", "NOT f2:v0", "resource.f3:v2 attributes.f70:*", ""} {
		request := ScanRequest{Filter: parseQuery(t, query), Range: row.FullRange(), Descending: random.IntN(2) == 0, Limit: 500}
		requireNoError(t, compareScan(t, sources, request, model))
	}
	if !slices.ContainsFunc(index.batches, func(batch *journalBatch) bool { return batch.order.Load().set != index.definitions.set }) {
		t.Error("the batches share one definitionSet, expected several")
	}
}

// Scans of differences between snapshots, as those of a tail, run while the index grows and sets late rows apart.
func TestJournalScansMatchModelDuringWarming(t *testing.T) {
	batches := generateLateShard(rand.New(rand.NewPCG(1, 11)), 3*maxRunRows, 10, 1<<50)
	model, index := buildModel(t, batches), NewJournalIndex(2, NewCache(1<<20))
	fields := AppendFilterFields(nil, parseQuery(t, "disk a:disk"))
	var group sync.WaitGroup
	for caller := range uint64(4) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(caller, 12))
			newSnapshot := func(length int) *catalog.Snapshot {
				return &catalog.Snapshot{LastShard: 2, Frontiers: []row.Position{{Shard: 2, Offset: uint32(length - random.IntN(length/2))}}}
			}
			for length := 10; length <= len(batches); length += random.IntN(250) {
				request := ScanRequest{
					Filter: parseQuery(t, pickElement(random, "", "disk", "a:disk OR value>500", "NOT disk", generateQuery(random, 2))),
					Range:  row.FullRange(), Descending: random.IntN(2) == 0, Limit: 300, Snapshot: newSnapshot(length),
				}
				request.Snapshot.Base = pickElement(random, nil, newSnapshot(length/2))
				if err := index.Warm(uint32(length), newShardReader(batches), fields[:caller%3], nil); err != nil {
					t.Error(err)
				}
				if err := compareScan(t, []Source{getPrefix(t, index, batches, length)}, request, selectPrefix(model, length)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	if group.Wait(); index.sections[0].last.rowCount == 0 {
		t.Error("the first section has no late run")
	}
}

// The first zone has too many tokens for a filter, and its rows are too large for a late run.
func TestJournalWithLargeLateRowsMatchesModel(t *testing.T) {
	batches := newShard(zonesPerRun*runsPerSection+1, func(offset int, request *row.Request) {
		_ = request.AddRow(0, int64(offset), newTextRecord(row.SectionTop, "body", "small"))
		for rowIndex := 0; offset == 0 && rowIndex < 35; rowIndex++ {
			_ = request.AddRow(0, -1<<40, newTextRecord(row.SectionTop, "body", fmt.Sprint(strings.Repeat("large_row ", 100_000), "w", rowIndex)))
		}
	})
	model, index := buildModel(t, batches), NewJournalIndex(1, NewCache(1<<30))
	requireNoError(t, index.Warm(uint32(len(batches)), newShardReader(batches), AppendFilterFields(nil, parseQuery(t, "word")), nil))
	if size := index.GetMemorySize(); size > 1<<20 || !index.sections[0].isWarm {
		t.Errorf("index has %d bytes, expected at most 1 MiB and a warm section", size)
	}
	for _, query := range []string{"w34", "small"} {
		requireNoError(t, compareScan(t, []Source{getPrefix(t, index, batches, len(batches))}, ScanRequest{Filter: parseQuery(t, query), Range: row.FullRange()}, model))
	}
}

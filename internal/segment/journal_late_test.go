package segment

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tovana/tollway/internal/row"
)

// generateLateShard returns batches of shard 2 with times that rise from 0. One row in 50 has a negative time, and
// one batch in 20 is a copy of the previous one.
func generateLateShard(random *rand.Rand, rowCount, maxBatchRows int, maxLateness int64) (batches []testBatch) {
	for rowNumber := 0; rowNumber < rowCount; {
		batch := testBatch{position: row.Position{Shard: 2, Offset: uint32(len(batches))}}
		if len(batches) > 0 && random.IntN(20) == 0 {
			batch.encoded = batches[len(batches)-1].encoded
		} else {
			request := newRequest(1, uint64(len(batches)))
			request.SetShared(generateRecord(random, row.SectionResource))
			for range 1 + random.IntN(maxBatchRows) {
				time := int64(rowNumber / 3)
				if rowNumber++; random.IntN(50) == 0 {
					time = -1_000_000 - random.Int64N(maxLateness)
				}
				_ = request.AddRow(0, time, generateRecord(random, row.SectionAttributes))
			}
			batch.encoded = encodeRequest(request)
		}
		batches = append(batches, batch)
	}
	return batches
}

func TestJournalLateRunsMatchModel(t *testing.T) {
	for seed, size := range []struct {
		maxBatchRows int
		maxLateness  int64
	}{{30, 1 << 50}, {600, 1}, {9000, 1000}} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 6))
			batches := generateLateShard(random, 18*maxRunRows, size.maxBatchRows, size.maxLateness)
			index := NewJournalIndex(2, NewCache(1<<30))
			lengths := []int{1, len(batches) / 3, len(batches)}
			earlySource := getPrefix(t, index, batches, lengths[1])
			requireNoError(t, index.Warm(uint32(len(batches)), newShardReader(batches), nil, nil))
			if index.sections[0].last.rowCount == 0 {
				t.Fatal("the first section has no late run")
			}
			compareRandomScans(t, random, []Source{earlySource}, buildModel(t, batches[:lengths[1]]), 3)
			for _, length := range lengths {
				sources, model := []Source{getPrefix(t, index, batches, length)}, buildModel(t, batches[:length])
				requireNoError(t, compareScan(t, sources, ScanRequest{Range: row.FullRange()}, model))
				compareRandomScans(t, random, sources, model, 3)
			}
		})
	}
}

func TestJournalServesLateRowsWithoutReading(t *testing.T) {
	batches := generateLateShard(rand.New(rand.NewPCG(1, 7)), 5*maxRunRows, 30, 1<<50)
	index := NewJournalIndex(2, nil)
	requireNoError(t, index.Warm(uint32(len(batches)), newShardReader(batches), nil, nil))
	source := getPrefix(t, index, nil, int(index.sections[0].extent.end))
	result, err := Scan([]Source{source}, ScanRequest{Range: row.NewTimeRange(-1<<60, 0)})
	if requireNoError(t, err); len(result.Matches) < 200 || result.BlocksScanned != 1 || result.BytesRead > 0 {
		t.Errorf("scan found %d matches with %+v, expected at least 200 from one run and no read", len(result.Matches), result.Stats)
	}
}

func TestJournalStandbyScansKeysWithoutReading(t *testing.T) {
	batches := generateLateShard(rand.New(rand.NewPCG(2, 7)), 2*maxRunRows, 10, 1<<50)
	index, request := NewJournalIndex(2, NewCache(1<<30)), ScanRequest{Range: row.FullRange()}
	requireNoError(t, index.Warm(uint32(len(batches)), newShardReader(batches), nil, nil))
	if index.ReleaseWarmedBatches(); !index.HasFullSection() || index.batches[0].body.Load() != nil || index.batches[len(batches)-1].body.Load() == nil {
		t.Error("expected a full section without bodies, and the body of the last batch")
	}
	sources := []Source{getPrefix(t, index, batches, len(batches))}
	result, err := Scan(sources, request)
	if requireNoError(t, err); result.BytesRead > 0 {
		t.Errorf("scan read %d bytes, expected 0", result.BytesRead)
	}
	requireNoError(t, compareScan(t, sources, request, buildModel(t, batches)))
}

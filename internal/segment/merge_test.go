package segment

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tovana/tollway/internal/row"
)

func TestMergerPartitionsOverlappingPartsByTime(t *testing.T) {
	const inputCount, rowsPerInput = 8, 20_000
	random := rand.New(rand.NewPCG(1, 0))
	options := BuilderOptions{geometry: &geometry{blockRows: 256, blockSize: 1 << 20, dictionarySize: 1 << 20}}
	var batches []testBatch
	var inputs, outputs []testPart
	for index := range inputCount {
		request := newRequest(1, uint64(index))
		for range rowsPerInput {
			var record row.Record
			record.Add(row.SectionAttributes, []byte("n"), newInt(random.Int64()))
			requireNoError(t, request.AddRow(0, -int64(math.Pow(1e14, random.Float64())), record))
		}
		batches = append(batches, testBatch{row.Position{Shard: 1, Offset: uint32(index)}, encodeRequest(request)})
		inputs = append(inputs, buildParts(t, batches[index:], options)...)
	}
	slices.SortFunc(inputs, func(a, b testPart) int { return cmp.Compare(a.info.Summary.MinTime, b.info.Summary.MinTime) })
	options.MaxPartSize = 400_000
	merger := Merger{Builder: newCollectingBuilder(options, &outputs)}
	for _, input := range openParts(t, inputs, nil) {
		requireNoError(t, merger.AddPart(input.(*Part)))
	}
	requireNoError(t, merger.Flush())
	requireNoError(t, merger.Builder.Finish())
	checkParts(t, outputs, batches)
	if len(outputs) < inputCount {
		t.Fatalf("the merge wrote %d parts, expected at least %d", len(outputs), inputCount)
	}
	for index, later := range outputs[2:] {
		if earlier := outputs[index]; earlier.info.Summary.MaxTime >= later.info.Summary.MinTime {
			t.Errorf("parts %d and %d overlap, expected only adjacent parts to: %+v, %+v", index, index+2, earlier.info.Summary, later.info.Summary)
		}
	}
}

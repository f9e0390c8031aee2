package column

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/pacing"
)

func TestDecodeSelectionKeepsNeededEntries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	formats := []string{"Disk %d full after %d ms", "user%d_name left %x", "été %d, Face %d", "id 0x%x: %08x", "v2 retry %d/%d"}
	var buffer []byte
	spans := make([]Span, 500)
	for index := range spans {
		start := len(buffer)
		buffer = fmt.Appendf(buffer, formats[random.IntN(len(formats))], random.IntN(30)<<15, 0xface+random.IntN(3))
		spans[index] = Span{Start: uint32(start), End: uint32(len(buffer))}
	}
	encoder := Encoder{Pacer: new(pacing.Pacer)}
	encoded, _ := encoder.AppendColumn(nil, row.KindString, buffer, spans, nil)
	var c Column
	check := func(selection Selection, isNeeded func(index uint32, value []byte) bool) (emptyCount int) {
		if !c.DecodeSelection(encoded, row.KindString, len(spans), selection) || c.representation != entriesTemplated {
			t.Fatalf("column did not decode, or has representation %d", c.representation)
		}
		for index, span := range spans {
			actual, expected := c.getBytes(c.GetEntryIndex(uint32(index))), buffer[span.Start:span.End]
			if len(actual) == 0 && !isNeeded(uint32(index), expected) {
				emptyCount++
			} else if !bytes.Equal(actual, expected) {
				t.Fatalf("fragment %q: value %d is %q, expected %q", selection.Fragment, index, actual, expected)
			}
		}
		return emptyCount
	}
	emptyCount := 0
	for range 300 {
		span := spans[random.IntN(len(spans))]
		start := span.Start + random.Uint32N(span.End-span.Start)
		fragment := buffer[start:min(span.End, start+1+random.Uint32N(8))]
		emptyCount += check(Selection{Fragment: fragment}, func(_ uint32, value []byte) bool { return bytes.Contains(value, fragment) })
		indexes := []uint32{random.Uint32N(500), random.Uint32N(500)}
		check(Selection{Values: slices.Values(indexes)}, func(index uint32, _ []byte) bool { return slices.Contains(indexes, index) })
	}
	for _, fragment := range []string{"dISK", "FACE", "USER"} {
		check(Selection{Fragment: []byte(fragment)}, func(_ uint32, value []byte) bool {
			return bytes.Contains(bytes.ToLower(value), bytes.ToLower([]byte(fragment)))
		})
	}
	if emptyCount == 0 {
		t.Error("no fragment caused an entry to be skipped")
	}
}

package query

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
)

func TestFetchResponseSurvivesEachEncoding(t *testing.T) {
	rows := [][]byte{nil}
	for number := range 200 {
		rows = append(rows, fmt.Appendf(nil, `{"body":"gateway unreachable","attributes":{"n":%d}}`, number))
	}
	failures, sizes := sourceFailures{3: "missing"}, map[bool]int{}
	for _, isCompressed := range []bool{false, true} {
		encoded, err := (&fetchResponse{rowList{rows: rows, isCompressed: isCompressed}, failures}).AppendBinary(nil)
		if err != nil {
			t.Fatal(err)
		}
		sizes[isCompressed] = len(encoded)
		var decoded fetchResponse
		if err := decoded.UnmarshalBinary(slices.Clone(encoded)); err != nil || !slices.EqualFunc(decoded.Rows.rows, rows, bytes.Equal) || !maps.Equal(decoded.Failures, failures) {
			t.Errorf("isCompressed=%t: decoded %q with failures %v and error %v", isCompressed, decoded.Rows.rows, decoded.Failures, err)
		}
		for size := range encoded {
			if new(fetchResponse).UnmarshalBinary(slices.Clone(encoded[:size])) == nil {
				t.Fatalf("isCompressed=%t: the first %d of %d bytes decoded without an error", isCompressed, size, len(encoded))
			}
		}
	}
	if 2*sizes[true] > sizes[false] {
		t.Errorf("compression gives %d bytes from %d, expected at most half", sizes[true], sizes[false])
	}
}

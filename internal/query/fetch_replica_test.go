package query

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// TestRunsJoinToTheRows writes rows of which some outgrow their buffer, and then omits and reorders some.
func TestRunsJoinToTheRows(t *testing.T) {
	const bufferSize = 4 * rowHeadroom
	random := rand.New(rand.NewPCG(1, 2))
	var buffers rowBuffers
	var page Page
	var expected [][]byte
	for number := range 3000 {
		text := bytes.Repeat([]byte{byte(number)}, 1+random.IntN(1<<random.IntN(15)))
		if committed := buffers.commitRow(append(buffers.reserveRow(bufferSize), text...)); random.IntN(20) > 0 {
			index := max(0, len(expected)-random.IntN(10)/9)
			page.Rows, expected = slices.Insert(page.Rows, index, committed), slices.Insert(expected, index, text)
		}
	}
	runs := slices.Collect(page.IterateRuns())
	if !bytes.Equal(bytes.Join(runs, []byte(RowSeparator)), bytes.Join(expected, []byte(RowSeparator))) {
		t.Errorf("%d runs differ from the %d rows", len(runs), len(expected))
	}
	if 2*len(runs) > len(expected) {
		t.Errorf("%d rows form %d runs, expected at most half as many", len(expected), len(runs))
	}
}

package segment

import (
	"math/bits"
	"runtime"
)

// The values of rows are scattered over memory, and parsing one waits for each cache miss in turn. These functions load
// them into the processor's cache first, in loops so short that many misses overlap.

const (
	cacheLineSize = 64
	// A fetch prefetches about a whole row, and a test its first fields.
	fetchedLineCount = 6
	testedLineCount  = 3
)

func touchLines(data []byte, lineCount int) (sum byte) {
	for offset := min(len(data)-1, (lineCount-1)*cacheLineSize); offset >= 0; offset -= cacheLineSize {
		sum += data[offset]
	}
	return sum
}

func prefetchValues(values [][]byte) {
	var sum byte
	for _, data := range values {
		sum += touchLines(data, fetchedLineCount)
	}
	runtime.KeepAlive(sum)
}

// prefetchZone loads the selected ones of rows.
func prefetchZone(body []byte, rows []batchRow, selected rowMask) {
	var sum byte
	for ; selected != 0; selected &= selected - 1 {
		sum += touchLines(body[rows[bits.TrailingZeros64(selected)].valuesOffset:], testedLineCount)
	}
	runtime.KeepAlive(sum)
}

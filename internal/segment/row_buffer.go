package segment

import (
	"math/bits"
	"slices"

	"github.com/tovana/tollway/internal/segment/pacing"
	"github.com/tovana/tollway/internal/segment/radix"
)

const (
	// rowOverhead is the memory of a buffered row besides its values.
	rowOverhead = 48
	// rowsPerChunk and maxSlabSize are the units in which a buffer grows, so that growth copies nothing.
	rowsPerChunk = 1024
	maxSlabSize  = 256 << 10
	// sortedTimeBits is the number of leading time bits by which rows are radix-sorted.
	sortedTimeBits = 33
)

// rowBuffer holds the unsorted rows of one part.
type rowBuffer struct {
	definitionSet
	chunks           [][]codedRow
	slab             []byte
	rowCount         int
	valueSize        int
	minTime, maxTime int64
}

func (b *rowBuffer) getSize() int { return b.size + b.valueSize + rowOverhead*b.rowCount }

func (b *rowBuffer) getRow(rowNumber uint64) *codedRow {
	return &b.chunks[rowNumber/rowsPerChunk][rowNumber%rowsPerChunk]
}

// addRow adds a copy of r, whose codes refer to the buffer's definitions.
func (b *rowBuffer) addRow(r codedRow) {
	if b.rowCount == 0 {
		b.minTime, b.maxTime = r.time, r.time
	}
	b.minTime, b.maxTime = min(b.minTime, r.time), max(b.maxTime, r.time)
	if len(r.values) > cap(b.slab)-len(b.slab) {
		b.slab = make([]byte, 0, max(len(r.values), min(b.valueSize+1024, maxSlabSize)))
	}
	b.slab = append(b.slab, r.values...)
	r.values = b.slab[len(b.slab)-len(r.values):]
	if b.rowCount%rowsPerChunk == 0 {
		b.chunks = append(b.chunks, make([]codedRow, 0, min(b.rowCount, rowsPerChunk)))
	}
	chunk := &b.chunks[len(b.chunks)-1]
	*chunk = append(*chunk, r)
	b.rowCount++
	b.valueSize += len(r.values)
}

// sortRows returns the numbers of the rows in order of key and position.
func (b *rowBuffer) sortRows(pacer *pacing.Pacer) []uint64 {
	numberBits, timeBits := bits.Len(uint(b.rowCount)), bits.Len64(uint64(b.maxTime-b.minTime))
	droppedBits := max(0, timeBits-sortedTimeBits)
	order := make([]uint64, b.rowCount)
	for rowNumber := range uint64(b.rowCount) {
		order[rowNumber] = uint64(b.getRow(rowNumber).time-b.minTime)>>droppedBits<<numberBits | rowNumber
		pacer.AddWork(5)
	}
	order = radix.Sort(order, numberBits, numberBits+timeBits-droppedBits, pacer)
	compareRows := func(leftNumber, rightNumber uint64) int {
		pacer.AddWork(20)
		left, right := b.getRow(leftNumber), b.getRow(rightNumber)
		leftOrigin, rightOrigin := &b.origins[left.originCode], &b.origins[right.originCode]
		if result := leftOrigin.getKey(left.time, left.index).Compare(rightOrigin.getKey(right.time, right.index)); result != 0 {
			return result
		}
		return leftOrigin.position.Compare(rightOrigin.position)
	}
	for start := 0; start < len(order); {
		end, prefix := start, order[start]>>numberBits
		for ; end < len(order) && order[end]>>numberBits == prefix; end++ {
			order[end] &= 1<<numberBits - 1
		}
		if end-start > 1 {
			slices.SortFunc(order[start:end], compareRows)
		}
		start = end
	}
	return order
}

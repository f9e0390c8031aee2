package segment

import (
	"sync"
	"sync/atomic"

	"github.com/tovana/tollway/internal/segment/column"
	"github.com/tovana/tollway/internal/segment/scratch"
)

// columnCostRatio is how many rows are copied to a column in the time that it takes to test one in its batch, which
// costs several cache misses.
const columnCostRatio = 2

// maxSmallColumnRowSize is the bytes per row of the largest column that is evicted only with its order.
const maxSmallColumnRowSize = 4

// addLayout lets the order hold columns, unless it has too many values for a block.
func (o *runOrder) addLayout(shapeCodes []uint64) {
	if o.block.build(shapeCodes, &o.dictionary.fieldTable) {
		o.block.decoded = make([]cacheSlot[column.Column], len(o.block.columns))
		o.testedRowCounts = make([]atomic.Int64, len(o.block.columns))
	}
}

// prefersColumn reports whether rowCount more rows are tested faster in the column at columnIndex. That is built once
// the tests of single rows have cost as much.
func (o *runOrder) prefersColumn(columnIndex, rowCount int) bool {
	return o.block.decoded[columnIndex].Load() != nil || columnCostRatio*o.testedRowCounts[columnIndex].Add(int64(rowCount)) > int64(len(o.references))
}

// isSmallColumn reports whether values is a column that stays in the cache as long as the order.
func (o *runOrder) isSmallColumn(values *column.Column) bool {
	return values != nil && values.GetMemorySize() <= maxSmallColumnRowSize*len(o.references)
}

// loadColumn builds a column, and caches it unless it is large and the scan is long.
func (r *runReader) loadColumn(columnIndex int) (*column.Column, error) {
	values, err := r.buildColumn(columnIndex)
	if err != nil {
		return nil, err
	}
	r.order.testedRowCounts[columnIndex].Store(0)
	if slot := &r.order.block.decoded[columnIndex]; !r.order.isSmallColumn(values) {
		slot.setValue(r.loader.getBulkCache(), values, values.GetMemorySize(), tierBulk)
	} else if slot.CompareAndSwap(nil, values) {
		r.growOrder(values.GetMemorySize())
	}
	return values, nil
}

// columnBuilder holds the reusable memory for copying one field of a run to a column.
type columnBuilder struct {
	encoder column.Encoder
	// rowIndexes maps the append order of the rows to their sorted order.
	rowIndexes []uint16
	values     []byte
	spans      []column.Span
}

// columnValue locates a value of a column in the records of one shape, and its run in the column.
type columnValue struct {
	fieldPosition
	start uint32
}

var columnBuilderPool = sync.Pool{New: func() any { return new(columnBuilder) }}

// buildColumn copies the values of one column from the run's batches. It reads those in append order, which the
// processor prefetches.
func (r *runReader) buildColumn(columnIndex int) (*column.Column, error) {
	batches, err := r.loader.loadRun(r.run)
	if err != nil {
		return nil, err
	}
	b, o := columnBuilderPool.Get().(*columnBuilder), r.order
	defer columnBuilderPool.Put(b)
	b.invertOrder(r.run, o)
	shapeValues, rowIndexes := o.block.listColumnValues(columnIndex), b.rowIndexes
	b.values, b.spans = b.values[:0], scratch.Resize(b.spans, int(o.block.columns[columnIndex].valueCount))
	for sliceIndex, slice := range r.run.slices {
		for offset := range slice.endRow - slice.startRow {
			rowIndex, rest := rowIndexes[offset], batches[sliceIndex].getValues(slice.startRow+offset)
			layout := o.block.rows[rowIndex]
			for _, located := range shapeValues[layout.shapeIndex] {
				value, next := located.cutValue(rest)
				start := uint32(len(b.values))
				b.values, rest = append(b.values, value.Data...), next
				b.spans[located.start+uint32(layout.rank)] = column.Span{Start: start, End: uint32(len(b.values)), RowIndex: uint32(rowIndex)}
			}
		}
		rowIndexes = rowIndexes[slice.endRow-slice.startRow:]
		r.loader.pacer.AddWork(50 * int(slice.endRow-slice.startRow))
	}
	b.encoder.Pacer = r.loader.pacer
	defer func() { b.encoder.Pacer = nil }()
	return b.encoder.BuildColumn(o.dictionary.fields[o.block.columns[columnIndex].fieldIndex].kind, b.values, b.spans, o.block.times), nil
}

// invertOrder sets b.rowIndexes.
func (b *columnBuilder) invertOrder(run *journalRun, o *runOrder) {
	sliceStarts := make([]uint32, len(run.slices)+1)
	for index, slice := range run.slices {
		sliceStarts[index+1] = sliceStarts[index] + slice.endRow - slice.startRow
	}
	b.rowIndexes = scratch.Resize(b.rowIndexes, len(o.references))
	for rowIndex, reference := range o.references {
		b.rowIndexes[sliceStarts[reference.sliceIndex]+uint32(reference.rowIndex)] = uint16(rowIndex)
	}
}

// listColumnValues returns, for each shape, the values that its records have in a column.
func (l *layout) listColumnValues(columnIndex int) [][]columnValue {
	shapeValues := make([][]columnValue, len(l.shapes))
	for shapeIndex, shape := range l.shapes {
		skipCount := uint32(0)
		for _, run := range shape.runs {
			if skipCount++; int(run.columnIndex) == columnIndex {
				shapeValues[shapeIndex], skipCount = append(shapeValues[shapeIndex], columnValue{fieldPosition{skipCount: skipCount - 1}, run.start}), 0
			}
		}
	}
	return shapeValues
}

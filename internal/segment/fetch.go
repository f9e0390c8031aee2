package segment

import (
	"iter"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/column"
	"github.com/tovana/tollway/internal/segment/pacing"
)

// A fetch from a block of at least minSparseBlockRows rows is sparse if its rows are on average sparseRowDistance
// apart. Smaller blocks hold late rows, which the next page needs too.
const (
	minSparseBlockRows = 1024
	sparseRowDistance  = 32
)

// Fetch calls visit with the row of each of keys, which are in either scan order, until visit returns false. The row
// is valid only during the call. An absent key is a failure.Missing error.
func Fetch(source Source, keys []row.Key, visit func(row.Row) bool) error {
	return source.fetchRows(keys, visit)
}

func (p *Part) fetchRows(keys []row.Key, visit func(row.Row) bool) error {
	reader := partReader{part: p, cache: p.cache, pacer: new(pacing.Pacer)}
	var enteredBlock *block
	return visitRows(keys, visit, func(keyIndex int) (*partReader, int, error) {
		rowIndex, err := reader.seekKey(keys[keyIndex])
		if rowIndex >= 0 && reader.block != enteredBlock {
			enteredBlock, err = reader.block, reader.cacheSparseRows(keys[keyIndex:])
		}
		return &reader, rowIndex, err
	})
}

// cacheSparseRows caches only the rows of the leading keys, and not the columns, if they are sparse in the current
// block. Otherwise a page of a rare word would evict up to 1,000 blocks. A later fetch of other rows caches the columns.
func (r *partReader) cacheSparseRows(keys []row.Key) error {
	b := r.block
	if len(b.times) < minSparseBlockRows || b.sparseRows.Load() != nil {
		return nil
	}
	keyCount := sort.Search(len(keys), func(index int) bool {
		return keys[index].Time < b.times[0] || keys[index].Time > b.times[len(b.times)-1]
	})
	if distance := r.findRow(keys[0]) - r.findRow(keys[max(0, keyCount-1)]); max(distance, -distance) < sparseRowDistance*(keyCount-1) {
		return nil
	}
	var rowIndexes []int
	for _, key := range keys[:keyCount] {
		if rowIndex := r.findKey(key); rowIndex >= 0 {
			rowIndexes = append(rowIndexes, rowIndex)
		}
	}
	selected, err := r.selectRows(rowIndexes)
	defer selected.releaseColumns()
	if err != nil {
		return err
	}
	rows, size := make(map[int]codedRow, keyCount), 256
	var buffer []byte
	for _, rowIndex := range rowIndexes {
		assembled, err := selected.readRow(rowIndex, buffer[:0])
		if err != nil {
			return err
		}
		buffer, assembled.values = assembled.values, slices.Clone(assembled.values)
		rows[rowIndex], size = assembled, size+96+cap(assembled.values)
	}
	if b.sparseRows.CompareAndSwap(nil, &rows) {
		r.growBlock(size)
	}
	return nil
}

// selectRows returns a transient reader of a private copy of the current block, whose columns have the values of only
// the rows at rowIndexes.
func (r *partReader) selectRows(rowIndexes []int) (*partReader, error) {
	b, selected := r.block, *r
	selected.isTransient, selected.transientColumns = true, nil
	decoded := make([]atomic.Pointer[column.Column], len(b.columns))
	for _, rowIndex := range rowIndexes {
		for _, run := range b.shapes[b.rows[rowIndex].shapeIndex].runs {
			if decoded[run.columnIndex].Load() != nil {
				continue
			}
			values, err := selected.loadSelection(int(run.columnIndex), column.Selection{Values: b.listValues(run.columnIndex, rowIndexes)})
			if err != nil {
				return &selected, err
			}
			decoded[run.columnIndex].Store(values)
		}
	}
	selected.block = &block{layout: b.layout, times: b.times, indexes: b.indexes, originCodes: b.originCodes, decoded: decoded}
	return &selected, nil
}

// listValues iterates over the indexes of the values that the rows at rowIndexes have in a column.
func (l *layout) listValues(columnIndex uint32, rowIndexes []int) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for _, rowIndex := range rowIndexes {
			for _, run := range l.shapes[l.rows[rowIndex].shapeIndex].runs {
				if run.columnIndex == columnIndex && !yield(run.start+uint32(l.rows[rowIndex].rank)) {
					return
				}
			}
		}
	}
}

// visitRows visits the row of each key. findKey returns the row's index in the current block of a reader, or -1.
func visitRows(keys []row.Key, visit func(row.Row) bool, findKey func(keyIndex int) (*partReader, int, error)) error {
	values := make([]byte, 0, 1024)
	for keyIndex, key := range keys {
		reader, rowIndex, err := findKey(keyIndex)
		if err != nil {
			return err
		}
		if rowIndex < 0 {
			return failure.Errorf(failure.Missing, "source has no row with key %+v", key)
		}
		own, err := reader.readRecord(rowIndex, &values)
		if err != nil {
			return err
		}
		if !visit(row.Row{Key: key, Shared: reader.dictionary.getShared(reader.getOrigin(rowIndex).sharedCode), Own: own}) {
			break
		}
	}
	return nil
}

// readRecord returns the own record of a row of the current block. Values from columns are assembled in buffer.
func (r *partReader) readRecord(rowIndex int, buffer *[]byte) (row.Record, error) {
	if r.journal != nil {
		reference := r.journal.order.references[rowIndex]
		values, err := r.journal.loadValues(reference)
		return row.Record{Shape: r.dictionary.shapes[reference.shapeCode], Values: values}, err
	}
	if rows := r.block.sparseRows.Load(); rows != nil {
		if cached, ok := (*rows)[rowIndex]; ok {
			return row.Record{Shape: r.dictionary.shapes[cached.shapeCode], Values: cached.values}, nil
		}
	}
	assembled, err := r.readRow(rowIndex, (*buffer)[:0])
	*buffer = assembled.values
	return row.Record{Shape: r.dictionary.shapes[assembled.shapeCode], Values: assembled.values}, err
}

// seekKey loads the block with the first copy of key and returns its row index, or -1 if the part has no such row.
func (r *partReader) seekKey(key row.Key) (int, error) {
	if b := r.block; b == nil || key.Time <= b.times[0] || key.Time >= b.times[len(b.times)-1] {
		blockIndex, err := r.findBlock(key)
		if err != nil || blockIndex == len(r.part.blocks) || r.part.blocks[blockIndex].minTime > key.Time {
			return -1, err
		}
		if err := r.loadBlock(blockIndex); err != nil {
			return -1, err
		}
	}
	return r.findKey(key), nil
}

package segment

import (
	"slices"
	"sort"

	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/column"
	"github.com/tovana/tollway/internal/segment/pacing"
)

// partReader holds one block of a part and its dictionary, for one goroutine.
type partReader struct {
	part      *Part
	cache     *Cache
	pacer     *pacing.Pacer
	bytesRead int64

	block      *block
	blockIndex int
	dictionary *dictionary
	// foundRow is the last result of findKey.
	foundRow int

	// isTransient makes the reader add nothing to the cache, and decode columns into pooled memory.
	isTransient bool
	// isBlockPrivate is set if the current block is not in the cache, so that the next one can take its memory.
	isBlockPrivate bool
	// pooled holds the columns of the current block that a transient reader has decoded.
	pooled pooledColumns
}

func (r *partReader) getCacheKey(f *frame) cacheKey {
	return cacheKey{contentHash: r.part.info.ContentHash, header: f.header}
}

func (r *partReader) decodeExtent(e extent, decode func(encoded []byte) bool) error {
	r.bytesRead += int64(e.size)
	r.pacer.AddWork(2000 + 2*int(e.size))
	return r.part.decodeExtent(e, decode)
}

// loadBlock makes the block at blockIndex the current one.
func (r *partReader) loadBlock(blockIndex int) error {
	if r.block != nil && r.blockIndex == blockIndex {
		return nil
	}
	f := r.part.blocks[blockIndex]
	d, err := r.loadDictionary(f.dictionaryIndex)
	if err != nil {
		return err
	}
	key := r.getCacheKey(f.frame)
	b, _ := r.cache.getValue(key).(*block)
	isPrivate := b == nil && r.isTransient
	if b == nil {
		reused := new(block)
		if isPrivate && r.isBlockPrivate {
			reused, r.block = r.block, nil
		}
		r.isBlockPrivate = false
		if err := r.decodeExtent(f.header, func(encoded []byte) bool {
			b = decodeBlock(encoded[framePrefixSize:], f.frame, d, reused)
			return b != nil
		}); err != nil {
			return err
		}
		if !r.isTransient {
			b = r.cache.addValue(key, b, b.getMemorySize()).(*block)
		}
	}
	if len(b.times) != int(f.rowCount) || b.times[0] != f.minTime || b.times[len(b.times)-1] != f.maxTime {
		return newCorruptError("part block at offset %d contradicts its bounds of %d rows from %d to %d",
			f.header.offset, f.rowCount, f.minTime, f.maxTime)
	}
	r.pooled.release()
	r.block, r.blockIndex, r.dictionary, r.isBlockPrivate = b, blockIndex, d, isPrivate
	return nil
}

func (r *partReader) loadDictionary(frameIndex int) (*dictionary, error) {
	f := &r.part.frames[frameIndex]
	key := r.getCacheKey(f)
	// The lookup comes first, so that a dictionary is as recently used as its blocks.
	d, _ := r.cache.getValue(key).(*dictionary)
	if r.block != nil && r.part.blocks[r.blockIndex].dictionaryIndex == frameIndex {
		return r.dictionary, nil
	}
	if d != nil {
		return d, nil
	}
	if err := r.decodeExtent(f.header, func(encoded []byte) bool {
		if encoded[0] == frameDictionary {
			d = decodeDictionary(encoded[framePrefixSize:])
		}
		return d != nil
	}); err != nil {
		return nil, err
	}
	if r.isTransient {
		return d, nil
	}
	return r.cache.addValue(key, d, d.memorySize).(*dictionary), nil
}

func (r *partReader) getField(columnIndex int) field {
	return r.dictionary.fields[r.block.columns[columnIndex].fieldIndex]
}

// loadColumn returns a column of the current block, and caches it.
func (r *partReader) loadColumn(columnIndex int) (values *column.Column, err error) {
	if values = r.block.decoded[columnIndex].Load(); values != nil {
		return values, nil
	}
	values = new(column.Column)
	if err = r.decodeColumn(columnIndex, values); err == nil && r.block.decoded[columnIndex].CompareAndSwap(nil, values) {
		r.cache.growValue(r.getCacheKey(r.part.blocks[r.blockIndex].frame), r.block, values.GetMemorySize())
	}
	return values, err
}

// loadScannedColumn is loadColumn, except that a transient reader decodes into pooled memory. Its result is then valid
// until the block changes.
func (r *partReader) loadScannedColumn(columnIndex int) (*column.Column, error) {
	if r.isTransient {
		return r.pooled.loadColumn(r, columnIndex)
	}
	return r.loadColumn(columnIndex)
}

func (r *partReader) decodeColumn(columnIndex int, values *column.Column) error {
	return r.decodeExtent(r.block.extents[columnIndex], func(encoded []byte) bool {
		return values.Decode(encoded, r.getField(columnIndex).kind, int(r.block.columns[columnIndex].valueCount))
	})
}

func (r *partReader) getOrigin(rowIndex int) *origin {
	return &r.dictionary.origins[r.block.originCodes[rowIndex]]
}

func (r *partReader) getShared(rowIndex int) row.Record {
	return r.dictionary.getShared(r.getOrigin(rowIndex).sharedCode)
}

func (r *partReader) getKey(rowIndex int) row.Key {
	return r.getOrigin(rowIndex).getKey(r.block.times[rowIndex], r.block.indexes[rowIndex])
}

// readRow assembles a row of the current block. It appends the row's values to the empty slice values.
func (r *partReader) readRow(rowIndex int, values []byte) (codedRow, error) {
	b := r.block
	layout, rowTime := b.rows[rowIndex], b.times[rowIndex]
	shape := &b.shapes[layout.shapeIndex]
	for _, run := range shape.runs {
		source := b.decoded[run.columnIndex].Load()
		if source == nil {
			var err error
			if source, err = r.loadColumn(int(run.columnIndex)); err != nil {
				return codedRow{}, err
			}
		}
		if values = source.AppendValue(values, run.start+uint32(layout.rank), rowTime); len(values) > row.MaxRowSize {
			return codedRow{}, newCorruptError("part has a row at time %d that exceeds %d bytes", rowTime, row.MaxRowSize)
		}
	}
	return codedRow{rowTime, b.indexes[rowIndex], uint32(b.originCodes[rowIndex]), shape.code, values}, nil
}

// findRow returns the index of the first row of the current block whose key is at least key, or the row count.
func (r *partReader) findRow(key row.Key) int {
	start, _ := slices.BinarySearch(r.block.times, key.Time)
	return r.skipLesserKeys(start, &key)
}

// skipLesserKeys is findRow, given the index of the first row whose time is at least that of key.
func (r *partReader) skipLesserKeys(start int, key *row.Key) int {
	times := r.block.times
	if start == len(times) || times[start] != key.Time || r.getKey(start).Compare(*key) >= 0 {
		return start
	}
	return start + sort.Search(len(times)-start, func(offset int) bool { return r.getKey(start+offset).Compare(*key) >= 0 })
}

// findKey returns the index of the first row of the current block that has key, or -1. It searches in growing steps
// from its previous result, because a fetch asks for rows in scan order.
func (r *partReader) findKey(key *row.Key) int {
	times := r.block.times
	low, high := min(r.foundRow, len(times)), min(r.foundRow, len(times))
	for step := 1; low > 0 && times[low-1] >= key.Time; step *= 2 {
		low, high = max(0, low-step), low-1
	}
	for step := 1; high < len(times) && times[high] < key.Time; step *= 2 {
		low, high = high+1, min(len(times), high+step)
	}
	if low < high {
		offset, _ := slices.BinarySearch(times[low:high], key.Time)
		low += offset
	}
	if low == len(times) || !r.hasKey(low, key) {
		if low = r.skipLesserKeys(low, key); low == len(times) || !r.hasKey(low, key) {
			return -1
		}
	}
	r.foundRow = low
	return low
}

func (r *partReader) hasKey(rowIndex int, key *row.Key) bool {
	o := r.getOrigin(rowIndex)
	return r.block.times[rowIndex] == key.Time && r.block.indexes[rowIndex] == key.Index && o.sequence == key.Sequence && o.node == key.Node
}

// findBlock returns the index of the first block whose last key is at least key, or the block count. The index has
// only times, so it loads the probed blocks that end at the time of key.
func (r *partReader) findBlock(key row.Key) (blockIndex int, err error) {
	blocks := r.part.blocks
	blockIndex = sort.Search(len(blocks), func(index int) bool {
		if blocks[index].maxTime != key.Time || key == (row.Key{Time: key.Time}) || err != nil {
			return blocks[index].maxTime >= key.Time
		}
		err = r.loadBlock(index)
		return err != nil || r.getKey(len(r.block.times)-1).Compare(key) >= 0
	})
	return blockIndex, err
}

package segment

import (
	"math/bits"
	"sync"

	"github.com/tovana/tollway/internal/segment/column"
	"github.com/tovana/tollway/internal/segment/scratch"
)

// columnPools holds columns by the bit length of their encoded size, so that their buffers suit the next use.
var columnPools [33]sync.Pool

// pooledColumns holds columns of one block in reused memory, by column index. Caching a column costs a page fault per
// 4 KiB, which is more than decoding it, and evicts another.
type pooledColumns []struct {
	values *column.Column
	pool   *sync.Pool
}

// loadColumn returns a column of the reader's current block. Unless that is cached, it is valid until release.
func (p *pooledColumns) loadColumn(reader *partReader, columnIndex int) (*column.Column, error) {
	b := reader.block
	if values := b.decoded[columnIndex].Load(); values != nil {
		return values, nil
	}
	*p = scratch.Resize(*p, len(b.columns))
	held := &(*p)[columnIndex]
	if held.values != nil {
		return held.values, nil
	}
	pool := &columnPools[bits.Len32(b.extents[columnIndex].size)]
	values, _ := pool.Get().(*column.Column)
	if values == nil {
		values = new(column.Column)
	}
	if err := reader.decodeColumn(columnIndex, values); err != nil {
		return nil, err
	}
	held.values, held.pool = values, pool
	return values, nil
}

func (p *pooledColumns) release() {
	for _, held := range *p {
		if held.values != nil {
			held.pool.Put(held.values)
		}
	}
	clear(*p)
	*p = (*p)[:0]
}

package segment

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/tovana/tollway/internal/segment/column"
)

// New memory costs a page fault per 4 KiB, which is more than to decode a block into it. So a block is private at first:
// one reader at a time owns it, and its memory is reused. It goes to the Cache when it is decoded for the
// cachingDecodeCount-th time.
const cachingDecodeCount = 4

// Limits of idleBlocks.
const (
	idleBudgetDivisor = 16
	maxIdleBlocks     = 256
	maxFetchedBlocks  = 4
	// After a fetch of under minIdleFetchedRows rows, the memory is worth more to the next block, for being in the processor's cache.
	minIdleFetchedRows = 128
)

var (
	// rowArrayPool holds blocks that have nothing but the memory of their per-row arrays.
	rowArrayPool = sync.Pool{New: func() any { return new(block) }}
	// columnPools holds columns by the bit length of their encoded size, so that their buffers suit the next use.
	columnPools [33]sync.Pool
)

type pooledColumn struct {
	values *column.Column
	pool   *sync.Pool
}

// newPooledColumn returns memory for a column of a private block.
func (b *block) newPooledColumn(columnIndex int) *column.Column {
	pool := &columnPools[bits.Len32(b.extents[columnIndex].size)]
	values, _ := pool.Get().(*column.Column)
	if values == nil {
		values = new(column.Column)
	}
	b.pooledColumns = append(b.pooledColumns, pooledColumn{values, pool})
	return values
}

// recycleMemory ends the life of a private block. The block itself is not reused, since readers compare its address.
func (b *block) recycleMemory() {
	for _, held := range b.pooledColumns {
		held.pool.Put(held.values)
	}
	rowArrayPool.Put(&block{layout: layout{rows: b.rows}, times: b.times, indexes: b.indexes, originCodes: b.originCodes})
}

// blockUse is what a reader has done with a private block.
type blockUse uint8

const (
	// useNone means that no later read is likely.
	useNone blockUse = iota
	// useScan means that a scan has found matches, which a fetch will probably read.
	useScan
	// useFetch means that only the next page can need the block.
	useFetch
)

// idleBlocks holds private blocks between two reads, the oldest first. It is safe for concurrent use.
type idleBlocks struct {
	mutex              sync.Mutex
	blocks             []idleBlock
	size, fetchedCount int
}

type idleBlock struct {
	frame      *frame
	block      *block
	dictionary *dictionary
	size       int
	use        blockUse
}

// takeIdleBlock transfers the block of f to the caller. The result has no block if c does not hold that.
func (c *Cache) takeIdleBlock(f *frame) idleBlock {
	if c == nil {
		return idleBlock{}
	}
	c.idle.mutex.Lock()
	defer c.idle.mutex.Unlock()
	for index := range c.idle.blocks {
		if c.idle.blocks[index].frame == f {
			return c.idle.removeBlock(index)
		}
	}
	return idleBlock{}
}

// addIdleBlock takes ownership of a private block.
func (c *Cache) addIdleBlock(added idleBlock) {
	if c == nil || added.use == useNone {
		added.block.recycleMemory()
		return
	}
	added.size = added.block.getMemorySize() + added.dictionary.memorySize
	for _, held := range added.block.pooledColumns {
		added.size += held.values.GetMemorySize()
	}
	idle := &c.idle
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	if idle.blocks, idle.size = append(idle.blocks, added), idle.size+added.size; added.use == useFetch {
		idle.fetchedCount++
	}
	if idle.fetchedCount > maxFetchedBlocks {
		idle.removeBlock(slices.IndexFunc(idle.blocks, func(held idleBlock) bool { return held.use == useFetch })).block.recycleMemory()
	}
	for len(idle.blocks) > maxIdleBlocks || int64(idle.size) > max(c.budget, 0)/idleBudgetDivisor {
		idle.removeBlock(0).block.recycleMemory()
	}
}

func (l *idleBlocks) removeBlock(index int) idleBlock {
	removed := l.blocks[index]
	if l.blocks, l.size = slices.Delete(l.blocks, index, index+1), l.size-removed.size; removed.use == useFetch {
		l.fetchedCount--
	}
	return removed
}

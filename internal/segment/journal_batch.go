package segment

import (
	"sync"

	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/pacing"
)

const (
	// maxRetainedSize bounds the decoded batches that one journalLoader keeps from being freed after their eviction.
	maxRetainedSize = 16 << 20
	// A journalLoader reuses the memory of scratchBatchCount batches of at most maxScratchBatchSize for single rows.
	scratchBatchCount   = 8
	maxScratchBatchSize = 1 << 20
)

// journalBatch is one batch of a shard.
type journalBatch struct {
	header row.BatchHeader
	offset uint32
	rows   cacheSlot[batchRows]
}

// batchRows is a decoded batch. It is immutable, and has no pointer per row for the garbage collector to follow.
type batchRows struct {
	definitions
	// definitionsSize is the memory of the shapes and shared records that are not in data.
	definitionsSize int
	rows            []batchRow
	// data has the values of the rows, and then the shapes and shared records.
	data []byte
}

type batchRow struct {
	time                         int64
	index, originCode, shapeCode uint32
	// valuesEnd is the offset in batchRows.data at which the next row's values start.
	valuesEnd uint32
}

func (b *batchRows) getValues(rowIndex uint32) []byte {
	if rowIndex == 0 {
		return b.data[:b.rows[0].valuesEnd]
	}
	return b.data[b.rows[rowIndex-1].valuesEnd:b.rows[rowIndex].valuesEnd]
}

func (b *batchRows) getMemorySize() int {
	return 128 + b.definitionsSize + cap(b.data) + 24*(len(b.rows)+len(b.shapes)) + 72*len(b.shared)
}

var batchPool = sync.Pool{New: func() any { return new(row.Batch) }}

// decodeBatchRows decodes the batch at position, and checks its rows against header.
func decodeBatchRows(encoded []byte, header row.BatchHeader, position row.Position) (*batchRows, error) {
	batch := batchPool.Get().(*row.Batch)
	defer batchPool.Put(batch)
	if err := batch.Decode(encoded); err != nil {
		return nil, newCorruptError("shard %d, offset %d: %w", position.Shard, position.Offset, err)
	}
	sharedCount := len(batch.Shared)
	b := &batchRows{
		definitions: definitions{make([]row.Shape, 0, len(batch.Shapes)+sharedCount), make([]sharedRecord, sharedCount), make([]origin, sharedCount)},
		rows:        make([]batchRow, len(batch.Rows)),
		data:        make([]byte, 0, batch.DecodedSize),
	}
	hashes := make([]uint64, 0, 64) // of the shapes, then of the shared records
	for _, shape := range batch.Shapes {
		hashes = append(hashes, row.HashShape(shape))
	}
	for _, shared := range batch.Shared {
		hashes = append(hashes, row.HashRecord(row.HashShape(shared.Shape), shared.Values))
	}
	var rowHashSum uint64
	isValid := batch.BatchHeader == header
	for rowIndex := range batch.Rows {
		r := &batch.Rows[rowIndex]
		b.data = append(b.data, r.Values...)
		b.rows[rowIndex] = batchRow{r.Time, r.Index, r.Shared, r.Shape, uint32(len(b.data))}
		rowHashSum += row.HashRow(r.Time, r.Index, hashes[len(batch.Shapes)+int(r.Shared)], row.HashRecord(hashes[r.Shape], r.Values))
		isValid = isValid && header.MinTime <= r.Time && r.Time <= header.MaxTime && r.Index < row.MaxRequestRows
	}
	if !isValid || rowHashSum != header.RowHashSum {
		return nil, newCorruptError("shard %d, offset %d: the rows contradict their batch header", position.Shard, position.Offset)
	}
	for _, shape := range batch.Shapes {
		b.shapes = append(b.shapes, b.appendData(shape))
	}
	for code, shared := range batch.Shared {
		b.origins[code] = origin{header.Sequence, position, header.Node, uint32(code)}
		b.shared[code] = sharedRecord{uint32(len(b.shapes)), b.appendData(shared.Values)}
		b.shapes = append(b.shapes, b.appendData(shared.Shape))
	}
	return b, nil
}

func (b *batchRows) appendData(data []byte) []byte {
	b.data = append(b.data, data...)
	return b.data[len(b.data)-len(data):]
}

// journalLoader gets the decoded batches, sort orders and token filters of a prefix, for one goroutine.
type journalLoader struct {
	*journalPrefix
	pacer     *pacing.Pacer
	bytesRead int64
	// decodedSize counts the encoded bytes of the batches that loadRows has decoded.
	decodedSize int64
	isWarming   bool
	// scratch is a ring of the batches that loadEvictedValues has decoded last.
	scratch []scratchBatch
	// wasScratched holds every batch that has been in scratch.
	wasScratched map[*journalBatch]bool
	// retained holds the latest batches that the loader decoded, so that a full cache does not cause one read per row.
	retained     map[*journalBatch]*batchRows
	retainedSize int
}

type scratchBatch struct {
	row.Batch
	source *journalBatch
}

// getBulkCache returns the cache for batches and large columns, or nil once the loader has added its share.
func (l *journalLoader) getBulkCache() *Cache {
	if l.isWarming || l.index.cache.admitsScan(l.decodedSize) {
		return l.index.cache
	}
	return nil
}

// loadEvictedValues returns the values of a row of a batch that is not cached. On its first use, the batch is decoded
// into reused memory, which takes a third of the time and evicts nothing. Its rows were checked when the run was sorted.
func (l *journalLoader) loadEvictedValues(slice *batchSlice, rowIndex uint32) (values []byte, isFirstUse bool, err error) {
	batch := slice.journalBatch
	for index := range l.scratch {
		if held := &l.scratch[index]; held.source == batch {
			return held.Rows[rowIndex].Values, false, nil
		}
	}
	if l.wasScratched[batch] || l.retained[batch] != nil || batch.header.DecodedSize > maxScratchBatchSize {
		rows, err := l.loadRows([]batchSlice{*slice})
		if err != nil {
			return nil, false, err
		}
		return rows.getValues(rowIndex), false, nil
	}
	if l.scratch == nil {
		l.scratch, l.wasScratched = make([]scratchBatch, scratchBatchCount), map[*journalBatch]bool{}
	}
	held := &l.scratch[len(l.wasScratched)%scratchBatchCount]
	held.source, l.wasScratched[batch] = nil, true
	if err := l.index.readBatches(l.read, batch.offset, batch.offset+1, func(offset uint32, encoded []byte) error {
		if l.bytesRead += int64(len(encoded)); held.Decode(encoded) != nil || held.BatchHeader != batch.header {
			return newCorruptError("shard %d, offset %d: the batch differs from the one that was indexed", l.index.shard, offset)
		}
		return nil
	}); err != nil {
		return nil, false, err
	}
	held.source = batch
	l.pacer.AddWork(1000 + int(batch.header.DecodedSize)/2)
	return held.Rows[rowIndex].Values, true, nil
}

func (l *journalLoader) getRows(batch *journalBatch) *batchRows {
	if rows := batch.rows.Load(); rows != nil {
		return rows
	}
	return l.retained[batch]
}

// loadRows returns the decoded batch of batches[0]. If it has to be read, the same read covers the absent batches that
// directly follow it in batches.
func (l *journalLoader) loadRows(batches []batchSlice) (first *batchRows, err error) {
	if first = l.getRows(batches[0].journalBatch); first != nil {
		return first, nil
	}
	from, count := batches[0].offset, 1
	for count < len(batches) && batches[count].offset == from+uint32(count) && l.getRows(batches[count].journalBatch) == nil {
		count++
	}
	if l.retained == nil || l.retainedSize > maxRetainedSize {
		l.retained, l.retainedSize = map[*journalBatch]*batchRows{}, 0
	}
	err = l.index.readBatches(l.read, from, from+uint32(count), func(offset uint32, encoded []byte) (err error) {
		batch := batches[offset-from].journalBatch
		rows := batch.rows.Load()
		if l.bytesRead += int64(len(encoded)); rows == nil {
			if rows, err = decodeBatchRows(encoded, batch.header, row.Position{Shard: l.index.shard, Offset: offset}); err != nil {
				return err
			}
			batch.rows.setValue(l.getBulkCache(), rows, rows.getMemorySize(), tierBulk)
			l.decodedSize += int64(len(encoded))
			l.pacer.AddWork(1000 + len(rows.data))
		}
		l.retained[batch], l.retainedSize = rows, l.retainedSize+rows.getMemorySize()
		return nil
	})
	return l.retained[batches[0].journalBatch], err
}

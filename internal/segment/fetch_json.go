package segment

import (
	"sync"

	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/column"
	"github.com/tovana/tollway/internal/segment/pacing"
)

// minCachingRows is the least number of rows for which the first fetch from a block caches its columns. The next page
// of a query with fewer is unlikely to need the block.
const minCachingRows = 256

// FetchJSON is Fetch, except that it appends each row to *dst as row.AppendJSON does, and then calls visit, which may
// replace *dst. It writes the values of a part straight from their columns. yield is optional.
func FetchJSON(source Source, keys []row.Key, group row.GroupID, dst *[]byte, yield func(), visit func() bool) error {
	r := rendererPool.Get().(*renderer)
	defer rendererPool.Put(r)
	defer r.leaveBlock()
	pacer := &pacing.Pacer{Yield: yield}
	find := source.newRowFinder(pacer)
	for index := range keys {
		reader, rowIndex, err := find.requireRow(&keys[index])
		if err != nil {
			return err
		}
		if reader.journal == nil && reader.block != r.block {
			r.enterBlock(reader.block, keys[index:])
		}
		text, err := r.appendOwn(r.encoder.AppendHead(*dst, group, &keys[index], reader.getShared(rowIndex)), reader, rowIndex)
		if err != nil {
			return err
		}
		pacer.AddWork(len(text) - len(*dst))
		if *dst = text; !visit() {
			break
		}
	}
	return nil
}

// renderer holds the reusable state for writing rows as JSON.
type renderer struct {
	encoder row.JSONEncoder
	writer  column.JSONWriter
	block   *block
	// The columns of block go to the cache if isCaching is set, and otherwise to pooled.
	isCaching bool
	pooled    pooledColumns
	// shapes is indexed like block.shapes, and fields holds their fields.
	shapes []shapeRenderer
	fields []column.JSONField
}

// shapeRenderer has no layout until its shape is used.
type shapeRenderer struct {
	layout *row.JSONLayout
	fields []column.JSONField
}

var rendererPool = sync.Pool{New: func() any { return new(renderer) }}

// leaveBlock drops every reference to the current block.
func (r *renderer) leaveBlock() {
	r.writer.Reset()
	r.pooled.release()
	clear(r.shapes)
	clear(r.fields)
	r.block, r.fields = nil, r.fields[:0]
}

// enterBlock makes b, which has the first of keys, the current block.
func (r *renderer) enterBlock(b *block, keys []row.Key) {
	r.leaveBlock()
	r.block, r.shapes = b, resize(r.shapes, len(b.shapes))
	isDense := len(keys) >= minCachingRows && b.times[0] <= keys[minCachingRows-1].Time && keys[minCachingRows-1].Time <= b.times[len(b.times)-1]
	r.isCaching = b.wasFetched.Swap(true) || isDense
}

func (r *renderer) loadColumn(reader *partReader, columnIndex int) (*column.Column, error) {
	if r.isCaching {
		return reader.loadColumn(columnIndex)
	}
	return r.pooled.loadColumn(reader, columnIndex)
}

// appendOwn appends the own record of a row of the reader's current block, and the end of the row.
func (r *renderer) appendOwn(dst []byte, reader *partReader, rowIndex int) ([]byte, error) {
	if reader.journal != nil {
		own, err := reader.readRecord(rowIndex, nil)
		return r.encoder.AppendOwn(dst, own), err
	}
	location := r.block.rows[rowIndex]
	shape := &r.shapes[location.shapeIndex]
	if shape.layout == nil {
		stored, start := &r.block.shapes[location.shapeIndex], len(r.fields)
		layout := r.encoder.GetLayout(reader.dictionary.shapes[stored.code])
		for _, member := range layout.Members {
			run := stored.runs[member.FieldIndex]
			values, err := r.loadColumn(reader, int(run.columnIndex))
			if err != nil {
				return nil, err
			}
			r.fields = append(r.fields, r.writer.NewField(member.Prefix, values, run.start))
		}
		*shape = shapeRenderer{layout, r.fields[start:]}
	}
	return append(r.writer.AppendRow(dst, shape.fields, uint32(location.rank), r.block.times[rowIndex]), shape.layout.Suffix...), nil
}

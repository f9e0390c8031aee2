package segment

import (
	"sync"

	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/column"
	"github.com/tovana/tollway/internal/segment/pacing"
)

// FetchJSON is Fetch, except that it appends each row to *dst as row.AppendJSON does, and then calls visit, which may
// replace *dst. It writes the values of a part straight from their columns. yield is optional.
func FetchJSON(source Source, keys []row.Key, group row.GroupID, dst *[]byte, yield func(), visit func() bool) error {
	r := rendererPool.Get().(*renderer)
	defer rendererPool.Put(r)
	defer r.setBlock(nil)
	pacer := &pacing.Pacer{Yield: yield}
	find := source.newRowFinder(pacer)
	for index := range keys {
		reader, rowIndex, err := find.requireRow(&keys[index])
		if err != nil {
			return err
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

// setBlock drops every reference to the previous block.
func (r *renderer) setBlock(b *block) {
	r.writer.Reset()
	clear(r.shapes)
	clear(r.fields)
	if r.block, r.fields = b, r.fields[:0]; b != nil {
		r.shapes = resize(r.shapes, len(b.shapes))
	}
}

// appendOwn appends the own record of a row of the reader's current block, and the end of the row.
func (r *renderer) appendOwn(dst []byte, reader *partReader, rowIndex int) ([]byte, error) {
	if reader.journal != nil {
		own, err := reader.readRecord(rowIndex, nil)
		return r.encoder.AppendOwn(dst, own), err
	}
	if r.block != reader.block {
		r.setBlock(reader.block)
	}
	location := r.block.rows[rowIndex]
	shape := &r.shapes[location.shapeIndex]
	if shape.layout == nil {
		stored, start := &r.block.shapes[location.shapeIndex], len(r.fields)
		layout := r.encoder.GetLayout(reader.dictionary.shapes[stored.code])
		for _, member := range layout.Members {
			run := stored.runs[member.FieldIndex]
			values, err := reader.loadColumn(int(run.columnIndex))
			if err != nil {
				return nil, err
			}
			r.fields = append(r.fields, r.writer.NewField(member.Prefix, values, run.start))
		}
		*shape = shapeRenderer{layout, r.fields[start:]}
	}
	return append(r.writer.AppendRow(dst, shape.fields, uint32(location.rank), r.block.times[rowIndex]), shape.layout.Suffix...), nil
}

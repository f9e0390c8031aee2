package segment

import (
	"encoding/binary"
	"slices"

	"github.com/tovana/tollway/internal/filter"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/pacing"
)

// Projection selects fields of rows.
type Projection struct {
	// Node selects the node of the key, and Resource every field of the resource.
	Node, Resource bool
	// Fields selects the stored fields that one of them names.
	Fields []filter.Field
}

func (p *Projection) isSelected(section row.Section, name []byte) bool {
	return p.Resource && section == row.SectionResource || slices.ContainsFunc(p.Fields, func(f filter.Field) bool { return f.Selects(section, name) })
}

// selectFields replaces the content of selected with the selected fields of source.
func (p *Projection) selectFields(selected *row.Record, source row.Record) {
	selected.Reset()
	for f := range source.Fields() {
		if p.isSelected(f.Section, f.Name) {
			selected.Add(f.Section, f.Name, f.Value)
		}
	}
}

// Projector numbers the distinct projections of rows from 0, in the order in which it first sees them. It reads only
// the selected columns, and projects each shared record of a dictionary once. It is not safe for concurrent use.
type Projector struct {
	Projection
	// sharedNumbers is keyed by a projected shared record, and rowNumbers by such a number and the rest of a projection.
	sharedNumbers, rowNumbers map[string]int
	projected                 row.Row
	identity                  []byte
}

// dictionaryProjection holds what a Projector derives from one dictionary.
type dictionaryProjection struct {
	// sharedNumbers is indexed by shared code. It holds the number plus 1, or 0 if that is not known yet.
	sharedNumbers []int
	// positions lists, for each shape, the positions of its selected fields.
	positions [][]int
}

// NewProjector returns a Projector that has seen no row.
func NewProjector(projection Projection) *Projector {
	return &Projector{Projection: projection, sharedNumbers: map[string]int{}, rowNumbers: map[string]int{}}
}

// ProjectRows is like FetchJSON, but calls visit with the number of each row's projection. projected is nil unless the
// number is new.
func (p *Projector) ProjectRows(source Source, keys []row.Key, visit func(number int, projected *row.Row)) error {
	if prefix, isJournal := source.(*journalPrefix); isJournal {
		return p.projectJournalRows(prefix, keys, visit)
	}
	reader, dictionaries := source.(*Part).newReader(new(pacing.Pacer)), map[*dictionary]*dictionaryProjection{}
	defer reader.leaveBlock()
	for index := range keys {
		key := &keys[index]
		rowIndex, err := reader.seekKey(key)
		if err != nil {
			return err
		}
		d, sharedCode := reader.dictionary, reader.getOrigin(rowIndex).sharedCode
		derived := dictionaries[d]
		if derived == nil {
			derived = p.projectDictionary(d)
			dictionaries[d] = derived
		}
		if err := p.projectOwnRecord(reader, rowIndex, derived); err != nil {
			return err
		}
		p.visitRow(key.Node, &d.definitions, sharedCode, derived.sharedNumbers, visit)
	}
	return nil
}

// visitRow completes the projection of a row whose own record is in p.projected, and passes it to visit.
func (p *Projector) visitRow(node row.NodeID, d *definitions, sharedCode uint32, sharedNumbers []int, visit func(number int, projected *row.Row)) {
	if sharedNumbers[sharedCode] == 0 {
		p.selectFields(&p.projected.Shared, d.getShared(sharedCode))
		number, _ := p.numberRecord(p.sharedNumbers, 0, p.projected.Shared)
		sharedNumbers[sharedCode] = number + 1
	}
	if p.Node {
		p.projected.Key.Node = node
	}
	if number, isNew := p.numberRecord(p.rowNumbers, uint64(sharedNumbers[sharedCode])<<32|uint64(p.projected.Key.Node), p.projected.Own); isNew {
		p.selectFields(&p.projected.Shared, d.getShared(sharedCode))
		visit(number, &p.projected)
	} else {
		visit(number, nil)
	}
}

// numberRecord returns the number of the pair of prefix and record in numbers, and adds it if it is new.
func (p *Projector) numberRecord(numbers map[string]int, prefix uint64, record row.Record) (number int, isNew bool) {
	p.identity = append(row.AppendBytes(binary.LittleEndian.AppendUint64(p.identity[:0], prefix), record.Shape), record.Values...)
	number, ok := numbers[string(p.identity)]
	if !ok {
		number = len(numbers)
		numbers[string(p.identity)] = number
	}
	return number, !ok
}

func (p *Projector) projectDictionary(d *dictionary) *dictionaryProjection {
	derived := &dictionaryProjection{make([]int, len(d.shared)), make([][]int, len(d.shapeFields))}
	isSelected := make([]bool, len(d.fields))
	for index, f := range d.fields {
		isSelected[index] = p.isSelected(f.section, f.name)
	}
	for shapeCode, fieldIndexes := range d.shapeFields {
		for position, fieldIndex := range fieldIndexes {
			if isSelected[fieldIndex] {
				derived.positions[shapeCode] = append(derived.positions[shapeCode], position)
			}
		}
	}
	return derived
}

// projectOwnRecord sets p.projected.Own.
func (p *Projector) projectOwnRecord(reader *partReader, rowIndex int, derived *dictionaryProjection) error {
	own := &p.projected.Own
	own.Reset()
	layout := reader.block.rows[rowIndex]
	shape := &reader.block.shapes[layout.shapeIndex]
	for _, position := range derived.positions[shape.code] {
		run := shape.runs[position]
		values, err := reader.loadColumn(int(run.columnIndex))
		if err != nil {
			return err
		}
		f := reader.getField(int(run.columnIndex))
		own.Shape = row.AppendBytes(append(own.Shape, byte(f.section), byte(f.kind)), f.name)
		own.Values = values.AppendValue(own.Values, run.start+uint32(layout.rank), reader.block.times[rowIndex])
	}
	return nil
}

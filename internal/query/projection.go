package query

import (
	"slices"

	"github.com/tovana/tollway/internal/row"
)

// Projection selects the fields by which a count is divided.
type Projection struct {
	// Resource selects every field of the resource.
	Resource bool
	// Names selects the fields that have one of these names, in any section.
	Names []string
}

// projector encodes the selected fields of rows. It is not safe for concurrent use.
type projector struct {
	*Projection
	encoder   row.JSONEncoder
	projected row.Row
}

// appendJSON appends the JSON of a row that has a zero key and only the selected fields of source.
func (p *projector) appendJSON(dst []byte, source row.Row) []byte {
	p.selectFields(&p.projected.Shared, source.Shared)
	p.selectFields(&p.projected.Own, source.Own)
	return p.encoder.Append(dst, 0, p.projected)
}

func (p *projector) selectFields(selected *row.Record, source row.Record) {
	selected.Reset()
	for field := range source.Fields() {
		if p.Resource && field.Section == row.SectionResource || slices.Contains(p.Names, string(field.Name)) {
			selected.Add(field.Section, field.Name, field.Value)
		}
	}
}

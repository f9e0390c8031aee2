package filter

import (
	"encoding/binary"

	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/row"
)

// Field names a field of a row, as the left side of a predicate does.
type Field struct {
	Scope Scope
	Name  string
}

// ParseField parses a field name of the query language.
func ParseField(text string) (Field, error) {
	expression, err := Parse(text + ":*")
	if err != nil || expression.Operator != OperatorPredicate {
		return Field{}, failure.Errorf(failure.InvalidRequest, "%q is not a field name", text)
	}
	return Field{expression.Predicate.Scope, expression.Predicate.Name}, nil
}

// GetValue returns the field's first value in the row, if it has one.
func (f Field) GetValue(r row.Row) (row.Value, bool) {
	if f.Scope == ScopeNode {
		return row.Value{Kind: row.KindInt, Data: binary.AppendVarint(nil, int64(r.Key.Node))}, true
	}
	// Attributes are in the own record and the resource is in the shared one, so a bare name finds attributes first.
	for _, record := range [...]row.Record{r.Own, r.Shared} {
		for field := range record.Fields() {
			if f.Selects(field.Section, field.Name) {
				return field.Value, true
			}
		}
	}
	return row.Value{}, false
}

// Selects reports whether f names the stored field that has this section and key.
func (f Field) Selects(section row.Section, key []byte) bool {
	if f.Scope == ScopeAttributesLabel || f.Scope == ScopeResourceLabel {
		return f.Scope.HasSection(section) && HasLabelName(key, f.Name)
	}
	return string(key) == f.Name && f.Scope.HasSection(section)
}

// HasSection reports whether a predicate of the scope looks for its field in section.
func (s Scope) HasSection(section row.Section) bool {
	switch section {
	case row.SectionAttributes:
		return s == ScopeAttributes || s == ScopeAttributesLabel || s == ScopeBare
	case row.SectionResource:
		return s == ScopeResource || s == ScopeResourceLabel || s == ScopeBare
	}
	return s == ScopeTop
}

// Package filter implements the query language of docs/query-language.md: parsing, matching, and the necessary
// conditions with which a scan skips blocks.
package filter

import (
	"encoding/binary"

	"github.com/tovana/tollway/internal/row"
)

// Operator is the type of an Expression node.
type Operator uint8

// Operators.
const (
	OperatorAll       Operator = iota // matches every row
	OperatorAnd                       // has two or more operands
	OperatorOr                        // has two or more operands
	OperatorNot                       // has one operand
	OperatorPredicate                 // has a Predicate and no operands
)

// Expression is a parsed query. It is immutable and safe for concurrent use.
type Expression struct {
	Operator  Operator
	Operands  []*Expression
	Predicate *Predicate
}

// MatchesRow reports whether the row matches. It defines the semantics that columnar scans reproduce.
func (e *Expression) MatchesRow(r row.Row) bool {
	switch e.Operator {
	case OperatorAnd, OperatorOr:
		decisiveResult := e.Operator == OperatorOr
		for _, operand := range e.Operands {
			if operand.MatchesRow(r) == decisiveResult {
				return decisiveResult
			}
		}
		return !decisiveResult
	case OperatorNot:
		return !e.Operands[0].MatchesRow(r)
	case OperatorPredicate:
		return e.Predicate.matchesRow(r)
	default:
		return true
	}
}

func (p *Predicate) matchesRow(r row.Row) bool {
	var isMatch, isPresent bool
	switch p.Scope {
	case ScopeNode:
		isMatch = p.Matches(row.Value{Kind: row.KindInt, Data: binary.AppendVarint(nil, int64(r.Key.Node))})
	case ScopeTop:
		isMatch, _ = p.matchSection(r, row.SectionTop)
	case ScopeAttributes, ScopeAttributesLabel:
		isMatch, _ = p.matchSection(r, row.SectionAttributes)
	case ScopeResource, ScopeResourceLabel:
		isMatch, _ = p.matchSection(r, row.SectionResource)
	case ScopeBare:
		if isMatch, isPresent = p.matchSection(r, row.SectionAttributes); !isPresent {
			isMatch, _ = p.matchSection(r, row.SectionResource)
		}
	}
	return isMatch
}

// matchSection reports whether a field of the section named p.Name matches, and whether there is such a field.
func (p *Predicate) matchSection(r row.Row, section row.Section) (isMatch, isPresent bool) {
	for _, record := range [...]row.Record{r.Own, r.Shared} {
		for field := range record.Fields() {
			if field.Section == section && (Field{p.Scope, p.Name}).Selects(section, field.Name) {
				if p.Matches(field.Value) {
					return true, true
				}
				isPresent = true
			}
		}
	}
	return false, isPresent
}

package segment

import (
	"slices"

	"github.com/tovana/tollway/internal/filter"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/pacing"
	"github.com/tovana/tollway/internal/segment/tokenindex"
)

// FindTraceToken returns a salted token that a merged trace table holds for every part with a match of expression.
func FindTraceToken(expression *filter.Expression) (token uint64, ok bool) {
	if p := expression.Predicate; expression.Operator == filter.OperatorPredicate && p.Scope == filter.ScopeTop && p.Name == "trace_id" {
		if tokens, _ := p.GetRequiredTokens(row.KindID); len(tokens) > 0 {
			return tokens[0] ^ traceFieldHash, true
		}
	}
	if expression.Operator == filter.OperatorAnd {
		for _, operand := range expression.Operands {
			if token, ok = FindTraceToken(operand); ok {
				break
			}
		}
	}
	return token, ok
}

// IsLookup reports whether only rows with one trace ID match expression.
func IsLookup(expression *filter.Expression) bool {
	_, ok := FindTraceToken(expression)
	return ok
}

// GetTracePageCount returns the number of pages that MergeTraceTable reads.
func (p *Part) GetTracePageCount() int { return p.tables[traceTable].GetPageCount() }

// MergeTraceTable adds the part's trace table to builder. It rules out nothing if it is damaged, or if the part may
// have a trace_id that is not an ID, and so has other tokens.
func (p *Part) MergeTraceTable(builder *tokenindex.MergedBuilder, pacer *pacing.Pacer) {
	table := &p.tables[traceTable]
	index := slices.IndexFunc(p.fields, func(s fieldSummary) bool { return s.hash == traceFieldHash })
	if p.IsDegraded() || index < 0 && len(p.fields) >= maxListedFields || index >= 0 && p.fields[index].kinds != 1<<row.KindID {
		table = nil
	}
	builder.AddTable(table, func(page tokenindex.Page, visit func([]byte)) error {
		return p.decodeExtent(p.getPageExtent(traceTable, page), func(encoded []byte) bool {
			visit(encoded)
			return true
		})
	}, pacer)
}

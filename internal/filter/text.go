package filter

import "github.com/tovana/tollway/internal/row"

// textPrefix, directly before a quoted operand, applies the operator to the text of the whole value.
const textPrefix = "text"

// wholeText applies a condition to the JSON form of a value, in which a string, ID or time has no quotes and null is
// empty. So text"502" does not match 502.0, and text"\"a\":1" is a substring of the map {"a":1}.
type wholeText struct{ condition }

func (p *parser) parseWholeText(operator string) (condition, error) {
	p.offset += len(textPrefix)
	inner, err := p.parseCondition(operator)
	return wholeText{inner}, err
}

func (w wholeText) Matches(value row.Value) bool {
	if value.Kind == row.KindString {
		return w.condition.Matches(value)
	}
	buffer := textBufferPool.Get().(*[64]byte)
	defer textBufferPool.Put(buffer)
	text := buffer[:0]
	if value.Kind == row.KindNull || value.Kind == row.KindID || value.Kind == row.KindTime {
		text = row.AppendValueText(text, value)
	} else {
		text = row.AppendValueJSON(text, value)
	}
	return w.condition.Matches(row.Value{Kind: row.KindString, Data: text})
}

func (wholeText) MayMatchNumbers(_, _ float64) bool { return true }

// getScalarTokens requires nothing of the kinds whose JSON form differs from the text that yields their tokens. That
// null can match also keeps GetRequiredTokens from requiring tokens of arrays and maps.
func (w wholeText) getScalarTokens(kind row.Kind) ([]uint64, bool) {
	if kind == row.KindNull || kind == row.KindBytes || kind == row.KindFloat {
		return nil, true
	}
	return w.condition.getScalarTokens(kind)
}

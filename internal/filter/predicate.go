package filter

import (
	"bytes"
	"encoding/hex"
	"sync"

	"github.com/tovana/tollway/internal/row"
)

// Scope is where a predicate looks for its field.
type Scope uint8

// Scopes.
const (
	ScopeTop             Scope = iota // row.SectionTop
	ScopeAttributes                   // row.SectionAttributes
	ScopeResource                     // row.SectionResource
	ScopeBare                         // the attributes if the row has that attribute, else the resource
	ScopeNode                         // the node of the row's key, as a row.KindInt value
	ScopeAttributesLabel              // row.SectionAttributes, by label name; see AppendLabelName
	ScopeResourceLabel                // row.SectionResource, by label name
)

// Predicate is a condition on one field. It is true for a row if any field of that scope and name matches.
type Predicate struct {
	Scope Scope
	Name  string
	// Text is the predicate as written in its query. Predicates with equal texts match the same rows.
	Text string
	condition
}

// condition is one form of the query language.
type condition interface {
	// Matches reports whether the value satisfies the condition. It does not allocate.
	Matches(value row.Value) bool
	// GetRequiredLiteral returns bytes that every matching row.KindString value contains, or nil.
	GetRequiredLiteral() []byte
	// MayMatchNumbers returns false only if no number in [low, high] matches. The bounds of integers may be rounded
	// to the nearest float64, and NaN values may be left out of them.
	MayMatchNumbers(low, high float64) bool
	// getScalarTokens is GetRequiredTokens for every kind but row.KindArray and row.KindMap.
	getScalarTokens(kind row.Kind) (tokens []uint64, canMatch bool)
}

// GetRequiredTokens returns tokens that AppendTokens yields for every matching value of the kind. If canMatch is
// false, no value of the kind matches. The caller must not modify tokens.
func (p *Predicate) GetRequiredTokens(kind row.Kind) (tokens []uint64, canMatch bool) {
	if kind != row.KindArray && kind != row.KindMap {
		return p.getScalarTokens(kind)
	}
	// A nested value can have any kind, so tokens are required only if nothing but text can match.
	for scalarKind := range row.KindArray {
		if _, canMatch := p.getScalarTokens(scalarKind); canMatch && !isText(scalarKind) {
			return nil, true
		}
	}
	return p.getScalarTokens(row.KindString)
}

// GetRequiredID returns the only row.KindID value that matches, or nil if there is no such single value.
func (p *Predicate) GetRequiredID() []byte {
	if e, ok := p.condition.(*equality); ok && e.isID {
		return e.id
	}
	return nil
}

// IsSearch reports whether the predicate looks inside the text of a value, which costs more than the other forms.
func (p *Predicate) IsSearch() bool {
	_, ok := p.condition.(*search)
	return ok
}

func isText(kind row.Kind) bool { return kind == row.KindString || kind == row.KindBytes }

func isNumber(kind row.Kind) bool {
	return kind == row.KindInt || kind == row.KindUint || kind == row.KindFloat
}

func matchesAnyElement(c condition, container row.Value) bool {
	for element := range container.Elements() {
		if c.Matches(element) {
			return true
		}
	}
	return false
}

// textMatcher tests the text of a value.
type textMatcher interface{ matchesText(text []byte) bool }

// textBufferPool holds formatting buffers, because a stack buffer would escape through the textMatcher interface.
var textBufferPool = sync.Pool{New: func() any { return new([64]byte) }}

// matchesFormatted applies matcher to the text of a number, boolean, ID or time.
func matchesFormatted(matcher textMatcher, value row.Value) bool {
	buffer := textBufferPool.Get().(*[64]byte)
	isMatch := matcher.matchesText(row.AppendValueText(buffer[:0], value))
	textBufferPool.Put(buffer)
	return isMatch
}

// mayContain returns false only if the text of no value of the scalar kind contains literal, ignoring case.
func mayContain(kind row.Kind, literal []byte) bool {
	literal = bytes.ToLower(bytes.ToUpper(literal))
	usesOnly := func(alphabet string) bool { return len(bytes.Trim(literal, alphabet)) == 0 }
	occursIn := func(text string) bool { return bytes.Contains([]byte(text), literal) }
	switch kind {
	case row.KindNull:
		return false
	case row.KindInt, row.KindUint:
		return usesOnly("-0123456789")
	case row.KindFloat:
		return usesOnly("-+.e0123456789") || occursIn("nan -infinity")
	case row.KindBool:
		return occursIn("true false")
	case row.KindID:
		return usesOnly("0123456789abcdef")
	case row.KindTime:
		return usesOnly("-:.tz0123456789")
	default:
		return true
	}
}

// presence is the form field:*.
type presence struct{}

func (presence) Matches(row.Value) bool                    { return true }
func (presence) GetRequiredLiteral() []byte                { return nil }
func (presence) MayMatchNumbers(_, _ float64) bool         { return true }
func (presence) getScalarTokens(row.Kind) ([]uint64, bool) { return nil, true }

// equality is the form field=value. The operand is read as each kind that it can spell.
type equality struct {
	text           []byte
	id             []byte
	number         number
	isID, isNumber bool
	tokens         []uint64
}

func newEquality(operand string) *equality {
	e := &equality{text: row.RestoreInvalidBytes([]byte(operand))}
	id, err := hex.DecodeString(operand)
	e.id, e.isID = id, err == nil
	e.number, e.isNumber = parseNumber(operand)
	e.tokens = appendWordTokens(nil, e.text)
	return e
}

func (e *equality) Matches(value row.Value) bool {
	switch value.Kind {
	case row.KindString, row.KindBytes:
		return e.matchesText(value.Data)
	case row.KindID:
		return e.isID && bytes.Equal(value.Data, e.id)
	case row.KindInt, row.KindUint, row.KindFloat:
		return e.isNumber && e.number.compareValue(value) == orderEqual
	case row.KindBool, row.KindTime:
		return matchesFormatted(e, value)
	case row.KindNull:
		return string(e.text) == "null"
	default:
		return value.Kind == row.KindArray && matchesAnyElement(e, value)
	}
}

func (e *equality) matchesText(text []byte) bool { return bytes.Equal(text, e.text) }

func (e *equality) GetRequiredLiteral() []byte {
	if len(e.text) == 0 {
		return nil
	}
	return e.text
}

func (e *equality) MayMatchNumbers(low, high float64) bool {
	return e.isNumber && e.number.mayCompare(orderEqual, low, high)
}

func (e *equality) getScalarTokens(kind row.Kind) ([]uint64, bool) {
	switch kind {
	case row.KindString, row.KindBytes:
		return e.tokens, true
	case row.KindID:
		return []uint64{hashID(e.id)}, e.isID
	case row.KindInt, row.KindUint:
		return []uint64{hashMagnitude(e.number.floor.getMagnitude())}, e.isNumber && !e.number.hasFraction
	case row.KindFloat:
		return []uint64{hashFloat(e.number.float)}, e.isNumber
	case row.KindNull:
		return nil, string(e.text) == "null"
	default:
		return nil, mayContain(kind, e.text)
	}
}

// comparison is the forms field>number, >=, < and <=.
type comparison struct {
	accepted order
	number   number
}

func (c *comparison) Matches(value row.Value) bool {
	if value.Kind == row.KindArray {
		return matchesAnyElement(c, value)
	}
	return c.number.compareValue(value)&c.accepted != 0
}

func (c *comparison) GetRequiredLiteral() []byte { return nil }

func (c *comparison) MayMatchNumbers(low, high float64) bool {
	return c.number.mayCompare(c.accepted, low, high)
}

func (c *comparison) getScalarTokens(kind row.Kind) ([]uint64, bool) {
	return nil, isNumber(kind) || kind == row.KindString
}

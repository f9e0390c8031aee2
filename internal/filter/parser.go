package filter

import (
	"encoding/json"
	"fmt"
	"regexp/syntax"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tovana/tollway/internal/failure"
)

// Limits on a query.
const (
	// MaxQueryLength is the longest query in bytes.
	MaxQueryLength = 64 << 10
	// MaxNesting is the deepest nesting of parentheses and NOT.
	MaxNesting = 100
	// MaxTermLength is the longest unquoted word in bytes.
	MaxTermLength = 1024
	// MaxRegexSize bounds the total number of instructions that the regular expressions of a query compile to.
	MaxRegexSize = 10_000
)

const (
	byteOrderMark      = '\uFEFF'
	operatorCharacters = "=!<>:"
)

// operators lists the operators of predicates, each before its prefixes.
var operators = []string{"=~", "!~", "!=", ">=", "<=", "=", ">", "<", ":"}

var acceptedOrders = map[string]order{
	">": orderGreater, ">=": orderGreater | orderEqual, "<": orderLess, "<=": orderLess | orderEqual,
}

// Parse parses a query. An error is a failure.InvalidRequest that names the column, in characters from 1.
func Parse(query string) (*Expression, error) {
	p := parser{query: query}
	if len(query) > MaxQueryLength {
		return nil, p.newError(MaxQueryLength, "query of %d bytes exceeds the limit of %d bytes", len(query), MaxQueryLength)
	}
	for offset, character := range query {
		if character == utf8.RuneError && !strings.HasPrefix(query[offset:], string(utf8.RuneError)) {
			return nil, p.newError(offset, "byte 0x%02X is not valid UTF-8", query[offset])
		}
	}
	if p.skipSpace(); p.getRest() == "" {
		return &Expression{Operator: OperatorAll}, nil
	}
	expression, err := p.parseOr()
	if err == nil && p.getRest() != "" {
		return nil, p.newError(p.offset, `")" has no matching "("`)
	}
	return expression, err
}

// parser is a recursive descent parser.
type parser struct {
	query     string
	offset    int
	depth     int
	regexSize int
}

func (p *parser) newError(offset int, format string, args ...any) error {
	return failure.Errorf(failure.InvalidRequest, "query: %w", newSyntaxError(p.query[:offset], fmt.Sprintf(format, args...)))
}

func (p *parser) newExpectationError(expected string) error {
	if p.getRest() == "" {
		return p.newError(p.offset, "expected %s, found the end of the query", expected)
	}
	return p.newError(p.offset, "expected %s, found %.20q", expected, p.getRest())
}

func (p *parser) getRest() string { return p.query[p.offset:] }

func (p *parser) hasPrefix(prefix string) bool { return strings.HasPrefix(p.getRest(), prefix) }

func isSpace(character rune) bool { return unicode.IsSpace(character) || character == byteOrderMark }

func isDelimiter(character rune) bool {
	return isSpace(character) || character == '(' || character == ')' || character == '"'
}

func (p *parser) skipSpace() {
	p.offset = len(p.query) - len(strings.TrimLeftFunc(p.getRest(), isSpace))
}

// peekUnquoted returns the text up to the next space, parenthesis or quote.
func (p *parser) peekUnquoted() string {
	if end := strings.IndexFunc(p.getRest(), isDelimiter); end >= 0 {
		return p.getRest()[:end]
	}
	return p.getRest()
}

func (p *parser) consumeKeyword(keyword string) bool {
	if p.skipSpace(); p.peekUnquoted() != keyword {
		return false
	}
	p.offset += len(keyword)
	return true
}

func combineOperands(operator Operator, operands []*Expression) *Expression {
	if len(operands) == 1 {
		return operands[0]
	}
	return &Expression{Operator: operator, Operands: operands}
}

func negateExpression(operand *Expression) *Expression {
	return &Expression{Operator: OperatorNot, Operands: []*Expression{operand}}
}

// parseOr parses up to a closing parenthesis or the end of the query.
func (p *parser) parseOr() (*Expression, error) {
	var alternatives, conjuncts []*Expression
	for {
		operand, err := p.parseOperand()
		if err != nil {
			return nil, err
		}
		conjuncts = append(conjuncts, operand)
		switch {
		case p.consumeKeyword("AND"):
		case p.consumeKeyword("OR"):
			alternatives, conjuncts = append(alternatives, combineOperands(OperatorAnd, conjuncts)), nil
		case p.getRest() == "" || p.hasPrefix(")"):
			return combineOperands(OperatorOr, append(alternatives, combineOperands(OperatorAnd, conjuncts))), nil
		}
	}
}

// parseOperand parses a negation, a parenthesized expression or a predicate.
func (p *parser) parseOperand() (*Expression, error) {
	p.skipSpace()
	start := p.offset
	isNegation := p.consumeKeyword("NOT")
	if !isNegation && !p.hasPrefix("(") {
		if err := p.checkKeywordCase(); err != nil {
			return nil, err
		}
		return p.parsePredicate()
	}
	if p.depth++; p.depth > MaxNesting {
		return nil, p.newError(start, "nesting exceeds the limit of %d levels", MaxNesting)
	}
	defer func() { p.depth-- }()
	if isNegation {
		operand, err := p.parseOperand()
		return negateExpression(operand), err
	}
	p.offset++
	expression, err := p.parseOr()
	if err != nil {
		return nil, err
	}
	if !p.hasPrefix(")") {
		return nil, p.newError(start, `"(" is not closed`)
	}
	p.offset++
	return expression, nil
}

// parsePredicate parses FIELD OPERATOR OPERAND, or an operand alone, which searches the body.
func (p *parser) parsePredicate() (*Expression, error) {
	start := p.offset
	if text := p.peekUnquoted(); text == "AND" || text == "OR" || text == "" && !p.hasPrefix(`"`) {
		return nil, p.newExpectationError("a word, a quoted string or a field")
	}
	name, err := p.parseFieldName()
	if err != nil {
		return nil, err
	}
	predicate, operator := &Predicate{Scope: ScopeTop, Name: "body"}, p.consumeOperator()
	defer func() { predicate.Text = p.query[start:p.offset] }()
	switch {
	case operator == "":
		p.offset, operator = start, ":"
		if p.consumeKeyword("*") {
			return &Expression{Operator: OperatorAll}, nil
		}
	case name == "":
		return nil, p.newError(start, "expected a field before %q", operator)
	default:
		if predicate.Scope, predicate.Name, err = resolveField(name, p.query[start] == '"'); err != nil {
			return nil, p.newError(start, "%v", err)
		}
	}
	if predicate.condition, err = p.parseCondition(operator); err != nil {
		return nil, err
	}
	expression := &Expression{Operator: OperatorPredicate, Predicate: predicate}
	if operator[0] == '!' {
		return negateExpression(expression), nil
	}
	return expression, nil
}

// parseFieldName parses NAME, "NAME" or PREFIX."NAME".
func (p *parser) parseFieldName() (string, error) {
	name := p.peekUnquoted()
	for index := range len(name) {
		if strings.IndexByte(operatorCharacters, name[index]) >= 0 && findOperator(name[index:]) != "" {
			p.offset += index
			return name[:index], nil
		}
	}
	if p.offset += len(name); p.hasPrefix(`"`) && (name == "" || strings.HasSuffix(name, ".")) {
		quoted, err := p.parseQuoted()
		return name + quoted, err
	}
	return name, nil
}

// findOperator returns the operator that text starts with, or "". The colon of a URL is not an operator.
func findOperator(text string) string {
	for _, operator := range operators {
		if strings.HasPrefix(text, operator) && !strings.HasPrefix(text, "://") {
			return operator
		}
	}
	return ""
}

func (p *parser) consumeOperator() string {
	p.skipSpace()
	operator := findOperator(p.getRest())
	p.offset += len(operator)
	return operator
}

var prefixScopes = map[string]Scope{
	"attributes": ScopeAttributes, "resource": ScopeResource, "attributes_label": ScopeAttributesLabel, "resource_label": ScopeResourceLabel,
}

// resolveField returns the scope of a field and its name in that scope.
func resolveField(field string, isQuoted bool) (Scope, string, error) {
	if prefix, key, ok := strings.Cut(field, "."); ok {
		if scope, ok := prefixScopes[prefix]; ok {
			return scope, key, nil
		}
	}
	isTop := !isQuoted && field[0] == '.'
	if isTop {
		field = field[1:]
	}
	switch field {
	case "node":
		return ScopeNode, field, nil
	case "signal", "severity", "body", "name", "value", "duration_ns", "trace_id", "span_id":
		return ScopeTop, field, nil
	case "time", "group", "sequence", "index", "attributes", "resource":
		if isTop {
			return 0, "", fmt.Errorf("top-level key %q is not a queryable field", field)
		}
	}
	if isTop {
		return ScopeTop, field, nil
	}
	return ScopeBare, field, nil
}

// parseQuoted parses a string with JSON escapes.
func (p *parser) parseQuoted() (string, error) {
	start := p.offset
	for p.offset++; p.offset < len(p.query); p.offset++ {
		switch character := p.query[p.offset]; {
		case character < ' ':
			return "", p.newError(p.offset, "control character %q in a quoted string must be escaped", character)
		case character == '\\' && p.offset+1 < len(p.query):
			if strings.IndexByte(`"\/bfnrtu`, p.query[p.offset+1]) < 0 {
				return "", p.newError(p.offset, `%.2s is not a JSON escape; write a backslash as \\`, p.getRest())
			}
			p.offset++
		case character == '"':
			p.offset++
			var text string
			if err := json.Unmarshal([]byte(p.query[start:p.offset]), &text); err != nil {
				return "", p.newError(start, "quoted string: %v", err)
			}
			return text, nil
		}
	}
	return "", p.newError(start, "quoted string is not closed")
}

// parseValue parses the quoted or unquoted operand of operator.
func (p *parser) parseValue(operator string, followsSpace bool) (string, error) {
	if p.hasPrefix(`"`) {
		return p.parseQuoted()
	}
	value := p.peekUnquoted()
	// After a space, a keyword or another predicate means that the value was left out.
	isNextOperand := value == "AND" || value == "OR" || value == "NOT" || strings.ContainsAny(value, operatorCharacters)
	if value == "" || strings.IndexByte("=<>", value[0]) >= 0 || followsSpace && isNextOperand {
		return "", p.newExpectationError(fmt.Sprintf("a value directly after %q", operator))
	}
	if value[0] == '\'' {
		return "", p.newError(p.offset, "strings take double quotes")
	}
	if p.offset += len(value); p.hasPrefix(`"`) || p.hasPrefix("(") {
		return "", p.newError(p.offset, "%q directly follows %.40q; quote the whole value or add a space", p.query[p.offset], value)
	}
	return value, nil
}

// parseCondition parses the operand of operator.
func (p *parser) parseCondition(operator string) (condition, error) {
	operatorEnd := p.offset
	if operator != ":" { // "error: timeout" is more likely pasted text than a field.
		p.skipSpace()
	}
	if p.hasPrefix(textPrefix+`"`) && acceptedOrders[operator] == 0 {
		return p.parseWholeText(operator)
	}
	start, isQuoted := p.offset, p.hasPrefix(`"`)
	value, err := p.parseValue(operator, start > operatorEnd)
	if err != nil {
		return nil, err
	}
	switch {
	case operator == "=" || operator == "!=":
		return newEquality(value), nil
	case operator == "=~" || operator == "!~":
		return p.compileRegex(start, value)
	case operator != ":":
		operand, ok := parseNumber(value)
		if !ok || value == "NaN" {
			return nil, p.newError(start, "expected a number or a duration after %q, found %.40q", operator, value)
		}
		return &comparison{accepted: acceptedOrders[operator], number: operand}, nil
	case isQuoted:
		return newSubstringSearch(value), nil
	case value == "*":
		return presence{}, nil
	case strings.Contains(value, "*"):
		return nil, p.newError(start, "%.40q has a wildcard; use a quoted substring or a regular expression", value)
	case !strings.ContainsFunc(value, isWordRune):
		return nil, p.newError(start, "%.40q contains no word; quote it to search for a substring", value)
	case len(value) > MaxTermLength:
		return nil, p.newError(start, "word of %d bytes exceeds the limit of %d bytes; quote it", len(value), MaxTermLength)
	}
	return newWordSearch(value), nil
}

func (p *parser) compileRegex(start int, pattern string) (condition, error) {
	tree, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return nil, p.newError(start, "%v", err)
	}
	if p.regexSize += estimateProgramSize(tree); p.regexSize > MaxRegexSize {
		return nil, p.newError(start, "regular expressions exceed the limit of %d instructions per query", MaxRegexSize)
	}
	compiled, err := newRegexSearch(pattern, tree)
	if err != nil {
		return nil, p.newError(start, "%v", err)
	}
	return compiled, nil
}

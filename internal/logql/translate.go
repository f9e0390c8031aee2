package logql

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tovana/tollway/internal/filter"
	"github.com/tovana/tollway/internal/row"
)

const (
	allRows = "*"
	noRows  = "NOT *"
	// decimalPattern matches texts that the filter language compares as strconv.ParseFloat reads them.
	decimalPattern = `^-?\d{1,15}(\.\d{1,15})?$`
)

// translator builds a Pipeline from a selector and stages, in their order.
type translator struct {
	conjuncts []string
	stages    []stage
	// changedLabels and hasExtracted tell which labels can differ from those of the stored row.
	changedLabels []string
	hasExtracted  bool
}

// translatePipeline takes the stages as lineFilter, condition, dropStage or extractStage values.
func translatePipeline(selector []*matcher, stages []any) *Pipeline {
	t := translator{conjuncts: []string{"signal=log"}}
	for _, m := range selector {
		t.conjuncts = append(t.conjuncts, m.translateSources(listSources(m.name)[:1]))
	}
	for _, next := range stages {
		switch next := next.(type) {
		case lineFilter: // No stage changes the line.
			t.conjuncts = append(t.conjuncts, next.translate())
		case condition:
			translated, isExact := next.translate(&t)
			if t.conjuncts = append(t.conjuncts, translated); !isExact {
				t.stages = append(t.stages, next)
			}
		case dropStage:
			t.stages, t.changedLabels = append(t.stages, next), append(t.changedLabels, next...)
		case extractStage:
			t.stages, t.hasExtracted = append(t.stages, next), true
		}
	}
	return &Pipeline{strings.Join(t.conjuncts, " AND "), t.stages}
}

// isStored reports whether, at this stage, the label name has the value of the first source that the row has.
func (t *translator) isStored(name string) bool {
	if strings.HasSuffix(name, shadowedSuffix) || name == ErrorLabel || name == ErrorDetailsLabel {
		return false
	}
	return !t.hasExtracted && !slices.Contains(t.changedLabels, name)
}

func (f lineFilter) translate() string {
	var alternatives []string
	for _, operand := range f.operands {
		// A row without a body has an empty line, but matches no predicate on the body.
		switch {
		case operand == "":
			alternatives = append(alternatives, allRows)
		case !f.isRegex:
			alternatives = append(alternatives, "body:"+formatText(operand))
		case regexp.MustCompile(operand).MatchString(""):
			alternatives = append(alternatives, "body=~"+formatText(operand), "NOT body:*")
		default:
			alternatives = append(alternatives, "body=~"+formatText(operand))
		}
	}
	return negateIf(f.isNegated, joinOr(alternatives...))
}

func (m *matcher) translate(t *translator) (string, bool) {
	if t.isStored(m.name) {
		return m.translateSources(listSources(m.name)), true
	}
	if m.isRegex || m.isNegated || m.value == "" || strings.HasPrefix(m.name, "__error") || strings.HasSuffix(m.name, shadowedSuffix) {
		return allRows, false
	}
	// The value is stored, or it is in the line: as it is, or with an escape.
	return joinOr(m.translateSources(listSources(m.name)), "body:"+formatText(m.value), "body:"+formatText(`\`)), false
}

func (m *matcher) translateSources(sources []filter.Field) string {
	predicate, translated := "="+formatText(m.value), noRows
	if m.isRegex {
		predicate = "=~" + formatText(m.value)
	}
	if m.matchesValue("") {
		translated = allRows
	}
	for _, field := range slices.Backward(sources) {
		if m.name == levelLabel && field == severityField {
			translated = m.translateLevels()
			continue
		}
		translated = joinOr(formatField(field)+predicate, joinAnd(negateIf(true, formatField(field)+":*"), translated))
	}
	return negateIf(m.isNegated, translated)
}

func (m *matcher) translateLevels() string {
	matchesUnknown := m.matchesValue(unknownLevel)
	var exceptions []string
	for _, level := range levels {
		if m.matchesValue(level.name) != matchesUnknown {
			exceptions = append(exceptions, "severity=~"+formatText(level.severities.String()))
		}
	}
	return negateIf(matchesUnknown, joinOr(exceptions...))
}

// translate leaves the values that are not plain decimals to process, which converts them or adds an error.
func (c *comparison) translate(t *translator) (string, bool) {
	if !t.isStored(c.name) || c.name == levelLabel {
		return allRows, false
	}
	var alternatives []string
	for _, field := range listSources(c.name) {
		name, operand := formatField(field), strconv.FormatFloat(c.operand, 'e', -1, 64)
		comparison := name + c.operator + operand
		if c.operator == "=" || c.operator == "!=" {
			comparison = negateIf(c.operator == "!=", joinAnd(name+">="+operand, name+"<="+operand))
		}
		if c.isDuration {
			comparison = allRows
		}
		alternatives = append(alternatives, joinAnd(name+":*", joinOr(comparison, name+"!~"+formatText(decimalPattern))))
	}
	return joinOr(alternatives...), false
}

func (j *junction) translate(t *translator) (string, bool) {
	operands, isExact := make([]string, len(j.operands)), true
	for index, operand := range j.operands {
		translated, isOperandExact := operand.translate(t)
		operands[index], isExact = translated, isExact && isOperandExact
	}
	if j.isOr {
		return joinOr(operands...), isExact
	}
	return joinAnd(operands...), isExact
}

// formatString accepts an invalid byte as it is, and in the escaped form that responses have.
func formatString(text string) string {
	return string(row.AppendValueJSON(nil, row.Value{Kind: row.KindString, Data: row.RestoreInvalidBytes([]byte(text))}))
}

func formatText(text string) string { return "text" + formatString(text) }

func formatField(field filter.Field) string {
	switch field.Scope {
	case filter.ScopeResourceLabel:
		return "resource_label." + formatString(field.Name)
	case filter.ScopeAttributesLabel:
		return "attributes_label." + formatString(field.Name)
	default:
		return "." + field.Name
	}
}

func joinOr(operands ...string) string  { return joinOperands(operands, " OR ", noRows, allRows) }
func joinAnd(operands ...string) string { return joinOperands(operands, " AND ", allRows, noRows) }

func joinOperands(operands []string, operator, identity, absorbing string) string {
	operands = slices.DeleteFunc(operands, func(operand string) bool { return operand == identity })
	switch {
	case slices.Contains(operands, absorbing):
		return absorbing
	case len(operands) == 0:
		return identity
	case len(operands) == 1:
		return operands[0]
	}
	return "(" + strings.Join(operands, operator) + ")"
}

func negateIf(isNegated bool, operand string) string {
	if !isNegated {
		return operand
	}
	if positive, ok := strings.CutPrefix(operand, "NOT "); ok {
		return positive
	}
	return "NOT " + operand
}

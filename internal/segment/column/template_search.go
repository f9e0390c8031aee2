package column

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/tovana/tollway/internal/filter"
)

// maxSearchedLength bounds the part of a fragment that is compared with templates, since each of its words costs a search.
const maxSearchedLength = 64

// templateCondition is true for a template that contains text, or has a variable whose bit 1<<format is in formats.
type templateCondition struct {
	text    []byte
	formats uint32
}

// findCandidates visits the entries whose template can yield every fragment of search, or all if a variable is invalid.
func (t *templateTable) findCandidates(search Search, entryCount int, visit func(entryIndex uint32, isMatch bool)) {
	if !t.isValidated.Load() && !t.hasValidVariables() {
		for entryIndex := range uint32(entryCount) {
			visit(entryIndex, false)
		}
		return
	}
	t.isValidated.Store(true)
	var buffer [8]templateCondition
	conditions := t.appendConditions(buffer[:0], search.Fragment)
	for _, fragment := range search.OtherFragments {
		conditions = t.appendConditions(conditions, fragment)
	}
	// The first condition is the only one that reads all templates.
	slices.SortFunc(conditions, compareConditions)
	const isCandidate, isMatch = 1, 2
	var results []byte
	addTemplate := func(code uint32) {
		if slices.ContainsFunc(conditions[1:], func(condition templateCondition) bool { return !t.meetsCondition(code, condition) }) {
			return
		}
		if results == nil {
			results = make([]byte, len(t.summaries))
		}
		if results[code] = isCandidate; search.ProvesMatch != nil && t.hasLiteral(code, search.ProvesMatch) {
			results[code] = isMatch
		}
	}
	t.column.findFragment(conditions[0].text, addTemplate)
	for code := uint32(0); conditions[0].formats != 0 && int(code) < len(t.summaries); code++ {
		if t.hasFormat(code, conditions[0].formats) {
			addTemplate(code)
		}
	}
	if results == nil {
		return
	}
	for start, codes := range t.column.listCodes(entryCount) {
		for index, code := range codes {
			if result := *getClamped(results, code); result != 0 {
				visit(uint32(start+index), result == isMatch)
			}
		}
	}
}

// compareConditions puts a condition that fewer variables meet first, and then one with a longer text.
func compareConditions(a, b templateCondition) int {
	return cmp.Or(cmp.Compare(a.formats, b.formats), len(b.text)-len(a.text))
}

// appendConditions appends one or two conditions for the template of a string that contains fragment: the most selective
// of the words that can be in a variable, and the longest stretch between such words.
func (t *templateTable) appendConditions(dst []templateCondition, fragment []byte) []templateCondition {
	fragment = fragment[:min(len(fragment), maxSearchedLength)]
	var literal, variable templateCondition
	for start, end, literalStart := 0, 0, 0; start < len(fragment); start = end {
		for end < len(fragment) && byteProperties[fragment[end]] != 0 {
			end++
		}
		if end == start {
			end++
		} else if word := (templateCondition{fragment[start:end], t.findFormats(fragment[start:end])}); word.formats != 0 {
			if literalStart = end; variable.text == nil || compareConditions(word, variable) < 0 {
				variable = word
			}
		}
		if end-literalStart > len(literal.text) {
			literal.text = fragment[literalStart:end]
		}
	}
	return slices.DeleteFunc(append(dst, literal, variable), func(condition templateCondition) bool { return condition.text == nil })
}

// findFormats returns the bit 1<<format of each format whose variables can contain word.
func (t *templateTable) findFormats(word []byte) (formats uint32) {
	if len(bytes.Trim(word, "0123456789")) == 0 {
		formats = hexFormats | 1<<formatDecimal
	} else if len(bytes.Trim(word, "0123456789abcdefABCDEF")) == 0 {
		formats = hexFormats
	}
	if filter.FindFragment(t.texts.data, word) >= 0 {
		formats |= 1 << formatText
	}
	return formats
}

func (t *templateTable) meetsCondition(code uint32, condition templateCondition) bool {
	return filter.FindFragment(t.column.getBytes(code), condition.text) >= 0 || condition.formats != 0 && t.hasFormat(code, condition.formats)
}

// listLiterals iterates over the literals of a template, each with the format of the variable that follows it, or 0.
func (t *templateTable) listLiterals(code uint32) iter.Seq2[[]byte, byte] {
	return func(yield func([]byte, byte) bool) {
		for start := t.column.offsets[code]; ; {
			end := t.delimiters.findMark(start)
			if format := t.getFormat(end); !yield(t.column.data[start:end], format) || format < formatDecimal {
				return
			}
			start = end + 2
		}
	}
}

// hasLiteral reports whether isSelected is true for one of the literals of a template.
func (t *templateTable) hasLiteral(code uint32, isSelected func(literal []byte) bool) bool {
	for literal := range t.listLiterals(code) {
		if isSelected(literal) {
			return true
		}
	}
	return false
}

func (t *templateTable) hasFormat(code, formats uint32) bool {
	for _, format := range t.listLiterals(code) {
		if formats>>format&1 != 0 {
			return true
		}
	}
	return false
}

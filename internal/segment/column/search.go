package column

import (
	"bytes"

	"github.com/tovana/tollway/internal/filter"
)

// findLiteral estimates byte frequencies from sampleCount samples of sampleLength bytes.
const (
	sampleCount  = 32
	sampleLength = 64
)

// GetSearchCost returns the number of entries whose text FindCandidates reads.
func (c *Column) GetSearchCost() int {
	if c.representation == entriesTemplated {
		return c.templates.column.EntryCount
	}
	return c.EntryCount
}

// Search describes the entries that can match a predicate.
type Search struct {
	// A matching entry contains Literal, and Fragment if ASCII case is ignored. Fragment is Literal unless it is longer.
	Literal, Fragment []byte
	// ProvesMatch is optional. It reports whether every entry matches that contains text without splitting a word.
	ProvesMatch func(text []byte) bool
}

// FindCandidates calls visit, in ascending order, for at least each entry of a KindString or KindID column that can
// match. isMatch is set if its template proves that it does. search.Fragment must not be empty.
func (c *Column) FindCandidates(search Search, visit func(entryIndex uint32, isMatch bool)) {
	visitUnproven := func(entryIndex uint32) { visit(entryIndex, false) }
	switch {
	case c.representation == entriesTemplated:
		c.templates.findCandidates(search, visit)
	case len(search.Fragment) > len(search.Literal):
		c.findFragment(search.Fragment, visitUnproven)
	default:
		c.findLiteral(search.Literal, visitUnproven)
	}
}

// findLiteral visits the entries that contain literal.
func (c *Column) findLiteral(literal []byte, visit func(entryIndex uint32)) {
	// bytes.Index is fast only while the first byte is rare, so it looks for the suffix that starts with the rarest.
	var counts [256]int
	for offset := 0; offset < len(c.data); offset += max(sampleLength, len(c.data)/sampleCount) {
		for _, sampled := range c.data[offset:min(offset+sampleLength, len(c.data))] {
			counts[sampled]++
		}
	}
	suffix := literal
	for index, candidate := range literal {
		if counts[candidate] < counts[suffix[0]] {
			suffix = literal[index:]
		}
	}
	c.findEntries(func(text []byte) int { return bytes.Index(text, suffix) }, func(entryIndex uint32) {
		if bytes.Contains(c.getBytes(entryIndex), literal) {
			visit(entryIndex)
		}
	})
}

// findFragment visits at least the entries that contain fragment if ASCII case is ignored.
func (c *Column) findFragment(fragment []byte, visit func(entryIndex uint32)) {
	c.findEntries(func(text []byte) int { return filter.FindFragment(text, fragment) }, visit)
}

// findEntries visits each entry in which find reports an offset. find gets the concatenated entries that remain, and
// returns an offset in them or -1.
func (c *Column) findEntries(find func(text []byte) int, visit func(entryIndex uint32)) {
	for entryIndex := uint32(0); ; entryIndex++ {
		start := c.offsets[entryIndex]
		distance := find(c.data[start:])
		if distance < 0 {
			return
		}
		for start += uint32(distance); c.offsets[entryIndex+1] <= start; {
			entryIndex++
		}
		visit(entryIndex)
	}
}

// findCandidates visits the entries whose template has one word of the fragment, or a variable that can hold that word.
func (t *templateTable) findCandidates(search Search, visit func(entryIndex uint32, isMatch bool)) {
	word, formats := selectWord(search.Fragment)
	if filter.FindFragment(t.texts.data, word) >= 0 {
		formats |= 1 << formatText
	}
	results, hasCandidate := make([]struct{ isCandidate, isMatch bool }, len(t.summaries)), false
	t.column.findFragment(word, func(code uint32) {
		results[code].isCandidate, hasCandidate = true, true
		results[code].isMatch = search.ProvesMatch != nil && t.hasLiteral(code, search.ProvesMatch)
	})
	for code, summary := range t.summaries {
		if summary.formats&formats != 0 {
			results[code].isCandidate, hasCandidate = true, true
		}
	}
	if !hasCandidate {
		return
	}
	for entryIndex, entry := range t.entries {
		if result := results[entry.code]; result.isCandidate {
			visit(uint32(entryIndex), result.isMatch)
		}
	}
}

// hasLiteral reports whether isSelected is true for one of the literals between the variables of a template.
func (t *templateTable) hasLiteral(code uint32, isSelected func(literal []byte) bool) bool {
	for start, index := t.column.offsets[code], t.summaries[code].firstPiece; start < t.column.offsets[code+1]; index++ {
		end := t.pieces[index].end
		if isSelected(t.column.data[start:end]) {
			return true
		}
		start = end + 2
	}
	return false
}

// selectWord returns a part of fragment that a string can have only inside its template or inside one variable, and
// the bits 1<<format of the numbers that can hold it. It prefers a part that fewer numbers can hold, then a longer one.
func selectWord(fragment []byte) (selected []byte, formats uint32) {
	for word := range bytes.FieldsFuncSeq(fragment, func(character rune) bool { return character < 0x80 && byteProperties[character] == 0 }) {
		var wordFormats uint32
		if len(bytes.Trim(word, "0123456789")) == 0 {
			wordFormats = hexFormats | 1<<formatDecimal
		} else if len(bytes.Trim(word, "0123456789abcdefABCDEF")) == 0 {
			wordFormats = hexFormats
		}
		if selected == nil || wordFormats < formats || wordFormats == formats && len(word) > len(selected) {
			selected, formats = word, wordFormats
		}
	}
	if selected == nil {
		return fragment, 0
	}
	return selected, formats
}

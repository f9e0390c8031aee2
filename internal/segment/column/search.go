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

// FindCandidates calls visit, in ascending order, for at least each entry of a KindString or KindID column that
// contains literal, and fragment if ASCII case is ignored. fragment is not empty, and is literal unless it is longer.
func (c *Column) FindCandidates(literal, fragment []byte, visit func(entryIndex uint32)) {
	switch {
	case c.representation == entriesTemplated:
		c.templates.findCandidates(fragment, visit)
	case len(fragment) > len(literal):
		c.findFragment(fragment, visit)
	default:
		c.findLiteral(literal, visit)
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

// findCandidates visits the entries whose template has one word of fragment, or a variable that can hold that word.
func (t *templateTable) findCandidates(fragment []byte, visit func(entryIndex uint32)) {
	word, formats := selectWord(fragment)
	if filter.FindFragment(t.texts.data, word) >= 0 {
		formats |= 1 << formatText
	}
	isCandidate, hasCandidate := make([]bool, len(t.summaries)), false
	t.column.findFragment(word, func(code uint32) { isCandidate[code], hasCandidate = true, true })
	for code, summary := range t.summaries {
		if summary.formats&formats != 0 {
			isCandidate[code], hasCandidate = true, true
		}
	}
	if !hasCandidate {
		return
	}
	for entryIndex, entry := range t.entries {
		if isCandidate[entry.code] {
			visit(uint32(entryIndex))
		}
	}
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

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
	// OtherFragments is optional. A matching entry also contains each of them, if ASCII case is ignored.
	OtherFragments [][]byte
	// ProvesMatch is optional. It reports whether every entry matches that contains text without splitting a word.
	ProvesMatch func(text []byte) bool
}

// FindCandidates calls visit, in ascending order, for at least each entry of a KindString or KindID column that can
// match. isMatch is set if its template proves that it does. search.Fragment must not be empty.
func (c *Column) FindCandidates(search Search, visit func(entryIndex uint32, isMatch bool)) {
	visitUnproven := func(entryIndex uint32) { visit(entryIndex, false) }
	switch {
	case c.representation == entriesTemplated:
		c.templates.findCandidates(search, c.EntryCount, visit)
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

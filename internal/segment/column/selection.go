package column

import (
	"bytes"
	"iter"

	"github.com/tovana/tollway/internal/filter"
	"github.com/tovana/tollway/internal/row"
)

// Selection names the entries of a column that a reader needs. The zero value names all.
type Selection struct {
	// Values, if set, yields the indexes of the needed values.
	Values iter.Seq[uint32]
	// Fragment, if set, is in every needed entry when ASCII case is ignored.
	Fragment []byte
}

// DecodeSelection is Decode, except that entries outside selection can be empty. That spares the expansion of their
// templates.
func (c *Column) DecodeSelection(encoded []byte, kind row.Kind, valueCount int, selection Selection) bool {
	d := NewDecoder(encoded)
	defer d.Release()
	d.selection = selection
	return c.read(d, kind, valueCount) && d.IsComplete()
}

// selectEntries returns a flag for each entry of c up to the last that selection needs, or nil if it needs all.
func (t *templateDecoder) selectEntries(c *Column, selection Selection) (isSelected []bool) {
	word := findTemplateWord(selection.Fragment)
	findWord := func(text []byte) int { return filter.FindCandidate(text, word) }
	if selection.Values == nil && (word == nil || findWord(t.texts) >= 0) {
		return nil
	}
	t.flags = resize(t.flags, c.EntryCount+t.column.EntryCount)
	clear(t.flags)
	isSelected, hasWord, count := t.flags[:c.EntryCount], t.flags[c.EntryCount:], uint32(0)
	if selection.Values != nil {
		for valueIndex := range selection.Values {
			entryIndex := c.GetEntryIndex(valueIndex)
			isSelected[entryIndex], count = true, max(count, entryIndex+1)
		}
		return isSelected[:count]
	}
	t.column.FindEntries(findWord, func(code uint32) { hasWord[code] = true })
	for entryIndex := range uint32(c.EntryCount) {
		if hasWord[t.column.GetEntryIndex(entryIndex)] {
			isSelected[entryIndex], count = true, entryIndex+1
		}
	}
	return isSelected[:count]
}

// findTemplateWord returns the longest part of fragment that is inside one word and cannot be inside a number, or nil.
// A string that contains it has it in its template or in one text variable.
func findTemplateWord(fragment []byte) (longest []byte) {
	for word := range bytes.FieldsFuncSeq(fragment, func(character rune) bool { return character < 0x80 && byteProperties[character] == 0 }) {
		if len(word) > len(longest) && len(bytes.Trim(word, "0123456789abcdefABCDEF")) > 0 {
			longest = word
		}
	}
	return longest
}

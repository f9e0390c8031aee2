package column

import (
	"slices"

	"github.com/tovana/tollway/internal/row"
)

const (
	// maxMemoizedEntries is the size of the largest dictionary whose entries are converted to JSON only once.
	maxMemoizedEntries = 256
	// fieldMargin is the space that a short prefix and a short value are written to.
	fieldMargin = 2 * shortTextSize
)

const shortTextSize = 32

// shortText is up to shortTextSize-1 bytes and then their count, so that one fixed-size move copies it.
type shortText [shortTextSize]byte

// setText stores text if it fits.
func (t *shortText) setText(text []byte) {
	if len(text) < shortTextSize {
		t[shortTextSize-1] = byte(copy(t[:], text))
	}
}

// putText writes the text and some more bytes to dst, and returns its length.
func (t *shortText) putText(dst *shortText) int {
	*(*[16]byte)(dst[:]), *(*[16]byte)(dst[16:]) = [16]byte(t[:]), [16]byte(t[16:])
	return t.getLength()
}

func (t *shortText) getLength() int { return int(t[shortTextSize-1] % shortTextSize) }

// JSONField is a run of values of one column, with the JSON text that precedes each.
type JSONField struct {
	column *Column
	// entries has the JSON of each entry of a small dictionary, from its first use on.
	entries []shortText
	start   uint32
	// isShort is set if the prefix fits in shortPrefix, and the values are in entries or are plain integers.
	isShort     bool
	shortPrefix shortText
	prefix      string
}

// JSONWriter converts the values of one block's columns to JSON, without assembling records. The zero value is ready.
type JSONWriter struct {
	// entries is the memory of columnEntries, which has the JSONField.entries of each column.
	entries       []shortText
	columnEntries map[*Column][]shortText
	buffer        []byte
}

// Reset invalidates the writer's fields.
func (w *JSONWriter) Reset() {
	w.entries = w.entries[:0]
	clear(w.columnEntries)
}

// NewField returns the field of the values of c from index start on.
func (w *JSONWriter) NewField(prefix string, c *Column, start uint32) JSONField {
	field := JSONField{column: c, start: start, prefix: prefix}
	field.shortPrefix.setText([]byte(prefix))
	isInteger := c.representation == entriesNumbers && (c.Kind == row.KindInt || c.Kind == row.KindUint) && !c.IsDictionary
	isMemoized := c.IsDictionary && c.EntryCount <= maxMemoizedEntries
	if field.isShort = len(prefix) < shortTextSize && (isInteger || isMemoized); !isMemoized {
		return field
	}
	if field.entries = w.columnEntries[c]; field.entries == nil {
		if w.columnEntries == nil {
			w.columnEntries = map[*Column][]shortText{}
		}
		w.entries = append(w.entries, make([]shortText, c.EntryCount)...)
		field.entries = w.entries[len(w.entries)-c.EntryCount:]
		w.columnEntries[c] = field.entries
	}
	return field
}

// AppendRow appends the prefix and the value at offset rank of each field, for a row with the time rowTime.
func (w *JSONWriter) AppendRow(dst []byte, fields []JSONField, rank uint32, rowTime int64) []byte {
	for {
		if dst, fields = appendShortFields(dst, fields, rank); len(fields) == 0 {
			return dst
		}
		field := &fields[0]
		dst = slices.Grow(append(dst, field.prefix...), fieldMargin)
		c, entryIndex, start := field.column, field.column.GetEntryIndex(field.start+rank), len(dst)
		if c.representation == entriesTemplated {
			dst = row.FinishStringJSON(c.templates.appendEntry(append(dst, '"'), entryIndex), start+1)
		} else {
			dst = row.AppendValueJSON(dst, c.GetEntry(entryIndex, rowTime, &w.buffer))
		}
		if fields = fields[1:]; field.entries != nil {
			field.entries[entryIndex].setText(dst[start:])
		}
	}
}

// appendShortFields appends the leading fields that need no call, and returns the rest.
func appendShortFields(dst []byte, fields []JSONField, rank uint32) ([]byte, []JSONField) {
	length := len(dst)
	for ; len(fields) > 0 && fields[0].isShort && length+fieldMargin <= cap(dst); fields = fields[1:] {
		field, output := &fields[0], dst[length:length+fieldMargin:length+fieldMargin]
		c, prefixLength := field.column, field.shortPrefix.putText((*shortText)(output))
		var size int
		if value := (*shortText)(output[prefixLength:]); c.IsDictionary {
			size = field.entries[c.getCode(field.start+rank)].putText(value)
		} else if number := c.numbers.getNumber(field.start + rank); number < 1e8 {
			size = putDigits((*[maxNumberDigits]byte)(value[:]), spreadDecimal(number))
		}
		if size == 0 {
			break
		}
		length += prefixLength + size
	}
	return dst[:length], fields
}

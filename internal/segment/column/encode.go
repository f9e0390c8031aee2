package column

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/tovana/tollway/internal/row"
)

// Span locates one value in the buffer of a block.
type Span struct {
	Start, End uint32
	RowIndex   uint32
}

// AppendColumn appends the column of the values, of which there is at least one. rowTimes is indexed by
// Span.RowIndex. It also returns the decoded form, which is valid until the next call.
func (e *Encoder) AppendColumn(dst []byte, kind row.Kind, buffer []byte, values []Span, rowTimes []int64) ([]byte, *Column) {
	c := &e.column
	*c = Column{Kind: kind, numbers: c.numbers[:0], data: c.data[:0], offsets: c.offsets[:0]}
	entries := values
	if e.buildDictionary(kind, buffer, values) {
		entries, c.codes = e.entries, e.codes
	}
	c.EntryCount = len(entries)
	if !c.setNumbers(buffer, entries, rowTimes) {
		c.setBytes(buffer, entries)
	}
	e.Pacer.AddWork(100 + 20*len(values) + len(c.data)/8)

	dst = binary.AppendUvarint(append(dst, byte(c.representation)), uint64(c.EntryCount))
	if c.IsDictionary() && c.EntryCount > 1 {
		dst = e.AppendIntegers(dst, e.integers)
	}
	switch {
	case c.representation >= entriesNumbers:
		return e.AppendIntegers(dst, c.numbers), c
	case kind == row.KindID:
		dst = appendRawBytes(dst, c.data)
	default:
		dst = e.AppendBytes(dst, c.data)
	}
	if c.representation == entriesSized {
		e.integers = resize(e.integers, len(entries))
		for index, entry := range entries {
			e.integers[index] = uint64(entry.End - entry.Start)
		}
		dst = e.AppendIntegers(dst, e.integers)
	}
	return dst, c
}

// buildDictionary sets e.entries, e.codes and the stored codes in e.integers. It reports whether they are worth using.
func (e *Encoder) buildDictionary(kind row.Kind, buffer []byte, values []Span) bool {
	if len(values) < 2 || len(values) > maxDictionaryValues {
		return false
	}
	maxEntryCount := len(values) - len(values)/16 - 1
	if isNumberKind(kind) {
		maxEntryCount = len(values) / 8
	}
	e.table = resize(e.table, 2<<bits.Len(uint(maxEntryCount)))
	e.codes, e.integers = resize(e.codes, len(values)), resize(e.integers, len(values))
	clear(e.table)
	table, entries, mask := e.table, resize(e.entries, maxEntryCount)[:0], uint64(len(e.table)-1)
	e.entries = entries
	for index, value := range values {
		data := buffer[value.Start:value.End]
		slot := xxh3.Hash(data) & mask
		for table[slot] != 0 {
			if entry := entries[table[slot]-1]; string(buffer[entry.Start:entry.End]) == string(data) {
				break
			}
			slot = (slot + 1) & mask
		}
		if e.integers[index] = uint64(table[slot]); table[slot] == 0 {
			if len(entries) == maxEntryCount {
				return false
			}
			entries = append(entries, value)
			table[slot] = uint16(len(entries))
		}
		e.codes[index] = table[slot] - 1
	}
	e.entries = entries
	return true
}

// setNumbers stores the entries as numbers, and reports whether that reproduces their bytes exactly.
func (c *Column) setNumbers(buffer []byte, entries []Span, rowTimes []int64) bool {
	if !isNumberKind(c.Kind) {
		return false
	}
	c.representation, c.numbers = entriesNumbers, resize(c.numbers, len(entries))
	if c.Kind == row.KindTime && !c.IsDictionary() {
		c.representation = entriesRelative
	}
	for index, entry := range entries {
		data := buffer[entry.Start:entry.End]
		var number uint64
		if c.Kind == row.KindInt || c.Kind == row.KindUint {
			var size int
			if number, size = binary.Uvarint(data); size <= 0 || size != len(data) || size > 1 && data[size-1] == 0 {
				return false
			}
			if c.Kind == row.KindInt {
				number = number>>1 ^ -(number & 1)
			}
		} else {
			if len(data) != 8 {
				return false
			}
			if number = binary.LittleEndian.Uint64(data); c.representation == entriesRelative {
				number -= uint64(rowTimes[entry.RowIndex])
			}
		}
		c.numbers[index] = number
	}
	return true
}

// setBytes concatenates the entries. Text gets terminators, which compress better than a stream of lengths.
func (c *Column) setBytes(buffer []byte, entries []Span) {
	if c.Kind == row.KindString {
		c.representation = entriesTerminated
		if c.concatenateEntries(buffer, entries, 1); bytes.Count(c.data, []byte{0}) == len(entries) {
			return
		}
	}
	c.representation = entriesSized
	c.concatenateEntries(buffer, entries, 0)
}

func (c *Column) concatenateEntries(buffer []byte, entries []Span, terminatorSize uint32) {
	data, offsets := c.data[:0], resize(c.offsets, len(entries)+1)
	for index, entry := range entries {
		if data = append(data, buffer[entry.Start:entry.End]...); terminatorSize > 0 {
			data = append(data, 0)
		}
		offsets[index+1] = uint32(len(data))
	}
	c.data, c.offsets, c.terminatorSize = data, offsets, terminatorSize
}

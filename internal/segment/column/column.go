package column

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/pacing"
)

// Representations of the entries of a column.
const (
	entriesSized      = iota // lengths, then the concatenated bytes
	entriesTerminated        // the bytes of each entry, followed by a zero
	entriesTemplated         // entriesTerminated, stored as templates and variables
	entriesNumbers           // the number that each entry encodes
	entriesRelative          // KindTime values less the time of their row; never with a dictionary
)

// maxDictionaryValues is the largest column for which a dictionary is tried, so that codes fit in 16 bits.
const maxDictionaryValues = math.MaxUint16 - 1

// FindLiteral estimates byte frequencies from sampleCount samples of sampleLength bytes.
const (
	sampleCount  = 32
	sampleLength = 64
)

// Column holds the values of one field in one block. Each value refers to an entry: in a dictionary column by a
// code, and otherwise by its own index.
type Column struct {
	Kind           row.Kind
	EntryCount     int
	representation int
	codes          []uint16
	numbers        []uint64
	data           []byte
	// offsets has the start of each entry in data, and then the length of data.
	offsets []uint32
	// terminatorSize is the number of bytes between entries in data.
	terminatorSize uint32

	// KeepsWords makes Decode set words, which has the templates and the variables of entriesTemplated.
	KeepsWords bool
	words      []byte
	// Pacer, if set, paces the expansion of templates in Decode.
	Pacer *pacing.Pacer
}

// GetWords returns zero-terminated strings with the same set of words as the entries, if it has them at hand.
func (c *Column) GetWords() (text []byte, ok bool) {
	if c.representation == entriesTemplated && c.KeepsWords {
		return c.words, true
	}
	return c.data, c.terminatorSize > 0 && c.Kind == row.KindString
}

// reset empties the column and keeps its buffers.
func (c *Column) reset(kind row.Kind) {
	c.Kind, c.codes, c.terminatorSize = kind, c.codes[:0], 0
}

// GetEntryIndex returns the entry of the value at valueIndex.
func (c *Column) GetEntryIndex(valueIndex uint32) uint32 {
	if len(c.codes) > 0 {
		return uint32(c.codes[valueIndex])
	}
	return valueIndex
}

// IsDictionary reports whether values share entries.
func (c *Column) IsDictionary() bool { return len(c.codes) > 0 }

// GetEntry returns an entry as a value of a row with the time rowTime. A number is encoded into buffer.
func (c *Column) GetEntry(entryIndex uint32, rowTime int64, buffer *[binary.MaxVarintLen64]byte) row.Value {
	if c.representation >= entriesNumbers {
		return row.Value{Kind: c.Kind, Data: c.appendNumber(buffer[:0], entryIndex, rowTime)}
	}
	return row.Value{Kind: c.Kind, Data: c.getBytes(entryIndex)}
}

// AppendValue appends the length-prefixed data of the value at valueIndex, whose row has the time rowTime.
func (c *Column) AppendValue(dst []byte, valueIndex uint32, rowTime int64) []byte {
	entryIndex := c.GetEntryIndex(valueIndex)
	if c.representation < entriesNumbers {
		return row.AppendBytes(dst, c.getBytes(entryIndex))
	}
	start := len(dst)
	dst = c.appendNumber(append(dst, 0), entryIndex, rowTime)
	dst[start] = byte(len(dst) - start - 1)
	return dst
}

func (c *Column) getBytes(entryIndex uint32) []byte {
	return c.data[c.offsets[entryIndex] : c.offsets[entryIndex+1]-c.terminatorSize]
}

func (c *Column) appendNumber(dst []byte, entryIndex uint32, rowTime int64) []byte {
	switch number := c.numbers[entryIndex]; {
	case c.Kind == row.KindInt:
		return binary.AppendVarint(dst, int64(number))
	case c.Kind == row.KindUint:
		return binary.AppendUvarint(dst, number)
	case c.representation == entriesRelative:
		return binary.LittleEndian.AppendUint64(dst, number+uint64(rowTime))
	default:
		return binary.LittleEndian.AppendUint64(dst, number)
	}
}

// GetBounds returns the least and greatest value of a KindInt, KindUint or KindFloat column, rounded to the nearest
// float64. They are NaN if a value is NaN or is not in its canonical encoding.
func (c *Column) GetBounds() (low, high float64) {
	if c.representation != entriesNumbers {
		return math.NaN(), math.NaN()
	}
	low, high = math.Inf(1), math.Inf(-1)
	for _, number := range c.numbers {
		value := math.Float64frombits(number)
		switch c.Kind {
		case row.KindInt:
			value = float64(int64(number))
		case row.KindUint:
			value = float64(number)
		}
		low, high = min(low, value), max(high, value)
	}
	return low, high
}

// FindLiteral calls visit, in ascending order, for each entry of a KindString column that contains literal, which
// must not be empty.
func (c *Column) FindLiteral(literal []byte, visit func(entryIndex uint32)) {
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
	c.FindEntries(func(text []byte) int { return bytes.Index(text, suffix) }, func(entryIndex uint32) {
		if bytes.Contains(c.getBytes(entryIndex), literal) {
			visit(entryIndex)
		}
	})
}

// FindEntries calls visit, in ascending order, for each entry of a KindString column in which find reports an offset.
// find gets the concatenated entries that remain, and returns an offset in them or -1.
func (c *Column) FindEntries(find func(text []byte) int, visit func(entryIndex uint32)) {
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

// GetMemorySize returns the number of bytes that the column occupies.
func (c *Column) GetMemorySize() int {
	return 128 + 2*cap(c.codes) + 8*cap(c.numbers) + cap(c.data) + 4*cap(c.offsets)
}

func isNumberKind(kind row.Kind) bool {
	return kind == row.KindInt || kind == row.KindUint || kind == row.KindFloat || kind == row.KindTime
}

// Decode decodes a column of valueCount values. It returns nil if encoded is malformed.
func Decode(encoded []byte, kind row.Kind, valueCount int) *Column {
	if c := new(Column); c.Decode(encoded, kind, valueCount) {
		return c
	}
	return nil
}

// Decode replaces the content of c, reusing its memory. It reports whether encoded is well formed.
func (c *Column) Decode(encoded []byte, kind row.Kind, valueCount int) bool {
	d := NewDecoder(encoded)
	defer d.Release()
	return c.read(d, kind, valueCount) && d.IsComplete()
}

func (c *Column) read(d *Decoder, kind row.Kind, valueCount int) bool {
	c.reset(kind)
	c.representation, c.EntryCount = d.ReadCount(entriesRelative), d.ReadCount(valueCount)
	if c.representation >= entriesNumbers && !isNumberKind(kind) ||
		c.representation == entriesRelative && (kind != row.KindTime || c.EntryCount < valueCount) ||
		c.EntryCount < valueCount && !c.readCodes(d, valueCount) {
		return false
	}
	switch c.representation {
	case entriesSized, entriesTerminated:
		return c.readBytes(d)
	case entriesTemplated:
		return c.readTemplated(d)
	default:
		c.numbers = resize(c.numbers, c.EntryCount)
		d.readIntegersInto(c.numbers)
		return true
	}
}

// readCodes reads the dictionary codes: 0 for the first use of the next entry, and otherwise the entry index plus 1.
func (c *Column) readCodes(d *Decoder, valueCount int) bool {
	if valueCount > maxDictionaryValues {
		return false
	}
	c.codes = resize(c.codes, valueCount)
	if c.EntryCount == 1 {
		clear(c.codes)
		return true
	}
	var usedCount uint64
	storedCodes := d.ReadIntegers(valueCount)
	codes := c.codes[:len(storedCodes)]
	for index, code := range storedCodes {
		if code > usedCount {
			return false
		}
		isFirstUse := (code - 1) >> 63 // A branch on this would be unpredictable.
		usedCount += isFirstUse
		codes[index] = uint16(code + usedCount&-isFirstUse - 1)
	}
	return usedCount == uint64(c.EntryCount) && usedCount > 0
}

func (c *Column) readBytes(d *Decoder) bool {
	c.offsets = resize(c.offsets, c.EntryCount+1)
	c.data = d.readByteStreamInto(c.data)
	end := 0
	if c.representation == entriesSized {
		for index, length := range d.ReadIntegers(c.EntryCount) {
			if length > uint64(len(c.data)-end) {
				return false
			}
			end += int(length)
			c.offsets[index+1] = uint32(end)
		}
		return end == len(c.data)
	}
	c.terminatorSize = 1
	for index := range c.EntryCount {
		length := bytes.IndexByte(c.data[end:], 0)
		if length < 0 {
			return false
		}
		end += length + 1
		c.offsets[index+1] = uint32(end)
	}
	return end == len(c.data)
}

package column

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/tovana/tollway/internal/row"
)

// A template is a string in which each variable, a word with a digit, is replaced by variableMarker and a format.
// Neither byte is part of a word, so a string's words are those of its template and its variables.
const (
	variableMarker = 1
	formatDecimal  = 2
	formatText     = 3
	// formatHex plus the number of digits, less 1, is the format of lower-case hexadecimal.
	formatHex = 16
)

// A number is stored as a class and some bits. A class up to 64 is its bit length, and the bits are those below the
// highest.
const (
	// classPrevious repeats the previous number of the same variable of the same template.
	classPrevious = 65
	// classRecent repeats a number of at least minRecentNumber. The bits are its getRecentIndex.
	classRecent     = 66
	recentIndexBits = 10
	minRecentNumber = 1 << 16
)

const (
	minTemplatedEntries = 128
	maxNumberDigits     = 16
	// minTextVariableSize keeps short words such as v2 or utf8 in the template.
	minTextVariableSize = 5
	// chunkMargin is the spare size that lets loops load and store whole words at the end of a buffer.
	chunkMargin = 32

	lowBits  = 0x0101010101010101
	highBits = 0x8080808080808080
)

// Flags of byteProperties. The low four bits are the value of a hexadecimal digit.
const (
	isWordByte   = 1 << 4 // every byte that can be part of a word, which includes all that are not ASCII
	isNotHex     = 1 << 5
	isNotDecimal = 1 << 6
)

var byteProperties = func() (properties [256]byte) {
	for value := range properties {
		switch character := byte(value); {
		case character-'0' < 10:
			properties[value] = isWordByte | (character - '0')
		case character-'a' < 6:
			properties[value] = isWordByte | isNotDecimal | (character - 'a' + 10)
		case character|0x20-'a' < 26 || character == '_' || character >= 0x80:
			properties[value] = isWordByte | isNotDecimal | isNotHex
		}
	}
	return properties
}()

func getRecentIndex(number uint64) uint64 { return number * hashMultiplier >> (64 - recentIndexBits) }

// templateEncoder holds the strings of one column, split into templates and variables.
type templateEncoder struct {
	// templates has one template per string, at spans. Span.RowIndex is the number of numbers in the string.
	templates []byte
	spans     []Span
	numbers   []uint64
	// texts and digits hold the variables that are text and numbers, each followed by a zero.
	texts, digits []byte

	column         Column
	previous       []uint64
	previousStarts []uint32
	classes, bits  []byte
}

// splitEntries splits the zero-terminated entries of c, whose data has chunkMargin spare bytes. It reports whether
// they have enough numbers to gain by it.
func (e *Encoder) splitEntries(c *Column) bool {
	if c.EntryCount < minTemplatedEntries || bytes.IndexByte(c.data, variableMarker) >= 0 {
		return false
	}
	t := &e.splitter
	t.templates, t.digits = resize(t.templates, 2*len(c.data)+chunkMargin), resize(t.digits, len(c.data)+chunkMargin)[:0]
	t.spans, t.numbers, t.texts = resize(t.spans, c.EntryCount), t.numbers[:0], t.texts[:0]
	data, start := c.data[:len(c.data)+chunkMargin], 0
	for index := range t.spans {
		numberCount := len(t.numbers)
		end := t.splitEntry(data, int(c.offsets[index]), start)
		t.spans[index] = Span{uint32(start), uint32(end), uint32(len(t.numbers) - numberCount)}
		e.Pacer.AddWork(20 + 2*(end-start))
		start = end
	}
	return len(t.numbers) >= c.EntryCount/2
}

// findDigits sets the high bit of each byte of chunk that is a decimal digit.
func findDigits(chunk uint64) uint64 {
	return ^(chunk&^highBits ^ lowBits*'0' + lowBits*(0x80-10) | chunk) & highBits
}

// parseDigits returns the number that the first length bytes of chunk spell, for a length from 1 to 8.
func parseDigits(chunk uint64, length int) uint64 {
	chunk = chunk << (uint(64-8*length) & 63) & (lowBits * 0x0F)
	chunk = chunk * (10<<8 + 1) >> 8 & 0x00FF00FF00FF00FF
	chunk = chunk * (100<<16 + 1) >> 16 & 0x0000FFFF0000FFFF
	return chunk * (10000<<32 + 1) >> 32
}

// splitEntry appends the variables of the string at data[offset:], writes its template at t.templates[end:], and
// returns the end of that.
func (t *templateEncoder) splitEntry(data []byte, offset, end int) int {
	templates := t.templates
	for {
		chunk := binary.LittleEndian.Uint64(data[offset:])
		binary.LittleEndian.PutUint64(templates[end:], chunk)
		stops := findDigits(chunk) | (chunk-lowBits)&^chunk&highBits // The lowest bit is exact: a digit or the terminator.
		if stops == 0 {
			offset, end = offset+8, end+8
			continue
		}
		distance := bits.TrailingZeros64(stops) / 8
		if offset, end = offset+distance, end+distance; data[offset] == 0 {
			return end
		}
		for offset > 0 && byteProperties[data[offset-1]] != 0 {
			offset, end = offset-1, end-1
		}
		chunk = binary.LittleEndian.Uint64(data[offset:])
		length, format := bits.TrailingZeros64(findDigits(chunk)^highBits)/8, byte(formatDecimal)
		number := parseDigits(chunk, length)
		if byteProperties[data[offset+length]] != 0 || byte(chunk) == '0' && length > 1 {
			length, format, number = parseWord(data[offset:])
		}
		switch {
		case format != formatText:
			digits := t.digits[len(t.digits) : len(t.digits)+maxNumberDigits+1]
			*(*[maxNumberDigits]byte)(digits) = [maxNumberDigits]byte(data[offset:])
			digits[length] = 0
			t.digits, t.numbers = t.digits[:len(t.digits)+length+1], append(t.numbers, number)
		case length >= minTextVariableSize:
			t.texts = append(append(t.texts, data[offset:offset+length]...), 0)
		default:
			binary.LittleEndian.PutUint64(templates[end:], chunk)
			offset, end = offset+length, end+length
			continue
		}
		binary.LittleEndian.PutUint16(templates[end:], variableMarker|uint16(format)<<8)
		offset, end = offset+length, end+2
	}
}

// parseWord returns the length and the format of the word that starts text, and its value unless it is formatText.
func parseWord(text []byte) (length int, format byte, number uint64) {
	var flags byte
	var decimal uint64
	for properties := byteProperties[text[0]]; properties != 0; properties = byteProperties[text[length]] {
		flags, number, decimal = flags|properties, number<<4|uint64(properties&15), decimal*10+uint64(properties&15)
		length++
	}
	switch {
	case length > maxNumberDigits || flags&isNotHex != 0 || flags&isNotDecimal != 0 && length < 4:
		return length, formatText, 0
	case flags&isNotDecimal == 0 && text[0] != '0':
		return length, formatDecimal, decimal
	default:
		return length, formatHex + byte(length-1), number
	}
}

// appendTemplated appends the entries of c that splitEntries has split, and sets c.words.
func (e *Encoder) appendTemplated(dst []byte, c *Column) []byte {
	t := &e.splitter
	dst = binary.AppendUvarint(dst, uint64(len(c.data)))
	e.prepareColumn(&t.column, row.KindString, t.templates, t.spans, nil)
	dst = e.AppendBytes(e.appendPrepared(dst, &t.column), t.texts)
	t.encodeNumbers()
	e.Pacer.AddWork(8 * len(t.numbers))
	dst = binary.AppendUvarint(dst, uint64(len(t.numbers)))
	c.words = append(append(append(c.words[:0], t.column.data...), t.texts...), t.digits...)
	return row.AppendBytes(row.AppendBytes(dst, e.compressPlane(t.classes)), t.bits)
}

// mayLoseToZstd reports whether zstd alone may be smaller: many numbers repeat, few templates do, or many variables are text.
func (t *templateEncoder) mayLoseToZstd() bool {
	repeatCount := bytes.Count(t.classes, []byte{classPrevious}) + bytes.Count(t.classes, []byte{classRecent})
	return 5*repeatCount > 2*len(t.classes) || 2*t.column.EntryCount > len(t.spans) || len(t.texts) > len(t.digits)/2
}

// encodeNumbers sets t.classes and t.bits.
func (t *templateEncoder) encodeNumbers() {
	t.classes = resize(t.classes, len(t.numbers))
	var recent [1 << recentIndexBits]uint64
	output, numbers, classes := resize(t.bits, 8*len(t.numbers)+chunkMargin), t.numbers, t.classes
	t.previous, t.previousStarts = t.previous[:0], t.previousStarts[:0]
	var pending, position uint64
	for index, span := range t.spans {
		code, count := t.column.GetEntryIndex(uint32(index)), int(span.RowIndex)
		if int(code) == len(t.previousStarts) {
			t.previousStarts = append(t.previousStarts, uint32(len(t.previous)))
			t.previous = append(t.previous, make([]uint64, count)...)
		}
		previous := t.previous[t.previousStarts[code]:][:count]
		for variableIndex, number := range numbers[:count] {
			class := uint64(bits.Len64(number))
			bitCount, payload, recentIndex := uint64(bits.Len64(number>>1)), number, getRecentIndex(number)
			if recent[recentIndex] == number && number != 0 {
				class, bitCount, payload = classRecent, recentIndexBits, recentIndex
			}
			if previous[variableIndex] == number {
				class, bitCount = classPrevious, 0
			}
			recent[recentIndex] = selectRecent(recent[recentIndex], number)
			classes[variableIndex], previous[variableIndex] = byte(class), number

			payload &= 1<<(bitCount&63) - 1
			pending |= payload << (position % 64)
			binary.LittleEndian.PutUint64(output[position/64*8:], pending)
			if carry := payload >> 1 >> (63 - position%64); position%64+bitCount >= 64 {
				pending = carry
			}
			position += bitCount
		}
		numbers, classes = numbers[count:], classes[count:]
	}
	binary.LittleEndian.PutUint64(output[position/64*8:], pending)
	t.bits = output[:(position+7)/8]
}

// selectRecent returns what the table of recent numbers holds after number, at an index that held old.
func selectRecent(old, number uint64) uint64 {
	if number >= minRecentNumber {
		return number
	}
	return old
}

package column

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/tovana/tollway/internal/row"
)

// pacedEntryCount is the number of entries that are expanded between two calls of the pacer.
const pacedEntryCount = 64

// templatePiece is a literal of a template with the variable that follows it.
type templatePiece struct {
	start, end uint32
	// format is 0 in the last piece, whose literal includes the terminator.
	format   byte
	previous uint64
}

// templateDecoder holds the reusable memory for expanding templates.
type templateDecoder struct {
	column      Column
	texts, bits []byte
	pieces      []templatePiece
	firstPieces []uint32
	flags       []bool
}

// readTemplated reads what appendTemplated wrote. It reports whether that is well formed.
func (c *Column) readTemplated(d *Decoder) bool {
	t, size := &d.expander, d.ReadCount(MaxStreamSize)
	if c.Kind != row.KindString || len(d.Rest) == 0 || d.Rest[0] != entriesTerminated ||
		!t.column.read(d, row.KindString, c.EntryCount) || !t.splitTemplates() {
		return false
	}
	t.texts = d.readByteStreamInto(t.texts)
	classes := d.readPlane(d.ReadCount(size))
	t.bits = append(append(t.bits[:0], d.ReadBytes()...), make([]byte, chunkMargin)...)
	c.data, c.offsets, c.terminatorSize = resize(c.data, size+chunkMargin), resize(c.offsets, c.EntryCount+1), 1
	if c.KeepsWords {
		c.words = append(append(resize(c.words, len(t.column.data)+len(t.texts)+size+chunkMargin)[:0], t.column.data...), t.texts...)
	}
	isValid := !d.Failed && t.expandEntries(c, size, classes, t.selectEntries(c, d.selection))
	c.data = c.data[:min(size, int(c.offsets[c.EntryCount]))]
	return isValid
}

// splitTemplates sets t.pieces. It reports whether every variable has a format and is a whole word.
func (t *templateDecoder) splitTemplates() bool {
	t.column.data = append(t.column.data, make([]byte, chunkMargin)...)[:len(t.column.data)]
	data := t.column.data
	t.pieces, t.firstPieces = t.pieces[:0], resize(t.firstPieces, t.column.EntryCount)
	for code := range t.firstPieces {
		t.firstPieces[code] = uint32(len(t.pieces))
		start, end := t.column.offsets[code], t.column.offsets[code+1]
		for {
			distance := bytes.IndexByte(data[start:end], variableMarker)
			if distance < 0 {
				break
			}
			marker := start + uint32(distance)
			format := data[marker+1]
			if format != formatDecimal && format != formatText && format-formatHex >= maxNumberDigits ||
				marker > 0 && byteProperties[data[marker-1]] != 0 || byteProperties[data[marker+2]] != 0 || data[marker+2] == variableMarker {
				return false
			}
			t.pieces, start = append(t.pieces, templatePiece{start: start, end: marker, format: format}), marker+2
		}
		t.pieces = append(t.pieces, templatePiece{start: start, end: end})
	}
	return true
}

// expandEntries fills c.data and c.offsets. It reports whether that gives size bytes and uses every variable. If
// isSelected is not nil, it leaves the other entries empty, and checks only what it expands.
func (t *templateDecoder) expandEntries(c *Column, size int, classes []byte, isSelected []bool) bool {
	var recent [1 << recentIndexBits]uint64
	var position uint64
	output, templates, texts, end := c.data, t.column.data[:len(t.column.data)+chunkMargin], t.texts, 0
	bitLimit := 8 * uint64(len(t.bits)-chunkMargin)
	for entryIndex := range uint32(c.EntryCount) {
		if entryIndex%pacedEntryCount == 0 && c.Pacer != nil {
			c.Pacer.AddWork(pacedEntryCount * 2 * size / c.EntryCount)
		}
		// A skipped entry is still read if a selected one follows, because numbers refer to earlier ones.
		isSkipped := isSelected != nil && (int(entryIndex) >= len(isSelected) || !isSelected[entryIndex])
		if isSkipped {
			if output[min(end, size)], end = 0, end+1; int(entryIndex) >= len(isSelected) {
				c.offsets[entryIndex+1] = uint32(end)
				continue
			}
		}
		for pieceIndex := t.firstPieces[t.column.GetEntryIndex(entryIndex)]; ; pieceIndex++ {
			piece := &t.pieces[pieceIndex]
			length := int(piece.end - piece.start)
			if !isSkipped {
				if end+length > size {
					return false
				}
				if *(*[chunkMargin]byte)(output[end:]) = [chunkMargin]byte(templates[piece.start:]); length > chunkMargin {
					copy(output[end:], templates[piece.start:piece.end])
				}
				end += length
			}
			if piece.format == 0 {
				break
			}
			if piece.format == formatText {
				if length = bytes.IndexByte(texts, 0); length < 0 || end+length > size {
					return false
				}
				if !isSkipped {
					end += copy(output[end:], texts[:length])
				}
				texts = texts[length+1:]
				continue
			}
			if len(classes) == 0 || classes[0] > classRecent || position > bitLimit {
				return false
			}
			class, stored := classes[0], t.bits[position/8:][:9]
			bitCount := classBitCounts[class] & 63
			payload := (binary.LittleEndian.Uint64(stored)>>(position%8) | uint64(stored[8])<<1<<(63-position%8)) & (1<<bitCount - 1)
			number := payload | uint64(min(class, 1))<<bitCount
			if repeated := recent[payload%(1<<recentIndexBits)]; class == classRecent {
				number = repeated
			}
			if previous := piece.previous; class == classPrevious {
				number = previous
			}
			recentIndex := getRecentIndex(number)
			recent[recentIndex] = selectRecent(recent[recentIndex], number)
			piece.previous, classes, position = number, classes[1:], position+uint64(bitCount)
			if isSkipped {
				continue
			}
			digits := (*[maxNumberDigits]byte)(output[end:])
			if piece.format == formatDecimal && number < 1e8 {
				length = putShortDecimal(digits, number)
			} else {
				length = putNumber(digits, piece.format, number)
			}
			if end += length; c.KeepsWords {
				c.words = c.words[:len(c.words)+length+1]
				word := c.words[len(c.words)-length-1:][:maxNumberDigits+1]
				*(*[maxNumberDigits]byte)(word), word[length] = *digits, 0
			}
		}
		c.offsets[entryIndex+1] = uint32(end)
	}
	if isSelected != nil {
		return end <= size
	}
	return end == size && len(classes) == 0 && len(texts) == 0 && (position+7)/8 == bitLimit/8
}

var classBitCounts = func() (counts [classRecent + 1]byte) {
	for class := range byte(64) {
		counts[class+1] = class
	}
	counts[classRecent] = recentIndexBits
	return counts
}()

// spreadDecimal returns the eight decimal digits of a number below 1e8 as byte values, the first in the lowest byte.
func spreadDecimal(number uint64) uint64 {
	halves := number/1e4 | number%1e4<<32
	hundreds := halves * 10486 >> 20 & 0x0000007F0000007F
	pairs := (halves-100*hundreds)<<16 | hundreds
	tens := pairs * 103 >> 10 & 0x000F000F000F000F
	return (pairs-10*tens)<<8 | tens
}

// putShortDecimal writes a number below 1e8, and returns its length.
func putShortDecimal(dst *[maxNumberDigits]byte, number uint64) int {
	digits := spreadDecimal(number)
	zeroCount := bits.TrailingZeros64(digits|1<<56) / 8
	binary.LittleEndian.PutUint64(dst[:], (digits+lowBits*'0')>>(8*zeroCount&63))
	return 8 - zeroCount
}

// putNumber writes at most maxNumberDigits digits of a hexadecimal number, or of a decimal of at least 1e8, and
// returns their count.
func putNumber(dst *[maxNumberDigits]byte, format byte, number uint64) int {
	if format == formatDecimal {
		length := putShortDecimal(dst, number/1e8%1e8)
		binary.LittleEndian.PutUint64(dst[length:], spreadDecimal(number%1e8)+lowBits*'0')
		return length + 8
	}
	length := int(format-formatHex) + 1
	number <<= uint(64-4*length) & 63
	binary.BigEndian.PutUint64(dst[:], formatHexDigits(number>>32))
	binary.BigEndian.PutUint64(dst[8:], formatHexDigits(number&(1<<32-1)))
	return length
}

// formatHexDigits returns the eight hexadecimal digits of a 32-bit number, the first in the highest byte.
func formatHexDigits(number uint64) uint64 {
	number = (number | number<<16) & 0x0000FFFF0000FFFF
	number = (number | number<<8) & 0x00FF00FF00FF00FF
	number = (number | number<<4) & (lowBits * 0x0F)
	return number + lowBits*'0' + (number+lowBits*6)>>4&lowBits*('a'-'0'-10)
}

package column

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/pacing"
)

// templateTable holds strings as templates and packed variables, and expands one at a time.
type templateTable struct {
	// column has the template of each entry, and texts has the text variables.
	column, texts Column
	repeated      packedStream
	repeatedCount uint32
	// summaries is indexed by template.
	summaries []templateSummary
	pieces    []templatePiece
	entries   []templateEntry
	bits      bitString
}

// templateEntry has the template of a string, and the position of its fields in the bits.
type templateEntry struct{ code, position uint32 }

type templateSummary struct {
	firstPiece, bitCount uint32
	// formats has the bit 1<<format of each variable.
	formats uint32
}

// templatePiece is a literal of a template with the slot that follows it.
type templatePiece struct {
	base uint64
	// end is the offset of the literal's end in the templates' data. format is 0 in the last piece.
	end                 uint32
	format, width, mode byte
}

func (t *templateTable) getMemorySize() int {
	return t.column.GetMemorySize() + t.texts.GetMemorySize() + t.repeated.getMemorySize() +
		12*cap(t.summaries) + 16*cap(t.pieces) + 8*cap(t.entries) + cap(t.bits)
}

// read reads what appendTemplated wrote. It reports whether that is well formed.
func (t *templateTable) read(d *Decoder, entryCount int) bool {
	if len(d.Rest) == 0 || d.Rest[0] != entriesTerminated || !t.column.read(d, row.KindString, entryCount) {
		return false
	}
	if t.texts.representation, t.texts.EntryCount = entriesTerminated, d.ReadCount(MaxStreamSize/minTextVariableSize); !t.texts.readBytes(d) {
		return false
	}
	if t.repeatedCount = uint32(d.ReadCount(MaxStreamSize / 2)); t.repeatedCount > 0 {
		d.readPacked(&t.repeated, int(t.repeatedCount))
	}
	if !t.splitTemplates(d, d.readPlane(d.ReadCount(len(t.column.data)))) || d.Failed {
		return false
	}
	bitCount := t.locateEntries(entryCount)
	t.bits = d.readBitString(t.bits, bitCount)
	return true
}

// locateEntries sets t.entries, and returns the number of bits in all fields.
func (t *templateTable) locateEntries(entryCount int) (bitCount uint64) {
	t.entries = resize(t.entries, entryCount)
	var codes [groupSize]uint64
	for start, summaries := 0, t.summaries; start < entryCount; start += groupSize {
		entries := t.entries[start:min(entryCount, start+groupSize)]
		if t.column.IsDictionary {
			t.column.codes.unpackGroup(start/groupSize, codes[:len(entries)])
		} else {
			for index := range entries {
				codes[index] = uint64(start + index)
			}
		}
		for index := range entries {
			code := min(uint32(codes[index%groupSize]), uint32(len(summaries)-1))
			entries[index], bitCount = templateEntry{code, uint32(bitCount)}, bitCount+uint64(summaries[code].bitCount)
		}
	}
	return bitCount
}

// splitTemplates sets t.summaries and t.pieces, and reads the bases. It reports whether every variable is a whole word
// with a valid format and descriptor. Its loop has few branches, because they would be unpredictable.
func (t *templateTable) splitTemplates(d *Decoder, descriptors []byte) bool {
	data := t.column.data
	if bytes.Count(data, []byte{variableMarker}) != len(descriptors) {
		return false
	}
	t.pieces, t.summaries = resize(t.pieces, len(descriptors)+t.column.EntryCount), resize(t.summaries, t.column.EntryCount)
	pieces, offsets, pieceIndex := t.pieces, t.column.offsets, 0
	var allFormats, allModes, defects uint32
	marker := findMarker(data, 0)
	for code := range t.summaries {
		summary, end := templateSummary{firstPiece: uint32(pieceIndex)}, int(offsets[code+1])-1
		for ; marker < end; marker, pieceIndex = findMarker(data, marker+1), pieceIndex+1 {
			around, descriptor, piece := data[marker:marker+3:marker+3], descriptors[pieceIndex-code], &pieces[pieceIndex]
			piece.base, piece.end, piece.format, piece.width, piece.mode = 0, uint32(marker), around[1], descriptor%modeStep, descriptor/modeStep
			defects |= uint32(around[1]>>5|byteProperties[data[max(marker, 1)-1]]|byteProperties[around[2]]) | countTrue(around[2] == variableMarker)
			summary.bitCount, summary.formats, allModes = summary.bitCount+uint32(piece.width), summary.formats|1<<(around[1]%32), allModes|1<<(piece.mode%4)
		}
		last := &pieces[pieceIndex]
		last.end, last.format, last.mode, t.summaries[code], allFormats, pieceIndex = uint32(end), 0, modePlain, summary, allFormats|summary.formats, pieceIndex+1
	}
	for index := range pieces {
		if pieces[index].mode == modeBased {
			pieces[index].base = d.ReadUvarint()
		}
	}
	return defects == 0 && allModes < 1<<modeCount && allFormats&^(1<<formatDecimal|1<<formatText|hexFormats) == 0 &&
		(t.repeatedCount > 0 || allModes&(1<<modeIndirect) == 0) && (t.texts.EntryCount > 0 || allFormats&(1<<formatText) == 0)
}

// findMarker returns the offset of the first variableMarker from start on, or at least len(data).
func findMarker(data []byte, start int) int {
	return start + bytes.IndexByte(data[start:], variableMarker)&(2*MaxStreamSize-1)
}

// appendEntry appends the string at entryIndex, or nothing if that is malformed and far above row.MaxRowSize.
func (t *templateTable) appendEntry(dst []byte, entryIndex uint32) []byte {
	for {
		output := dst[len(dst):cap(dst)]
		if length, _ := t.putEntry(output, nil, entryIndex); length >= 0 {
			return dst[:len(dst)+length]
		}
		if len(output) > 2*row.MaxRowSize {
			return dst
		}
		dst = slices.Grow(dst, 2*len(output)+4*decodeMargin)
	}
}

// putEntry writes the string at entryIndex and returns its length, or -1 if output is too short. Unless words is nil,
// it is at least as long as output, and receives the string's numbers, each followed by a zero.
//
// It is the inner loop of every page. It makes no call, so that its state stays in registers.
func (t *templateTable) putEntry(output, words []byte, entryIndex uint32) (length, wordsLength int) {
	code, position := t.entries[entryIndex].code, t.entries[entryIndex].position
	templates, start, pieces := t.column.data[:cap(t.column.data)], int(t.column.offsets[code]), t.pieces[t.summaries[code].firstPiece:]
	for pieceIndex := range pieces {
		piece := &pieces[pieceIndex]
		size := int(piece.end) - start
		if length+size+decodeMargin > len(output) {
			return -1, 0
		}
		copyChunks(output, length, templates, start, size)
		if length += size; piece.format == 0 {
			break
		}
		number := piece.base + t.bits.getBits(position, uint32(piece.width))
		if start, position = int(piece.end)+2, position+uint32(piece.width); piece.mode == modeIndirect {
			number = t.repeated.getNumber(min(uint32(number), t.repeatedCount-1))
		}
		digits := (*[maxNumberDigits]byte)(output[length : length+maxNumberDigits : length+maxNumberDigits])
		switch {
		case piece.format == formatDecimal && number < 1e8:
			size = putDigits(digits, spreadDecimal(number))
		case piece.format == formatDecimal:
			size = putDigits(digits, spreadDecimal(number/1e8%1e8)) + 8
			binary.LittleEndian.PutUint64(digits[size-8:], spreadDecimal(number%1e8)+lowBits*'0')
		case piece.format != formatText:
			size = int(piece.format-formatHex) + 1
			number <<= uint(64-4*size) & 63
			binary.BigEndian.PutUint64(digits[:], formatHexDigits(number>>32))
			binary.BigEndian.PutUint64(digits[8:], formatHexDigits(number&(1<<32-1)))
		default:
			bounds := t.texts.offsets[min(uint32(number), uint32(t.texts.EntryCount-1)):]
			if size = int(bounds[1]-bounds[0]) - 1; length+size+decodeMargin > len(output) {
				return -1, 0
			}
			copyChunks(output, length, t.texts.data[:cap(t.texts.data)], int(bounds[0]), size)
			length += size
			continue
		}
		if length += size; words != nil {
			*(*[maxNumberDigits]byte)(words[wordsLength:]), words[wordsLength+size] = *digits, 0
			wordsLength += size + 1
		}
	}
	return length, wordsLength
}

// copyChunks copies at least size bytes, and under chunkMargin more. The compiler inlines a move of at most 16 bytes.
func copyChunks(dst []byte, dstOffset int, src []byte, srcOffset, size int) {
	for end := srcOffset + size; srcOffset < end; dstOffset, srcOffset = dstOffset+32, srcOffset+32 {
		to, from := dst[dstOffset:dstOffset+32:dstOffset+32], src[srcOffset:srcOffset+32:srcOffset+32]
		*(*[16]byte)(to) = [16]byte(from)
		*(*[16]byte)(to[16:]) = [16]byte(from[16:])
	}
}

// Expand replaces the templates of c, if it has any, with their strings, and keeps their words for GetWords. It
// reports whether the strings are not far above MaxStreamSize.
func (c *Column) Expand(pacer *pacing.Pacer) bool {
	if c.representation != entriesTemplated {
		return true
	}
	t := c.templates
	c.words = append(append(c.words[:0], t.column.data...), t.texts.data...)
	c.representation, c.terminatorSize, c.data, c.offsets = entriesTerminated, 1, c.data[:0], resize(c.offsets, c.EntryCount+1)
	for entryIndex := uint32(0); entryIndex < uint32(c.EntryCount); {
		output := c.data[len(c.data):cap(c.data)]
		c.words = slices.Grow(c.words, len(output)+1)
		length, wordsLength := t.putEntry(output, c.words[len(c.words):cap(c.words)], entryIndex)
		if length < 0 {
			if cap(c.data) > 2*MaxStreamSize {
				return false
			}
			c.data = slices.Grow(c.data, cap(c.data)+4*decodeMargin)
			continue
		}
		c.data, c.words = append(c.data[:len(c.data)+length], 0), c.words[:len(c.words)+wordsLength]
		entryIndex++
		c.offsets[entryIndex] = uint32(len(c.data))
		pacer.AddWork(length)
	}
	return true
}

package column

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/pacing"
	"github.com/tovana/tollway/internal/segment/scratch"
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
	bases     []uint64
	entries   []templateEntry
	bits      bitString
}

// templateEntry has the template of a string, and the position of its fields in the bits.
type templateEntry struct{ code, position uint32 }

type templateSummary struct {
	firstPiece, firstBase, bitCount uint32
	// formats has the bit 1<<format of each variable.
	formats uint32
}

// templatePiece is a literal of a template with the slot that follows it.
type templatePiece struct {
	// end is the offset of the literal's end in the templates' data. format is 0 in the last piece.
	end                 uint32
	format, width, mode byte
}

func (t *templateTable) getMemorySize() int {
	return t.column.GetMemorySize() + t.texts.GetMemorySize() + t.repeated.getMemorySize() +
		16*cap(t.summaries) + 8*(cap(t.pieces)+cap(t.bases)+cap(t.entries)) + cap(t.bits)
}

// read reads what appendTemplated wrote. It reports whether that is well formed.
func (t *templateTable) read(d *Decoder, entryCount int) bool {
	if len(d.Rest) == 0 || d.Rest[0] != entriesTerminated || !t.column.readCodes(d, row.KindString, entryCount) {
		return false
	}
	t.column.data, t.column.terminatorSize = d.readByteStreamInto(t.column.data), 1
	if t.texts.representation, t.texts.EntryCount = entriesTerminated, d.ReadCount(MaxStreamSize/minTextVariableSize); !t.texts.readBytes(d) {
		return false
	}
	if t.repeatedCount = uint32(d.ReadCount(MaxStreamSize / 2)); t.repeatedCount > 0 {
		d.readPacked(&t.repeated, int(t.repeatedCount))
	}
	if descriptors := d.readPlane(d.ReadCount(len(t.column.data))); d.Failed || !t.splitTemplates(d, descriptors) || d.Failed {
		return false
	}
	bitCount := t.locateEntries(entryCount)
	t.bits = d.readBitString(t.bits, bitCount)
	return true
}

// locateEntries sets t.entries, and returns the number of bits in all fields.
func (t *templateTable) locateEntries(entryCount int) (bitCount uint64) {
	t.entries = scratch.Resize(t.entries, entryCount)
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

// splitTemplates sets t.summaries, t.pieces and the offsets of the templates, and reads the bases. It reports whether
// every variable is a whole word with a valid format and descriptor.
func (t *templateTable) splitTemplates(d *Decoder, descriptors []byte) bool {
	data, templateCount := t.column.data, t.column.EntryCount
	if bytes.Count(data, []byte{variableMarker}) != len(descriptors) || bytes.Count(data, []byte{0}) != templateCount || data[len(data)-1] != 0 {
		return false
	}
	t.pieces, t.summaries = scratch.Resize(t.pieces, len(descriptors)+templateCount), scratch.Resize(t.summaries, templateCount)
	t.column.offsets = scratch.Resize(t.column.offsets, templateCount+1)
	locatePieces(t.pieces, data)
	flags, baseCount := t.describePieces(descriptors)
	t.bases = scratch.Resize(t.bases, int(baseCount))
	for index := range t.bases {
		t.bases[index] = d.ReadUvarint()
	}
	validFlags := uint64(1<<formatDecimal | hexFormats | flagMode<<modePlain | flagMode<<modeBased)
	if t.repeatedCount > 0 {
		validFlags |= flagMode << modeIndirect
	}
	if t.texts.EntryCount > 0 {
		validFlags |= 1 << formatText
	}
	return flags&^validFlags == 0
}

// locatePieces resets pieces, one for each terminator and variableMarker of data, which has decodeMargin spare bytes.
func locatePieces(pieces []templatePiece, data []byte) {
	pieceIndex := 0
	for start := 0; start < len(data); start += 64 {
		chunk := (*[64]byte)(data[start : start+64])
		mask := findDelimiters(chunk[0:]) | findDelimiters(chunk[8:])<<8 | findDelimiters(chunk[16:])<<16 | findDelimiters(chunk[24:])<<24 |
			findDelimiters(chunk[32:])<<32 | findDelimiters(chunk[40:])<<40 | findDelimiters(chunk[48:])<<48 | findDelimiters(chunk[56:])<<56
		for ; mask != 0 && pieceIndex < len(pieces); mask, pieceIndex = mask&(mask-1), pieceIndex+1 {
			pieces[pieceIndex] = templatePiece{end: uint32(start + bits.TrailingZeros64(mask))}
		}
	}
}

// findDelimiters returns one bit for each of the first eight bytes of text, which is set if the byte is 0 or 1.
func findDelimiters(text []byte) uint64 {
	chunk := binary.LittleEndian.Uint64(text)
	return (^(chunk&(lowBits*0x7E) + lowBits*0x7F | chunk) & highBits) * 0x0002040810204081 >> 56
}

// Flags of describePieces, above the bit 1<<format of each format.
const (
	flagMode           = 1 << 32 // shifted left by the mode
	flagMalformedShift = 40
)

// describePieces completes the located pieces, and sets t.summaries and the offsets of the templates. It returns the
// union of the slots' flags, and the number of bases.
func (t *templateTable) describePieces(descriptors []byte) (flags uint64, baseCount uint32) {
	data, pieces, code := t.column.data, t.pieces, 0
	var summary templateSummary
	for index := range pieces {
		piece := &pieces[index]
		end := int(piece.end)
		if data[end] == 0 {
			t.summaries[code], t.column.offsets[code+1], code = summary, uint32(end+1), code+1
			flags, summary = flags|uint64(summary.formats), templateSummary{firstPiece: uint32(index + 1), firstBase: baseCount}
			continue
		}
		around, descriptor := data[end:end+3:end+3], descriptors[index-code]
		format, mode := around[1], descriptor/modeStep
		piece.format, piece.width, piece.mode = format, descriptor-mode*modeStep, mode
		defects := uint32(format>>5|byteProperties[data[max(end, 1)-1]]|byteProperties[around[2]]) | countTrue(around[2] == variableMarker)
		flags, baseCount = flags|uint64(defects)<<flagMalformedShift|flagMode<<(mode%4), baseCount+uint32(mode&modeBased)
		summary.bitCount, summary.formats = summary.bitCount+uint32(piece.width), summary.formats|1<<(format%32)
	}
	return flags, baseCount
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
	baseIndex := t.summaries[code].firstBase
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
		number := t.bits.getBits(position, uint32(piece.width))
		switch start, position = int(piece.end)+2, position+uint32(piece.width); piece.mode {
		case modePlain:
		case modeBased:
			number, baseIndex = number+t.bases[baseIndex], baseIndex+1
		default:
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
	c.representation, c.terminatorSize, c.data, c.offsets = entriesTerminated, 1, c.data[:0], scratch.Resize(c.offsets, c.EntryCount+1)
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

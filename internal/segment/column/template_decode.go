package column

import (
	"bytes"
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
	// codes and starts have the template of each entry, and the position of its fields in bits.
	codes, starts []uint32
	bits          bitString
}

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
		12*cap(t.summaries) + 16*cap(t.pieces) + 8*cap(t.starts) + cap(t.bits)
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
	t.codes, t.starts = resize(t.codes, entryCount), resize(t.starts, entryCount)
	t.column.unpackEntryIndexes(t.codes)
	var bitCount uint64
	starts, summaries := t.starts[:len(t.codes)], t.summaries
	for entryIndex, code := range t.codes {
		starts[entryIndex], bitCount = uint32(bitCount), bitCount+uint64(summaries[code].bitCount)
	}
	t.bits = d.readBitString(t.bits, bitCount)
	return true
}

// splitTemplates sets t.summaries and t.pieces, and reads the bases. It reports whether every variable is a whole word
// with a valid format and descriptor.
func (t *templateTable) splitTemplates(d *Decoder, descriptors []byte) bool {
	data := t.column.data
	t.pieces, t.summaries = resize(t.pieces, len(descriptors)+t.column.EntryCount)[:0], resize(t.summaries, t.column.EntryCount)
	for code := range t.summaries {
		summary := templateSummary{firstPiece: uint32(len(t.pieces))}
		start, end := t.column.offsets[code], t.column.offsets[code+1]-1
		for {
			distance := bytes.IndexByte(data[start:end], variableMarker)
			if distance < 0 {
				break
			}
			marker := start + uint32(distance)
			format := data[marker+1]
			if len(descriptors) == 0 || format != formatDecimal && format != formatText && format-formatHex >= maxNumberDigits ||
				marker > 0 && byteProperties[data[marker-1]] != 0 || byteProperties[data[marker+2]] != 0 || data[marker+2] == variableMarker {
				return false
			}
			piece := templatePiece{end: marker, format: format, width: descriptors[0] % modeStep, mode: descriptors[0] / modeStep}
			if piece.mode >= modeCount || piece.mode == modeIndirect && t.repeatedCount == 0 || format == formatText && t.texts.EntryCount == 0 {
				return false
			}
			if piece.mode == modeBased {
				piece.base = d.ReadUvarint()
			}
			summary.bitCount, summary.formats = summary.bitCount+uint32(piece.width), summary.formats|1<<(format&31)
			t.pieces, descriptors, start = append(t.pieces, piece), descriptors[1:], marker+2
		}
		t.pieces, t.summaries[code] = append(t.pieces, templatePiece{end: end}), summary
	}
	return len(descriptors) == 0
}

// appendEntry appends the string at entryIndex. A malformed one is cut soon after it exceeds row.MaxRowSize. If words
// is not nil, the numbers are appended there too, each followed by a zero.
func (t *templateTable) appendEntry(dst []byte, entryIndex uint32, words *[]byte) []byte {
	code, position, limit := t.codes[entryIndex], t.starts[entryIndex], len(dst)+row.MaxRowSize
	templates, start := t.column.data[:len(t.column.data)+chunkMargin], t.column.offsets[code]
	for pieceIndex := t.summaries[code].firstPiece; ; pieceIndex++ {
		piece := &t.pieces[pieceIndex]
		length := int(piece.end - start)
		if cap(dst)-len(dst) < length+chunkMargin {
			dst = slices.Grow(dst, length+chunkMargin)
		}
		output := dst[len(dst):cap(dst)]
		if *(*[chunkMargin]byte)(output) = [chunkMargin]byte(templates[start:]); length > chunkMargin {
			copy(output, templates[start:piece.end])
		}
		if piece.format == 0 {
			return dst[:len(dst)+length]
		}
		number := piece.base + t.bits.getBits(position, uint32(piece.width))
		if start, position = piece.end+2, position+uint32(piece.width); piece.mode == modeIndirect {
			number = t.repeated.getNumber(min(uint32(number), t.repeatedCount-1))
		}
		digits := (*[maxNumberDigits]byte)(output[length:])
		var digitCount int
		switch {
		case piece.format == formatDecimal && number < 1e8:
			digitCount = putShortDecimal(digits, number)
		case piece.format != formatText:
			digitCount = putNumber(digits, piece.format, number)
		default:
			if dst = append(dst[:len(dst)+length], t.texts.getBytes(min(uint32(number), uint32(t.texts.EntryCount-1)))...); len(dst) > limit {
				return dst
			}
			continue
		}
		if dst = dst[:len(dst)+length+digitCount]; words != nil {
			word := slices.Grow(*words, maxNumberDigits+1)
			target := word[len(word):][:maxNumberDigits+1]
			*(*[maxNumberDigits]byte)(target), target[digitCount] = *digits, 0
			*words = word[:len(word)+digitCount+1]
		}
	}
}

// Expand replaces the templates of c, if it has any, with their strings, and keeps their words for GetWords. It
// reports whether the strings fit in MaxStreamSize.
func (c *Column) Expand(pacer *pacing.Pacer) bool {
	if c.representation != entriesTemplated {
		return true
	}
	t := c.templates
	c.words = append(append(c.words[:0], t.column.data...), t.texts.data...)
	c.representation, c.terminatorSize, c.data, c.offsets = entriesTerminated, 1, c.data[:0], resize(c.offsets, c.EntryCount+1)
	for entryIndex := range uint32(c.EntryCount) {
		if c.data = append(t.appendEntry(c.data, entryIndex, &c.words), 0); len(c.data) > MaxStreamSize {
			return false
		}
		c.offsets[entryIndex+1] = uint32(len(c.data))
		pacer.AddWork(len(c.data) - int(c.offsets[entryIndex]))
	}
	return true
}

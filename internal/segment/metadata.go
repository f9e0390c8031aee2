package segment

import (
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/tovana/tollway/internal/filter"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/tokenindex"
)

// maxListedFields bounds the size of the index. Further fields are filtered by tokens only.
const maxListedFields = 256

// Token tables. Trace IDs have their own, because one lookup probes thousands of parts.
const (
	wordTable = iota
	traceTable
	tableCount
)

// tablePrecisions holds the negated base 2 logarithm of each table's false-positive rate per frame.
var tablePrecisions = [tableCount]uint8{wordTable: 7, traceTable: 16}

var traceFieldHash, bodyFieldHash = hashField(row.SectionTop, []byte("trace_id")), hashField(row.SectionTop, []byte("body"))

// hashField identifies a field name in the index, and salts its tokens. Names with one label name share the hash, so that
// a predicate skips blocks by either.
func hashField(section row.Section, name []byte) uint64 {
	var buffer [128]byte
	return xxh3.HashSeed(filter.AppendLabelName(buffer[:0], name), uint64(section)+1)
}

func getTableIndex(fieldHash uint64) int {
	if fieldHash == traceFieldHash {
		return traceTable
	}
	return wordTable
}

// hasBounds reports whether values of the kind are filtered by bounds. The others, except times, have tokens.
func hasBounds(kind row.Kind) bool {
	return kind == row.KindInt || kind == row.KindUint || kind == row.KindFloat
}

func hasTokens(kind row.Kind) bool { return !hasBounds(kind) && kind != row.KindTime }

// fieldSummary describes the values of one field name in a part.
type fieldSummary struct {
	hash uint64
	// kinds has a bit for each row.Kind that occurs.
	kinds uint64
	// bounds holds two float32 values for each frame up to the last that has numbers.
	bounds []byte
}

// getBounds returns the bounds of the field's numbers in a frame. low exceeds high if there are none.
func (s *fieldSummary) getBounds(frameIndex int) (low, high float32) {
	if len(s.bounds) < 8*frameIndex+8 {
		return 1, 0
	}
	bounds := s.bounds[8*frameIndex:]
	return math.Float32frombits(binary.LittleEndian.Uint32(bounds)), math.Float32frombits(binary.LittleEndian.Uint32(bounds[4:]))
}

// metadata is the decoded index of a part.
type metadata struct {
	version uint64
	frames  []frame
	// fields lists every field, unless it has maxListedFields elements.
	fields []fieldSummary
	tables [tableCount]tokenindex.Table
	// tableOffsets has the file offset of each table's first page, and then that of the index.
	tableOffsets [tableCount + 1]int64
}

// hasGrams reports whether the word table lists the grams of a field's values, besides their words.
func (m *metadata) hasGrams(fieldHash uint64, kind row.Kind) bool {
	return fieldHash == bodyFieldHash && kind == row.KindString && m.version >= 2
}

func (m *metadata) appendIndex(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, byte(m.version)), uint64(len(m.frames)))
	var previousTime int64
	for _, f := range m.frames {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(f.header.size)), uint64(f.dataSize))
		if dst = binary.AppendUvarint(binary.AppendUvarint(dst, f.header.hash), uint64(f.rowCount)); f.rowCount > 0 {
			dst = binary.AppendVarint(binary.AppendVarint(dst, f.minTime-previousTime), f.maxTime-f.minTime)
			previousTime = f.maxTime
		}
	}
	dst = binary.AppendUvarint(dst, uint64(len(m.fields)))
	for _, summary := range m.fields {
		dst = row.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(dst, summary.hash), summary.kinds), summary.bounds)
	}
	for index := range m.tables {
		dst = m.tables[index].AppendTable(dst)
	}
	return dst
}

// decodeIndex decodes what appendIndex wrote. The result aliases encoded, and is nil if that is malformed.
func decodeIndex(encoded []byte) *metadata {
	reader := row.Reader{Rest: encoded}
	version, frameCount := reader.ReadUvarint(), reader.ReadUvarint()
	if frameCount > uint64(len(encoded)/4) {
		return nil
	}
	m := &metadata{version: version, frames: make([]frame, frameCount)}
	offset, previousTime := int64(len(fileHeader)), int64(0)
	for index := range m.frames {
		f := &m.frames[index]
		f.header.offset, f.header.size, f.dataSize = offset, uint32(reader.ReadUvarint()), uint32(reader.ReadUvarint())
		if f.header.hash, f.rowCount = reader.ReadUvarint(), uint32(reader.ReadUvarint()); f.rowCount > 0 {
			f.minTime = previousTime + reader.ReadVarint()
			f.maxTime = f.minTime + reader.ReadVarint()
			previousTime = f.maxTime
		}
		if offset = f.getEnd(); f.header.size < framePrefixSize {
			return nil
		}
	}
	fieldCount := reader.ReadUvarint()
	if fieldCount > maxListedFields {
		return nil
	}
	m.fields = make([]fieldSummary, fieldCount)
	for index := range m.fields {
		m.fields[index] = fieldSummary{reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadBytes()}
	}
	m.tableOffsets[0] = offset + 1
	for index := range m.tables {
		if m.tables[index] = tokenindex.ReadTable(&reader, len(m.frames)); reader.Failed {
			return nil
		}
		m.tableOffsets[index+1] = m.tableOffsets[index] + m.tables[index].GetSize()
	}
	if len(reader.Rest) > 0 {
		return nil
	}
	return m
}

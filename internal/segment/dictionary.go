package segment

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/column"
)

// dictionary is a decoded dictionary frame. It is immutable.
type dictionary struct {
	definitions
	fieldTable
	// sharedFields lists the fields that occur in shared records.
	sharedFields       []field
	minShard, maxShard row.ShardID
	memorySize         int
}

// field identifies a column.
type field struct {
	name    []byte
	section row.Section
	kind    row.Kind
}

// fieldTable numbers the distinct fields of a list of shapes. It is derived, not stored.
type fieldTable struct {
	fields []field
	// shapeFields lists, for each shape, the indexes in fields of its fields.
	shapeFields [][]uint32
	// fieldIndexes is keyed by the field's encoding in a shape.
	fieldIndexes map[string]uint32
}

// addShapes adds the valid shapes that follow those already in the table.
func (t *fieldTable) addShapes(shapes []row.Shape) {
	if t.fieldIndexes == nil {
		t.fieldIndexes = make(map[string]uint32, 32)
	}
	var indexes []uint32
	for _, shape := range shapes[len(t.shapeFields):] {
		start := len(indexes)
		for len(shape) > 0 {
			name, rest, _ := row.CutBytes(shape[2:])
			encoding := shape[:len(shape)-len(rest)]
			index, ok := t.fieldIndexes[string(encoding)]
			if !ok {
				index = uint32(len(t.fields))
				t.fieldIndexes[string(encoding)] = index
				t.fields = append(t.fields, field{name, row.Section(shape[0]), row.Kind(shape[1])})
			}
			indexes, shape = append(indexes, index), rest
		}
		t.shapeFields = append(t.shapeFields, indexes[start:])
	}
}

// originProperties lists the integer streams in which origins are stored.
var originProperties = [...]struct {
	get func(*origin) uint64
	set func(*origin, uint64)
}{
	{func(o *origin) uint64 { return uint64(o.node) }, func(o *origin, n uint64) { o.node = row.NodeID(n) }},
	{func(o *origin) uint64 { return o.sequence.High }, func(o *origin, n uint64) { o.sequence.High = n }},
	{func(o *origin) uint64 { return o.sequence.Low }, func(o *origin, n uint64) { o.sequence.Low = n }},
	{func(o *origin) uint64 { return uint64(o.position.Shard) }, func(o *origin, n uint64) { o.position.Shard = row.ShardID(n) }},
	{func(o *origin) uint64 { return uint64(o.position.Offset) }, func(o *origin, n uint64) { o.position.Offset = uint32(n) }},
	{func(o *origin) uint64 { return uint64(o.sharedCode) }, func(o *origin, n uint64) { o.sharedCode = uint32(n) }},
}

// appendDictionary appends the header of a dictionary frame, after its prefix.
func appendDictionary(dst []byte, d *definitionSet, encoder *column.Encoder) []byte {
	records := make([]byte, 0, d.size)
	for _, shape := range d.shapes {
		records = row.AppendBytes(records, shape)
	}
	for _, shared := range d.shared {
		records = row.AppendBytes(binary.AppendUvarint(records, uint64(shared.shapeCode)), shared.values)
	}
	for _, count := range [...]int{len(d.shapes), len(d.shared), len(d.origins), len(records)} {
		dst = binary.AppendUvarint(dst, uint64(count))
	}
	for chunk := range slices.Chunk(records, column.MaxStreamSize) {
		dst = encoder.AppendBytes(dst, chunk)
	}
	numbers := make([]uint64, len(d.origins))
	for _, property := range originProperties {
		for index := range d.origins {
			numbers[index] = property.get(&d.origins[index])
		}
		dst = encoder.AppendIntegers(dst, numbers)
	}
	return dst
}

// decodeDictionary decodes what appendDictionary wrote. It returns nil if encoded is malformed.
func decodeDictionary(encoded []byte) *dictionary {
	decoder := column.NewDecoder(encoded)
	defer decoder.Release()
	d := &dictionary{minShard: math.MaxUint64}
	d.shapes = make([]row.Shape, decoder.ReadCount(math.MaxUint16))
	d.shared = make([]sharedRecord, decoder.ReadCount(math.MaxUint16))
	d.origins = make([]origin, decoder.ReadCount(math.MaxUint16))
	recordSize := decoder.ReadCount(math.MaxInt32)
	records := row.Reader{Rest: decoder.ReadByteStream()}
	for len(records.Rest) < recordSize && !decoder.Failed {
		records.Rest = append(records.Rest, decoder.ReadByteStream()...)
	}
	d.memorySize = len(records.Rest) + definitionOverhead*(len(d.shapes)+len(d.shared)+len(d.origins))
	for code := range d.shapes {
		if d.shapes[code] = records.ReadBytes(); !d.shapes[code].IsValid() {
			return nil
		}
		d.memorySize += len(d.shapes[code])
	}
	for code := range d.shared {
		if d.shared[code] = (sharedRecord{uint32(records.ReadUvarint()), records.ReadBytes()}); int(d.shared[code].shapeCode) >= len(d.shapes) {
			return nil
		}
	}
	for _, property := range originProperties {
		for index, number := range decoder.ReadIntegers(len(d.origins)) {
			property.set(&d.origins[index], number)
		}
	}
	for index := range d.origins {
		o := &d.origins[index]
		if int(o.sharedCode) >= len(d.shared) {
			return nil
		}
		d.minShard, d.maxShard = min(d.minShard, o.position.Shard), max(d.maxShard, o.position.Shard)
	}
	if records.Failed || len(records.Rest) > 0 || !decoder.IsComplete() {
		return nil
	}
	d.addShapes(d.shapes)
	d.fieldIndexes = nil
	d.listSharedFields()
	d.memorySize += 32 * (cap(d.fields) + cap(d.sharedFields))
	return d
}

func (d *dictionary) listSharedFields() {
	isShapeListed, isFieldListed := make([]bool, len(d.shapes)), make([]bool, len(d.fields))
	for _, shared := range d.shared {
		if isShapeListed[shared.shapeCode] {
			continue
		}
		isShapeListed[shared.shapeCode] = true
		for _, fieldIndex := range d.shapeFields[shared.shapeCode] {
			if !isFieldListed[fieldIndex] {
				isFieldListed[fieldIndex], d.sharedFields = true, append(d.sharedFields, d.fields[fieldIndex])
			}
		}
	}
}

package row

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"
)

// batchEncoder accumulates the rows of one request for one group.
type batchEncoder struct {
	summary       Summary // its Digest is the sum of row hashes
	body          []byte
	encoded       []byte
	shapes        dictionary
	shared        dictionary
	previousTime  int64
	previousIndex uint32
}

// dictionary numbers the distinct byte strings that a batch body defines inline.
type dictionary struct {
	entries []dictionaryEntry
	byHash  map[uint64]uint32
}

// dictionaryEntry locates a definition in the batch body.
type dictionaryEntry struct{ start, end int }

// appendReference appends the index of definition to body, followed by definition if it is new.
func (d *dictionary) appendReference(body []byte, hash uint64, definition []byte) []byte {
	if index, ok := d.byHash[hash]; ok {
		if entry := d.entries[index]; string(body[entry.start:entry.end]) == string(definition) {
			return binary.AppendUvarint(body, uint64(index))
		}
	}
	if d.byHash == nil {
		d.byHash = map[uint64]uint32{}
	}
	d.byHash[hash] = uint32(len(d.entries))
	body = binary.AppendUvarint(body, uint64(len(d.entries)))
	d.entries = append(d.entries, dictionaryEntry{len(body), len(body) + len(definition)})
	return append(body, definition...)
}

func (d *dictionary) reset() {
	d.entries = d.entries[:0]
	clear(d.byHash)
}

func (e *batchEncoder) reset() {
	e.summary, e.body, e.previousTime, e.previousIndex = Summary{}, e.body[:0], 0, 0
	e.shapes.reset()
	e.shared.reset()
}

// addRow appends a row. sharedDefinition is the length-prefixed shape and values of the shared record.
func (e *batchEncoder) addRow(time int64, index uint32, sharedHash uint64, sharedDefinition []byte, own Record) {
	shapeHash := HashShape(own.Shape)
	e.encoded = AppendBytes(e.encoded[:0], own.Shape)
	e.body = binary.AppendVarint(e.body, time-e.previousTime)
	e.body = binary.AppendUvarint(e.body, uint64(index-e.previousIndex))
	e.body = e.shared.appendReference(e.body, sharedHash, sharedDefinition)
	e.body = e.shapes.appendReference(e.body, shapeHash, e.encoded)
	e.body = AppendBytes(e.body, own.Values)
	e.previousTime, e.previousIndex = time, index
	e.summary.Add(Summary{1, HashRow(time, index, sharedHash, HashRecord(shapeHash, own.Values)), time, time})
}

// encode returns the compressed batch in a new buffer.
func (e *batchEncoder) encode(group GroupID, node NodeID, sequence Sequence) []byte {
	e.encoded = slices.Grow(e.encoded[:0], s2.MaxEncodedLen(len(e.body)))
	compressed := s2.Encode(e.encoded[:cap(e.encoded)], e.body)
	header := BatchHeader{
		Group: group, Node: node, Sequence: sequence,
		RowCount: uint32(e.summary.RowCount), DecodedSize: uint32(len(e.body)),
		MinTime: e.summary.MinTime, MaxTime: e.summary.MaxTime, RowHashSum: e.summary.Digest,
	}
	return append(header.appendTo(make([]byte, 0, BatchHeaderSize+len(compressed))), compressed...)
}

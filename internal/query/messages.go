package query

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/rpc"
	"github.com/tovana/tollway/internal/schedule"
	"github.com/tovana/tollway/internal/segment"
)

var (
	scanMethod  = rpc.Method[scanRequest, scanResponse]{Name: "query.scan", Class: rpc.ClassQuery}
	fetchMethod = rpc.Method[fetchRequest, fetchResponse]{Name: "query.fetch", Class: rpc.ClassQuery}
	probeMethod = rpc.Method[struct{}, struct{}]{Name: "query.probe", Class: rpc.ClassQuery}
)

// sourceName names a part, or the first Length batches of Shard if Info is nil. It holds all that a replica
// needs, so the replica's own generation does not matter.
type sourceName struct {
	_      struct{} `cbor:",toarray"`
	Group  row.GroupID
	Part   catalog.PartID
	Info   *catalog.PartInfo
	Shard  row.ShardID
	Length uint32
}

// sourceFailures maps the index of each source that a replica could not read to the cause.
type sourceFailures map[int]string

// selection is the part of a request that says which rows to find.
type selection struct {
	Sources  []sourceName
	Filter   string
	Snapshot catalog.Snapshot
	Range    row.Range
	Class    schedule.Class
}

type scanRequest struct {
	Selection  selection
	Descending bool
	Limit      int
	Budget     time.Duration
	// IsRefusable is set in the first round of a new query.
	IsRefusable bool
	// RowCount is the number of matches whose rows are returned too, which spares the round trip of a fetch.
	RowCount  int
	Rendering rendering
}

// rendering says how a replica writes rows.
type rendering struct {
	_ struct{} `cbor:",toarray"`
	// MaxBytes bounds the rows, but the first key of the first source always yields one.
	MaxBytes int
	// IsParallel lets the replica use its idle cores.
	IsParallel bool
	// IsCompressed asks for S2 on the wire.
	IsCompressed bool
}

// scanResponse holds the result over all sources that are not in Failures.
type scanResponse struct {
	Matches   matchList
	Remaining row.Range
	Stats     segment.Stats
	Failures  sourceFailures
	// IsStarved is set if the scan was long, and mostly waited for a core.
	IsStarved bool
	// Rows parallels a prefix of Matches.
	Rows rowList `cbor:"-"`
}

// scanFields has the fields of a scanResponse without its methods.
type scanFields scanResponse

func (r *scanResponse) AppendBinary(dst []byte) ([]byte, error) {
	return r.Rows.appendMessage(dst, (*scanFields)(r))
}

func (r *scanResponse) UnmarshalBinary(data []byte) error {
	return r.Rows.readMessage(data, (*scanFields)(r))
}

type fetchRequest struct {
	Sources []sourceName
	// Keys holds the keys to fetch from each source, in page order.
	Keys      []keyList
	Class     schedule.Class
	Rendering rendering
}

type fetchResponse struct {
	// Rows parallels the keys of all sources.
	Rows     rowList
	Failures sourceFailures
}

func (r *fetchResponse) AppendBinary(dst []byte) ([]byte, error) {
	return r.Rows.appendMessage(dst, r.Failures)
}

func (r *fetchResponse) UnmarshalBinary(data []byte) error {
	return r.Rows.readMessage(data, &r.Failures)
}

var errMalformedList = errors.New("list of keys is malformed")

// keyList and matchList have a compact encoding, because a message holds thousands of their elements.
type (
	keyList   []row.Key
	matchList []segment.Match
)

func (l keyList) MarshalBinary() ([]byte, error) {
	data, previousTime := appendUvarints(make([]byte, 0, 16*len(l)), uint64(len(l))), int64(0)
	for _, key := range l {
		data, previousTime = appendKey(data, key, previousTime), key.Time
	}
	return data, nil
}

func (l *keyList) UnmarshalBinary(data []byte) (err error) {
	*l, err = readList(data, func(_ *row.Reader, key row.Key) row.Key { return key })
	return err
}

func (l matchList) MarshalBinary() ([]byte, error) {
	data, previousTime := appendUvarints(make([]byte, 0, 24*len(l)), uint64(len(l))), int64(0)
	for _, match := range l {
		data, previousTime = appendKey(data, match.Key, previousTime), match.Key.Time
		data = appendUvarints(data, uint64(match.Position.Shard), uint64(match.Position.Offset), uint64(match.Source))
	}
	return data, nil
}

func (l *matchList) UnmarshalBinary(data []byte) (err error) {
	*l, err = readList(data, func(reader *row.Reader, key row.Key) segment.Match {
		return segment.Match{Key: key, Position: readPosition(reader), Source: int(reader.ReadUvarint())}
	})
	return err
}

// readList reads a count and that many elements, which each start with a key.
func readList[T any](data []byte, readElement func(*row.Reader, row.Key) T) ([]T, error) {
	reader := &row.Reader{Rest: data}
	count := reader.ReadUvarint()
	if count > uint64(len(data)) {
		return nil, errMalformedList
	}
	elements, key := make([]T, count), row.Key{}
	for index := range elements {
		key = readKey(reader, key.Time)
		elements[index] = readElement(reader, key)
	}
	if reader.Failed || len(reader.Rest) > 0 {
		return nil, errMalformedList
	}
	return elements, nil
}

func appendKey(dst []byte, key row.Key, baseTime int64) []byte {
	return appendUvarints(binary.AppendVarint(dst, key.Time-baseTime), key.Sequence.High, key.Sequence.Low, uint64(key.Node), uint64(key.Index))
}

func readKey(reader *row.Reader, baseTime int64) row.Key {
	return row.Key{
		Time:     baseTime + reader.ReadVarint(),
		Sequence: row.Sequence{High: reader.ReadUvarint(), Low: reader.ReadUvarint()},
		Node:     row.NodeID(reader.ReadUvarint()),
		Index:    uint32(reader.ReadUvarint()),
	}
}

func readPosition(reader *row.Reader) row.Position {
	return row.Position{Shard: row.ShardID(reader.ReadUvarint()), Offset: uint32(reader.ReadUvarint())}
}

func appendUvarints(dst []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		dst = binary.AppendUvarint(dst, number)
	}
	return dst
}

package query

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/row"
)

const (
	cursorVersion = 1
	cursorTagSize = 16
	// maxListedGaps bounds the size of a cursor. Further gaps merge into one per group.
	maxListedGaps     = 32
	maxGapCauseLength = 400
	mergedGapSource   = "several sources"

	descendingFlag      = 1
	allowIncompleteFlag = 2
	denseFlag           = 4
)

var cursorEncoding = base64.RawURLEncoding.Strict()

// cursor is the whole state of a query between pages. No node keeps any.
type cursor struct {
	Query    Query
	Snapshot catalog.Snapshot
	// FirstGeneration was pinned by the first page. A page needs a generation at least as new as NewestGeneration.
	FirstGeneration, NewestGeneration uint64
	// OldestTime is a lower bound on the times of the snapshot's rows in the range.
	OldestTime int64
	// Remaining holds the keys that no page has covered yet.
	Remaining row.Range
	Gaps      []Gap
	// IsDense is a hint: the last page returned a large share of the rows that it scanned.
	IsDense bool
}

// addGap records a gap once, within the query's range. It leaves the previous Gaps slice unchanged.
func (c *cursor) addGap(gap Gap) {
	gap.MinTime, gap.MaxTime = max(gap.MinTime, c.Query.Start), min(gap.MaxTime, c.Query.End-1)
	gap.Cause = gap.Cause[:min(len(gap.Cause), maxGapCauseLength)]
	findGap := func() int {
		return slices.IndexFunc(c.Gaps, func(other Gap) bool { return other.Group == gap.Group && other.Source == gap.Source })
	}
	if findGap() < 0 && len(c.Gaps) >= maxListedGaps {
		gap.Source = mergedGapSource
	}
	c.Gaps = slices.Clone(c.Gaps)
	if index := findGap(); index < 0 {
		c.Gaps = append(c.Gaps, gap)
	} else {
		c.Gaps[index].MinTime, c.Gaps[index].MaxTime = min(c.Gaps[index].MinTime, gap.MinTime), max(c.Gaps[index].MaxTime, gap.MaxTime)
	}
}

func (c *cursor) encode(key []byte) string {
	var flags uint64
	if c.Query.Descending {
		flags |= descendingFlag
	}
	if c.Query.AllowIncomplete {
		flags |= allowIncompleteFlag
	}
	if c.IsDense {
		flags |= denseFlag
	}
	data := appendUvarints([]byte{cursorVersion}, flags, c.FirstGeneration, c.NewestGeneration, uint64(c.Snapshot.LastShard))
	data = row.AppendBytes(data, []byte(c.Query.Filter))
	data = binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(data, c.Query.Start), c.Query.End), c.OldestTime)
	data = appendKey(appendKey(data, c.Remaining.Low, 0), c.Remaining.High, 0)
	data = appendUvarints(data, uint64(len(c.Query.Groups)), uint64(len(c.Snapshot.Frontiers)), uint64(len(c.Gaps)))
	for _, group := range c.Query.Groups {
		data = appendUvarints(data, uint64(group))
	}
	for _, frontier := range c.Snapshot.Frontiers {
		data = appendUvarints(data, uint64(c.Snapshot.LastShard-frontier.Shard), uint64(frontier.Offset))
	}
	for _, gap := range c.Gaps {
		data = binary.AppendVarint(binary.AppendVarint(appendUvarints(data, uint64(gap.Group)), gap.MinTime), gap.MaxTime)
		data = row.AppendBytes(row.AppendBytes(data, []byte(gap.Source)), []byte(gap.Cause))
	}
	return cursorEncoding.EncodeToString(append(data, computeTag(key, data)...))
}

func decodeCursor(encoded string, key []byte) (cursor, error) {
	data, err := cursorEncoding.DecodeString(encoded)
	size := len(data) - cursorTagSize
	if err != nil || size < 1 || !hmac.Equal(data[size:], computeTag(key, data[:size])) {
		return cursor{}, failure.Errorf(failure.InvalidRequest, "cursor is altered, truncated or from another cluster")
	}
	if data[0] != cursorVersion {
		return cursor{}, failure.Errorf(failure.InvalidRequest, "cursor has the unsupported version %d", data[0])
	}
	reader := &row.Reader{Rest: data[1:size]}
	flags := reader.ReadUvarint()
	c := cursor{FirstGeneration: reader.ReadUvarint(), NewestGeneration: reader.ReadUvarint(), IsDense: flags&denseFlag != 0}
	c.Snapshot.LastShard = row.ShardID(reader.ReadUvarint())
	c.Query = Query{
		Filter: string(reader.ReadBytes()), Start: reader.ReadVarint(), End: reader.ReadVarint(),
		Descending: flags&descendingFlag != 0, AllowIncomplete: flags&allowIncompleteFlag != 0,
	}
	c.OldestTime = reader.ReadVarint()
	c.Remaining = row.Range{Low: readKey(reader, 0), High: readKey(reader, 0)}
	groupCount, frontierCount, gapCount := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
	for ; groupCount > 0 && !reader.Failed; groupCount-- {
		c.Query.Groups = append(c.Query.Groups, row.GroupID(reader.ReadUvarint()))
	}
	for ; frontierCount > 0 && !reader.Failed; frontierCount-- {
		shard := c.Snapshot.LastShard - row.ShardID(reader.ReadUvarint())
		c.Snapshot.Frontiers = append(c.Snapshot.Frontiers, row.Position{Shard: shard, Offset: uint32(reader.ReadUvarint())})
	}
	for ; gapCount > 0 && !reader.Failed; gapCount-- {
		c.Gaps = append(c.Gaps, Gap{row.GroupID(reader.ReadUvarint()), catalog.Gap{
			MinTime: reader.ReadVarint(), MaxTime: reader.ReadVarint(), Source: string(reader.ReadBytes()), Cause: string(reader.ReadBytes()),
		}})
	}
	if reader.Failed || len(reader.Rest) > 0 {
		return cursor{}, failure.Errorf(failure.InvalidRequest, "cursor is malformed")
	}
	return c, nil
}

func computeTag(key, data []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(data)
	return mac.Sum(nil)[:cursorTagSize]
}

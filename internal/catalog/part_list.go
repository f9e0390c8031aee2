package catalog

import (
	"encoding/binary"
	"errors"

	"github.com/tovana/tollway/internal/row"
)

// PartList has a binary encoding, because parts are most of a snapshot.
type PartList []*Part

// MarshalBinary encodes each part as its record in a page, and then its PageInfo.
func (l PartList) MarshalBinary() ([]byte, error) {
	data := make([]byte, 0, len(l)*(recordSize+3))
	for _, part := range l {
		data = appendRecord(data, part)
		page := part.Info.Page
		for _, number := range [...]uint64{uint64(page.PartCount), uint64(page.PartBytes), uint64(page.MinBuild)} {
			data = binary.AppendUvarint(data, number)
		}
	}
	return data, nil
}

// UnmarshalBinary decodes the result of MarshalBinary.
func (l *PartList) UnmarshalBinary(data []byte) error {
	reader := row.Reader{Rest: data}
	for *l = nil; len(reader.Rest) > recordSize && !reader.Failed; {
		part := record(reader.Rest).decodePart()
		reader.Rest = reader.Rest[recordSize:]
		part.Info.Page = PageInfo{int(reader.ReadUvarint()), int64(reader.ReadUvarint()), BuildID(reader.ReadUvarint())}
		*l = append(*l, part)
	}
	if reader.Failed || len(reader.Rest) > 0 {
		return errors.New("list of parts is truncated")
	}
	return nil
}

const recordSize = 12 * 8

// record is the fixed-size encoding of a part.
type record []byte

func appendRecord(dst []byte, part *Part) []byte {
	info, summary := &part.Info, &part.Info.Summary
	for _, word := range [...]uint64{
		uint64(part.ID.Build), uint64(part.ID.Index) | uint64(part.Copyset)<<32,
		summary.RowCount, summary.Digest, uint64(summary.MinTime), uint64(summary.MaxTime),
		uint64(info.MinShard), uint64(info.MaxShard), uint64(info.FileSize), info.DecodedSize, info.ContentHash, info.MetadataHash,
	} {
		dst = binary.LittleEndian.AppendUint64(dst, word)
	}
	return dst
}

func (r record) getWord(index int) uint64 { return binary.LittleEndian.Uint64(r[8*index:]) }

func (r record) getID() PartID { return PartID{BuildID(r.getWord(0)), uint32(r.getWord(1))} }

func (r record) getCopyset() CopysetID { return CopysetID(r.getWord(1) >> 32) }

func (r record) decodePart() *Part {
	return &Part{r.getID(), r.getCopyset(), PartInfo{
		Summary:  row.Summary{RowCount: r.getWord(2), Digest: r.getWord(3), MinTime: int64(r.getWord(4)), MaxTime: int64(r.getWord(5))},
		MinShard: row.ShardID(r.getWord(6)), MaxShard: row.ShardID(r.getWord(7)),
		FileSize: int64(r.getWord(8)), DecodedSize: r.getWord(9), ContentHash: r.getWord(10), MetadataHash: r.getWord(11),
	}}
}

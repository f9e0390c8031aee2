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
		part := Record(reader.Rest).DecodePart()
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

// Record is the fixed-size encoding of a part.
type Record []byte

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

func (r Record) getWord(index int) uint64 { return binary.LittleEndian.Uint64(r[8*index:]) }

// GetID returns the part's ID.
func (r Record) GetID() PartID { return PartID{BuildID(r.getWord(0)), uint32(r.getWord(1))} }

// GetCopyset returns the part's copyset.
func (r Record) GetCopyset() CopysetID { return CopysetID(r.getWord(1) >> 32) }

// GetFileSize returns the part's file size.
func (r Record) GetFileSize() int64 { return int64(r.getWord(8)) }

// GetTimeBounds returns the least and the greatest time of the part's rows.
func (r Record) GetTimeBounds() (minTime, maxTime int64) {
	return int64(r.getWord(4)), int64(r.getWord(5))
}

// GetMetadataHash returns the part's MetadataHash.
func (r Record) GetMetadataHash() uint64 { return r.getWord(11) }

// DecodePart returns all fields.
func (r Record) DecodePart() *Part {
	return &Part{r.GetID(), r.GetCopyset(), PartInfo{
		Summary:  row.Summary{RowCount: r.getWord(2), Digest: r.getWord(3), MinTime: int64(r.getWord(4)), MaxTime: int64(r.getWord(5))},
		MinShard: row.ShardID(r.getWord(6)), MaxShard: row.ShardID(r.getWord(7)),
		FileSize: r.GetFileSize(), DecodedSize: r.getWord(9), ContentHash: r.getWord(10), MetadataHash: r.GetMetadataHash(),
	}}
}

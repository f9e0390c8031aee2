// Package segment builds, verifies and scans parts: the immutable columnar files of a Segment, sorted by row key. It
// serves journals through the same scan, from a row-wise index in memory.
//
// docs/formats/part.md specifies the bytes, and journal/part-format.md has the measurements behind them.
package segment

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/tovana/tollway/internal/failure"
)

const (
	// formatVersion starts the index. Version 1 has no S2 streams and no grams, and is still read.
	formatVersion = 2
	// fileHeader is the same in both versions.
	fileHeader = "TWPART\x00\x01"
	// footerSize is the size of the last field of a file, which is the size of its index.
	footerSize = 4

	// maxBlockRows and maxBlockValues are the limits that a reader enforces.
	maxBlockRows   = 8192
	maxBlockValues = 2 << 20
)

// Kinds of frames. The row content of a file is a list of frames that ends with the byte frameEnd.
const (
	frameEnd        = 0
	frameBlock      = 1
	frameDictionary = 2 // defines the codes of the blocks since the previous dictionary

	// framePrefixSize is the size of the kind, the header size and the data size, which start a frame's header.
	framePrefixSize = 9
)

// extent is a checksummed range of a file.
type extent struct {
	offset int64
	size   uint32
	hash   uint64
}

func (e extent) getEnd() int64 { return e.offset + int64(e.size) }

// frame locates a block or a dictionary. The data that follows a block's header is its columns, whose hashes are in
// the header.
type frame struct {
	header   extent
	dataSize uint32
	// rowCount is 0 for a dictionary.
	rowCount         uint32
	minTime, maxTime int64
}

func (f *frame) getEnd() int64 { return f.header.getEnd() + int64(f.dataSize) }

// appendFrame appends a frame to file. header starts with framePrefixSize unset bytes.
func appendFrame(file []byte, kind byte, header, data []byte) ([]byte, frame) {
	header[0] = kind
	binary.LittleEndian.PutUint32(header[1:], uint32(len(header)))
	binary.LittleEndian.PutUint32(header[5:], uint32(len(data)))
	added := frame{header: extent{int64(len(file)), uint32(len(header)), xxh3.Hash(header)}, dataSize: uint32(len(data))}
	return append(append(file, header...), data...), added
}

// hashContent returns the PartInfo.ContentHash of a file with the frames.
func hashContent(frames []frame) uint64 {
	hashes := make([]byte, 0, 8*len(frames))
	for index := range frames {
		hashes = binary.LittleEndian.AppendUint64(hashes, frames[index].header.hash)
	}
	return xxh3.Hash(hashes)
}

func newCorruptError(format string, args ...any) error {
	return failure.Errorf(failure.Corrupt, format, args...)
}

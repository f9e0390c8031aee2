package query

import (
	"github.com/klauspost/compress/s2"

	"github.com/tovana/tollway/internal/bufferpool"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/rpc"
)

// minCompressedBytes is the size below which rows fit in a few packets.
const minCompressedBytes = 4 << 10

// rowList holds the JSON of rows. A row is empty if the replica has omitted it.
type rowList struct {
	rows [][]byte
	// buffers holds the pooled memory of rows. The receiver of the list owns it.
	buffers [][]byte
	// isCompressed asks moveTo for S2.
	isCompressed bool
}

// moveTo ends a message with the length of each row, a flag, and the rows, as one S2 block if the flag is set. It
// empties the list.
func (l *rowList) moveTo(dst []byte) []byte {
	defer func() { releaseBuffers(l.buffers); *l = rowList{} }()
	dst, size := appendUvarints(dst, uint64(len(l.rows))), 0
	for _, text := range l.rows {
		dst, size = appendUvarints(dst, uint64(len(text))), size+len(text)
	}
	isCompressed := l.isCompressed && size >= minCompressedBytes
	if dst = appendUvarints(dst, encodeBool(isCompressed)); !isCompressed {
		return l.joinRows(bufferpool.Grow(dst, size))
	}
	joined := l.joinRows(bufferpool.Get(size)[:0])
	defer bufferpool.Put(joined)
	dst = bufferpool.Grow(dst, s2.MaxEncodedLen(size))
	return dst[:len(dst)+len(s2.Encode(dst[len(dst):cap(dst)], joined))]
}

func (l *rowList) joinRows(dst []byte) []byte {
	for _, text := range l.rows {
		dst = append(dst, text...)
	}
	return dst
}

// readRows reads the result of moveTo. It takes ownership of message, which is the memory of reader.
func readRows(reader *row.Reader, message []byte) rowList {
	lengths, size := make([]uint32, readCount(reader)), 0
	for index := range lengths {
		lengths[index] = uint32(reader.ReadUvarint())
		size += int(lengths[index])
	}
	isCompressed, buffer := readBool(reader), message
	if size == 0 { // The message has only keys, and must not count as memory of the page.
		bufferpool.Put(message)
		return rowList{}
	}
	joined := reader.Rest
	if reader.Rest = nil; isCompressed {
		defer bufferpool.Put(message)
		if decodedSize, _ := s2.DecodedLen(joined); decodedSize != size || size > rpc.MaxMessageSize {
			reader.Failed = true
			return rowList{}
		}
		joined, _ = s2.Decode(bufferpool.Get(size), joined) // After an error it is empty.
		buffer = joined
	}
	if len(joined) != size {
		reader.Failed = true
		return rowList{}
	}
	list := rowList{rows: make([][]byte, len(lengths)), buffers: [][]byte{buffer}}
	for index, length := range lengths {
		list.rows[index], joined = joined[:length:length], joined[length:]
	}
	return list
}

func releaseBuffers(buffers [][]byte) {
	for _, buffer := range buffers {
		bufferpool.Put(buffer)
	}
}

package query

import (
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/tovana/tollway/internal/bufferpool"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/rpc"
)

// The encodings of the rows in a message.
const (
	plainRows = iota
	compressedRows
)

// minCompressedBytes is the size below which rows fit in a few packets.
const minCompressedBytes = 4 << 10

// rowList holds the JSON of rows. A row is empty if the replica has omitted it.
type rowList struct {
	rows [][]byte
	// buffers holds the pooled memory of rows. The receiver of the list owns it.
	buffers [][]byte
	// isCompressed selects the encoding between nodes.
	isCompressed bool
}

var errMalformedRows = errors.New("list of rows is malformed")

// appendMessage appends a response that consists of the CBOR of fields, the length of each row, and the rows, after
// their encoding. It releases the list's buffers.
func (l *rowList) appendMessage(dst []byte, fields any) ([]byte, error) {
	defer l.release()
	encoded, err := rpc.Marshal(fields)
	if err != nil {
		return nil, err
	}
	dst = appendUvarints(row.AppendBytes(dst, encoded), uint64(len(l.rows)))
	size := 0
	for _, text := range l.rows {
		dst, size = appendUvarints(dst, uint64(len(text))), size+len(text)
	}
	if !l.isCompressed || size < minCompressedBytes {
		return l.appendRows(bufferpool.Grow(append(dst, plainRows), size)), nil
	}
	joined := l.appendRows(bufferpool.Get(size)[:0])
	defer bufferpool.Put(joined)
	dst = bufferpool.Grow(append(dst, compressedRows), s2.MaxEncodedLen(size))
	return dst[:len(dst)+len(s2.Encode(dst[len(dst):cap(dst)], joined))], nil
}

func (l *rowList) appendRows(dst []byte) []byte {
	for _, text := range l.rows {
		dst = append(dst, text...)
	}
	return dst
}

func (l *rowList) release() {
	releaseBuffers(l.buffers)
	*l = rowList{}
}

func releaseBuffers(buffers [][]byte) {
	for _, buffer := range buffers {
		bufferpool.Put(buffer)
	}
}

// readMessage decodes the result of appendMessage. It takes ownership of data.
func (l *rowList) readMessage(data []byte, fields any) error {
	reader := &row.Reader{Rest: data}
	if err := rpc.Unmarshal(reader.ReadBytes(), fields); err != nil {
		return err
	}
	count := reader.ReadUvarint()
	if count > uint64(len(data)) {
		return errMalformedRows
	}
	lengths, size := make([]uint32, count), 0
	for index := range lengths {
		lengths[index] = uint32(reader.ReadUvarint())
		size += int(lengths[index])
	}
	encoding := reader.ReadUvarint()
	joined := reader.Rest
	if encoding == compressedRows {
		defer bufferpool.Put(data)
		decodedSize, err := s2.DecodedLen(joined)
		if err != nil || decodedSize > rpc.MaxMessageSize {
			return errMalformedRows
		}
		if joined, err = s2.Decode(bufferpool.Get(decodedSize), joined); err != nil {
			return fmt.Errorf("decompress %d bytes of rows: %w", decodedSize, err)
		}
		data = joined
	}
	if reader.Failed || len(joined) != size {
		return errMalformedRows
	}
	l.rows, l.buffers = make([][]byte, count), [][]byte{data}
	for index, length := range lengths {
		l.rows[index], joined = joined[:length:length], joined[length:]
	}
	return nil
}

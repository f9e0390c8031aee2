package column

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment/scratch"
)

// Codecs of a byte stream.
const (
	codecRaw = iota
	codecZstd
)

const (
	minCompressedLength = 128
	zstdBlockSize       = 64 << 10
	zstdWindowSize      = 512 << 10
	// decodeMargin is the spare output capacity that lets the zstd decoder copy in whole words.
	decodeMargin = 64
)

// zstdDecoder is a pool of decoding states. It is created at initialization because it contains a channel, which
// must not belong to one testing/synctest bubble. NewReader fails only on invalid options.
var zstdDecoder, _ = zstd.NewReader(nil,
	zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(MaxStreamSize+decodeMargin))

// AppendBytes appends a stream that holds data, compressed if that saves at least a sixteenth.
func (e *Encoder) AppendBytes(dst, data []byte) []byte { return e.appendByteStream(dst, data, 0) }

// appendByteStream is AppendBytes, except that compression must also save minSavedSize bytes.
func (e *Encoder) appendByteStream(dst, data []byte, minSavedSize int) []byte {
	if len(data) < minCompressedLength+minSavedSize || e.compressZstd(data) != nil || len(e.compressed) > len(data)-max(len(data)/16, minSavedSize) {
		return appendRawBytes(dst, data)
	}
	return row.AppendBytes(binary.AppendUvarint(append(dst, codecZstd), uint64(len(data))), e.compressed)
}

func appendRawBytes(dst, data []byte) []byte { return row.AppendBytes(append(dst, codecRaw), data) }

// compressZstd sets e.compressed. It uses the streaming interface so that it can yield between zstd blocks.
func (e *Encoder) compressZstd(data []byte) (err error) {
	if e.zstd == nil {
		e.zstd, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(zstdWindowSize), zstd.WithAllLitEntropyCompression(true))
		if err != nil {
			return err
		}
	}
	output := bytes.NewBuffer(e.compressed[:0])
	e.zstd.ResetContentSize(output, int64(len(data)))
	for chunk := range slices.Chunk(data, zstdBlockSize) {
		if _, err := e.zstd.Write(chunk); err != nil {
			return err
		}
		e.Pacer.AddWork(4 * len(chunk))
	}
	err = e.zstd.Close()
	e.compressed = output.Bytes()
	return err
}

// ReadByteStream reads a stream that AppendBytes wrote into a new slice.
func (d *Decoder) ReadByteStream() []byte { return d.readByteStreamInto(nil) }

// readByteStreamInto is ReadByteStream that reuses buffer if it is large enough. The result has decodeMargin spare bytes.
func (d *Decoder) readByteStreamInto(buffer []byte) []byte {
	if d.ReadCount(codecZstd) == codecRaw {
		stored := d.ReadBytes()
		return append(scratch.Resize(buffer, len(stored)+decodeMargin)[:0], stored...)
	}
	size, compressed := d.ReadCount(MaxStreamSize), d.ReadBytes()
	buffer = scratch.Resize(buffer, size+decodeMargin)
	data, err := zstdDecoder.DecodeAll(compressed, buffer[:0:size+decodeMargin])
	if err != nil || len(data) != size {
		d.fail()
		return nil
	}
	return append(buffer[:0], data...) // This copies nothing if DecodeAll kept the buffer.
}

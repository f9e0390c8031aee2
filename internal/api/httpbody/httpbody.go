// Package httpbody reads and decompresses request bodies into pooled buffers, within a size limit and a memory budget.
package httpbody

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/tovana/tollway/internal/bufferpool"
	"github.com/tovana/tollway/internal/failure"
)

// MaxSize is the limit on a request body, both before and after decompression.
const MaxSize = 64 << 20

const (
	minBufferSize = 16 << 10
	// Up to maxExpectedSize, a buffer grows by maxGrowthFactor towards the size that is expected. Otherwise it doubles.
	maxExpectedSize          = 4 << 20
	maxGrowthFactor          = 8
	expectedCompressionRatio = 8
)

var errTooLarge = failure.Errorf(failure.TooLarge, "request body exceeds the limit of %d bytes (%d MiB) uncompressed", MaxSize, MaxSize>>20)

// Read returns the decompressed body of request. If err is nil, the caller calls release once, after its last use
// of body.
func Read(request *http.Request) (body []byte, release func(), err error) {
	encoding := strings.ToLower(strings.Join(request.Header.Values("Content-Encoding"), ", "))
	budget, ok := request.Context().Value(budgetKey{}).(*Budget)
	if !ok {
		budget = new(Budget)
	}
	return budget.Read(request.Context(), request.Body, request.ContentLength, encoding)
}

// Read is the function Read for any transport. declaredSize is negative if it is unknown.
func (b *Budget) Read(ctx context.Context, stream io.Reader, declaredSize int64, encoding string) (body []byte, release func(), err error) {
	if declaredSize > MaxSize {
		return nil, nil, errTooLarge
	}
	memory := &reservation{budget: b, requestNumber: b.requestCount.Add(1)}
	if memory.interrupt, _ = ctx.Value(interruptKey{}).(func(error)); memory.interrupt != nil {
		stream = &stallDetector{stream: stream, memory: memory}
	}
	if body, err = memory.readAll(ctx, stream, int(declaredSize), UnbudgetedSize); err != nil {
		// A transport error has no code, so it is Unavailable and the client retries.
		err = failure.Errorf(failure.GetCode(err), "read request: %w", err)
	} else if encoding != "" && encoding != "identity" {
		body, err = memory.decompress(ctx, encoding, body)
	}
	if err != nil {
		memory.release()
		return nil, nil, err
	}
	return body, func() { bufferpool.Put(body); memory.release() }, nil
}

// decompress takes ownership of compressed.
func (r *reservation) decompress(ctx context.Context, encoding string, compressed []byte) (body []byte, err error) {
	defer r.freeBuffer(compressed)
	reader, err := NewDecompressor(encoding, bytes.NewReader(compressed))
	if err == nil {
		defer reader.Close()
		body, err = r.readAll(ctx, reader, expectedCompressionRatio*len(compressed), maxExpectedSize)
	}
	switch {
	case err == nil:
		return body, nil
	case errors.Is(err, errTooLarge), errors.Is(err, zstd.ErrWindowSizeExceeded), errors.Is(err, zstd.ErrDecoderSizeExceeded):
		return nil, errTooLarge
	case ctx.Err() != nil:
		return nil, failure.Errorf(failure.Unavailable, "wait for other large requests: %w", err)
	}
	return nil, failure.Errorf(failure.InvalidRequest, "decompress body with Content-Encoding %.64q: %w", encoding, err)
}

// readAll reads at most MaxSize bytes. Unlike bytes.Buffer, it never grows the buffer beyond that limit. It takes at
// most maxFirstSize bytes of memory before any byte has arrived.
func (r *reservation) readAll(ctx context.Context, reader io.Reader, expectedSize, maxFirstSize int) (data []byte, err error) {
	expectedSize = min(max(expectedSize+1, minBufferSize), maxExpectedSize)
	for size := min(expectedSize, maxFirstSize); err == nil; size = max(2*cap(data), min(expectedSize, maxGrowthFactor*cap(data))) {
		if size >= MaxSize {
			size = MaxSize + 1
		}
		if err := r.grow(ctx, bufferpool.GetCapacity(size)); err != nil {
			return nil, err
		}
		grown := bufferpool.Get(size)[:len(data)]
		copy(grown, data)
		r.freeBuffer(data)
		for data = grown; err == nil && len(data) < cap(data); {
			var count int
			count, err = reader.Read(data[len(data):cap(data)])
			data = data[:len(data)+count]
		}
		if len(data) > MaxSize {
			err = errTooLarge
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return data, nil
}

func (r *reservation) freeBuffer(buffer []byte) {
	bufferpool.Put(buffer)
	r.shrink(cap(buffer))
}

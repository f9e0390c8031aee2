// Package httpbody reads and decompresses request bodies into pooled buffers, within a size limit.
package httpbody

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/semaphore"

	"github.com/tovana/tollway/internal/failure"
)

// MaxSize is the limit on a request body, both before and after decompression.
const MaxSize = 64 << 20

const (
	minBufferSize = 16 << 10
	// maxPooledSize keeps a rare large request from holding memory. It also bounds what is allocated on the word
	// of a Content-Length header.
	maxPooledSize = 4 << 20
	// budgetSize bounds the total of a server's bodies that decompress to more than maxPooledSize.
	budgetSize = 3 * (MaxSize + 1)
)

var errTooLarge = failure.Errorf(failure.TooLarge, "request body exceeds the limit of %d bytes (%d MiB) uncompressed", MaxSize, MaxSize>>20)

type buffer struct {
	data []byte
	// reservedSize is the share of budget that the buffer holds.
	budget       *semaphore.Weighted
	reservedSize int64
}

type budgetKey struct{}

// WithBudget returns the base context of a server. In its requests, Read waits while other large bodies use the
// budget. Without that, each concurrent request of 64 KiB could decompress to MaxSize.
func WithBudget(ctx context.Context) context.Context {
	return context.WithValue(ctx, budgetKey{}, semaphore.NewWeighted(budgetSize))
}

var bufferPool = sync.Pool{New: func() any { return new(buffer) }}

// Read returns the decompressed body of request. If err is nil, the caller calls release once, after its last use
// of body.
func Read(request *http.Request) (body []byte, release func(), err error) {
	if request.ContentLength > MaxSize {
		return nil, nil, errTooLarge
	}
	received, err := readAll(request.Context(), request.Body, int(request.ContentLength), nil) // A slow client must hold no budget.
	if err != nil {
		// A transport error has no code, so it is Unavailable and the client retries.
		return nil, nil, failure.Errorf(failure.GetCode(err), "read request: %w", err)
	}
	encoding := strings.ToLower(strings.Join(request.Header.Values("Content-Encoding"), ", "))
	if encoding == "" || encoding == "identity" {
		return received.data, received.release, nil
	}
	defer received.release()
	decompressed, err := decompress(request.Context(), encoding, received.data)
	switch {
	case errors.Is(err, errTooLarge), errors.Is(err, zstd.ErrWindowSizeExceeded), errors.Is(err, zstd.ErrDecoderSizeExceeded):
		return nil, nil, errTooLarge
	case err != nil && request.Context().Err() != nil:
		return nil, nil, failure.Errorf(failure.Unavailable, "wait for other large requests: %w", err)
	case err != nil:
		return nil, nil, failure.Errorf(failure.InvalidRequest, "decompress body with Content-Encoding %.64q: %w", encoding, err)
	}
	return decompressed.data, decompressed.release, nil
}

func decompress(ctx context.Context, encoding string, compressed []byte) (*buffer, error) {
	reader, err := NewDecompressor(encoding, bytes.NewReader(compressed))
	if err != nil {
		return nil, err
	}
	budget, _ := ctx.Value(budgetKey{}).(*semaphore.Weighted)
	decompressed, err := readAll(ctx, reader, len(compressed), budget)
	return decompressed, errors.Join(err, reader.Close())
}

// readAll reads at most MaxSize bytes. Unlike bytes.Buffer, it never grows the buffer beyond that limit. budget may be nil.
func readAll(ctx context.Context, reader io.Reader, sizeHint int, budget *semaphore.Weighted) (*buffer, error) {
	b, _ := bufferPool.Get().(*buffer)
	if size := min(max(sizeHint+1, minBufferSize), maxPooledSize); cap(b.data) < size {
		b.data = make([]byte, 0, size)
	}
	for {
		if len(b.data) == cap(b.data) {
			size := 2 * len(b.data)
			if size >= MaxSize {
				size = MaxSize + 1
			}
			// Reserving the maximum at once avoids a deadlock among growing buffers.
			if size > maxPooledSize && budget != nil && b.budget == nil {
				if err := budget.Acquire(ctx, MaxSize+1); err != nil {
					b.release()
					return nil, err
				}
				b.budget, b.reservedSize = budget, MaxSize+1
			}
			b.data = append(make([]byte, 0, size), b.data...)
		}
		count, err := reader.Read(b.data[len(b.data):cap(b.data)])
		b.data = b.data[:len(b.data)+count]
		if len(b.data) > MaxSize {
			err = errTooLarge
		}
		if errors.Is(err, io.EOF) {
			b.reduceReservation(int64(cap(b.data)))
			return b, nil
		}
		if err != nil {
			b.release()
			return nil, err
		}
	}
}

func (b *buffer) reduceReservation(size int64) {
	if b.budget != nil {
		b.budget.Release(b.reservedSize - size)
		b.reservedSize = size
	}
}

func (b *buffer) release() {
	b.reduceReservation(0)
	if cap(b.data) <= maxPooledSize {
		b.data = b.data[:0]
		bufferPool.Put(b)
	}
}

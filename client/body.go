package client

import (
	"io"
	"net/http"
	"os"
	"sync/atomic"
)

const (
	maxPreallocatedSize = 64 << 20
	// Memory is prepared for pages of these sizes.
	minPreparedSize, maxPreparedSize = 64 << 10, 4 << 20
)

// bodyReader reads response bodies. The page faults of new memory take longer than the transfer of a page over a fast
// network, so it prepares one buffer while the node works. It is safe for concurrent use.
type bodyReader struct {
	// expectedSize is that of the last body, or 0 once prepareBuffer has used it.
	expectedSize atomic.Int64
	prepared     atomic.Pointer[[]byte]
}

// prepareBuffer starts to provide memory for a body like the last one.
func (r *bodyReader) prepareBuffer() {
	size := r.expectedSize.Swap(0)
	if size < minPreparedSize || size > maxPreparedSize || isSuitable(r.prepared.Load(), size) {
		return
	}
	go func() {
		buffer := make([]byte, size+size/4)
		for offset := 0; offset < len(buffer); offset += os.Getpagesize() {
			buffer[offset] = 0
		}
		r.prepared.Store(&buffer)
	}()
}

func isSuitable(buffer *[]byte, size int64) bool {
	return buffer != nil && size <= int64(len(*buffer)) && int64(len(*buffer)) <= 2*size
}

func (r *bodyReader) readBody(response *http.Response) (body []byte, err error) {
	size := response.ContentLength
	if size <= 0 || size > maxPreallocatedSize {
		return io.ReadAll(response.Body)
	}
	r.expectedSize.Store(size)
	if buffer := r.prepared.Load(); isSuitable(buffer, size) && r.prepared.CompareAndSwap(buffer, nil) {
		body = (*buffer)[:size]
	} else {
		body = make([]byte, size)
	}
	_, err = io.ReadFull(response.Body, body)
	return body, err
}

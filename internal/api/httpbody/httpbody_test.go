package httpbody

import (
	"bytes"
	"compress/gzip"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tovana/tollway/internal/failure"
)

func compress(t *testing.T, encoding string, data []byte) []byte {
	var buffer bytes.Buffer
	var writer io.WriteCloser = gzip.NewWriter(&buffer)
	if encoding == "zstd" {
		writer, _ = zstd.NewWriter(&buffer)
	}
	if _, err := writer.Write(data); err != nil || writer.Close() != nil {
		t.Fatalf("compress with %s: %v", encoding, err)
	}
	return buffer.Bytes()
}

func newRequest(encoding string, body io.Reader) *http.Request {
	request := httptest.NewRequest(http.MethodPost, "/", body)
	request.Header.Set("Content-Encoding", encoding)
	return request
}

func TestReadDecompresses(t *testing.T) {
	for _, size := range []int{1, minBufferSize, 300_000, 2} {
		expected := bytes.Repeat([]byte("row\n"), size)[:size]
		gzipped := compress(t, "gzip", expected)
		members := append(compress(t, "gzip", expected[:1]), compress(t, "gzip", expected[1:])...)
		for encoding, body := range map[string][]byte{"": expected, "identity": expected, "GZip": gzipped, "x-gzip": members, "zstd": compress(t, "zstd", expected)} {
			// The second reader has no known length, like a chunked body.
			for _, reader := range []io.Reader{bytes.NewReader(body), iotest.HalfReader(bytes.NewReader(body))} {
				actual, release, err := Read(newRequest(encoding, reader))
				if err != nil || !bytes.Equal(actual, expected) {
					t.Fatalf("encoding %q: read %d of %d bytes, error %v", encoding, len(actual), size, err)
				}
				release()
			}
		}
	}
}

func TestReadAcceptsMaxSize(t *testing.T) {
	body, release, err := Read(newRequest("", bytes.NewReader(make([]byte, MaxSize))))
	if err != nil || len(body) != MaxSize {
		t.Fatalf("read %d bytes, error %v", len(body), err)
	}
	release()
}

func TestReadFailures(t *testing.T) {
	const limitText = "limit of 67108864 bytes"
	// Concatenated streams are one stream, so this expands to 16 GiB.
	newBomb := func(encoding string) *http.Request {
		return newRequest(encoding, bytes.NewReader(bytes.Repeat(compress(t, encoding, make([]byte, 4<<20)), 4<<10)))
	}
	declaredTooLarge := newRequest("", iotest.ErrReader(io.ErrClosedPipe))
	declaredTooLarge.ContentLength = MaxSize + 1
	truncate := func(encoding string) *http.Request {
		compressed := compress(t, encoding, []byte("row"))
		return newRequest(encoding, bytes.NewReader(compressed[:len(compressed)-1]))
	}
	for name, test := range map[string]struct {
		request  *http.Request
		code     failure.Code
		expected string
	}{
		"Content-Length":   {declaredTooLarge, failure.TooLarge, limitText},
		"chunked":          {newRequest("", io.MultiReader(bytes.NewReader(make([]byte, MaxSize+1)))), failure.TooLarge, limitText},
		"gzip bomb":        {newBomb("gzip"), failure.TooLarge, limitText},
		"zstd bomb":        {newBomb("zstd"), failure.TooLarge, limitText},
		"zstd window":      {newRequest("zstd", strings.NewReader("\x28\xb5\x2f\xfd\x00\xa0\x01\x00\x00")), failure.TooLarge, limitText},
		"truncated gzip":   {truncate("gzip"), failure.InvalidRequest, "unexpected EOF"},
		"truncated zstd":   {truncate("zstd"), failure.InvalidRequest, "unexpected EOF"},
		"not gzip":         {newRequest("gzip", strings.NewReader("uncompressed text")), failure.InvalidRequest, "invalid header"},
		"unknown encoding": {newRequest("br", strings.NewReader("row")), failure.InvalidRequest, `"br": unsupported encoding`},
		"disconnect":       {newRequest("", iotest.ErrReader(io.ErrUnexpectedEOF)), failure.Unavailable, "unexpected EOF"},
	} {
		if _, _, err := Read(test.request); failure.GetCode(err) != test.code || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error is %v, expected %s with %q", name, err, test.code, test.expected)
		}
	}
}

func TestLargeDecompressedBodiesShareABudget(t *testing.T) {
	small, large := compress(t, "gzip", []byte("row")), compress(t, "gzip", make([]byte, MaxSize))
	synctest.Test(t, func(t *testing.T) {
		server := WithBudget(t.Context())
		expectRead := func(body []byte, expected failure.Code) (release func()) {
			t.Helper()
			ctx, cancel := context.WithTimeout(server, time.Second)
			defer cancel()
			_, release, err := Read(newRequest("gzip", bytes.NewReader(body)).WithContext(ctx))
			if failure.GetCode(err) != expected {
				t.Fatalf("error is %v, expected the code %q", err, expected)
			}
			return release
		}
		expectRead(large[:len(large)/2], failure.InvalidRequest) // A failure returns its share.
		expectRead(large, "")
		expectRead(large, "")
		release := expectRead(large, "")
		expectRead(large, failure.Unavailable)
		expectRead(small, "")
		release()
		expectRead(large, "")
	})
}

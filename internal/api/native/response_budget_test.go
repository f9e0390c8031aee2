package native

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// stalledWriter is a client that reads nothing. A deadline that has passed ends its write.
type stalledWriter struct {
	http.ResponseWriter
	aborted chan struct{}
}

func (w *stalledWriter) SetWriteDeadline(deadline time.Time) error {
	if !deadline.After(time.Now()) {
		close(w.aborted)
	}
	return nil
}

func (w *stalledWriter) Write([]byte) (int, error) {
	<-w.aborted
	return 0, http.ErrHandlerTimeout
}

func TestOldestSlowResponsesAreAbortedBeyondTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var budget responseBudget
		var ended []int
		writers := make([]*stalledWriter, 4)
		for index := range writers {
			writers[index] = &stalledWriter{httptest.NewRecorder(), make(chan struct{})}
			go func() {
				defer budget.reserve(writers[index], 128, 256)()
				writeBody(writers[index], http.StatusOK, make([]byte, 128))
				ended = append(ended, index)
			}()
			time.Sleep(minWriteTime)
			synctest.Wait()
		}
		if expected := []int{0, 1}; !slices.Equal(ended, expected) {
			t.Errorf("responses %v were aborted, expected %v", ended, expected)
		}
		for _, writer := range writers[2:] {
			close(writer.aborted)
			synctest.Wait()
		}
		if budget.size != 0 {
			t.Errorf("%d bytes are still counted, expected 0", budget.size)
		}
	})
}

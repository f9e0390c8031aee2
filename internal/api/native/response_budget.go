package native

import (
	"container/list"
	"net/http"
	"sync"
	"time"
)

// minWriteTime is how long a response is safe from being aborted for the budget.
const minWriteTime = time.Second

// responseBudget bounds the memory of the pages that slow clients are still reading. Beyond the budget it aborts the
// oldest responses, whose clients can send their cursors again. Making other pages wait would let slow readers stall
// fast ones.
type responseBudget struct {
	mutex sync.Mutex
	size  int64
	// writes lists *pendingWrite values, the oldest first.
	writes list.List
}

type pendingWrite struct {
	controller *http.ResponseController
	size       int64
	startedAt  time.Time
}

// reserve counts a response that holds size bytes against a budget of maxBytes, until release is called.
func (b *responseBudget) reserve(w http.ResponseWriter, size, maxBytes int64) (release func()) {
	current := &pendingWrite{http.NewResponseController(w), size, time.Now()}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	element := b.writes.PushBack(current)
	for b.size += current.size; b.size > maxBytes; {
		oldest := b.writes.Front().Value.(*pendingWrite)
		if time.Since(oldest.startedAt) < minWriteTime {
			break
		}
		_ = oldest.controller.SetWriteDeadline(time.Now()) // A writer without deadlines has no slow client.
		b.removeLocked(b.writes.Front())
	}
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.removeLocked(element)
	}
}

// removeLocked can be called twice for one element.
func (b *responseBudget) removeLocked(element *list.Element) {
	write := b.writes.Remove(element).(*pendingWrite)
	b.size, write.size = b.size-write.size, 0
}

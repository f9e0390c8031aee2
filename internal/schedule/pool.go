package schedule

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"
)

// Class is the priority of a task: the delay after which it ranks with a continuation that has just arrived.
// Ranking by such deadlines orders the classes and starves none.
type Class time.Duration

// Classes of work.
const (
	Continuation = Class(0)
	NewQuery     = Class(5 * time.Millisecond)
	Build        = Class(60 * time.Millisecond)
)

const (
	// timeSlice is how long a task runs before it offers its slot.
	timeSlice = time.Millisecond
	// A query's delay grows by delayPerRuntime times its run time, up to maxRuntimeDelay, so long scans yield to pages.
	delayPerRuntime = 2
	maxRuntimeDelay = 200 * time.Millisecond
	// overloadLag is how far past its deadline the first waiting task is in an overloaded pool.
	overloadLag = 20 * time.Millisecond
)

// Pool bounds the number of tasks that compute at once. Intake takes no slot, and the Go runtime has at least one
// processor more than the pool has slots, so an append never queues behind a scan.
type Pool struct {
	mutex     sync.Mutex
	freeSlots int
	// waiting is sorted by deadline.
	waiting []*Task
	// lastClass is the class of the task that was granted a slot last.
	lastClass Class
}

// Task holds a slot of a Pool. One goroutine uses it.
type Task struct {
	pool       *Pool
	class      Class
	deadline   time.Time
	sliceStart time.Time
	runtime    time.Duration
	granted    chan struct{}
}

// NewPool returns a pool with slotCount slots.
func NewPool(slotCount int) *Pool { return &Pool{freeSlots: slotCount} }

// Start waits for a slot. The caller must call Finish unless the error is non-nil.
func (p *Pool) Start(ctx context.Context, class Class) (*Task, error) {
	task := &Task{pool: p, class: class, granted: make(chan struct{}, 1)}
	task.enqueue()
	p.grantSlots(0)
	select {
	case <-task.granted:
		task.sliceStart = time.Now()
		return task, nil
	case <-ctx.Done():
	}
	p.mutex.Lock()
	index := slices.Index(p.waiting, task)
	if index >= 0 {
		p.waiting = slices.Delete(p.waiting, index, index+1)
	}
	p.mutex.Unlock()
	if index < 0 {
		task.Finish()
	}
	return nil, ctx.Err()
}

// Finish releases the slot.
func (t *Task) Finish() { t.pool.grantSlots(1) }

// Yield lets appends run, and a more urgent task too if this one has used its time slice.
func (t *Task) Yield() {
	yieldThread()
	elapsed := time.Since(t.sliceStart)
	if elapsed < timeSlice {
		return
	}
	t.runtime += elapsed
	t.enqueue()
	t.pool.grantSlots(1)
	runtime.Gosched()
	<-t.granted
	t.sliceStart = time.Now()
}

// Block runs a function that waits for a disk, the network or another task, without holding the slot.
func (t *Task) Block(wait func() error) error {
	t.pool.grantSlots(1)
	err := wait()
	t.enqueue()
	t.pool.grantSlots(0)
	<-t.granted
	t.sliceStart = time.Now()
	return err
}

func (t *Task) enqueue() {
	delay := time.Duration(t.class)
	if t.class != Build {
		delay += min(t.runtime*delayPerRuntime, maxRuntimeDelay)
	}
	t.deadline = time.Now().Add(delay)
	pool := t.pool
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(pool.waiting, t.deadline, func(other *Task, deadline time.Time) int {
		if other.deadline.After(deadline) {
			return 1
		}
		return -1
	})
	pool.waiting = slices.Insert(pool.waiting, index, t)
}

func (p *Pool) grantSlots(releasedSlots int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.freeSlots += releasedSlots; p.freeSlots > 0 && len(p.waiting) > 0; p.freeSlots-- {
		index := p.selectTaskLocked()
		p.lastClass = p.waiting[index].class
		p.waiting[index].granted <- struct{}{}
		p.waiting = slices.Delete(p.waiting, index, index+1)
	}
}

// selectTaskLocked returns the index of the earliest deadline, except that builds get every second grant of an
// overloaded pool. Deadlines alone would give a build one time slice per pass through the whole queue.
func (p *Pool) selectTaskLocked() int {
	if p.lastClass == Build || time.Since(p.waiting[0].deadline) < overloadLag {
		return 0
	}
	return max(0, slices.IndexFunc(p.waiting, func(task *Task) bool { return task.class == Build }))
}

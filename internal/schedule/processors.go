package schedule

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQuietCoreShare is the CPU time per unit of time up to which one processor serves a node.
	maxQuietCoreShare = 0.25
	// The CPU time is sampled rarely on a quiet node, where each timer is a measurable cost.
	quietSampleInterval = 500 * time.Millisecond
	busySampleInterval  = 100 * time.Millisecond
)

// processors gives the Go runtime one processor while a node is quiet, and busyCount otherwise. With an idle processor,
// each goroutine that becomes runnable wakes a thread, which finds no work and sleeps again. See journal/append-path.md.
type processors struct {
	busyCount  int
	setCount   func(int) int
	getCPUTime func() time.Duration
	busyStarts chan struct{}

	mutex     sync.Mutex // orders the calls of setCount
	isQuiet   atomic.Bool
	wasMarked atomic.Bool // since the last sample
}

// AdjustProcessors sets GOMAXPROCS to busyCount, and until ctx ends lowers it to 1 whenever the process is quiet. After
// markBusy returns, it is busyCount for at least 100 ms.
func AdjustProcessors(ctx context.Context, busyCount int) (markBusy func()) {
	return startProcessors(ctx, busyCount, runtime.GOMAXPROCS, getCPUTime).markBusy
}

func startProcessors(ctx context.Context, busyCount int, setCount func(int) int, getCPUTime func() time.Duration) *processors {
	p := &processors{busyCount: busyCount, setCount: setCount, getCPUTime: getCPUTime, busyStarts: make(chan struct{}, 1)}
	setCount(busyCount)
	go p.sampleLoad(ctx)
	return p
}

func (p *processors) markBusy() {
	p.wasMarked.Store(true)
	if p.isQuiet.Load() {
		p.setQuiet(false)
		select {
		case p.busyStarts <- struct{}{}:
		default:
		}
	}
}

func (p *processors) sampleLoad(ctx context.Context) {
	defer p.setQuiet(false)
	for ctx.Err() == nil {
		interval := busySampleInterval
		if p.isQuiet.Load() {
			interval = quietSampleInterval
		}
		startTime, startCPUTime := time.Now(), p.getCPUTime()
		select {
		case <-ctx.Done():
		case <-p.busyStarts:
		case <-time.After(interval):
			coreShare := float64(p.getCPUTime()-startCPUTime) / float64(time.Since(startTime))
			p.setQuiet(!p.wasMarked.Swap(false) && coreShare <= maxQuietCoreShare)
		}
	}
}

func (p *processors) setQuiet(isQuiet bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := p.busyCount
	if isQuiet {
		count = 1
	}
	p.setCount(count) // It stops the world, but only if the count changes.
	p.isQuiet.Store(isQuiet)
}

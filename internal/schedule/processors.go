package schedule

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQuietCoreShare is the CPU time per unit of time up to which one processor serves a node. Beyond it, the node has
	// at least processorsPerBusyCore processors, and as many for each core that it uses.
	maxQuietCoreShare     = 0.25
	processorsPerBusyCore = 2
	// The CPU time is sampled rarely on a quiet node, where each timer is a measurable cost.
	quietSampleInterval = 500 * time.Millisecond
	busySampleInterval  = 100 * time.Millisecond
)

// processors gives the Go runtime no more processors than the load needs. With an idle processor, each goroutine that
// becomes runnable wakes a thread, which finds no work and sleeps again. See journal/append-path.md.
type processors struct {
	maxCount      int
	setGoMaxProcs func(int) int
	getCPUTime    func() time.Duration
	busyStarts    chan struct{}

	mutex     sync.Mutex // orders the changes of count
	count     atomic.Int64
	wasMarked atomic.Bool // since the last sample
}

// AdjustProcessors keeps GOMAXPROCS between 1 and maxCount until ctx ends, and then leaves it at maxCount. After
// markBusy returns, it is maxCount for at least 100 ms.
func AdjustProcessors(ctx context.Context, maxCount int) (markBusy func()) {
	return startProcessors(ctx, maxCount, runtime.GOMAXPROCS, getCPUTime).markBusy
}

func startProcessors(ctx context.Context, maxCount int, setGoMaxProcs func(int) int, getCPUTime func() time.Duration) *processors {
	p := &processors{maxCount: maxCount, setGoMaxProcs: setGoMaxProcs, getCPUTime: getCPUTime, busyStarts: make(chan struct{}, 1)}
	p.setCount(maxCount)
	if getCPUTime() > 0 {
		go p.sampleLoad(ctx)
	}
	return p
}

func (p *processors) markBusy() {
	p.wasMarked.Store(true)
	if int(p.count.Load()) < p.maxCount {
		p.setCount(p.maxCount)
		select {
		case p.busyStarts <- struct{}{}:
		default:
		}
	}
}

func (p *processors) sampleLoad(ctx context.Context) {
	defer p.setCount(p.maxCount)
	for ctx.Err() == nil {
		interval := busySampleInterval
		if p.count.Load() == 1 {
			interval = quietSampleInterval
		}
		startTime, startCPUTime := time.Now(), p.getCPUTime()
		select {
		case <-ctx.Done():
		case <-p.busyStarts:
		case <-time.After(interval):
			p.setCount(p.selectCount(float64(p.getCPUTime()-startCPUTime) / float64(time.Since(startTime))))
		}
	}
}

func (p *processors) selectCount(coreShare float64) int {
	switch {
	case p.wasMarked.Swap(false):
		return p.maxCount
	case coreShare <= maxQuietCoreShare:
		return 1
	}
	return min(int(math.Ceil(processorsPerBusyCore*max(coreShare, 1))), p.maxCount)
}

func (p *processors) setCount(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.setGoMaxProcs(count) // It stops the world, but only if the count changes.
	p.count.Store(int64(count))
}

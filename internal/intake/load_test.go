package intake

import (
	"sync"
	"testing"
	"time"
)

func TestCongestionIsRelativeToTheFastestCommit(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		for _, step := range []struct {
			name               string
			pause, syncLatency time.Duration
			isCongested        bool
		}{
			{"disks that were always slow", 0, 150 * time.Millisecond, false},
			{"fast disks", 0, time.Millisecond, false},
			{"a moderate slowdown", 0, 50 * time.Millisecond, false},
			{"a large slowdown", 0, 150 * time.Millisecond, true},
			{"the slowdown in the next period", floorPeriod, 150 * time.Millisecond, true},
			{"a lasting slowdown", floorPeriod, 150 * time.Millisecond, false},
		} {
			f.setSyncLatency(step.syncLatency)
			time.Sleep(step.pause)
			for range 100 {
				f.appendRows("0")
			}
			if isCongested := f.writer.IsCongested(); isCongested != step.isCongested {
				f.Errorf("%s: IsCongested is %t, expected %t", step.name, isCongested, step.isCongested)
			}
		}
	})
}

// Otherwise a node whose clients have left would throttle its queries for ever.
func TestCongestionEndsWithTheAppends(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		f.appendRows("0")
		f.setSyncLatency(150 * time.Millisecond)
		for range 100 {
			f.appendRows("0")
		}
		wasCongested := f.writer.IsCongested()
		if time.Sleep(5 * time.Second); !wasCongested || f.writer.IsCongested() {
			f.Errorf("IsCongested is %t after slow commits and %t after 5 s without one, expected true and false", wasCongested, f.writer.IsCongested())
		}
		if f.writer.IsSlow() {
			f.Errorf("IsSlow is true after 5 s without a commit")
		}
	})
}

// All commits that a pause or a partition held end at once, and say nothing about the next ones.
func TestOneStallIsNoCongestion(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		f.appendRows("0")
		f.setSyncLatency(time.Second)
		var appends sync.WaitGroup
		for range 100 {
			appends.Go(func() { f.appendRows("0") })
		}
		appends.Wait()
		if typical := f.writer.latency.GetTypical(); typical <= congestedLatency || f.writer.IsCongested() {
			f.Errorf("typical latency is %v and IsCongested is %t, expected over %v and false", typical, f.writer.IsCongested(), congestedLatency)
		}
	})
}

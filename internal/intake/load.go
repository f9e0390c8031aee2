package intake

import (
	"cmp"
	"sync"
	"time"

	"github.com/tovana/tollway/internal/row"
)

const (
	// slowLatency is the typical latency of a commit above which the promised p99 of 50 ms is out of reach.
	slowLatency = 30 * time.Millisecond
	// Commits queue for the network or the disks if they typically take over congestedLatency, and over congestionFactor
	// times as long as the fastest one. That is forgotten after one to two floorPeriods.
	congestedLatency = 100 * time.Millisecond
	congestionFactor = 8
	floorPeriod      = 10 * time.Minute
	// Most commits must have been that slow in minSlowPeriods consecutive periods. Those that one stall held end in at most two.
	slowPeriod     = 500 * time.Millisecond
	minSlowPeriods = 4
	// congestionTimeout is the time without an attempt to commit after which the latest latencies no longer count.
	congestionTimeout = 2 * time.Second
	// minRateInterval keeps one request between two close samples from looking like a burst.
	minRateInterval = 250 * time.Millisecond
)

// IsSlow reports whether this writer's latest commits were slow over all shards.
func (w *Writer) IsSlow() bool { return w.latency.GetTypical() > slowLatency }

// IsCongested reports whether this writer's latest commits were far slower than its disks and links are when idle.
func (w *Writer) IsCongested() bool {
	typical := w.latency.GetTypical()
	return typical > congestedLatency && typical > congestionFactor*w.latencyFloor.getFloor() && w.slowStreak.getPeriodCount() >= minSlowPeriods &&
		time.Since(w.startTime)-time.Duration(w.lastAttemptEnd.Load()) < congestionTimeout
}

// latencyFloor is the least latency of the current and the previous floorPeriod.
type latencyFloor struct {
	mutex             sync.Mutex
	startTime         time.Time
	current, previous time.Duration
}

func (f *latencyFloor) addSample(latency time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.startTime) > floorPeriod {
		f.startTime, f.previous, f.current = time.Now(), cmp.Or(f.current, latency), latency
	}
	f.current = min(f.current, latency)
}

func (f *latencyFloor) getFloor() time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return min(f.current, f.previous)
}

// slowStreak counts the consecutive periods in which most commits took over congestedLatency. A period starts with a
// commit's end.
type slowStreak struct {
	mutex     sync.Mutex
	startTime time.Time
	// slowExcess is the number of slow commits of the current period, less that of the others.
	slowExcess, periodCount int
}

func (s *slowStreak) addSample(latency time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.startTime) > slowPeriod {
		if s.periodCount++; s.slowExcess <= 0 {
			s.periodCount = 0
		}
		s.startTime, s.slowExcess = time.Now(), 0
	}
	s.slowExcess += cmp.Compare(latency, congestedLatency)
}

func (s *slowStreak) getPeriodCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.periodCount
}

// rateMeter counts the rows that clients offer to each group. Unlike the committed rows, they show the demand on a
// group whose shards are saturated.
type rateMeter struct {
	mutex     sync.Mutex
	startTime time.Time
	counts    map[row.GroupID]float32
}

func (m *rateMeter) addBatch(group row.GroupID, encoded []byte) {
	header, _ := row.ParseBatchHeader(encoded) // This writer has just encoded it.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.counts == nil {
		m.counts = map[row.GroupID]float32{}
	}
	m.counts[group] += float32(header.RowCount)
}

// TakeRowRates returns the rows per second that were offered to each group since the previous call.
func (w *Writer) TakeRowRates() map[row.GroupID]float32 {
	m := &w.offered
	m.mutex.Lock()
	defer m.mutex.Unlock()
	rates, seconds := m.counts, max(time.Since(m.startTime), minRateInterval).Seconds()
	for group := range rates {
		rates[group] /= float32(seconds)
	}
	m.counts, m.startTime = nil, time.Now()
	return rates
}

package control

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A node of a large cluster sees too few appends to know their tail latency, and its queries load other machines than
// its own. So the leader sums the commits of all nodes, and sets the share of new queries that every node throttles: by
// additive increase and multiplicative decrease of the rest. See journal/overload.md.
const (
	sheddingInterval = 500 * time.Millisecond
	// Intake is starved if over maxSlowCommitShare of the commits are slow while a machine is above maxUtilization.
	// Fewer queries would not help a cluster whose disks are always slow.
	maxSlowCommitShare = 0.02
	maxUtilization     = 0.8
	admissionDecrease  = 0.85
	admissionIncrease  = 0.025
)

// CommitCounts counts the batches whose commit has ended, and those among them that took longer than promised.
type CommitCounts struct {
	_           struct{} `cbor:",toarray"`
	Total, Slow int64
}

// GetThrottledShare returns the share of new queries that the leader last asked the nodes to throttle.
func (m *Member) GetThrottledShare() float64 { return *cmp.Or(m.throttledShare.Load(), new(0.0)) }

// updateThrottledShare sets the share that the leader's replies to heartbeats carry.
func (s *scheduler) updateThrottledShare() {
	if time.Since(s.throttledAt) < sheddingInterval {
		return
	}
	s.throttledAt = time.Now()
	commits := s.member.heartbeats.takeCommitCounts()
	if s.generation.IsLarge() && float64(commits.Slow) > maxSlowCommitShare*float64(commits.Total) && s.hasSaturatedMachine() {
		s.throttledShare = 1 - (1-s.throttledShare)*admissionDecrease
	} else {
		s.throttledShare = max(0, s.throttledShare-admissionIncrease)
	}
	s.member.announcedShare.Store(new(s.throttledShare))
}

func (s *scheduler) hasSaturatedMachine() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.heartbeats)), func(entry *heartbeatEntry) bool {
		return entry.Health.CPUUtilization > maxUtilization && time.Since(entry.receivedAt) < maxSuspicionTimeout
	})
}

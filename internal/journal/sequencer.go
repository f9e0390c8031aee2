package journal

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/row"
)

const (
	// maxSenderCount is the number of messages in flight to one follower. Further records share the next message.
	maxSenderCount = 3
	// maxUnsentBytes bounds the synced records kept in memory for a slow follower. Older ones are read from the file.
	maxUnsentBytes = 4 << 20
)

// sequencer assigns a shard's offsets and replicates its records. The replica's mutex guards it. It has goroutines
// only while a follower lags.
type sequencer struct {
	local     *replica
	shard     *catalog.Shard
	followers []follower
	ctx       context.Context // ends at the local fence
	cancel    context.CancelFunc

	committedLength uint32
	commit          condition // committedLength or the local refusal changed
}

// follower is the sequencer's view of another replica.
type follower struct {
	node                           row.NodeID
	acknowledgedLength, sentLength uint32
	senderCount                    int
	retryDelay                     time.Duration // 0 unless the last call failed
	isFenced                       bool
}

func newSequencer(local *replica, shard *catalog.Shard) *sequencer {
	s := &sequencer{local: local, shard: &catalog.Shard{ID: shard.ID, Group: shard.Group, Replicas: slices.Clone(shard.Replicas)}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	for _, replica := range shard.Replicas[1:] {
		s.followers = append(s.followers, follower{node: replica.Node})
	}
	return s
}

func getQuorum(shard *catalog.Shard) int { return len(shard.Replicas)/2 + 1 }

// appendBatch assigns the next offset to batch, and returns once it is committed. An empty batch assigns nothing,
// and waits for the batches before it.
func (s *sequencer) appendBatch(ctx context.Context, batch []byte) (length uint32, err error) {
	var header row.BatchHeader
	if len(batch) > 0 {
		if header, err = row.ParseBatchHeader(batch); err != nil {
			return 0, err
		}
		if header.Group != s.shard.Group {
			return 0, failure.Errorf(failure.InvalidRequest, "batch of group %d was sent to shard %d of group %d",
				header.Group, s.shard.ID, s.shard.Group)
		}
	}
	r := s.local
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.waitForCapacityLocked(ctx); err != nil {
		return 0, err
	}
	if !s.hasQuorumLocked(func(f *follower) bool { return !f.isFenced && f.retryDelay == 0 }) {
		return 0, failure.Errorf(failure.Unavailable, "sequencer of shard %d cannot reach a quorum of replicas", r.id)
	}
	if len(batch) > 0 {
		r.buffer = appendRecord(growBuffer(r.buffer, recordHeaderSize+len(batch)), r.getPosition(r.accepted.getLength()), batch)
		r.accepted = r.accepted.appendEntry(r.id, header, recordHeaderSize+len(batch))
		r.startFlushLocked(s.shard)
		for index := range s.followers {
			s.startSenderLocked(&s.followers[index])
		}
	}
	length = r.accepted.getLength()
	return length, s.waitForCommitLocked(ctx, length)
}

// getTail returns the prefix of all assigned offsets. The committed length would be too low for a frontier: it omits
// batches whose acknowledgements are still in flight.
func (s *sequencer) getTail() catalog.Prefix {
	s.local.mutex.Lock()
	defer s.local.mutex.Unlock()
	return s.local.accepted.getPrefix(s.local.accepted.getLength())
}

func (s *sequencer) waitForCommit(ctx context.Context, length uint32) error {
	s.local.mutex.Lock()
	defer s.local.mutex.Unlock()
	return s.waitForCommitLocked(ctx, length)
}

func (s *sequencer) waitForCommitLocked(ctx context.Context, length uint32) error {
	for s.committedLength < length {
		if s.local.refusal != nil {
			return s.local.refusal
		}
		if err := s.commit.wait(ctx, &s.local.mutex); err != nil {
			return fmt.Errorf("wait for the commit of offset %d in shard %d: %w", length-1, s.shard.ID, err)
		}
	}
	return nil
}

// hasQuorumLocked reports whether the sequencer and the matching followers are a quorum.
func (s *sequencer) hasQuorumLocked(isMatch func(*follower) bool) bool {
	count := 1
	for index := range s.followers {
		if isMatch(&s.followers[index]) {
			count++
		}
	}
	return count >= getQuorum(s.shard)
}

// advanceCommitLocked raises committedLength to the length that a quorum has acknowledged.
func (s *sequencer) advanceCommitLocked() {
	lengths := append(make([]uint32, 0, 3), s.local.acknowledgedLength)
	for index := range s.followers {
		lengths = append(lengths, s.followers[index].acknowledgedLength)
	}
	slices.Sort(lengths)
	if length := lengths[len(lengths)-getQuorum(s.shard)]; length > s.committedLength {
		s.committedLength = length
		s.commit.broadcast()
	}
}

func (s *sequencer) stopLocked() {
	s.cancel()
	s.commit.broadcast()
}

// getUnsentByteLocked returns the file position of the first record that a responsive follower has not been sent.
func (s *sequencer) getUnsentByteLocked() int64 {
	position := int64(math.MaxInt64)
	for index := range s.followers {
		if f := &s.followers[index]; !f.isFenced && f.retryDelay == 0 {
			position = min(position, s.local.accepted.getStartByte(f.sentLength))
		}
	}
	return position
}

func (s *sequencer) isSendingLocked() bool {
	return slices.ContainsFunc(s.followers, func(f follower) bool { return f.senderCount > 0 })
}

func (s *sequencer) hasUnsentLocked(f *follower) bool {
	return s.local.refusal == nil && !f.isFenced && f.sentLength < s.local.accepted.getLength()
}

func (s *sequencer) startSenderLocked(f *follower) {
	if s.hasUnsentLocked(f) && f.senderCount < maxSenderCount && (f.retryDelay == 0 || f.senderCount == 0) {
		f.senderCount++
		s.local.store.goroutines.Go(func() { s.runSender(f) })
	}
}

// runSender sends records to the follower until none is unsent.
func (s *sequencer) runSender(f *follower) {
	r := s.local
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for s.hasUnsentLocked(f) {
		length, err := s.sendChunkLocked(f)
		if err == nil {
			f.acknowledgedLength, f.retryDelay = max(f.acknowledgedLength, length), 0
			f.sentLength = max(f.sentLength, length)
			s.advanceCommitLocked()
			r.trimBufferLocked()
			continue
		}
		if failure.GetCode(err) == failure.Fenced {
			f.isFenced = true
			if !s.hasQuorumLocked(func(f *follower) bool { return !f.isFenced }) {
				r.fenceLocked("its followers are fenced")
			}
		}
		f.sentLength = f.acknowledgedLength
		f.retryDelay = min(max(2*f.retryDelay, minRetryDelay), maxRetryDelay)
		if f.senderCount > 1 || !s.hasUnsentLocked(f) {
			break // Only the last sender retries.
		}
		delay := f.retryDelay
		r.mutex.Unlock()
		_ = sleep(s.ctx, delay) // The loop's condition detects the fence.
		r.mutex.Lock()
	}
	if f.senderCount--; f.senderCount == 0 && f.acknowledgedLength == r.accepted.getLength() {
		f.retryDelay = 0 // With nothing to resend, only a new append can test the follower.
	}
	r.trimBufferLocked()
}

// sendChunkLocked sends the next records, and returns the length that the follower has synced. It releases the mutex
// meanwhile.
func (s *sequencer) sendChunkLocked(f *follower) (uint32, error) {
	r := s.local
	from := f.sentLength
	to := r.accepted.getChunkEnd(from, r.accepted.getLength())
	records := r.getBufferedLocked(from, to)
	if records == nil {
		to = min(to, r.acknowledgedLength)
	}
	f.sentLength = to
	r.mutex.Unlock()
	defer r.mutex.Lock()
	if records == nil {
		var err error
		if records, err = r.readChunk(nil, r.getSynced(), from, to); err != nil {
			return 0, err
		}
	}
	response, err := callNode(s.ctx, r.store.client, replicateMethod, f.node, &dataMessage{Shard: *s.shard, Offset: from, Data: records})
	if err != nil {
		return 0, err
	}
	if response.Length != to {
		return 0, failure.Errorf(failure.Corrupt, "node %d acknowledged length %d of shard %d, expected %d", f.node, response.Length, r.id, to)
	}
	return to, nil
}

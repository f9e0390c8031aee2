package intake

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tovana/tollway/internal/bufferpool"
	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/journal"
)

const (
	// A shard has hedgeDelay, or hedgeFactor times the typical latency if that is more, before the batch also goes to
	// another, if the budget allows.
	hedgeFactor = 2
	hedgeDelay  = 15 * time.Millisecond
	// hedgeDelayPerByte allows for the transfer and write of a large batch, at 50 MB/s.
	hedgeDelayPerByte = 20 * time.Nanosecond
	// A hedge needs no budget after stallTimeout if the sequencer has committed nothing, or else after attemptTimeout.
	// Both are at least timeoutFactor times the typical latency.
	timeoutFactor  = 6
	stallTimeout   = 200 * time.Millisecond
	attemptTimeout = 2 * time.Second
	// maxRetryDelay bounds the backoff before a shard that failed is tried again.
	maxRetryDelay = 500 * time.Millisecond
	commitTimeout = 10 * time.Second
)

// attempt is the latest append of a batch to one shard.
type attempt struct {
	shard *catalog.Shard
	// startTime and commitCount, the sequencer's, are as of the start.
	startTime           time.Time
	commitCount         uint64
	isPending, isFenced bool
	usedBudget          bool
	retryDelay          time.Duration
	retryTime           time.Time
}

type outcome struct {
	shard *catalog.Shard
	err   error
}

// commit is the state of one batch. The first attempt runs on the caller's goroutine and normally ends the commit,
// which is then reused. Everything else happens in failOver, after an error or when hedgeTimer fires.
type commit struct {
	writer     *Writer
	hedgeTimer *time.Timer
	outcomes   chan outcome
	result     chan error // of a failOver that hedgeTimer started

	ctx      context.Context
	cancel   context.CancelFunc
	batch    groupBatch
	attempts []attempt
	lastErr  error
}

func (w *Writer) commitBatch(ctx context.Context, batch groupBatch) error {
	c, ok := w.commits.Get().(*commit)
	if !ok {
		c = &commit{writer: w, outcomes: make(chan outcome), result: make(chan error, 1)}
		c.hedgeTimer = time.AfterFunc(time.Hour, func() { c.result <- c.failOver() })
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.ctx, c.cancel, c.batch, c.attempts = ctx, cancel, batch, c.attempts[:0]
	w.hedgeBudget.addCredit(1)

	now := time.Now()
	defer w.countCommit(now, c.getTransferTime())
	shard, _ := c.selectShard(w.Catalog.Current(), now, false)
	if shard == nil {
		c.hedgeTimer.Stop()
		return c.failOver()
	}
	c.recordStart(shard, now)
	c.hedgeTimer.Reset(max(hedgeDelay, hedgeFactor*w.latency.GetTypical()) + c.getTransferTime())
	first := c.appendTo(shard)
	switch {
	case !c.hedgeTimer.Stop():
		c.reportOutcome(first)
		if err := <-c.result; first.err != nil {
			return err
		}
	case first.err != nil:
		c.recordFailure(first)
		return c.failOver()
	default:
		bufferpool.Put(batch.encoded) // In the other cases, a cancelled attempt may still read it.
		c.ctx, c.cancel, c.batch = nil, nil, groupBatch{}
		w.commits.Put(c)
	}
	return nil
}

func (c *commit) getTransferTime() time.Duration {
	return time.Duration(len(c.batch.encoded)) * hedgeDelayPerByte
}

func (c *commit) appendTo(shard *catalog.Shard) outcome {
	startTime := time.Now()
	err := c.writer.Journal.Append(c.ctx, shard, c.batch.encoded, c.batch.requestShards...)
	c.writer.latency.recordAttempt(startTime, c.getTransferTime(), err == nil)
	if err == nil {
		c.writer.getHealth(shard).commitCount.Add(1)
	}
	return outcome{shard, err}
}

func (c *commit) reportOutcome(result outcome) {
	select {
	case c.outcomes <- result:
	case <-c.ctx.Done():
	}
}

// failOver hedges and retries until one attempt succeeds, and then cancels the others.
func (c *commit) failOver() error {
	defer c.cancel()
	startTime, deadline := time.Now(), time.After(commitTimeout)
	for {
		c.startNextAttempt()
		pollDelay := hedgeDelay
		if c.countPending() > 0 {
			pollDelay = journal.GetPollDelay(hedgeDelay, startTime)
		}
		select {
		case <-time.After(pollDelay):
		case result := <-c.outcomes:
			if result.err == nil {
				c.recordSuccess(result.shard)
				return nil
			}
			c.recordFailure(result)
		case <-c.ctx.Done():
			return failure.Errorf(failure.Unavailable, "append to group %d: %w", c.batch.group, c.ctx.Err())
		case <-deadline:
			if c.lastErr == nil {
				c.lastErr = errors.New("no sequencer answered")
			}
			return failure.Errorf(failure.Unavailable, "no shard of group %d committed the batch within %v: %w",
				c.batch.group, commitTimeout, c.lastErr)
		}
	}
}

func (c *commit) countPending() (count int) {
	for index := range c.attempts {
		if c.attempts[index].isPending {
			count++
		}
	}
	return count
}

// startNextAttempt starts a retry if no attempt is pending, or a hedge if all pending attempts are slow. The more are
// pending, the likelier is an overload, so the delays grow with the square of their number.
func (c *commit) startNextAttempt() {
	w, now := c.writer, time.Now()
	generation := w.Catalog.Current()
	pendingCount, typicalLatency := c.countPending(), w.latency.GetTypical()
	isHedge, areAllStalled, areAllTimedOut := pendingCount > 0, true, true
	for _, pending := range c.attempts {
		if !pending.isPending {
			continue
		}
		age := (now.Sub(pending.startTime) - c.getTransferTime()) / time.Duration(pendingCount*pendingCount)
		if age < max(hedgeDelay, hedgeFactor*typicalLatency) {
			return
		}
		isTimedOut := age >= timeoutFactor*typicalLatency && (age >= attemptTimeout || age >= stallTimeout && c.isSequencerStalled(pending))
		areAllTimedOut = areAllTimedOut && isTimedOut
		areAllStalled = areAllStalled && (isTimedOut || !w.checkSequencer(generation, pending.shard))
	}
	shard, isHealthy := c.selectShard(generation, now, isHedge)
	if shard == nil || !isHealthy && !areAllTimedOut || !areAllStalled && !w.hedgeBudget.trySpend() {
		return
	}
	if isHedge {
		w.hedges.Inc()
	} else {
		w.retries.Inc()
	}
	c.recordStart(shard, now).usedBudget = !areAllStalled
	go func() { c.reportOutcome(c.appendTo(shard)) }()
}

// selectShard returns the preferred shard that can be tried now, or nil. It prefers a healthy sequencer. A hedge stays
// in the last journal, since older ones are about to be fenced.
func (c *commit) selectShard(generation *catalog.Generation, now time.Time, isHedge bool) (selected *catalog.Shard, isHealthy bool) {
	for shard, isInLastJournal := range c.writer.listShards(generation, c.batch.group) {
		if isHedge && !isInLastJournal {
			break
		}
		if last := c.findAttempt(shard); last != nil && (last.isPending || last.isFenced || now.Before(last.retryTime)) {
			continue
		}
		if c.writer.checkSequencer(generation, shard) {
			return shard, true
		}
		if selected == nil {
			selected = shard
		}
	}
	return selected, false
}

func (c *commit) findAttempt(shard *catalog.Shard) *attempt {
	if index := slices.IndexFunc(c.attempts, func(a attempt) bool { return a.shard.ID == shard.ID }); index >= 0 {
		return &c.attempts[index]
	}
	return nil
}

func (c *commit) recordStart(shard *catalog.Shard, now time.Time) *attempt {
	started := c.findAttempt(shard)
	if started == nil {
		c.attempts = append(c.attempts, attempt{shard: shard})
		started = &c.attempts[len(c.attempts)-1]
	}
	started.isPending, started.startTime, started.commitCount = true, now, c.writer.getHealth(shard).commitCount.Load()
	return started
}

func (c *commit) recordFailure(result outcome) {
	failed := c.findAttempt(result.shard)
	failed.isPending, failed.isFenced = false, failure.GetCode(result.err) == failure.Fenced
	failed.retryDelay = min(max(2*failed.retryDelay, hedgeDelay), maxRetryDelay)
	failed.retryTime, c.lastErr = time.Now().Add(failed.retryDelay), result.err
	if !failed.isFenced && c.ctx.Err() == nil {
		c.writer.suspectSequencer(result.shard, result.err.Error())
	}
}

// recordSuccess suspects the sequencers that a later attempt has overtaken, and refunds the hedge that did so. When
// all shards are slow, a hedge also wins by chance, so a slow winner counts only against a sequencer that is stalled.
func (c *commit) recordSuccess(shard *catalog.Shard) {
	winner := c.findAttempt(shard)
	wasFast, wasUseful := time.Since(winner.startTime) < hedgeDelay+c.getTransferTime(), false
	for _, other := range c.attempts {
		isOvertaken := other.isPending && other.startTime.Before(winner.startTime) && other.shard.Replicas[0] != shard.Replicas[0]
		if isOvertaken && (wasFast || c.isSequencerStalled(other)) {
			c.writer.suspectSequencer(other.shard, "a hedge overtook it")
			wasUseful = true
		}
	}
	if wasUseful && winner.usedBudget {
		c.writer.hedgeBudget.addCredit(hedgeCost)
	}
}

// isSequencerStalled reports whether the attempt's sequencer has committed none of this writer's batches since its start.
func (c *commit) isSequencerStalled(pending attempt) bool {
	return c.writer.getHealth(pending.shard).commitCount.Load() == pending.commitCount
}

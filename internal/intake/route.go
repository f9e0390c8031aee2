package intake

import (
	"context"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
)

const (
	// probeInterval is the least time for which a suspected sequencer is avoided, and the timeout of a probe.
	probeInterval = 500 * time.Millisecond
	// hedgeCost is the number of batches that earn one hedge, and maxHedgeBurst the number of hedges that can be saved.
	hedgeCost     = 10
	maxHedgeBurst = 64
)

// listShards iterates over a group's unsealed shards in order of preference: this writer's primary, the journal's other
// shards, and then the same for older journals. The writers of a primary differ in their second choice, so that its load
// does not overload one other shard. It also yields whether the shard is in the last journal.
func (w *Writer) listShards(generation *catalog.Generation, group row.GroupID) iter.Seq2[*catalog.Shard, bool] {
	return func(yield func(*catalog.Shard, bool) bool) {
		if int(group) >= len(generation.Groups) {
			return
		}
		journals := generation.Groups[group].Journals
		for journalIndex, journal := range slices.Backward(journals) {
			writerID, primaryCount := int(w.Self.Node), max(len(journal.Shards)-1, 1)
			for rank := range journal.Shards {
				index := writerID % primaryCount
				if rank > 0 {
					// The hedge shard replaces the writer's own primary among the alternatives.
					if index = (writerID + writerID/primaryCount + rank - 1) % primaryCount; index == writerID%primaryCount {
						index = primaryCount
					}
				}
				if shard := journal.Shards[index]; shard.Seal == nil && !yield(shard, journalIndex == len(journals)-1) {
					return
				}
			}
		}
	}
}

// sequencerHealth is what this writer has observed of one node as a sequencer.
type sequencerHealth struct {
	commitCount atomic.Uint64
	// probeTime is nil unless the node is suspected. It is then the earliest time of the next probe.
	probeTime atomic.Pointer[time.Time]
}

func (w *Writer) getHealth(shard *catalog.Shard) *sequencerHealth {
	health, ok := w.sequencers.Load(shard.Replicas[0].Node)
	if !ok {
		health, _ = w.sequencers.LoadOrStore(shard.Replicas[0].Node, new(sequencerHealth))
	}
	return health.(*sequencerHealth)
}

// suspectSequencer diverts batches from the shard's sequencer until a probe succeeds.
func (w *Writer) suspectSequencer(shard *catalog.Shard, cause string) {
	if w.getHealth(shard).probeTime.CompareAndSwap(nil, new(time.Now().Add(probeInterval))) {
		w.Logger.Debug("avoiding a sequencer", "node", shard.Replicas[0].Node, "shard", shard.ID, "cause", cause)
	}
}

// checkSequencer reports whether the shard's sequencer is believed to work, and starts a probe if one is due. A probe
// carries no batch, so a paused node costs no duplicates.
func (w *Writer) checkSequencer(generation *catalog.Generation, shard *catalog.Shard) bool {
	sequencer := shard.Replicas[0]
	if node := generation.GetNode(sequencer.Node); node == nil || node.State != catalog.NodeUp || node.Incarnation != sequencer.Incarnation {
		return false
	}
	health := w.getHealth(shard)
	probeTime := health.probeTime.Load()
	if probeTime == nil {
		return true
	}
	if now := time.Now(); !now.Before(*probeTime) && health.probeTime.CompareAndSwap(probeTime, new(now.Add(probeInterval))) {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), probeInterval)
			defer cancel()
			if w.Journal.Probe(ctx, shard) == nil {
				health.probeTime.Store(nil)
			}
		}()
	}
	return false
}

// hedgeBudget is a token bucket that limits useless hedges to one per hedgeCost batches. Its zero value is full.
type hedgeBudget struct{ debt atomic.Int64 }

func (b *hedgeBudget) addCredit(amount int64) {
	for debt := b.debt.Load(); debt > 0 && !b.debt.CompareAndSwap(debt, max(debt-amount, 0)); {
		debt = b.debt.Load()
	}
}

func (b *hedgeBudget) trySpend() bool {
	for debt := b.debt.Load(); debt+hedgeCost <= maxHedgeBurst*hedgeCost; debt = b.debt.Load() {
		if b.debt.CompareAndSwap(debt, debt+hedgeCost) {
			return true
		}
	}
	return false
}

package control

import (
	"context"
	"slices"
	"time"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/schedule"
)

const (
	activityInterval = time.Second
	// rateSmoothing is the weight of one sample in a group's row rate. A burst counts in full at once.
	rateSmoothing = 0.4
)

// activity describes the intake of one group, as sampled from the frontiers of its active journal.
type activity struct {
	window    catalog.WindowNumber
	rowCount  uint64
	sampledAt time.Time
	// firstRowTime is the wall clock at the last sample that found the window empty, or else when it opened.
	// hasRows is also set if a frontier is unknown.
	firstRowTime int64
	hasRows      bool
	// rowRate is in rows per second.
	rowRate float64
}

// sampleActivity keeps s.activities, which is indexed by group, current until ctx ends.
func (s *scheduler) sampleActivity(ctx context.Context) {
	generation, err := s.member.WaitUntil(ctx, (*catalog.Generation).IsWritable)
	if err != nil {
		return
	}
	activities := make([]activity, len(generation.Groups))
	for {
		generation, activities = s.member.Current(), slices.Clone(activities)
		var shards []*catalog.Shard
		for _, group := range generation.Groups {
			shards = append(shards, group.GetActiveJournal().Shards...)
		}
		callCtx, cancel := context.WithTimeout(ctx, activityInterval)
		frontiers := s.member.config.Journals.GetFrontiers(callCtx, shards)
		cancel()
		for index, group := range generation.Groups {
			active, rowCount, isKnown := group.GetActiveJournal(), uint64(0), true
			for range active.Shards {
				rowCount, isKnown, frontiers = rowCount+frontiers[0].Prefix.Summary.RowCount, isKnown && frontiers[0].Err == nil, frontiers[1:]
			}
			activities[index].addSample(active, rowCount, isKnown, s.member.config.Now().UnixNano())
		}
		s.activities.Store(new(activities))
		if !schedule.Sleep(ctx, min(activityInterval, generation.Settings.SealInterval/2)) {
			return
		}
	}
}

func (a *activity) addSample(active *catalog.Journal, rowCount uint64, isKnown bool, now int64) {
	if a.window != active.Window || a.sampledAt.IsZero() {
		a.window, a.firstRowTime = active.Window, active.OpenTime
	} else if isKnown {
		rate := float64(rowCount-min(rowCount, a.rowCount)) / time.Since(a.sampledAt).Seconds()
		if a.rowRate += rateSmoothing * (rate - a.rowRate); rate > burstFactor*a.rowRate {
			a.rowRate = rate
		}
	}
	if a.hasRows = rowCount > 0 || !isKnown; !a.hasRows {
		a.firstRowTime = now
	}
	a.rowCount, a.sampledAt = rowCount, time.Now()
}

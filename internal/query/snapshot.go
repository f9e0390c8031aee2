package query

import (
	"context"
	"math"
	"slices"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/journal"
	"github.com/tovana/tollway/internal/row"
)

// validateQuery checks the query and sorts its groups.
func (e *Engine) validateQuery(query *Query) error {
	query.Groups = slices.Compact(slices.Sorted(slices.Values(query.Groups)))
	if count, groupCount := len(query.Groups), e.Member.Current().Settings.GroupCount; count > 0 && int(query.Groups[count-1]) >= groupCount {
		return failure.Errorf(failure.InvalidRequest, "groups: group %d is outside the range 0 to %d", query.Groups[count-1], groupCount-1)
	}
	if query.Start > query.End {
		return failure.Errorf(failure.InvalidRequest, "start %s is after end %s", row.AppendTime(nil, query.Start), row.AppendTime(nil, query.End))
	}
	_, err := e.filters.parse(query.Filter)
	return err
}

// takeSnapshot pins the latest generation and finds the frontier of each of its unsealed shards, so that the
// snapshot holds every row that was committed before the call.
func (x *execution) takeSnapshot(ctx context.Context, query Query) error {
	catalogCtx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	x.cursor = cursor{Query: query, Remaining: row.NewTimeRange(query.Start, query.End)}
	// The frontiers are requested while the leader is read, and again only if it knows other unsealed shards.
	latestRead := make(chan error, 1)
	go func() {
		_, err := x.Member.ReadLatest(catalogCtx)
		latestRead <- err
	}()
	x.generation = x.Member.Current()
	guessed := x.listUnsealedShards()
	frontiers := x.getFrontiers(ctx, guessed)
	if err := <-latestRead; err != nil {
		return err
	}
	x.generation = x.Member.Pins.PinCurrent()
	unsealed := x.listUnsealedShards()
	if !slices.EqualFunc(unsealed, guessed, func(a, b *catalog.Shard) bool { return a.ID == b.ID }) {
		frontiers = x.getFrontiers(ctx, unsealed)
	}
	x.cursor.FirstGeneration, x.cursor.Snapshot.LastShard = x.generation.Number, x.generation.LastShard
	oldestTime := int64(math.MaxInt64)
	minTime := max(query.Start, x.generation.Floor)
	includeRows := func(summary row.Summary) {
		if summary.RowCount > 0 && summary.MaxTime >= minTime {
			oldestTime = min(oldestTime, summary.MinTime)
		}
	}
	for _, id := range x.getGroups() {
		group := x.generation.Groups[id]
		for _, segment := range group.Segments {
			includeRows(segment.Summary)
		}
		for _, journal := range group.Journals {
			includeRows(journal.SumSeals().Summary)
		}
	}
	for index, frontier := range frontiers {
		shard := unsealed[index]
		if frontier.Err != nil && x.Member.Current().IsShardClosed(shard.Group, shard.ID) {
			return x.takeSnapshot(ctx, query) // A newer generation needs no frontier of this shard.
		}
		if frontier.Err != nil {
			frontier.Prefix = catalog.Prefix{}
			gap := catalog.Gap{MinTime: math.MinInt64, MaxTime: math.MaxInt64, Source: catalog.FormatShard(shard.ID), Cause: frontier.Err.Error()}
			if err := x.reportGap(Gap{shard.Group, gap}); err != nil {
				return err
			}
		}
		includeRows(frontier.Prefix.Summary)
		x.cursor.Snapshot.Frontiers = append(x.cursor.Snapshot.Frontiers, row.Position{Shard: shard.ID, Offset: frontier.Prefix.Length})
	}
	slices.SortFunc(x.cursor.Snapshot.Frontiers, row.Position.Compare)
	// The snapshot has no row before oldestTime, so the floor can pass that stretch without making a cursor Gone.
	x.cursor.OldestTime, x.cursor.Remaining = oldestTime, clampRange(x.cursor.Remaining, oldestTime)
	return nil
}

func (x *execution) listUnsealedShards() (unsealed []*catalog.Shard) {
	for _, id := range x.getGroups() {
		for _, journal := range x.generation.Groups[id].Journals {
			for _, shard := range journal.Shards {
				if shard.Seal == nil {
					unsealed = append(unsealed, shard)
				}
			}
		}
	}
	return unsealed
}

func (x *execution) getFrontiers(ctx context.Context, shards []*catalog.Shard) []journal.Frontier {
	ctx, cancel := context.WithTimeout(ctx, frontierTimeout)
	defer cancel()
	return x.Journals.GetFrontiers(ctx, shards)
}

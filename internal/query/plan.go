package query

import (
	"cmp"
	"math"
	"slices"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/row"
)

// maxEnteringSources bounds the sources that one round opens, and so a page's memory, whatever the range.
const maxEnteringSources = 1024

// source is a part or a shard prefix that can hold rows of the snapshot.
type source struct {
	sourceName
	minTime, maxTime int64
	rowCount         uint64
	// Exactly one of part and shard is set.
	part  *catalog.Part
	shard *catalog.Shard
}

func (s *source) getName() string {
	if s.part != nil {
		return catalog.FormatPart(s.Part)
	}
	return catalog.FormatShard(s.Shard)
}

func (s *source) getKind() string {
	switch {
	case s.part != nil:
		return "segment"
	case s.shard.Seal != nil:
		return "sealed"
	}
	return "active"
}

// isServing reports whether the generation still reads these rows from this source.
func (s *source) isServing(generation *catalog.Generation) bool {
	if s.part != nil {
		part, _ := generation.Groups[s.Group].FindPart(s.Part)
		return part != nil
	}
	return generation.GetShard(s.Group, s.Shard) != nil
}

// round is a stretch of keys, and every source that can hold a row in it.
type round struct {
	keys    row.Range
	sources []*source
}

// planRound returns the next stretch of remaining. It has the sources whose bounds span the scan position, and
// those that the scan enters next, up to rowBudget rows. The stretch ends where the first other source begins.
func (x *execution) planRound(remaining row.Range, rowBudget uint64) (round, error) {
	// getEntry maps the time at which the scan enters a source to a number that rises in scan order.
	getEntry, position := func(minTime, _ int64) int64 { return minTime }, remaining.Low.Time
	if x.cursor.Query.Descending {
		getEntry, position = func(_, maxTime int64) int64 { return ^maxTime }, -remaining.High.Time
	}
	planned := round{keys: remaining}
	var entering []*source
	horizon := int64(math.MaxInt64)
	keepNearest := func(count int) {
		slices.SortFunc(entering, func(a, b *source) int {
			return cmp.Compare(getEntry(a.minTime, a.maxTime), getEntry(b.minTime, b.maxTime))
		})
		if len(entering) > count {
			entering, horizon = entering[:count], getEntry(entering[count].minTime, entering[count].maxTime)
		}
	}
	isRelevant := func(minTime, maxTime int64) bool {
		return remaining.OverlapsTimes(minTime, maxTime) && getEntry(minTime, maxTime) < horizon
	}
	err := x.visitSources(isRelevant, func(candidate *source) {
		if getEntry(candidate.minTime, candidate.maxTime) <= position {
			planned.sources = append(planned.sources, candidate)
		} else if entering = append(entering, candidate); len(entering) == 2*maxEnteringSources {
			keepNearest(maxEnteringSources)
		}
	})
	keepNearest(maxEnteringSources)
	count := 0
	for ; count < len(entering) && entering[count].rowCount <= rowBudget; count++ {
		rowBudget -= entering[count].rowCount
	}
	keepNearest(count)
	planned.sources = append(planned.sources, entering...)
	switch {
	case horizon == math.MaxInt64:
	case x.cursor.Query.Descending:
		planned.keys.Low = row.Key{Time: -horizon}
	default:
		planned.keys.High = row.Key{Time: horizon}
	}
	return planned, err
}

// visitSources visits each source of the snapshot whose bounds pass isRelevant. The generation names one source per
// window, so no position is visited twice.
func (x *execution) visitSources(isRelevant func(minTime, maxTime int64) bool, visit func(*source)) error {
	snapshot := &x.cursor.Snapshot
	isInBase := x.newBaseTest()
	visitReadable := func(candidate *source) {
		if !isInBase(candidate) && (len(x.skipped) == 0 || !x.skipped[candidate.getName()]) {
			visit(candidate)
		}
	}
	for _, id := range x.getGroups() {
		group := x.generation.Groups[id]
		for _, journal := range group.Journals {
			for _, shard := range journal.Shards {
				candidate, err := getShardSource(group, shard, snapshot)
				if err != nil {
					return err
				}
				if candidate != nil && isRelevant(candidate.minTime, candidate.maxTime) {
					visitReadable(candidate)
				}
			}
		}
		for _, segment := range group.Segments {
			if !isRelevant(segment.Summary.MinTime, segment.Summary.MaxTime) {
				continue
			}
			for _, part := range segment.Parts {
				if summary := &part.Info.Summary; part.Info.MinShard <= snapshot.LastShard && isRelevant(summary.MinTime, summary.MaxTime) {
					visitReadable(&source{sourceName{Group: id, Part: part.ID, Info: &part.Info}, summary.MinTime, summary.MaxTime, summary.RowCount, part, nil})
				}
			}
		}
	}
	return nil
}

// getShardSource returns the visible prefix of a shard, or nil if it is empty.
func getShardSource(group *catalog.Group, shard *catalog.Shard, snapshot *catalog.Snapshot) (*source, error) {
	if shard.ID > snapshot.LastShard {
		return nil, nil
	}
	length, hasFrontier := snapshot.GetFrontier(shard.ID)
	prefix := &source{sourceName: sourceName{Group: shard.Group, Shard: shard.ID, Length: length}, minTime: math.MinInt64, maxTime: math.MaxInt64, shard: shard}
	if seal := shard.Seal; seal != nil {
		isGap := func(gap catalog.Gap) bool { return gap.Source == prefix.getName() }
		if length > seal.Length && !slices.ContainsFunc(group.Gaps, isGap) {
			return nil, failure.Errorf(failure.Corrupt, "internal error: frontier %d of shard %d exceeds its sealed length %d", length, shard.ID, seal.Length)
		}
		if !hasFrontier || length > seal.Length {
			prefix.Length = seal.Length
		}
		prefix.minTime, prefix.maxTime, prefix.rowCount = seal.Summary.MinTime, seal.Summary.MaxTime, seal.Summary.RowCount
	} else if !hasFrontier {
		return nil, failure.Errorf(failure.Corrupt, "internal error: unsealed shard %d has no frontier", shard.ID)
	}
	if prefix.Length == 0 {
		return nil, nil
	}
	return prefix, nil
}

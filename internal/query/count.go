package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/filter"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment"
)

const (
	// MaxBuckets bounds the size of a count's answer.
	MaxBuckets = 100_000
	// countRoundRows bounds the rows that one round of a count enters, and so the size of its tallies.
	countRoundRows = 4 << 20
)

// Breakdown divides a count into buckets.
type Breakdown struct {
	// Interval is the length of a time bucket in nanoseconds, or 0. Buckets are aligned to the time Origin.
	Interval, Origin int64
	// By is a field name of the query language, or empty.
	By string
	// Projection, unless nil, replaces By. A bucket's Value is then the JSON of a row that has only the selected fields.
	Projection *Projection
}

// Projection selects the fields by which a count is divided.
type Projection = segment.Projection

// Bucket identifies a share of a count.
type Bucket struct {
	// Start is 0 without an Interval.
	Start int64
	// Value is the JSON of the By field's value. It is empty without By, and "null" for rows that lack the field.
	Value string
}

// BucketCount is the number of rows in a bucket.
type BucketCount struct {
	Bucket
	Count int64
}

// Count is the number of rows that paging through a snapshot returns.
type Count struct {
	Total int64
	// Buckets is sorted by time, then by descending count. It has no empty bucket, and is empty without a breakdown.
	Buckets    []BucketCount
	Generation uint64
	// Snapshot is the token for Query.Snapshot.
	Snapshot string
	Gaps     []Gap
}

// CountQuery counts the rows of a new snapshot.
func (e *Engine) CountQuery(ctx context.Context, query Query, breakdown Breakdown) (*Count, error) {
	result, err := e.submitTask(ctx, task{Query: &query, Breakdown: &breakdown})
	return result.getCount(err)
}

// CountCursor counts all rows of a cursor's query and snapshot, including those of earlier pages.
func (e *Engine) CountCursor(ctx context.Context, encodedCursor string, breakdown Breakdown) (*Count, error) {
	result, err := e.submitTask(ctx, task{Cursor: encodedCursor, Breakdown: &breakdown})
	return result.getCount(err)
}

func (b Breakdown) getStart(time int64) int64 {
	if b.Interval == 0 {
		return 0
	}
	offset := (time - b.Origin) % b.Interval
	if offset < 0 {
		offset += b.Interval
	}
	return time - offset
}

func (b Breakdown) countRows(ctx context.Context, x *execution) (*Count, error) {
	request := countRequest{Interval: b.Interval, Origin: b.Origin, Projection: b.Projection}
	if b.By == "group" || b.By == "time" {
		return nil, failure.Errorf(failure.InvalidRequest, "by: %[1]s is not a field; use groups or bucket, or attributes.%[1]s for an attribute", b.By)
	}
	if b.By != "" {
		field, err := filter.ParseField(b.By)
		if err != nil {
			return nil, failure.Errorf(failure.InvalidRequest, "by: %w", err)
		}
		request.By, request.Projection = &field, &Projection{Node: field.Scope == filter.ScopeNode, Fields: []filter.Field{field}}
	}
	x.cursor.Query.Descending = false
	x.cursor.Remaining = clampRange(row.NewTimeRange(x.cursor.Query.Start, x.cursor.Query.End), x.cursor.OldestTime)
	if !x.cursor.Remaining.IsEmpty() && x.cursor.Remaining.Low.Time < x.floor {
		return nil, x.newGoneError()
	}
	counts := map[Bucket]int64{}
	for remaining := x.cursor.Remaining; !remaining.IsEmpty(); {
		planned, err := x.planRound(ctx, remaining, countRoundRows)
		if err != nil {
			return nil, err
		}
		replies, err := dispatch(ctx, x, planned.sources, func(ctx context.Context, address string, sources []*source) (*countResponse, error) {
			selected := request
			selected.Selection = x.newSelection(sources, planned.keys)
			return countMethod.Call(ctx, x.Endpoint, address, &selected)
		})
		if err != nil {
			return nil, err
		}
		if addTallies(counts, replies); len(counts) > MaxBuckets {
			return nil, failure.Errorf(failure.TooLarge, "count exceeds the limit of %d buckets; use a longer bucket, another field or a shorter range", MaxBuckets)
		}
		remaining = skipRange(remaining, planned.keys, false)
	}
	result := &Count{Generation: x.cursor.FirstGeneration, Snapshot: x.encodeSnapshot(), Gaps: x.cursor.Gaps}
	for bucket, count := range counts {
		if result.Total += count; b != (Breakdown{}) {
			result.Buckets = append(result.Buckets, BucketCount{bucket, count})
		}
	}
	slices.SortFunc(result.Buckets, func(a, b BucketCount) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(b.Count, a.Count), cmp.Compare(a.Value, b.Value))
	})
	return result, nil
}

// addTallies counts one copy of each batch. A copy's rows can be split over several parts, so they are summed by
// position first. Copies differ only if a retry accepted rows that were too far in the future before, so the
// largest contains the others.
func addTallies(counts map[Bucket]int64, replies []reply[*countResponse]) {
	type batchBucket struct {
		batchID
		bucket Bucket
	}
	type copyBucket struct {
		batchBucket
		position row.Position
	}
	copyCounts, batchCounts := map[copyBucket]int64{}, map[batchBucket]int64{}
	for _, received := range replies {
		for index, owner := range received.sources {
			if owner == nil {
				continue
			}
			tallies := received.response.Tallies[index]
			for _, tally := range tallies.Entries {
				batch := batchBucket{batchID{owner.Group, tally.node, tally.sequence}, Bucket{tally.bucketStart, tallies.Values[tally.valueIndex]}}
				copyCount := copyCounts[copyBucket{batch, tally.position}] + tally.count
				copyCounts[copyBucket{batch, tally.position}] = copyCount
				if previous := batchCounts[batch]; copyCount > previous {
					batchCounts[batch] = copyCount
					counts[batch.bucket] += copyCount - previous
				}
			}
		}
	}
}

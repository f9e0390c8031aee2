package segment

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tovana/tollway/internal/filter"
	"github.com/tovana/tollway/internal/row"
)

func TestProjectorNumbersDistinctProjections(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		batches := generateBatches(random, 30, 30)
		shard := selectShard(batches, 1)
		prefix, err := NewJournalIndex(1, NewCache(1<<30)).GetPrefix(uint32(len(shard)), newShardReader(shard), nil)
		requireNoError(t, err)
		parts := buildParts(t, batches, generateBuilderOptions(random, buildModel(t, batches)))
		fields := pickElement(random, nil, []filter.Field{{Scope: filter.ScopeBare, Name: "a"}},
			[]filter.Field{{Scope: filter.ScopeAttributesLabel, Name: "c_d"}, {Scope: filter.ScopeResource}, {Scope: filter.ScopeTop, Name: "body"}})
		projector := NewProjector(Projection{random.IntN(2) == 0, random.IntN(2) == 0, fields})
		var distinct []string
		for _, source := range append(openParts(t, parts, NewCache(1<<30)), prefix) {
			result, err := Scan([]Source{source}, ScanRequest{Range: row.FullRange()})
			requireNoError(t, err)
			var keys []row.Key
			for _, match := range result.Matches {
				keys = append(keys, match.Key)
			}
			var expected, actual []string
			requireNoError(t, fetchRows(source, keys, func(fetched row.Row) bool {
				var projected row.Row
				if projector.Node {
					projected.Key.Node = fetched.Key.Node
				}
				projector.selectFields(&projected.Shared, fetched.Shared)
				projector.selectFields(&projected.Own, fetched.Own)
				expected = append(expected, string(row.AppendJSON(nil, 0, projected)))
				return true
			}))
			requireNoError(t, projector.ProjectRows(source, keys, func(number int, projected *row.Row) {
				if projected != nil {
					distinct = append(distinct, string(row.AppendJSON(nil, 0, *projected)))
				}
				actual = append(actual, distinct[number])
			}))
			if !slices.Equal(actual, expected) {
				t.Fatalf("seed %d: projections by %+v are %q, expected %q", seed, projector.Projection, actual, expected)
			}
		}
		if projector.Fields == nil && !projector.Resource && !projector.Node && len(distinct) != 1 {
			t.Errorf("seed %d: the empty projection has %d numbers, expected 1", seed, len(distinct))
		}
	}
}

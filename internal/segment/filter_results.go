package segment

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/tovana/tollway/internal/filter"
)

// A filter is sparse where at most one row in sparseRatio matches. Its page then takes dozens to thousands of blocks,
// and the responders to an incident, like a dashboard, ask for the same ones again and again.
const (
	sparseRatio      = 64
	maxSparseMatches = maxBlockRows / sparseRatio
)

// blockResult lists, in key order, every row of a block that matches a filter, whatever the range and
// the snapshot. It is immutable.
type blockResult struct {
	matches []Match
	// rowsScanned is the number of rows that were tested to find matches.
	rowsScanned int64
}

// prunedResult is that of a block that bounds or token filters rule out. denseResult stands for more than
// maxSparseMatches, which a scan finds in windows.
var prunedResult, denseResult = new(blockResult), new(blockResult)

// hasNoMatch reports whether the result is known and empty. r may be nil.
func (r *blockResult) hasNoMatch() bool { return r != nil && r != denseResult && len(r.matches) == 0 }

// filterResults holds the known results of one filter on the blocks of a part. It is safe for concurrent use.
type filterResults struct {
	// cache is nil if the results are private to one scan.
	cache  *Cache
	key    cacheKey
	blocks []atomic.Pointer[blockResult]
}

// getFilterKey returns a text that only equivalent expressions share. It is empty for one that is not worth caching:
// every row matches, or it names a trace, which is seldom asked for twice.
func getFilterKey(expression *filter.Expression) string {
	if expression.Operator == filter.OperatorAll || IsLookup(expression) {
		return ""
	}
	return string(appendFilterKey(make([]byte, 0, 128), expression))
}

func appendFilterKey(dst []byte, expression *filter.Expression) []byte {
	dst = binary.AppendUvarint(append(dst, byte(expression.Operator)), uint64(len(expression.Operands)))
	if predicate := expression.Predicate; predicate != nil {
		dst = append(binary.AppendUvarint(dst, uint64(len(predicate.Text))), predicate.Text...)
	}
	for _, operand := range expression.Operands {
		dst = appendFilterKey(dst, operand)
	}
	return dst
}

// loadResults returns the results of the scan's filter on the blocks that key names. If cache has none, it starts
// them from newBlocks. cache may be nil.
func (s *scanner) loadResults(cache *Cache, key cacheKey, newBlocks func() []atomic.Pointer[blockResult]) *filterResults {
	if key.filter == "" {
		cache = nil
	}
	if results, ok := cache.getValue(key).(*filterResults); ok {
		return results
	}
	if s.IsTransient {
		cache = nil
	}
	results := &filterResults{cache, key, newBlocks()}
	return cache.addValue(key, results, 128+len(key.filter)+8*len(results.blocks)).(*filterResults)
}

func (r *filterResults) setResult(index int, result *blockResult) {
	if r.blocks[index].CompareAndSwap(nil, result) && result != prunedResult && result != denseResult {
		r.cache.growValue(r.key, r, 32+56*len(result.matches))
	}
}

// loadResults returns the results of the scan's filter on the part. New ones know only the pruned blocks.
func (r *partReader) loadResults(s *scanner) *filterResults {
	cache := r.cache
	if r.part.IsDegraded() {
		cache = nil
	}
	// The results depend on the token filters too, which a repair can replace.
	key := cacheKey{contentHash: r.part.info.ContentHash, header: extent{hash: r.part.info.MetadataHash}, filter: s.filterKey}
	return s.loadResults(cache, key, func() []atomic.Pointer[blockResult] {
		candidates, blocks := slices.Repeat([]bool{true}, len(r.part.blocks)), make([]atomic.Pointer[blockResult], len(r.part.blocks))
		r.pruneBlocks(s.Filter, candidates)
		for index, isCandidate := range candidates {
			if !isCandidate {
				blocks[index].Store(prunedResult)
			}
		}
		return blocks
	})
}

// addResult counts a known result like the work that found it, since the coordinator plans by the density of matches.
func (s *scanner) addResult(result *blockResult) {
	s.matchCount += int64(len(result.matches))
	if s.stats.RowsScanned += result.rowsScanned; result == prunedResult {
		s.stats.BlocksSkipped++
	} else {
		s.stats.BlocksScanned++
	}
}

package segment

import (
	"strings"
	"sync"
	"sync/atomic"
)

// Sizes in memory.
const (
	sectionResultsSize = 600
	otherZonesSize     = 16 * zonesPerRun
)

// predicateResults holds what scans have learned about one predicate on one shard, whatever their filters, ranges and
// snapshots. So each row is tested at most once. It is safe for concurrent use.
type predicateResults struct {
	// cache is nil if the results are private to one scan.
	cache    *Cache
	key      cacheKey
	mutex    sync.Mutex
	sections []*sectionResults
}

type sectionResults struct {
	// probedRuns has the bit of each run whose prunedZones has all that its final token filter rules out.
	probedRuns atomic.Uint32
	// runs is indexed like journalSection.getRun.
	runs [runsPerSection + 1]runResults
}

type runResults struct {
	// No row of prunedZones or falseZones matches, and every row of trueZones.
	prunedZones, falseZones, trueZones atomic.Uint64
	otherZones                         atomic.Pointer[[zonesPerRun]zoneResult]
}

// zoneResult has two rowMask values. A bit of matched is valid once that of tested is set.
type zoneResult struct{ tested, matched atomic.Uint64 }

// loadPredicateResults returns the results of the predicate with text. cache may be nil.
func loadPredicateResults(cache *Cache, text string) *predicateResults {
	if results, ok := cache.getValue(cacheKey{filter: text}).(*predicateResults); ok {
		return results
	}
	results := &predicateResults{cache: cache, key: cacheKey{filter: strings.Clone(text)}}
	return cache.addValue(results.key, results, 128+len(text)).(*predicateResults)
}

func (r *predicateResults) getSection(sectionIndex int) *sectionResults {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	addedCount := max(0, sectionIndex+1-len(r.sections))
	if r.sections = extendSlice(r.sections, sectionIndex+1); r.sections[sectionIndex] == nil {
		r.sections[sectionIndex] = new(sectionResults)
		r.cache.growValue(r.key, r, sectionResultsSize+8*addedCount)
	}
	return r.sections[sectionIndex]
}

// getZone returns the rows of a zone whose result is known, and those of them that match.
func (r *runResults) getZone(zone int) (tested, matched rowMask) {
	if r.trueZones.Load()>>zone&1 != 0 {
		return ^rowMask(0), ^rowMask(0)
	}
	if (r.prunedZones.Load()|r.falseZones.Load())>>zone&1 != 0 {
		return ^rowMask(0), 0
	}
	if zones := r.otherZones.Load(); zones != nil {
		tested = zones[zone].tested.Load()
		matched = zones[zone].matched.Load() & tested
	}
	return tested, matched
}

// setZone adds the result of the tested rows of a zone to run, which belongs to r.
func (r *predicateResults) setZone(run *runResults, z *journalZone, tested, matched rowMask) {
	switch {
	case matched == z.allRows:
		run.trueZones.Or(1 << z.zone)
	case matched == 0 && tested == z.allRows:
		run.falseZones.Or(1 << z.zone)
	default:
		if run.otherZones.Load() == nil && run.otherZones.CompareAndSwap(nil, new([zonesPerRun]zoneResult)) {
			r.cache.growValue(r.key, r, otherZonesSize)
		}
		result := &run.otherZones.Load()[z.zone]
		result.matched.Or(matched)
		result.tested.Or(tested)
	}
}

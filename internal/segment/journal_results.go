package segment

import (
	"strings"
	"sync"
	"sync/atomic"
)

// Sizes in memory.
const (
	sectionResultsSize = 600
	runResultsSize     = 16 * zonesPerRun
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

// sectionResults is indexed like journalSection.getRun.
type sectionResults struct {
	// probedRuns has the bit of each run for which prunedZones has all that its final token filter rules out.
	probedRuns atomic.Uint32
	// No row of falseZones matches, and every row of trueZones.
	prunedZones, falseZones, trueZones [runsPerSection + 1]atomic.Uint64
	// runs has the results of the other zones.
	runs [runsPerSection + 1]atomic.Pointer[[zonesPerRun]zoneResult]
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
func (s *sectionResults) getZone(runIndex, zone int) (tested, matched rowMask) {
	if s.trueZones[runIndex].Load()>>zone&1 != 0 {
		return ^rowMask(0), ^rowMask(0)
	}
	if (s.prunedZones[runIndex].Load()|s.falseZones[runIndex].Load())>>zone&1 != 0 {
		return ^rowMask(0), 0
	}
	if run := s.runs[runIndex].Load(); run != nil {
		tested = run[zone].tested.Load()
		matched = run[zone].matched.Load() & tested
	}
	return tested, matched
}

// setZone adds the result of the tested rows of a zone to section, which is one of r.sections.
func (r *predicateResults) setZone(section *sectionResults, z *journalZone, tested, matched rowMask) {
	switch {
	case matched == z.allRows:
		section.trueZones[z.runIndex].Or(1 << z.zone)
	case matched == 0 && tested == z.allRows:
		section.falseZones[z.runIndex].Or(1 << z.zone)
	default:
		run := &section.runs[z.runIndex]
		if run.Load() == nil && run.CompareAndSwap(nil, new([zonesPerRun]zoneResult)) {
			r.cache.growValue(r.key, r, runResultsSize)
		}
		result := &run.Load()[z.zone]
		result.matched.Or(matched)
		result.tested.Or(tested)
	}
}

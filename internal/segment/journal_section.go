package segment

import (
	"sync/atomic"

	"github.com/tovana/tollway/internal/filter"
	"github.com/tovana/tollway/internal/row"
)

// runsPerSection consecutive runs are a section. A busy shard has thousands of runs, and a scan sets up only those of
// the sections that it reaches.
const runsPerSection = 16

// sectionScan is one scan's view of a section, or of the section's lateRun.
type sectionScan struct {
	loader *journalLoader
	index  int
	runs   []*journalRun
	// firstResult is the index of the result of runs[0]. That of the lateRun follows those of the section's runs.
	firstResult int
	// minTime is the time from which the scan reads runs.
	minTime int64
}

func (p *journalPrefix) addCursors(s *scanner, sourceIndex int) {
	loader := &journalLoader{journalPrefix: p, pacer: &s.pacer}
	addSection := func(section sectionScan, minTime, maxTime int64) {
		if s.Range.OverlapsTimes(minTime, maxTime) && minTime <= maxTime {
			section.minTime = minTime
			s.addCursor(cursor{sourceIndex: sourceIndex, section: new(section)}, minTime, maxTime)
		}
	}
	for start := 0; start < len(p.runs); start += runsPerSection {
		runs, late := p.runs[start:min(start+runsPerSection, len(p.runs))], p.getLateRun(start)
		if late.run != nil {
			addSection(sectionScan{loader: loader, index: start / runsPerSection, runs: []*journalRun{late.run}, firstResult: runsPerSection}, late.run.minTime, late.run.maxTime)
		}
		last := runs[len(runs)-1]
		addSection(sectionScan{loader: loader, index: start / runsPerSection, runs: runs}, max(late.endTime, last.sectionMinTime), last.sectionMaxTime)
	}
}

func (n *sectionScan) addRunCursors(s *scanner, sourceIndex int) {
	x := n.loader.index
	results := s.loadResults(x.cache, x.getResultsKey(n.index, s.filterKey), func() []atomic.Pointer[blockResult] {
		x.filterKeys.Store(s.filterKey, true)
		return make([]atomic.Pointer[blockResult], runsPerSection+1)
	})
	s.pacer.AddWork(200 + 20*len(n.runs))
	for index, run := range n.runs {
		c, minTime := cursor{sourceIndex: sourceIndex, resultIndex: n.firstResult + index}, max(n.minTime, run.minTime)
		isInBase := s.Snapshot != nil && s.Snapshot.IsInBase(row.Position{Shard: x.shard, Offset: run.end - 1})
		if isInBase || minTime > run.maxTime || !s.Range.OverlapsTimes(minTime, run.maxTime) {
			continue
		}
		if run.isFinal() {
			c.results = results
			result := results.blocks[c.resultIndex].Load()
			if result == nil && run.isRuledOut(s.Filter) {
				result = prunedResult
				results.setResult(c.resultIndex, result)
			}
			if result.hasNoMatch() {
				s.addResult(result)
				continue
			}
		}
		c.journal = &runReader{loader: n.loader, run: run, minTime: minTime}
		s.addCursor(c, minTime, run.maxTime)
	}
}

// isRuledOut reports whether the token filters that the run already has show that it has no match.
func (r *journalRun) isRuledOut(expression *filter.Expression) bool {
	zones, _ := (&runReader{run: r}).findZones(expression, false) // Only building a filter can fail.
	return zones == 0
}

func (x *JournalIndex) getResultsKey(sectionIndex int, filterKey string) cacheKey {
	return cacheKey{contentHash: x.id, header: extent{offset: int64(sectionIndex)}, filter: filterKey}
}

// newRun returns the run of the pending rows.
func (x *JournalIndex) newRun() *journalRun {
	run := &journalRun{runExtent: x.pending, sectionMinTime: x.pending.minTime, sectionMaxTime: x.pending.maxTime}
	if len(x.runs)%runsPerSection > 0 {
		previous := x.runs[len(x.runs)-1]
		run.sectionMinTime, run.sectionMaxTime = min(run.minTime, previous.sectionMinTime), max(run.maxTime, previous.sectionMaxTime)
	}
	return run
}

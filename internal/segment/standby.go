package segment

// GetFinalRunCount returns the number of runs that have stopped growing. Each takes a few milliseconds to index.
func (x *JournalIndex) GetFinalRunCount() int { return len(x.getFinalRuns()) }

func (x *JournalIndex) getFinalRuns() []*journalRun {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.runs
}

// ReleaseWarmedBatches removes from the cache the decoded batches that Warm needs no more. Sort orders, token filters
// and late runs stay, so a scan decodes only the batches whose values it reads.
func (x *JournalIndex) ReleaseWarmedBatches() {
	runs := x.getFinalRuns()
	for index, run := range runs {
		if runs[index-index%runsPerSection].late.Load() == nil {
			return
		}
		for _, slice := range run.slices {
			if slice.rows.Load() != nil {
				x.cache.removeValue(cacheKey{owner: &slice.rows})
			}
		}
	}
}

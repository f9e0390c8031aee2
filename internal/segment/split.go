package segment

import (
	"slices"
	"sort"

	"github.com/tovana/tollway/internal/row"
)

// journalKeysPerRun is the result of CountBlockKeys for a journal, whose runs overlap in time.
const journalKeysPerRun = 128

// ListBlockBounds returns, in scan order, the first maxCount keys inside keys at which a block of a part begins. Scans
// of the stretches between them decode mostly different blocks.
func ListBlockBounds(sources []Source, keys row.Range, descending bool, maxCount int) []row.Key {
	var times []int64
	for _, source := range sources {
		part, isPart := source.(*Part)
		if !isPart {
			continue
		}
		blocks := part.blocks[1:]
		blocks = blocks[sort.Search(len(blocks), func(index int) bool { return blocks[index].minTime > keys.Low.Time }):]
		candidates := indexRange{0, sort.Search(len(blocks), func(index int) bool { return blocks[index].minTime >= keys.High.Time })}
		nearest := candidates.takeNext(maxCount, descending)
		for _, f := range blocks[nearest.start:nearest.end] {
			times = append(times, f.minTime)
		}
	}
	slices.Sort(times)
	if times = slices.Compact(times); descending {
		slices.Reverse(times)
	}
	bounds := make([]row.Key, min(maxCount, len(times)))
	for index := range bounds {
		bounds[index].Time = times[index]
	}
	return bounds
}

// CountBlockKeys returns how many of keys, which are in either scan order, have their rows in the block of the first.
// The result is at least 1, and is an estimate that only serves to divide a fetch.
func CountBlockKeys(source Source, keys []row.Key) int {
	part, isPart := source.(*Part)
	if !isPart {
		return min(len(keys), journalKeysPerRun)
	}
	f := part.blocks[min(part.findBlock(keys[0].Time), len(part.blocks)-1)]
	return max(1, sort.Search(len(keys), func(index int) bool { return keys[index].Time < f.minTime || keys[index].Time > f.maxTime }))
}

// findBlock returns the index of the first block that ends at or after time, or the block count if none does.
func (p *Part) findBlock(time int64) int {
	return sort.Search(len(p.blocks), func(index int) bool { return p.blocks[index].maxTime >= time })
}

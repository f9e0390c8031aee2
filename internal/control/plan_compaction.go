package control

import (
	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
)

const (
	// compactionFanIn Segments of one level merge into one of the next, so a row is rewritten at most maxLevel times.
	compactionFanIn = 8
	maxLevel        = 3
	// smallPartSize is the decoded size below which compaction rewrites a part. Larger parts are carried over.
	smallPartSize = 8 << 20
)

// planCompactions starts the compactions of a group that are due.
func (p *buildPlanner) planCompactions(id row.GroupID, group *catalog.Group) {
	for _, run := range findCompactionRuns(group.Segments) {
		windows := catalog.Windows{Group: id, FirstWindow: run[0].FirstWindow, LastWindow: run[len(run)-1].LastWindow}
		if inputs := listSmallParts(run); len(inputs) < 2 {
			p.planBuild(windows, nil, 0)
		} else {
			p.planBuild(windows, inputs, 1)
		}
	}
}

// findCompactionRuns returns the complete runs of Segments of one level. Runs are aligned to multiples of their
// length in windows, so that a late publication never leaves a Segment that fits no run.
func findCompactionRuns(segments []*catalog.Segment) (runs [][]*catalog.Segment) {
	for start := 0; start < len(segments); start++ {
		first := segments[start]
		if first.Level >= maxLevel {
			continue
		}
		runLength := catalog.WindowNumber(compactionFanIn)
		for range first.Level {
			runLength *= compactionFanIn
		}
		end := start + 1
		for end < len(segments) && segments[end].FirstWindow%runLength != 0 &&
			segments[end].Level == first.Level && segments[end].FirstWindow == segments[end-1].LastWindow+1 {
			end++
		}
		if end-start == compactionFanIn {
			runs = append(runs, segments[start:end])
		}
		start = end - 1
	}
	return runs
}

func listSmallParts(segments []*catalog.Segment) (parts []catalog.PartID) {
	for _, segment := range segments {
		for _, part := range segment.Parts {
			if part.Info.DecodedSize < smallPartSize {
				parts = append(parts, part.ID)
			}
		}
	}
	return parts
}

package control

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
)

const (
	// buildTimeout ends a build whose node sends heartbeats but makes no progress.
	buildTimeout = 10 * time.Minute
	// copysetsPerNode bounds the copysets that builds create for one node, and so the size of the copyset table.
	copysetsPerNode = 6
	// compactionFanIn Segments of one level merge into one of the next, so a row is rewritten at most maxLevel times.
	compactionFanIn = 8
	maxLevel        = 3
	// smallPartSize is the decoded size below which compaction rewrites a part. Larger parts are carried over.
	smallPartSize = 8 << 20
)

type buildRunning catalog.BuildID

// planBuilds aborts builds whose node is gone, and starts the publications and compactions that are due.
func (s *scheduler) planBuilds() (edits []catalog.Edit) {
	generation := s.generation
	buildCounts := map[row.NodeID]int{}
	for _, build := range generation.Builds {
		buildCounts[build.Builder.Node]++
		node := generation.GetNode(build.Builder.Node)
		if node.State != catalog.NodeUp || node.Incarnation != build.Builder.Incarnation || s.getAge(buildRunning(build.ID)) > buildTimeout {
			edits = append(edits, catalog.Edit{AbortBuild: &catalog.AbortBuild{ID: build.ID}})
		}
	}
	planBuild := func(windows catalog.Windows, inputs []catalog.PartID, isEmpty bool) {
		if generation.IsBuilding(windows) {
			return
		}
		if isEmpty {
			edits = append(edits, catalog.Edit{MergeWindows: &catalog.MergeWindows{Windows: windows}})
		} else if start := s.placeBuild(buildCounts); start != nil {
			start.Windows, start.Inputs = windows, inputs
			edits = append(edits, catalog.Edit{StartBuild: start})
		}
	}
	for index, group := range generation.Groups {
		id := row.GroupID(index)
		for _, journal := range group.Journals {
			if journal.IsSealed() {
				planBuild(catalog.Windows{Group: id, FirstWindow: journal.Window, LastWindow: journal.Window}, nil, journal.SumSeals().Length == 0)
			}
		}
		for _, run := range findCompactionRuns(group.Segments) {
			inputs := listSmallParts(run)
			planBuild(catalog.Windows{Group: id, FirstWindow: run[0].FirstWindow, LastWindow: run[len(run)-1].LastWindow}, inputs, len(inputs) < 2)
		}
	}
	return edits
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

// placeBuild chooses the least busy node and a copyset that contains it. It returns nil if too few nodes work.
func (s *scheduler) placeBuild(buildCounts map[row.NodeID]int) *catalog.StartBuild {
	builder := s.chooseNode(nil, func(id row.NodeID) float64 { return float64(buildCounts[id]) + rand.Float64() })
	var existing [][]row.NodeID
	for _, copyset := range s.generation.Copysets {
		if slices.Contains(copyset.Nodes, builder) && s.areHealthy(copyset.Nodes) {
			existing = append(existing, copyset.Nodes)
		}
	}
	var nodes []row.NodeID
	if len(existing) >= copysetsPerNode {
		nodes = existing[rand.IntN(len(existing))]
	} else {
		nodes = s.completePlacement([]row.NodeID{builder}, getRandomCost)
	}
	usableCount := s.countUsable(nodes)
	if usableCount < s.generation.Settings.GetQuorum() {
		return nil
	}
	buildCounts[builder]++
	return &catalog.StartBuild{
		Builder: catalog.Replica{Node: builder, Incarnation: s.generation.GetNode(builder).Incarnation},
		Nodes:   nodes, RequiredCopies: usableCount,
	}
}

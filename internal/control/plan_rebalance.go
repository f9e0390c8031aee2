package control

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
)

const (
	// Parts move between two nodes only if their bytes differ by minImbalance of the fuller node's, and by
	// minImbalanceRate bytes per second of the seal interval.
	minImbalance     = 0.25
	minImbalanceRate = 50 << 20
	// nodesPerMove is the number of nodes for which one copyset can be moving.
	nodesPerMove = 30
)

// nodeUsage is the size of the parts on a node.
type nodeUsage struct {
	id        row.NodeID
	total     int64
	byCopyset map[catalog.CopysetID]int64
}

// planRebalance moves copysets from the fullest nodes to the emptiest, once per seal interval, while no repair or
// earlier move is running.
func (s *scheduler) planRebalance() (edits []catalog.Edit) {
	generation := s.generation
	if time.Since(s.rebalancedAt) < generation.Settings.SealInterval {
		return nil
	}
	s.rebalancedAt = time.Now()
	if slices.ContainsFunc(generation.Copysets, func(copyset *catalog.Copyset) bool { return len(copyset.Leaving) > 0 }) {
		return nil
	}
	// A change would abort the builds that write to a copyset.
	isBusy := map[catalog.CopysetID]bool{}
	for _, build := range generation.Builds {
		for _, slice := range build.Slices {
			isBusy[slice.Copyset] = true
		}
	}
	usages := s.listUsages()
	for index := range min(len(usages)/nodesPerMove+1, len(usages)/2) {
		if change := s.planMove(usages[len(usages)-1-index], usages[index], isBusy); change != nil {
			isBusy[change.ID], edits = true, append(edits, catalog.Edit{ChangeCopyset: change})
		}
	}
	return edits
}

// listUsages returns the usage of each healthy, unreserved node that holds all its copies, the emptiest first.
func (s *scheduler) listUsages() (usages []nodeUsage) {
	for _, node := range s.generation.Nodes {
		entry := s.heartbeats.get(node)
		if entry == nil || s.getPenalty(node) != healthy || s.isReserved(node.ID) || entry.Health.RestoredGeneration == 0 || entry.Health.MissingCopies > 0 {
			continue
		}
		usage := nodeUsage{id: node.ID, byCopyset: entry.Health.CopysetBytes}
		for _, size := range usage.byCopyset {
			usage.total += size
		}
		usages = append(usages, usage)
	}
	slices.SortStableFunc(usages, func(a, b nodeUsage) int { return cmp.Compare(a.total, b.total) })
	return usages
}

// planMove returns the move of the largest copyset that leaves source at least as full as target, and that puts no
// two copies in one failure domain. It returns nil if there is none.
func (s *scheduler) planMove(source, target nodeUsage, isBusy map[catalog.CopysetID]bool) (change *catalog.ChangeCopyset) {
	difference := source.total - target.total
	if float64(difference) < max(minImbalance*float64(source.total), minImbalanceRate*s.generation.Settings.SealInterval.Seconds()) {
		return nil
	}
	domain := s.generation.GetNode(target.id).FailureDomain
	isSameDomain := s.generation.GetNode(source.id).FailureDomain == domain
	var largestSize int64
	for _, id := range slices.Sorted(maps.Keys(source.byCopyset)) {
		size := source.byCopyset[id]
		if isBusy[id] || size <= largestSize || size > difference/2 || int(id) >= len(s.generation.Copysets) {
			continue
		}
		nodes := s.generation.Copysets[id].Nodes
		position := slices.Index(nodes, source.id)
		hasDomain := slices.ContainsFunc(nodes, func(node row.NodeID) bool { return s.generation.GetNode(node).FailureDomain == domain })
		if position >= 0 && !slices.Contains(nodes, target.id) && (isSameDomain || !hasDomain) && s.areHealthy(nodes) && !s.isActiveCopyset(s.generation.Copysets[id]) {
			change, largestSize = &catalog.ChangeCopyset{ID: id, Nodes: slices.Clone(nodes)}, size
			change.Nodes[position] = target.id
		}
	}
	return change
}

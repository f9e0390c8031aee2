package control

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
)

// In a large cluster, a group writes its parts to one copyset per primary shard, and keeps each for
// activeCopysetIntervals seal intervals. The nodes that a query calls then follow the group's rate, and not the length of
// the range or the size of the cluster. See journal/part-placement.md.
const activeCopysetIntervals = 90

// activeCopyset is a copyset to which a group's builds currently write.
type activeCopyset struct {
	nodes    []row.NodeID
	chosenAt time.Time
}

// takeActiveCopyset returns the nodes of the group's next active copyset in round-robin order.
func (p *buildPlanner) takeActiveCopyset(group row.GroupID) []row.NodeID {
	if p.activeCopysets[group] == nil {
		p.activeCopysets[group] = p.listLatestCopysets(group)
	}
	active := slices.DeleteFunc(p.activeCopysets[group], func(copyset activeCopyset) bool {
		return !p.isFitCopyset(copyset.nodes) || time.Since(copyset.chosenAt) > activeCopysetIntervals*p.generation.Settings.SealInterval
	})
	// One surplus copyset stays, so that a rate near a threshold does not replace one in each window.
	count := p.getShardCount(p.getActivity(group).rowRate) - 1
	active = active[:min(len(active), count+1)]
	var next activeCopyset
	if p.activeCopysets[group] = active; len(active) < count {
		loads := p.sumLoads()
		getCost := func(id row.NodeID) float64 { return loads.getCost(id) + rand.Float64() }
		next = activeCopyset{p.chooseCopyset(p.chooseNode(nil, getCost), getCost), time.Now()}
	} else {
		next, active = active[0], active[1:]
	}
	p.activeCopysets[group] = append(active, next)
	return next.nodes
}

// listLatestCopysets returns the copysets of the group's last Segment, the newest first, so that a new leader continues
// with them. Their age is unknown. A random one lets them expire however often the leader changes.
func (s *scheduler) listLatestCopysets(group row.GroupID) (latest []activeCopyset) {
	segments, isListed := s.generation.Groups[group].Segments, map[catalog.CopysetID]bool{}
	if len(segments) == 0 {
		return nil
	}
	for _, part := range slices.Backward(segments[len(segments)-1].Parts) {
		if !isListed[part.Copyset] {
			age := rand.N(activeCopysetIntervals * s.generation.Settings.SealInterval)
			isListed[part.Copyset], latest = true, append(latest, activeCopyset{s.generation.Copysets[part.Copyset].Nodes, time.Now().Add(-age)})
		}
	}
	return latest
}

// isActiveCopyset reports whether a group currently writes to copyset.
func (s *scheduler) isActiveCopyset(copyset *catalog.Copyset) bool {
	for _, active := range s.activeCopysets {
		if slices.ContainsFunc(active, func(candidate activeCopyset) bool { return copyset.HasMembers(candidate.nodes) }) {
			return true
		}
	}
	return false
}

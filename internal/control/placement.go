package control

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
)

const (
	// copysetsPerNode bounds the copysets that builds create for one node, and so the size of the copyset table.
	copysetsPerNode = 6
	// sameStripeCost exceeds the load of any node.
	sameStripeCost = 1e9
)

// penalty ranks how unfit a node is for new data. A placement's penalty is the sum over its nodes.
type penalty int

const (
	healthy penalty = 0
	// discouraged nodes work, but are draining or short of space.
	discouraged penalty = 1
	// unusable nodes only fill a placement that has no better candidate.
	unusable penalty = 10
)

func (s *scheduler) getPenalty(node *catalog.Node) penalty {
	entry := s.heartbeats.get(node)
	switch {
	case node.State != catalog.NodeUp || (entry != nil && entry.Health.IsDiskFailing):
		return unusable
	case node.Draining || (entry != nil && entry.Health.IsDiskLow):
		return discouraged
	}
	return healthy
}

func (s *scheduler) areHealthy(nodes []row.NodeID) bool {
	return !slices.ContainsFunc(nodes, func(id row.NodeID) bool { return s.getPenalty(s.generation.GetNode(id)) != healthy })
}

func (s *scheduler) countUsable(nodes []row.NodeID) (count int) {
	for _, id := range nodes {
		if s.getPenalty(s.generation.GetNode(id)) < unusable {
			count++
		}
	}
	return count
}

// chooseNode returns the best node outside chosen: the healthiest, then in a failure domain that chosen does not
// use, then one that is not reserved, then the cheapest. It returns 0 if there is none.
func (s *scheduler) chooseNode(chosen []row.NodeID, getCost func(row.NodeID) float64) row.NodeID {
	type candidate struct {
		id          row.NodeID
		penalty     penalty
		domainCount int
		reservation int
		cost        float64
	}
	var best candidate
	for _, node := range s.generation.Nodes {
		if slices.Contains(chosen, node.ID) {
			continue
		}
		current := candidate{node.ID, s.getPenalty(node), 0, 0, getCost(node.ID)}
		if s.isReserved(node.ID) {
			current.reservation = 1
		}
		for _, id := range chosen {
			if s.generation.GetNode(id).FailureDomain == node.FailureDomain {
				current.domainCount++
			}
		}
		if best.id == 0 || cmp.Or(cmp.Compare(current.penalty, best.penalty),
			cmp.Compare(current.domainCount, best.domainCount), cmp.Compare(current.reservation, best.reservation),
			cmp.Compare(current.cost, best.cost)) < 0 {
			best = current
		}
	}
	return best.id
}

// isComplete reports whether chosen has a node for each replica, or no node is left.
func (s *scheduler) isComplete(chosen []row.NodeID) bool {
	return len(chosen) >= min(s.generation.Settings.ReplicaCount, len(s.generation.Nodes))
}

// completeCopyset appends the missing nodes to chosen. A large cluster prefers those of a stripe that chosen lacks.
func (s *scheduler) completeCopyset(chosen []row.NodeID, getCost func(row.NodeID) float64) []row.NodeID {
	for generation := s.generation; !s.isComplete(chosen); {
		chosen = append(chosen, s.chooseNode(chosen, func(id row.NodeID) float64 {
			hasSameStripe := func(other row.NodeID) bool { return generation.GetStripe(other) == generation.GetStripe(id) }
			if generation.IsLarge() && slices.ContainsFunc(chosen, hasSameStripe) {
				return sameStripeCost + getCost(id)
			}
			return getCost(id)
		}))
	}
	return chosen
}

// chooseCopyset returns a copyset that contains member: a new one or, once member has copysetsPerNode, the cheapest.
func (s *scheduler) chooseCopyset(member row.NodeID, getCost func(row.NodeID) float64) []row.NodeID {
	var cheapest []row.NodeID
	count, leastCost := 0, math.Inf(1)
	for _, copyset := range s.generation.Copysets {
		if slices.Contains(copyset.Nodes, member) && s.isFitCopyset(copyset.Nodes) {
			cost := 0.0
			for _, id := range copyset.Nodes {
				cost += getCost(id)
			}
			if count++; cost < leastCost {
				cheapest, leastCost = copyset.Nodes, cost
			}
		}
	}
	if count < copysetsPerNode {
		return s.completeCopyset([]row.NodeID{member}, getCost)
	}
	return cheapest
}

// isFitCopyset reports whether nodes are all healthy and unreserved.
func (s *scheduler) isFitCopyset(nodes []row.NodeID) bool {
	return s.areHealthy(nodes) && !slices.ContainsFunc(nodes, s.isReserved)
}

func getRandomCost(row.NodeID) float64 { return rand.Float64() }

// isReserved reports whether the node gets shards, builds and copies only if no other node is as fit.
func (s *scheduler) isReserved(id row.NodeID) bool { return slices.Contains(s.reserved, id) }

// listReserved returns the voters of a large cluster.
func listReserved(generation *catalog.Generation, voters []string) (reserved []row.NodeID) {
	for _, node := range generation.Nodes {
		if generation.IsLarge() && slices.Contains(voters, node.PeerAddress) {
			reserved = append(reserved, node.ID)
		}
	}
	return reserved
}

package backup

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
)

// listReservedPeers returns the peer addresses of a large cluster's voters. Rebalancing would never move parts off them.
func (s Server) listReservedPeers(ctx context.Context, generation *catalog.Generation) ([]string, error) {
	if !generation.IsLarge() {
		return nil, nil
	}
	report, err := s.Member.GetReport(ctx)
	if err != nil {
		return nil, err
	}
	return report.Voters, nil
}

// chooseNodes returns a copyset: nodes that are up, then not draining, then in distinct failure domains, then not
// reserved and, in a large cluster, then in distinct stripes. It takes them in ID order from a random start, so that a
// restore adds about one copyset per node.
func chooseNodes(generation *catalog.Generation, reservedPeers []string) (chosen []row.NodeID) {
	start := rand.IntN(len(generation.Nodes))
	candidates := slices.Concat(generation.Nodes[start:], generation.Nodes[:start])
	hasDomain, hasStripe := map[string]bool{}, map[int]bool{}
	getCost := func(node *catalog.Node) (cost int) {
		// Each criterion outweighs all later ones.
		for _, isViolated := range []bool{
			node.State != catalog.NodeUp, node.Draining, hasDomain[node.FailureDomain],
			slices.Contains(reservedPeers, node.PeerAddress), generation.IsLarge() && hasStripe[generation.GetStripe(node.ID)],
		} {
			if cost *= 2; isViolated {
				cost++
			}
		}
		return cost
	}
	for range generation.Settings.ReplicaCount {
		best := slices.MinFunc(candidates, func(a, b *catalog.Node) int { return getCost(a) - getCost(b) })
		candidates = slices.DeleteFunc(candidates, func(node *catalog.Node) bool { return node == best })
		chosen = append(chosen, best.ID)
		hasDomain[best.FailureDomain], hasStripe[generation.GetStripe(best.ID)] = true, true
	}
	return chosen
}

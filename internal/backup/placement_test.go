package backup

import (
	"fmt"
	"testing"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
)

func TestLargeClusterPlacementSpansStripesAndAvoidsVoters(t *testing.T) {
	const downNode, drainingNode, nodesPerDomain = 6, 7, 6
	generation := &catalog.Generation{Settings: catalog.Settings{ReplicaCount: 3}}
	for index := range row.NodeID(catalog.LargeNodeCount) {
		generation.Nodes = append(generation.Nodes, &catalog.Node{
			ID: index + 1, State: catalog.NodeUp, PeerAddress: fmt.Sprint(index + 1), FailureDomain: fmt.Sprint(index / nodesPerDomain),
		})
	}
	generation.GetNode(downNode).State, generation.GetNode(drainingNode).Draining = catalog.NodeStopping, true
	for range 1000 {
		nodes := chooseNodes(generation, []string{"1", "2", "3", "4", "5"})
		domains, stripes := map[string]bool{}, map[int]bool{}
		for _, id := range nodes {
			if id > drainingNode {
				domains[generation.GetNode(id).FailureDomain], stripes[generation.GetStripe(id)] = true, true
			}
		}
		if len(domains) != 3 || len(stripes) != 3 {
			t.Fatalf("nodes are %v, expected IDs above %d in 3 failure domains and 3 stripes", nodes, drainingNode)
		}
	}
}

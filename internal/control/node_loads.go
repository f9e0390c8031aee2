package control

import (
	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
)

// idleShardLoad is the load, in rows per second, that a shard without rows counts as.
const idleShardLoad = 20

// nodeLoads sums the rows per second that active shards and copysets bring to each node and each failure domain.
type nodeLoads struct {
	nodes   map[row.NodeID]float64
	domains map[row.NodeID]*domainLoad
	// reads counts only the shards of which a node is the first follower. A closed one still counts half.
	reads       map[row.NodeID]float64
	corrections map[row.NodeID]float64
}

type domainLoad struct{ total, nodeCount float64 }

func newNodeLoads(generation *catalog.Generation, corrections map[row.NodeID]float64) *nodeLoads {
	loads := &nodeLoads{map[row.NodeID]float64{}, make(map[row.NodeID]*domainLoad, len(generation.Nodes)), map[row.NodeID]float64{}, corrections}
	byName := map[string]*domainLoad{}
	for _, node := range generation.Nodes {
		if byName[node.FailureDomain] == nil {
			byName[node.FailureDomain] = new(domainLoad)
		}
		loads.domains[node.ID] = byName[node.FailureDomain]
		loads.domains[node.ID].nodeCount++
	}
	return loads
}

// sumLoads returns the loads of all active journals and copysets.
func (s *scheduler) sumLoads() *nodeLoads {
	loads := newNodeLoads(s.generation, s.corrections)
	for index, group := range s.generation.Groups {
		rowRate, active := s.getActivity(row.GroupID(index)).rowRate, s.activeCopysets[row.GroupID(index)]
		loads.add(getPlacements(group), rowRate, 1)
		for _, copyset := range active {
			loads.addToNodes(copyset.nodes, idleShardLoad+rowRate/float64(len(active)))
		}
	}
	return loads
}

// getCost returns the node's load plus the mean of its failure domain, whose nodes can share a machine or a link.
func (l *nodeLoads) getCost(id row.NodeID) float64 {
	return max(0, l.nodes[id]+l.domains[id].total/l.domains[id].nodeCount+l.corrections[id])
}

func (l *nodeLoads) add(placements [][]row.NodeID, rowRate, sign float64) {
	for index, nodes := range placements {
		l.addShard(nodes, index, len(placements), rowRate, sign)
	}
}

func (l *nodeLoads) addShard(nodes []row.NodeID, index, shardCount int, rowRate, sign float64) {
	load := float64(idleShardLoad)
	if primaryCount := max(1, shardCount-1); index < primaryCount {
		load += rowRate / float64(primaryCount)
	}
	l.reads[nodes[min(1, len(nodes)-1)]] += max(sign, -0.5) * load
	l.addToNodes(nodes, sign*load)
}

func (l *nodeLoads) addToNodes(nodes []row.NodeID, load float64) {
	for _, id := range nodes {
		l.nodes[id] += load
		l.domains[id].total += load
	}
}

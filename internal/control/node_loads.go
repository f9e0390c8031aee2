package control

import (
	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
)

const (
	// idleShardLoad is the load, in rows per second, that a shard without rows counts as.
	idleShardLoad = 20
	// Every query of a group calls each of its shards and copysets. So the nodes that serve queries also have
	// queryLoadShare of the whole group's row rate, which stands in for its query rate.
	queryLoadShare = 0.12
)

// nodeLoads sums the rows per second that active shards and copysets bring to each node and each machine.
type nodeLoads struct {
	nodes    map[row.NodeID]float64
	machines map[row.NodeID]*sharedLoad
	// reads counts only the shards of which a node is the first follower. A closed one still counts half.
	reads       map[row.NodeID]float64
	corrections map[row.NodeID]float64
}

type sharedLoad struct{ total, nodeCount float64 }

func newNodeLoads(generation *catalog.Generation, corrections map[row.NodeID]float64) *nodeLoads {
	loads := &nodeLoads{map[row.NodeID]float64{}, make(map[row.NodeID]*sharedLoad, len(generation.Nodes)), map[row.NodeID]float64{}, corrections}
	byName := map[[2]string]*sharedLoad{}
	for _, node := range generation.Nodes {
		name := [2]string{node.FailureDomain, getHost(node)}
		if byName[name] == nil {
			byName[name] = new(sharedLoad)
		}
		loads.machines[node.ID] = byName[name]
		loads.machines[node.ID].nodeCount++
	}
	return loads
}

// sumLoads returns the loads of all active journals and copysets.
func (s *scheduler) sumLoads() *nodeLoads {
	loads := newNodeLoads(s.generation, s.corrections)
	for index, group := range s.generation.Groups {
		rowRate, active := s.getActivity(row.GroupID(index)).rowRate, s.activeCopysets[row.GroupID(index)]
		placements := getPlacements(group)
		for shardIndex, nodes := range placements {
			loads.addShard(nodes, getShardLoad(shardIndex, len(placements), rowRate))
		}
		for _, copyset := range active {
			loads.addToNodes(copyset.nodes, idleShardLoad+rowRate/float64(len(active)))
			loads.addToNodes([]row.NodeID{s.generation.GetPartReader(copyset.nodes)}, queryLoadShare*rowRate)
		}
	}
	return loads
}

// getCost returns the node's load plus the mean of the nodes that have its host and failure domain.
func (l *nodeLoads) getCost(id row.NodeID) float64 {
	return max(0, l.nodes[id]+l.machines[id].total/l.machines[id].nodeCount+l.corrections[id])
}

// shardLoad is what a shard brings to each of its nodes, and to each of its followers besides.
type shardLoad struct{ intake, queries float64 }

func getShardLoad(index, shardCount int, rowRate float64) shardLoad {
	load := shardLoad{idleShardLoad, queryLoadShare * rowRate}
	if primaryCount := max(1, shardCount-1); index < primaryCount {
		load.intake += rowRate / float64(primaryCount)
	}
	return load
}

func (l *nodeLoads) addShard(nodes []row.NodeID, load shardLoad) {
	l.addToNodes(nodes[:1], load.intake)
	l.addFollowers(nodes, load, 1)
}

func (l *nodeLoads) addFollowers(nodes []row.NodeID, load shardLoad, sign float64) {
	l.reads[nodes[min(1, len(nodes)-1)]] += max(sign, -0.5) * load.intake
	l.addToNodes(nodes[1:], sign*(load.intake+load.queries))
}

func (l *nodeLoads) addToNodes(nodes []row.NodeID, load float64) {
	for _, id := range nodes {
		l.nodes[id] += load
		l.machines[id].total += load
	}
}

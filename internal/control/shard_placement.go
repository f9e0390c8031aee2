package control

import (
	"slices"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
)

const (
	// keptPlacementDiscount makes a shard stay on its nodes unless others have clearly less load.
	// In a large cluster, costs are mostly means over many nodes, which differ less.
	keptPlacementDiscount      = 0.7
	largeKeptPlacementDiscount = 0.9
)

// placeShards chooses the nodes of a window's primary shards and of its hedge shard, each with its own sequencer, and
// returns the penalty of the worst. In loads, it replaces the previous placements one role at a time: otherwise the
// replicas would take each other's nodes.
func (s *scheduler) placeShards(rowRate float64, previous [][]row.NodeID, loads *nodeLoads) (placements [][]row.NodeID, worst penalty) {
	shardCount := s.getShardCount(rowRate)
	var sequencers []row.NodeID
	for index := range shardCount {
		getCost, previousLoad := loads.getCost, getShardLoad(index, len(previous), rowRate)
		if index < len(previous) {
			getCost = s.discountNodes(previous[index], loads)
			loads.addToNodes(previous[index][:1], -previousLoad.intake)
		}
		sequencer := s.chooseNode(sequencers, getCost)
		if index > 0 && (sequencer == 0 || s.getPenalty(s.generation.GetNode(sequencer)) == unusable) {
			break
		}
		if index < len(previous) {
			loads.addFollowers(previous[index], previousLoad, -1)
		}
		nodes := []row.NodeID{sequencer}
		for !s.isComplete(nodes) {
			nodes = append(nodes, s.chooseNode(nodes, getCost))
		}
		// The first follower serves the queries, of the previous journal too, so two followers take turns.
		if last := len(nodes) - 1; last > 1 && loads.reads[nodes[last]] < loads.reads[nodes[1]] && s.areHealthy(nodes[last:]) {
			nodes[1], nodes[last] = nodes[last], nodes[1]
		}
		loads.addShard(nodes, getShardLoad(index, shardCount, rowRate))
		sequencers, placements = append(sequencers, sequencer), append(placements, nodes)
		worst = max(worst, sumPenalties(nodes, func(id row.NodeID) penalty { return s.getPenalty(s.generation.GetNode(id)) }))
	}
	return placements, worst
}

// discountNodes returns the cost function of loads with a discount for kept.
func (s *scheduler) discountNodes(kept []row.NodeID, loads *nodeLoads) func(row.NodeID) float64 {
	return func(id row.NodeID) float64 {
		switch {
		case !slices.Contains(kept, id):
			return loads.getCost(id)
		case s.generation.IsLarge():
			return loads.getCost(id) * largeKeptPlacementDiscount
		}
		return loads.getCost(id) * keptPlacementDiscount
	}
}

// getPlacements returns the nodes of each shard of the group's active journal.
func getPlacements(group *catalog.Group) (placements [][]row.NodeID) {
	if len(group.Journals) == 0 {
		return nil
	}
	for _, shard := range group.GetActiveJournal().Shards {
		placements = append(placements, shard.GetNodes())
	}
	return placements
}

package control

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
)

func TestFalseSuspicionsExtendTheTimeout(t *testing.T) {
	for _, test := range []struct {
		nodeCount     row.NodeID
		age, expected time.Duration
	}{
		{toleratedFalseSuspicions, 0, suspicionTimeout},
		{toleratedFalseSuspicions + 2, 0, suspicionTimeout + 2*suspicionExtension},
		{900, 0, maxSuspicionTimeout},
		{900, 2 * falseSuspicionMemory, suspicionTimeout},
	} {
		s := scheduler{recoveredAt: map[row.NodeID]time.Time{}}
		for id := range test.nodeCount {
			s.recoveredAt[id] = time.Now().Add(-test.age)
		}
		if timeout := s.getSuspicionTimeout(); timeout != test.expected {
			t.Errorf("timeout is %s after %d false suspicions %s ago, expected %s", timeout, test.nodeCount, test.age, test.expected)
		}
	}
}

func TestSilentMajorityOfLargeClusterDelaysSuspicion(t *testing.T) {
	const nodeCount = 90
	for name, test := range map[string]struct {
		// The first lostCount nodes are never heard, and the others from heardAfter on.
		lostCount            int
		heardAfter, expected time.Duration
	}{
		"a third is lost":          {30, 0, suspicionTimeout},
		"most are lost":            {60, 0, maxSuspicionTimeout},
		"all find the leader late": {1, 4 * time.Second, 4*time.Second + suspicionTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			member := &Member{config: Config{Logger: slog.New(slog.DiscardHandler)}}
			s := scheduler{member: member, generation: &catalog.Generation{}}
			for id := range row.NodeID(nodeCount) {
				s.generation.Nodes = append(s.generation.Nodes, &catalog.Node{ID: id + 1, PeerAddress: fmt.Sprint(id), State: catalog.NodeUp})
			}
			var edits []catalog.Edit
			var elapsed time.Duration
			for startTime := time.Now(); len(edits) == 0; time.Sleep(schedulerInterval) {
				if elapsed = time.Since(startTime); elapsed >= test.heardAfter {
					for _, node := range s.generation.Nodes[test.lostCount:] {
						member.heartbeats.record(&heartbeat{PeerAddress: node.PeerAddress, Self: catalog.Replica{Node: node.ID}}, 0)
					}
				}
				s.heartbeats, s.previouslyObserved, s.observed = member.heartbeats.getView(), s.observed, map[any]time.Time{}
				edits = s.planNodeStates()
			}
			if len(edits) != test.lostCount || (elapsed-test.expected).Abs() > schedulerInterval {
				t.Errorf("%s: %d nodes are suspected after %s, expected %d after %s", name, len(edits), elapsed, test.lostCount, test.expected)
			}
		})
	}
}

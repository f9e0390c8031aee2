package control

import (
	"testing"
	"time"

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

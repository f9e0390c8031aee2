package scenarios

import (
	"testing"
	"time"

	"github.com/tovana/tollway/client"
)

func TestCoverageOfARangeBelowTheFloorIsEmpty(t *testing.T) {
	runScenario(t, newOptions(1), func(h *harness) {
		if coverage := h.startQuery(0, client.Query{End: time.Unix(1, 0)}).page.Coverage; !coverage.Start.Equal(coverage.End) {
			h.Fatalf("coverage is %+v, expected an empty range", coverage)
		}
	})
}

func TestChangedRetentionDeletesOnlyOlderRows(t *testing.T) {
	runScenario(t, newOptions(3), func(h *harness) {
		setRetention := func(retention time.Duration) {
			for _, node := range h.Nodes {
				node.Config.Retention = retention
			}
			h.restartAll()
			time.Sleep(time.Second)
		}
		h.appendLines(0, formatRow(0, 0, time.Now().Add(-2*time.Hour), ""))
		h.appendNumbers(0, 1, 10)
		for _, retention := range []time.Duration{time.Hour, 336 * time.Hour, time.Hour} {
			setRetention(retention)
			h.expectQuery(client.Query{}, getSequence(1, 10))
		}
		h.appendNumbers(0, 10, 20)
	})
}

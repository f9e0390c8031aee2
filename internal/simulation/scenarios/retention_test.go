package scenarios

import (
	"testing"
	"time"

	"github.com/tovana/tollway/client"
)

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

package scenarios

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tovana/tollway/client"
	"github.com/tovana/tollway/internal/rpc"
	"github.com/tovana/tollway/internal/simulation/cluster"
)

// publishTraceWindows stores a part for each group in each of the windows first to end-1. Its only row has the window as
// n, and the group plus 1 as its trace.
func (h *harness) publishTraceWindows(first, end int) {
	groupCount := h.options.Config.GroupCount
	for window := first; window < end; window++ {
		var lines []string
		for group := range groupCount {
			lines = append(lines, fmt.Sprintf(`{"group":%d,"trace_id":"%032x","attributes":{"n":%d}}`, group, group+1, window))
		}
		h.appendLines(0, lines...)
		h.waitPublished((window + 1) * groupCount)
	}
}

func newLookup(trace int) client.Query {
	return client.Query{Query: fmt.Sprintf("trace_id=%032x", trace)}
}

func TestLookupOfResidentPartsSurvivesAnotherGenerationAtReplicas(t *testing.T) {
	const groupCount, windowCount = 110, 6
	options := newOptions(4)
	options.Config.GroupCount, options.Config.SealInterval, options.Config.PinTimeout = groupCount, time.Second, time.Minute
	runScenario(t, options, func(h *harness) {
		h.publishTraceWindows(0, windowCount)
		if sources := h.startQuery(0, newLookup(groupCount+1)).page.Coverage.Sources; len(sources) > 0 {
			h.Fatalf("a lookup without a match planned the sources %+v, expected none", sources)
		}
		for trace := 1; trace <= 12; trace++ { // The later ones use filters.
			h.expectQuery(newLookup(trace), getSequence(0, windowCount))
		}
		query := newLookup(7)
		query.Limit = 1
		pinned := h.startQuery(1, query)
		// Compaction replaces the parts that the pinned generation lists.
		h.publishTraceWindows(windowCount, 2*windowCount)
		pinned.readToEnd(1).expectNumbers(getSequence(0, windowCount))
		h.Nodes[2].SetIsolated(true)
		h.startQuery(3, query).readToEnd(3).expectNumbers(getSequence(0, 2*windowCount))
	})
}

func TestLookupInLargeClusterAsksOneStripe(t *testing.T) {
	const windowCount = 6
	var askedNodes sync.Map
	options := newPagingOptions(newLargeOptions().NodeCount)
	options.Config.GroupCount = largeGroupCount
	options.BeforeStart = func(node *cluster.Node) {
		node.Interceptor = func(stage rpc.Stage, method string) error {
			if stage == rpc.AfterHandle && method == "query.lookup" {
				askedNodes.Store(int(node.Config.ID), true)
			}
			return nil
		}
	}
	runScenario(t, options, func(h *harness) {
		h.publishTraceWindows(0, windowCount)
		h.waitPaged()
		time.Sleep(time.Second)
		h.expectQuery(newLookup(3), getSequence(0, windowCount))
		var stripeCounts [3]int
		for id := range askedNodes.Range {
			stripeCounts[id.(int)%3]++
		}
		if stripeCounts[0] == 0 || stripeCounts[1]+stripeCounts[2] > 0 {
			h.Errorf("the lookup asked %v nodes of each stripe, expected only the first", stripeCounts)
		}
	})
}

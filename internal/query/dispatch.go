package query

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/schedule"
)

const (
	// A call that takes probeInterval is hedged if its node does not answer a probe within probeTimeout, so that a
	// paused node costs little and a long scan is not run twice. After hedgeDelay it is hedged in any case.
	probeInterval = 40 * time.Millisecond
	probeTimeout  = 100 * time.Millisecond
	hedgeDelay    = 2 * pageBudget
	// All three are stretched where a typical probe takes more than nominalProbeLatency. In a general overload, hedges
	// would make the other replicas index every journal too.
	nominalProbeLatency = 10 * time.Millisecond
	// avoidanceTime is how long a node that failed a call or a probe is asked last.
	avoidanceTime = 2 * time.Second
)

// response is an answer that covers several sources, some of which can have failed.
type response interface{ getFailures() sourceFailures }

func (r *scanResponse) getFailures() sourceFailures  { return r.Failures }
func (r *fetchResponse) getFailures() sourceFailures { return r.Failures }

// reply is one node's response. sources parallels the request's sources, with nil for each that the response does
// not serve. Every source is served by exactly one reply.
type reply[R response] struct {
	sources  []*source
	response R
}

// unreadableError lists the sources that no replica could read.
type unreadableError struct{ sources []unreadableSource }

type unreadableSource struct {
	*source
	cause error
}

func (e *unreadableError) Error() string {
	first := e.sources[0]
	return fmt.Sprintf("no replica can read %s of group %d (%d unreadable sources): %v", first.getName(), first.Group, len(e.sources), first.cause)
}

// progress tracks the attempts to read one source.
type progress struct {
	// untried lists the replicas that have not been asked, the best first.
	untried      []row.NodeID
	runningCount int
	isDone       bool
	causes       error
}

// attempt is one call to one node.
type attempt struct {
	node     row.NodeID
	sources  []*source
	isHedged bool
}

// outcome reports that an attempt has ended or, if isSlow, that it should be hedged.
type outcome[R response] struct {
	*attempt
	isSlow   bool
	response R
	err      error
}

// dispatch reads every source from one of its replicas, with one call per node, failover and hedging.
func dispatch[R response](
	ctx context.Context, x *execution, sources []*source, call func(ctx context.Context, address string, sources []*source) (R, error),
) (replies []reply[R], err error) {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	states := make(map[*source]*progress, len(sources))
	for _, pending := range sources {
		states[pending] = &progress{untried: x.rankReplicas(pending)}
	}
	outcomes := make(chan outcome[R])
	startAttempts := func(sources []*source) {
		for _, started := range assignReplicas(sources, states) {
			go runAttempt(ctx, x, started, call, outcomes)
		}
	}
	startAttempts(sources)
	var unreadable []unreadableSource
	for pendingCount := len(sources); pendingCount > 0; {
		var ended outcome[R]
		select {
		case ended = <-outcomes:
		case <-ctx.Done():
			return nil, fmt.Errorf("%d sources did not answer: %w", pendingCount, ctx.Err())
		}
		if ended.isSlow {
			ended.isHedged = true
			startAttempts(ended.sources)
			continue
		}
		if ended.err != nil && failure.GetCode(ended.err) == failure.Overloaded {
			x.unresponsive.Store(congestedNode(ended.node), time.Now())
			if slices.ContainsFunc(ended.sources, func(refused *source) bool { return !x.canDivert(states[refused]) }) {
				return nil, ended.err
			}
		}
		served, failed := make([]*source, len(ended.sources)), []*source(nil)
		for index, attempted := range ended.sources {
			state := states[attempted]
			if state.runningCount--; state.isDone {
				continue
			}
			if cause := ended.getError(index); cause == nil {
				served[index], state.isDone = attempted, true
			} else if state.causes = errors.Join(state.causes, cause); len(state.untried)+state.runningCount == 0 {
				unreadable, state.isDone = append(unreadable, unreadableSource{attempted, state.causes}), true
			} else if !ended.isHedged || state.runningCount == 0 {
				failed = append(failed, attempted)
			}
			if state.isDone {
				pendingCount--
			}
		}
		if slices.ContainsFunc(served, func(owner *source) bool { return owner != nil }) {
			replies = append(replies, reply[R]{served, ended.response})
		}
		startAttempts(failed)
	}
	if len(unreadable) > 0 {
		return nil, &unreadableError{unreadable}
	}
	return replies, nil
}

func (o *outcome[R]) getError(sourceIndex int) error {
	if o.err != nil {
		return fmt.Errorf("node %d: %w", o.node, o.err)
	}
	if cause, isFailed := o.response.getFailures()[sourceIndex]; isFailed {
		return fmt.Errorf("node %d: %s", o.node, cause)
	}
	return nil
}

// assignReplicas groups the unfinished sources, in order, by their next replica.
func assignReplicas(sources []*source, states map[*source]*progress) map[row.NodeID]*attempt {
	attempts := map[row.NodeID]*attempt{}
	for _, pending := range sources {
		state := states[pending]
		if state.isDone || len(state.untried) == 0 {
			continue
		}
		node := state.untried[0]
		state.untried = state.untried[1:]
		state.runningCount++
		if attempts[node] == nil {
			attempts[node] = &attempt{node: node}
		}
		attempts[node].sources = append(attempts[node].sources, pending)
	}
	return attempts
}

func runAttempt[R response](
	ctx context.Context, x *execution, started *attempt, call func(context.Context, string, []*source) (R, error), outcomes chan<- outcome[R],
) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	report := func(result outcome[R]) {
		select {
		case outcomes <- result:
		case <-ctx.Done():
		}
	}
	address := x.Member.Current().GetNode(started.node).PeerAddress
	timer := time.AfterFunc(x.stretchDelay(probeInterval), func() {
		if x.waitUntilSlow(ctx, started.node, address) {
			report(outcome[R]{attempt: started, isSlow: true})
		}
	})
	defer timer.Stop()
	received, err := call(ctx, address, started.sources)
	if err != nil && ctx.Err() == nil && failure.GetCode(err) != failure.Overloaded {
		x.markUnresponsive(started.node)
	}
	report(outcome[R]{attempt: started, response: received, err: err})
}

func (e *Engine) stretchDelay(delay time.Duration) time.Duration {
	return time.Duration(float64(delay) * max(1, float64(e.probeLatency.GetTypical())/float64(nominalProbeLatency)))
}

// waitUntilSlow returns true when a running call should be hedged, and false when ctx ends.
func (e *Engine) waitUntilSlow(ctx context.Context, node row.NodeID, address string) bool {
	timeout := e.stretchDelay(probeTimeout)
	for deadline, pause := time.Now().Add(e.stretchDelay(hedgeDelay)), timeout; time.Now().Before(deadline); pause = min(2*pause, 4*timeout) {
		startTime := time.Now()
		probeCtx, cancel := context.WithTimeout(ctx, timeout)
		_, err := probeMethod.Call(probeCtx, e.Endpoint, address, &struct{}{})
		cancel()
		if err == nil {
			e.probeLatency.AddSample(time.Since(startTime))
		} else if ctx.Err() == nil {
			e.markUnresponsive(node)
			return true
		}
		if !schedule.Sleep(ctx, pause) {
			return false
		}
	}
	return true
}

// rankReplicas orders the nodes to ask for a source. All coordinators ask the same one first, so that only one
// replica indexes a shard or caches a part. For a shard that is a follower, which spares the sequencer. A
// dense query decodes few blocks for a page, so it gains more from saving the transfer if this node has the part.
func (x *execution) rankReplicas(pending *source) []row.NodeID {
	newest := x.Member.Current()
	var nodes []row.NodeID
	var preferred row.NodeID
	if pending.part != nil {
		if x.cursor.IsDense {
			preferred = x.Self
		}
		copyset := newest.Copysets[pending.part.Copyset]
		first := int(pending.Info.ContentHash % uint64(len(copyset.Nodes)))
		nodes = slices.Concat(copyset.Nodes[first:], copyset.Nodes[:first], copyset.Leaving)
	} else {
		nodes = pending.shard.GetNodes()
		nodes = append(nodes[1:], nodes[0])
	}
	if len(nodes) > 2 && x.isAvoided(congestedNode(nodes[0])) && !x.isAvoided(congestedNode(nodes[1])) {
		nodes[0], nodes[1] = nodes[1], nodes[0]
	}
	nodes = newest.RankReplicas(nodes, preferred)
	getRank := func(node row.NodeID) int {
		switch {
		case x.isAvoided(node):
			return 2
		case node == x.Self:
		// The nodes of a machine fail together, and each would cost a round a probe timeout. A shard keeps its order,
		// because its other replicas may have no index.
		case !newest.IsUp(node), pending.part != nil && x.isAvoided(newest.GetNode(node).FailureDomain):
			return 1
		}
		return 0
	}
	slices.SortStableFunc(nodes, func(a, b row.NodeID) int { return getRank(a) - getRank(b) })
	return nodes
}

// congestedNode is the key under which a node that refused a scan is avoided in favor of the next replica.
type congestedNode row.NodeID

// canDivert reports whether a source that a congested node has refused has a second replica to try. The last one is
// spared: for a shard it is the sequencer, which has no index.
func (e *Engine) canDivert(refused *progress) bool {
	return len(refused.untried) > 1 && !e.isAvoided(congestedNode(refused.untried[0]))
}

func (e *Engine) markUnresponsive(node row.NodeID) {
	e.unresponsive.Store(node, time.Now())
	e.unresponsive.Store(e.Member.Current().GetNode(node).FailureDomain, time.Now())
}

// isAvoided reports whether a node ID, a congestedNode or a failure domain was recorded within avoidanceTime.
func (e *Engine) isAvoided(nodeOrDomain any) bool {
	failedAt, ok := e.unresponsive.Load(nodeOrDomain)
	return ok && time.Since(failedAt.(time.Time)) < avoidanceTime
}

func getNames(sources []*source) []sourceName {
	names := make([]sourceName, len(sources))
	for index, named := range sources {
		names[index] = named.sourceName
	}
	return names
}

package query

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tovana/tollway/internal/schedule"
	"github.com/tovana/tollway/internal/segment"
	"github.com/tovana/tollway/internal/store"
)

const (
	// maxHelperCount bounds the idle cores that one request uses besides its own.
	maxHelperCount = 7
	// minPreparedStepCount is the number of steps from which prompt helpers are worth the CPU time that they cost a quiet node.
	minPreparedStepCount = 6
)

// replica answers coordinators' scans and fetches from the node's own files.
type replica struct {
	store         *store.Store
	filters       *filterCache
	indexes       *indexCache
	residentParts residentCache
}

// ServeReplica registers the handlers of scans and fetches. The returned function warms and evicts journal
// indexes, which it keeps within indexBudget bytes, until its context ends.
func ServeReplica(files *store.Store, indexBudget int64) (run func(context.Context)) {
	r := &replica{store: files, filters: newFilterCache(), indexes: newIndexCache(files, indexBudget)}
	scanMethod.Handle(files.Endpoint, r.handleScan)
	fetchMethod.Handle(files.Endpoint, r.handleFetch)
	findMethod.Handle(files.Endpoint, r.handleFind)
	countMethod.Handle(files.Endpoint, r.handleCount)
	catalogPageMethod.Handle(files.Endpoint, r.handleCatalogPage)
	lookupMethod.Handle(files.Endpoint, r.handleLookup)
	standbyMethod.Handle(files.Endpoint, r.indexes.handleStandby)
	probeMethod.Handle(files.Endpoint, func(context.Context, *struct{}) (*struct{}, error) { return &struct{}{}, nil })
	return r.indexes.run
}

// session holds the pool slot and the open files of one request.
type session struct {
	*replica
	task     *schedule.Task
	class    schedule.Class
	names    []sourceName
	handles  []*store.Handle
	failures sourceFailures
	// isParallel lets the session use idle cores.
	isParallel bool
}

func (r *replica) startSession(ctx context.Context, class schedule.Class, names []sourceName) (*session, error) {
	task, err := r.store.Pool.Start(ctx, class)
	return &session{replica: r, task: task, class: class, names: names, failures: sourceFailures{}}, err
}

func (s *session) close() {
	s.task.Finish()
	for _, handle := range s.handles {
		handle.Release()
	}
}

// open returns the source with that index, or records its failure and returns nil.
func (s *session) open(ctx context.Context, index int) (opened segment.Source) {
	name := s.names[index]
	var err error
	if name.Info == nil {
		opened, err = s.indexes.getPrefix(ctx, s.task, name.Shard, name.Length)
	} else {
		var handle *store.Handle
		if handle, err = s.store.Acquire(name.Part, *name.Info); err == nil {
			s.handles, opened = append(s.handles, handle), handle.Part
		}
	}
	s.task.Yield()
	if err != nil {
		s.failures[index] = err.Error()
		return nil
	}
	return opened
}

func (s *session) recordFailure(index int, err error) {
	s.failures[index] = err.Error()
	if name := s.names[index]; name.Info != nil {
		s.store.ReportError(name.Part, err)
	}
}

// worker is the state of one goroutine of a session.
type worker struct {
	task *schedule.Task
	// sources parallels the session's names, with nil for each that has failed.
	sources []segment.Source
	rowBuffers
}

// openAll returns the worker of the session's own task.
func (s *session) openAll(ctx context.Context) *worker {
	own := &worker{task: s.task, sources: make([]segment.Source, len(s.names))}
	for index := range s.names {
		own.sources[index] = s.open(ctx, index)
	}
	return own
}

// countIdleCores returns the number of helpers that the session can have now.
func (s *session) countIdleCores() int {
	if !s.isParallel {
		return 0
	}
	return min(s.store.Pool.CountIdleSlots(), maxHelperCount)
}

// runSteps calls step with the indexes from 0 to stepCount-1, in order, until a call returns false. own shares the
// steps with up to helperCount helpers, so calls can overlap. It returns all workers.
func (s *session) runSteps(ctx context.Context, own *worker, helperCount, stepCount int, step func(w *worker, index int) bool) []*worker {
	var startedCount atomic.Int64
	work := func(w *worker) {
		for index := int(startedCount.Add(1) - 1); index < stepCount; index = int(startedCount.Add(1) - 1) {
			if !step(w, index) {
				startedCount.Store(int64(stepCount))
			}
		}
	}
	workers := make([]*worker, 1+min(helperCount, stepCount/2))
	if workers[0] = own; len(workers) == 1 {
		work(own)
		return workers
	}
	if stepCount >= minPreparedStepCount {
		s.store.Pool.PrepareParallelWork()
	}
	slotCtx, cancel := context.WithCancel(ctx)
	var helpers sync.WaitGroup
	for index := 1; index < len(workers); index++ {
		helpers.Go(func() {
			if task, err := s.store.Pool.Start(slotCtx, s.class); err == nil {
				defer task.Finish()
				if workers[index] = s.newHelper(ctx, own, task); workers[index] != nil {
					work(workers[index])
				}
			}
		})
	}
	work(own)
	cancel()
	_ = own.task.Block(func() error { helpers.Wait(); return nil }) // A helper may need this slot to finish.
	return slices.DeleteFunc(workers, func(w *worker) bool { return w == nil })
}

// newHelper returns a worker with the sources of own, or nil if one fails to open. A journal's prefix is bound to the
// task that opened it.
func (s *session) newHelper(ctx context.Context, own *worker, task *schedule.Task) *worker {
	helper := &worker{task: task, sources: slices.Clone(own.sources)}
	for index, name := range s.names {
		if name.Info == nil && own.sources[index] != nil {
			var err error
			if helper.sources[index], err = s.indexes.getPrefix(ctx, task, name.Shard, name.Length); err != nil {
				return nil
			}
		}
	}
	return helper
}

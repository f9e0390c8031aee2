package query

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tovana/tollway/internal/bufferpool"
	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/schedule"
	"github.com/tovana/tollway/internal/segment"
	"github.com/tovana/tollway/internal/store"
)

const (
	// expectedRowBytes sizes the buffer of a fetch, which grows when less than rowHeadroom is left.
	expectedRowBytes = 1024
	rowHeadroom      = 16 << 10
	// yieldRows is the number of counted rows between two yields.
	yieldRows = 64
	// A lookup with at most maxLookupRows matches on a node gets about maxLookupBytes of their rows with the keys.
	maxLookupRows  = 64
	maxLookupBytes = 256 << 10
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
	names    []sourceName
	handles  []*store.Handle
	failures sourceFailures
}

func (r *replica) startSession(ctx context.Context, class schedule.Class, names []sourceName) (*session, error) {
	task, err := r.store.Pool.Start(ctx, class)
	return &session{replica: r, task: task, names: names, failures: sourceFailures{}}, err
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

// readAll calls read with every source that opens, and again without each source that read reports as failed.
// indexes maps the positions in sources to those in the request.
func (s *session) readAll(ctx context.Context, read func(sources []segment.Source, indexes []int) error) error {
	var sources []segment.Source
	var indexes []int
	for index := range s.names {
		if opened := s.open(ctx, index); opened != nil {
			sources, indexes = append(sources, opened), append(indexes, index)
		}
	}
	for ctx.Err() == nil {
		err := read(sources, indexes)
		failed, ok := errors.AsType[*segment.SourceError](err)
		if !ok {
			return err
		}
		s.recordFailure(indexes[failed.Index], failed.Err)
		sources, indexes = slices.Delete(sources, failed.Index, failed.Index+1), slices.Delete(indexes, failed.Index, failed.Index+1)
	}
	return ctx.Err()
}

func (r *replica) handleScan(ctx context.Context, request *scanRequest) (*scanResponse, error) {
	if request.IsRefusable && r.store.Pool.IsCongested() {
		return nil, failure.Errorf(failure.Overloaded, "node %d, which serves the query's groups, has too many scans waiting", r.store.Self.Node)
	}
	selected, deadline := &request.Selection, time.Now().Add(request.Budget)
	expression, err := r.filters.parse(selected.Filter)
	if err != nil {
		return nil, err
	}
	r.indexes.recordScan(selected.Sources, expression)
	s, err := r.startSession(ctx, selected.Class, selected.Sources)
	if err != nil {
		return nil, err
	}
	defer s.close()
	var result segment.ScanResult
	var rows [][]byte
	err = s.readAll(ctx, func(sources []segment.Source, indexes []int) (err error) {
		result, err = segment.Scan(sources, segment.ScanRequest{
			Filter: expression, Snapshot: &selected.Snapshot, Range: selected.Range, Descending: request.Descending,
			Limit: request.Limit, Yield: s.task.Yield,
			// A scan that waited past its deadline still does enough work to be worth the round.
			ShouldStop: func() bool { return s.task.HasRunLong() && time.Now().After(deadline) },
		})
		if request.IsLookup && len(result.Matches) <= maxLookupRows {
			rows = s.fetchMatches(result.Matches, sources, indexes)
		}
		for index := range result.Matches {
			result.Matches[index].Source = indexes[result.Matches[index].Source]
		}
		return err
	})
	return &scanResponse{result.Matches, result.Remaining, result.Stats, s.failures, s.task.IsStarved(), rows}, err
}

// fetchMatches returns the JSON of each of matches, or nil after an error or maxLookupBytes. A fetch reads those rows.
func (s *session) fetchMatches(matches []segment.Match, sources []segment.Source, indexes []int) [][]byte {
	rows, isFetched := make([][]byte, len(matches)), make([]bool, len(matches))
	var text []byte
	for first, match := range matches {
		if isFetched[first] || len(text) > maxLookupBytes {
			continue
		}
		var keys []row.Key
		var rowIndexes []int
		for index, other := range matches {
			if other.Source == match.Source {
				keys, rowIndexes, isFetched[index] = append(keys, other.Key), append(rowIndexes, index), true
			}
		}
		start := len(text)
		_ = segment.FetchJSON(sources[match.Source], keys, s.names[indexes[match.Source]].Group, &text, s.task.Yield, func() bool {
			rows[rowIndexes[0]], rowIndexes, start = slices.Clip(text[start:]), rowIndexes[1:], len(text)
			return len(text) <= maxLookupBytes
		})
	}
	return rows
}

func (r *replica) handleFetch(ctx context.Context, request *fetchRequest) (*fetchResponse, error) {
	s, err := r.startSession(ctx, request.Class, request.Sources)
	if err != nil {
		return nil, err
	}
	defer s.close()
	keyCount := 0
	for _, keys := range request.Keys {
		keyCount += len(keys)
	}
	response := &fetchResponse{bufferpool.Get(keyCount*expectedRowBytes + rowHeadroom)[:0], make([][]uint32, len(request.Sources)), s.failures}
	for index, name := range request.Sources {
		if len(response.Rows) > request.MaxBytes {
			break
		}
		opened := s.open(ctx, index)
		if opened == nil {
			continue
		}
		lengths, start := make([]uint32, 0, len(request.Keys[index])), len(response.Rows)
		err := segment.FetchJSON(opened, request.Keys[index], name.Group, &response.Rows, s.task.Yield, func() bool {
			lengths, start = append(lengths, uint32(len(response.Rows)-start)), len(response.Rows)
			response.Rows = bufferpool.Grow(response.Rows, rowHeadroom)
			return len(response.Rows) <= request.MaxBytes
		})
		if response.Lengths[index] = lengths; err != nil {
			s.recordFailure(index, err)
		}
	}
	return response, nil
}

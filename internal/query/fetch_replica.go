package query

import (
	"context"
	"sync/atomic"

	"github.com/tovana/tollway/internal/bufferpool"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/segment"
)

const (
	// Rows go to buffers of expectedRowBytes for each of a worker's share, up to maxBufferBytes. A buffer is full once less than
	// rowHeadroom is left.
	expectedRowBytes = 1024
	maxBufferBytes   = 512 << 10
	rowHeadroom      = 2 << 10
)

func (r *replica) handleFetch(ctx context.Context, request *fetchRequest) (*fetchResponse, error) {
	s, err := r.startSession(ctx, request.Class, request.Sources)
	if err != nil {
		return nil, err
	}
	defer s.close()
	s.isParallel = request.Options.IsParallel
	rows, steps := s.renderKeys(ctx, s.openAll(ctx), request.Keys, request.Options)
	for _, step := range steps {
		if step.err != nil {
			s.recordFailure(step.source, step.err)
		}
	}
	return &fetchResponse{rows, s.failures}, nil
}

// renderMatches returns the rows of matches. It omits those of a source that fails, so that a fetch reads them.
func (s *session) renderMatches(ctx context.Context, own *worker, matches []segment.Match, options replicaOptions) rowList {
	// offsets holds, for each source, the index of its next row among the rows of all sources.
	offsets := make([]int, len(s.names)+1)
	for _, match := range matches {
		offsets[match.Source+1]++
	}
	allKeys, keys := make(keyList, len(matches)), make([]keyList, len(s.names))
	for index := range keys {
		offsets[index+1] += offsets[index]
		keys[index] = allKeys[offsets[index]:offsets[index]]
	}
	for _, match := range matches {
		keys[match.Source] = append(keys[match.Source], match.Key)
	}
	list, _ := s.renderKeys(ctx, own, keys, options)
	ordered := make([][]byte, len(matches))
	for index, match := range matches {
		ordered[index] = list.rows[offsets[match.Source]]
		offsets[match.Source]++
	}
	list.rows = ordered
	return list
}

// renderStep writes the JSON of some keys of one source to rows, which parallels them.
type renderStep struct {
	source int
	keys   []row.Key
	rows   [][]byte
	err    error
}

// renderKeys returns the rows of keys, which parallels the sources, one source after the other.
func (s *session) renderKeys(ctx context.Context, own *worker, keys []keyList, options replicaOptions) (rowList, []renderStep) {
	keyCount := 0
	for _, sourceKeys := range keys {
		keyCount += len(sourceKeys)
	}
	list := rowList{rows: make([][]byte, keyCount), isCompressed: options.IsCompressed}
	helperCount := s.countIdleCores()
	var steps []renderStep
	rows := list.rows
	for index, rest := range keys {
		for len(rest) > 0 {
			count := len(rest)
			if own.sources[index] != nil {
				if helperCount > 0 {
					count = segment.CountBlockKeys(own.sources[index], rest)
				}
				steps = append(steps, renderStep{source: index, keys: rest[:count], rows: rows[:count]})
			}
			rest, rows = rest[count:], rows[count:]
		}
	}
	bufferSize := min(maxBufferBytes, keyCount*expectedRowBytes/(1+helperCount)+rowHeadroom)
	var byteCount atomic.Int64
	render := func(w *worker, index int) bool {
		step, rowIndex := &steps[index], 0
		text := w.reserveRow(bufferSize)
		step.err = segment.FetchPage(w.sources[step.source], step.keys, s.names[step.source].Group, &text, w.task.Yield, func() bool {
			step.rows[rowIndex], rowIndex = w.commitRow(text), rowIndex+1
			isBelowLimit := byteCount.Add(int64(len(text))) <= int64(options.MaxBytes)
			text = w.reserveRow(bufferSize)
			return isBelowLimit
		})
		return byteCount.Load() <= int64(options.MaxBytes) && ctx.Err() == nil
	}
	for _, w := range s.runSteps(ctx, own, helperCount, len(steps), render) {
		list.buffers = append(list.buffers, w.buffers...)
	}
	return list, steps
}

// rowBuffers holds rendered rows in pooled memory that never moves.
type rowBuffers struct {
	buffers [][]byte
	// free is the empty slice at the start of the last buffer's unused memory.
	free []byte
}

// reserveRow returns the empty slice to which the next row is appended.
func (b *rowBuffers) reserveRow(bufferSize int) []byte {
	if cap(b.free) < rowHeadroom {
		b.free = bufferpool.Get(bufferSize)[:0]
		b.buffers = append(b.buffers, b.free)
	}
	return b.free
}

// commitRow keeps text, the result of appending a row to the reserved slice, and a RowSeparator after it.
func (b *rowBuffers) commitRow(text []byte) []byte {
	size := len(text)
	text = append(text, RowSeparator...)
	if cap(text) == cap(b.free) {
		b.free = text[len(text):]
	} else { // The row has outgrown the buffer.
		b.buffers = append(b.buffers, text)
	}
	return text[:size]
}

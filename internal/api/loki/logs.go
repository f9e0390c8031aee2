package loki

import (
	"cmp"
	"context"

	"github.com/go-faster/jx"

	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/logql"
	"github.com/tovana/tollway/internal/query"
	"github.com/tovana/tollway/internal/row"
)

// maxExtraEntries bounds the entries past the limit that a response has because they share the last timestamp.
const maxExtraEntries = 10_000

func (s *server) writeLogs(ctx context.Context, r *request, pipeline *logql.Pipeline, start, end int64, data *jx.Encoder) error {
	selected := query.Query{Filter: pipeline.Filter, Start: start, End: end, Descending: r.isDescending()}
	limit, streams := r.getLimit(), newStreamSet(r.isCategorized())
	if r.refuseNonZero("interval"); r.err != nil {
		return r.err
	}
	// Clients page by timestamp, and would lose the rest of a timestamp that a response cuts.
	var lastTime int64
	isNeeded := func(time int64) bool { return streams.entryCount < limit || time == lastTime }
	err := s.scanEntries(ctx, &selected, limit+1, isNeeded, func(entry *logql.Entry) error {
		if !pipeline.Process(entry) {
			return nil
		}
		if lastTime = entry.Time; streams.entryCount == limit+maxExtraEntries {
			return failure.Errorf(failure.TooLarge, "more than %d entries past the limit have the time %s; use a narrower query, or the native API",
				maxExtraEntries, row.AppendTime(nil, lastTime))
		}
		return streams.addEntry(entry)
	})
	data.Obj(func(e *jx.Encoder) {
		streams.writeFlags(e)
		writeResult(e, "streams", streams.writeStreams)
	})
	return err
}

// scanEntries visits the retained rows of one snapshot, until the scan reaches a time for which isNeeded is false. It sets
// selected.Snapshot.
func (s *server) scanEntries(ctx context.Context, selected *query.Query, pageSize int, isNeeded func(time int64) bool, visit func(*logql.Entry) error) error {
	reader := logql.NewRowReader()
	page, err := s.engine.Start(ctx, *selected, min(pageSize, query.MaxLimit))
	for ; err == nil; page, err = s.engine.ContinueRetained(ctx, page.NextCursor, pageSize) {
		selected.Snapshot = page.Snapshot
		if err := visitPage(ctx, page, reader, isNeeded, visit); err != nil || page.NextCursor == "" || !isNeeded(page.Coverage.ScannedTo) {
			return err
		}
		pageSize = min(4*pageSize, query.MaxLimit)
	}
	return err
}

func isAnyTime(int64) bool { return true }

// visitPage releases the page's rows.
func visitPage(ctx context.Context, page *query.Page, reader *logql.RowReader, isNeeded func(time int64) bool, visit func(*logql.Entry) error) error {
	defer page.Release()
	for _, encoded := range page.Rows {
		entry, err := reader.ReadEntry(encoded)
		if err != nil || !isNeeded(entry.Time) {
			return err
		}
		if err := cmp.Or(visit(entry), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

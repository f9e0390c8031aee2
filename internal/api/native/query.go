package native

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/query"
	"github.com/tovana/tollway/internal/row"
)

// chunkSize is the size of a page's writes. It fits the processor's cache, unlike a copy of the whole page.
const chunkSize = 128 << 10

var chunkWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, chunkSize) }}

type queryRequest struct {
	selection
	Limit *int `json:"limit"`
}

func (r *queryRequest) getQueryAndLimit() (parsed query.Query, limit int, err error) {
	if limit = query.DefaultLimit; r.Limit != nil {
		limit = *r.Limit
	}
	if limit < 1 || limit > query.MaxLimit {
		return parsed, 0, failure.Errorf(failure.InvalidRequest, "limit is %d, expected 1 to %d", limit, query.MaxLimit)
	}
	parsed, err = r.getQuery()
	return parsed, limit, err
}

// pageTrailer holds the fields of a page that follow its rows.
type pageTrailer struct {
	NextCursor *string  `json:"next_cursor"`
	Generation uint64   `json:"generation"`
	Snapshot   string   `json:"snapshot,omitempty"`
	Incomplete bool     `json:"incomplete"`
	Gaps       []gap    `json:"gaps"`
	Coverage   coverage `json:"coverage"`
	Stats      stats    `json:"stats"`
}

type coverage struct {
	timeRange
	RetentionFloor timestamp        `json:"retention_floor"`
	Groups         []row.GroupID    `json:"groups"`
	Sources        []sourceCoverage `json:"sources"`
	IsTruncated    bool             `json:"sources_truncated,omitempty"`
}

type sourceCoverage struct {
	Group row.GroupID `json:"group"`
	Kind  string      `json:"kind"`
	ID    string      `json:"id"`
	timeRange
}

type stats struct {
	RowsScanned   int64 `json:"rows_scanned"`
	BlocksScanned int64 `json:"blocks_scanned"`
	BlocksSkipped int64 `json:"blocks_skipped"`
	BytesRead     int64 `json:"bytes_read"`
	// ScannedTo is the time up to which, in the query's order, the range is complete.
	ScannedTo  timestamp `json:"scanned_to"`
	DurationNS int64     `json:"duration_ns"`
}

func (s *Server) handleQuery(w http.ResponseWriter, r *http.Request) error {
	startedAt := time.Now()
	var request queryRequest
	if err := ReadJSON(r, &request); err != nil {
		return err
	}
	parsed, limit, err := request.getQueryAndLimit()
	if err != nil {
		return err
	}
	var page *query.Page
	if request.Cursor != nil {
		page, err = s.Engine.Continue(r.Context(), *request.Cursor, limit)
	} else {
		page, err = s.Engine.Start(r.Context(), parsed, limit)
	}
	if err != nil {
		return err
	}
	return s.writePage(w, page, time.Since(startedAt))
}

// writePage puts each row on a line of its own, so that a client can split the rows without parsing them.
func (s *Server) writePage(w http.ResponseWriter, page *query.Page, duration time.Duration) error {
	trailer, err := json.Marshal(newPageTrailer(page, duration))
	if err != nil {
		return err
	}
	const opening, separator, closing = `{"rows":[`, ",\n", "\n],"
	size := len(opening) + len(closing) + len(trailer) - min(1, len(page.Rows))
	for _, encoded := range page.Rows {
		size += len(separator) + len(encoded)
	}
	defer page.Release()
	defer s.responses.reserve(w, int64(page.GetMemorySize()+chunkSize), s.MaxResponseBytes)()
	writeHeader(w, http.StatusOK, size)
	body := chunkWriters.Get().(*bufio.Writer)
	defer chunkWriters.Put(body)
	body.Reset(w)
	defer body.Reset(nil)
	_, _ = body.WriteString(opening) // A failed write means that the client has disconnected.
	for index, encoded := range page.Rows {
		_, _ = body.WriteString(separator[max(0, 1-index):]) // The first row has no comma.
		_, _ = body.Write(encoded)
	}
	_, _ = fmt.Fprintf(body, "%s%s\n", closing, trailer[1:])
	_ = body.Flush()
	return nil
}

func newPageTrailer(page *query.Page, duration time.Duration) *pageTrailer {
	covered := page.Coverage
	trailer := &pageTrailer{
		Generation: page.Generation, Snapshot: page.Snapshot, Incomplete: len(page.Gaps) > 0, Gaps: convertGaps(page.Gaps),
		Coverage: coverage{
			timeRange{timestamp(covered.Range.Low.Time), timestamp(covered.Range.High.Time)},
			timestamp(covered.Floor), covered.Groups, make([]sourceCoverage, len(covered.Sources)), covered.IsTruncated,
		},
		Stats: stats{
			page.Stats.RowsScanned, page.Stats.BlocksScanned, page.Stats.BlocksSkipped, page.Stats.BytesRead,
			timestamp(covered.ScannedTo), int64(duration),
		},
	}
	for index, source := range covered.Sources {
		trailer.Coverage.Sources[index] = sourceCoverage{source.Group, source.Kind, source.Name, newTimeRange(source.MinTime, source.MaxTime)}
	}
	if page.NextCursor != "" {
		trailer.NextCursor = &page.NextCursor
	}
	return trailer
}

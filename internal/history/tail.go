package history

import (
	"fmt"

	"github.com/tovana/tollway/internal/workload"
)

// Tail follows one tail through its polls. It is not safe for concurrent use.
type Tail struct {
	checker *Checker
	query   workload.Query
	// Rows acknowledged before sentTick are not in the tail. Rows sent after startedTick must be in deliveredRows.
	sentTick, startedTick uint64
	deliveredRows         rowSet
}

// BeginTail must be called before the request that starts a tail without a snapshot is sent.
func (c *Checker) BeginTail(query workload.Query) *Tail {
	query.Descending = false
	return &Tail{checker: c, query: query, sentTick: c.clock.Add(1), deliveredRows: rowSet{}}
}

// BeginTail returns the checker of a tail from the snapshot of q, which must have recorded its rows to the end.
// Together they must have each row once.
func (q *Query) BeginTail() *Tail {
	tail := q.checker.BeginTail(*q.query)
	tail.sentTick, tail.startedTick, tail.deliveredRows = q.sentTick, 1, q.returnedRows
	return tail
}

// newPoll returns the checker of a first page that requires no row.
func (t *Tail) newPoll() *Query {
	return &Query{checker: t.checker, query: &t.query, tailSentTick: t.sentTick}
}

// CheckResponse checks the response to the tail's start or to a poll for at most limit rows. Unless isKept, the client
// discards the response and sends its cursor again. If the response is not a readable page, the result is nil.
func (t *Tail) CheckResponse(response *Response, limit int, isKept bool) *Page {
	poll := t.newPoll()
	if isKept {
		poll.returnedRows = t.deliveredRows
	}
	page := poll.CheckResponse(response, limit)
	if page == nil {
		return nil
	}
	if page.NextCursor == "" {
		poll.reportViolation(KindMalformedResponse, response, `a tail's "next_cursor" is null`)
		return nil
	}
	if t.startedTick == 0 && isKept {
		t.startedTick = response.Received.tick
	}
	return page
}

// FindMissingRow returns an error that names a row which the tail must deliver and has not, if there is one.
func (t *Tail) FindMissingRow() error {
	generator, now := t.checker.config.Generator, t.checker.GetInstant()
	start := max(t.query.Start, t.checker.GetRetentionFloor(now.Time))
	for row := range t.checker.iterateCandidates(&t.query, start, t.query.End) {
		record := row.record
		id := generator.GetRowID(record.request.Number, row.index)
		if record.sentTick.Load() < t.startedTick || t.deliveredRows.containsRow(id) ||
			row.traits.Time < start || !generator.MatchesRow(&t.query, &record.request, row.index, row.traits) {
			continue
		}
		if isAcknowledged := record.acknowledgedTick.Load() != 0; isAcknowledged || record.wasSeenBefore(row.index, now.tick) {
			return fmt.Errorf("row %v (time %s, keyed %t, acknowledged %t) was not delivered", id, formatTime(row.traits.Time), record.isKeyed, isAcknowledged)
		}
	}
	return nil
}

// CheckEnd reports the result of FindMissingRow. Call it when the tail, last polled at address, has had time to
// deliver every row.
func (t *Tail) CheckEnd(address string) {
	if err := t.FindMissingRow(); err != nil {
		t.newPoll().reportViolation(KindMissingRow, &Response{Address: address, Received: t.checker.GetInstant()}, err.Error())
	}
}

package history

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/valyala/fastjson"

	"github.com/tovana/tollway/internal/workload"
)

// pageStorage is the reusable memory for checking one page.
type pageStorage struct {
	parser   fastjson.Parser
	comparer rowComparer
	keys     []rowKey
	// rowIDs holds the rows of this run in the page, and the tied rows of earlier pages.
	rowIDs []workload.RowID
}

var pageStoragePool = sync.Pool{New: func() any { return new(pageStorage) }}

// pageCheck is the state of checking one page.
type pageCheck struct {
	*Query
	*pageStorage
	response      *Response
	reportedKinds []Kind

	ownRowCount, requiredRowCount int64
}

func (q *Query) checkPage(response *Response, limit int) *Page {
	storage, _ := pageStoragePool.Get().(*pageStorage)
	defer pageStoragePool.Put(storage)
	check := pageCheck{Query: q, pageStorage: storage, response: response}
	document, page, err := check.parsePage(limit)
	if err != nil {
		check.reportOnce(KindMalformedResponse, "%v", err)
		return nil
	}
	check.checkEnvelope(document, page)
	check.checkRows(document.GetArray("rows"))
	check.checkCompleteness(page.NextCursor == "")
	q.pageCount++
	q.checker.addPageCounts(check.ownRowCount, check.requiredRowCount, int64(page.RowCount)-check.ownRowCount)
	return page
}

// reportOnce reports the first violation of each kind in the page.
func (c *pageCheck) reportOnce(kind Kind, format string, arguments ...any) {
	if !slices.Contains(c.reportedKinds, kind) {
		c.reportedKinds = append(c.reportedKinds, kind)
		c.reportViolation(kind, c.response, fmt.Sprintf(format, arguments...))
	}
}

// parsePage verifies the form of the response and fills c.keys. It does not change the query's state.
func (c *pageCheck) parsePage(limit int) (*fastjson.Value, *Page, error) {
	if err := fastjson.ValidateBytes(c.response.Body); err != nil { // The parser alone accepts some invalid JSON.
		return nil, nil, err
	}
	document, err := c.parser.ParseBytes(c.response.Body)
	if err != nil {
		return nil, nil, err
	}
	if _, err := parseUnsigned(document, "generation"); err != nil {
		return nil, nil, err
	}
	rows := document.GetArray("rows")
	page := &Page{
		RowCount: len(rows), NextCursor: string(document.GetStringBytes("next_cursor")),
		IsIncomplete: document.GetBool("incomplete"), keyHashes: make([]uint64, len(rows)),
	}
	switch {
	case !hasType(document.Get("rows"), fastjson.TypeArray):
		return nil, nil, errors.New(`"rows" is not an array`)
	case page.NextCursor == "" && !hasType(document.Get("next_cursor"), fastjson.TypeNull):
		return nil, nil, errors.New(`"next_cursor" is neither null nor a non-empty string`)
	case len(rows) > limit:
		return nil, nil, fmt.Errorf("the page has %d rows, but its limit is %d", len(rows), limit)
	}
	c.keys = c.keys[:0]
	for position, row := range rows {
		key, err := parseKey(row)
		if err != nil {
			return nil, nil, fmt.Errorf("row %d: %w", position, err)
		}
		c.keys, page.keyHashes[position] = append(c.keys, key), key.getHash()
	}
	return document, page, nil
}

func hasType(value *fastjson.Value, expected fastjson.Type) bool {
	return value != nil && value.Type() == expected
}

func (c *pageCheck) checkEnvelope(document *fastjson.Value, page *Page) {
	generation := document.GetUint64("generation")
	if c.pageCount == 0 {
		received := c.response.Received
		c.firstPageTick, c.generation, c.retentionFloor = received.tick, generation, c.checker.GetRetentionFloor(received.Time)
	}
	if generation != c.generation {
		c.reportOnce(KindChangedGeneration, "the page has generation %d", generation)
	}
	for _, value := range document.GetArray("gaps") {
		if reported := parseGap(value); !slices.Contains(c.gaps, reported) {
			c.gaps = append(slices.Clip(c.gaps), reported)
		}
	}
	switch {
	case page.IsIncomplete && !c.allowIncomplete:
		c.reportOnce(KindUnjustifiedIncomplete, "the page is incomplete without allow_incomplete")
	case page.IsIncomplete && len(c.gaps) == 0:
		c.reportOnce(KindUnjustifiedIncomplete, "the page is incomplete, but no gap is named")
	case !page.IsIncomplete && len(c.gaps) > 0:
		c.reportOnce(KindUnjustifiedIncomplete, "the query has gaps, but the page is not flagged as incomplete")
	}
}

func (c *pageCheck) checkRows(rows []*fastjson.Value) {
	c.rowIDs = append(c.rowIDs[:0], c.tiedRows...)
	firstTiedPosition := 0
	for position, row := range rows {
		key := c.keys[position]
		if key.time != c.lastKey.time {
			firstTiedPosition = len(c.rowIDs)
		}
		c.checkKey(key)
		id := workload.RowID(row.GetInt64("attributes", workload.IDAttribute))
		if c.checker.config.Generator.IsOwnRow(id) && row.Exists("attributes", workload.IDAttribute) {
			c.rowIDs = append(c.rowIDs, id)
			c.checkOwnRow(row, key, id)
		}
	}
	c.tiedRows = slices.Clone(c.rowIDs[firstTiedPosition:])
	slices.Sort(c.rowIDs)
	for position := 1; position < len(c.rowIDs); position++ {
		if c.rowIDs[position] == c.rowIDs[position-1] {
			c.reportOnce(KindRepeatedRow, "row %v is returned twice", c.rowIDs[position])
		}
	}
}

func (c *pageCheck) checkKey(key rowKey) {
	switch comparison := key.compare(c.lastKey); {
	case !c.hasLastKey:
	case comparison == 0:
		c.reportOnce(KindRepeatedRow, "key %v is returned twice", key)
	case (comparison < 0) != c.query.Descending:
		c.reportOnce(KindWrongOrder, "key %v follows key %v", key, c.lastKey)
	}
	if key.time < c.query.Start || key.time >= c.query.End {
		c.reportOnce(KindOutsideQuery, "key %v is outside the range", key)
	}
	c.lastKey, c.hasLastKey = key, true
}

func (c *pageCheck) checkOwnRow(row *fastjson.Value, key rowKey, id workload.RowID) {
	c.ownRowCount++
	generator, record, index := c.checker.config.Generator, c.checker.getAppend(id.GetRequestNumber()), id.GetIndex()
	if record == nil || index >= record.request.RowCount {
		c.reportOnce(KindAlteredRow, "row %v with key %v was never sent", id, key)
		return
	}
	if !isBefore(record.sentTick.Load(), c.firstPageTick) {
		c.reportOnce(KindOutsideSnapshot, "row %v with key %v was sent after the first page returned", id, key)
	}
	if err := c.comparer.compareRow(generator, &record.request, index, row, key); err != nil {
		c.reportOnce(KindAlteredRow, "row %v with key %v: %v", id, key, err)
	}
	if record.isKeyed && key.node != 0 {
		c.reportOnce(KindAlteredRow, "row %v has an Idempotency-Key, but its key %v does not have node 0", id, key)
	}
	if !generator.MatchesRow(c.query, &record.request, index, c.comparer.row.Traits) {
		c.reportOnce(KindOutsideQuery, "row %v does not match: %.600v", id, row)
	}
	if !record.markSeen(index, c.comparer.getFingerprint(row, key), c.response.Received.tick) {
		c.reportOnce(KindUnstableRow, "row %v had another key or other further fields in an earlier response: %.1200v", id, row)
	}
}

// checkCompleteness checks the time range that the page has finished. The time of the last row is not
// finished, because the next page may continue with rows that share it.
func (c *pageCheck) checkCompleteness(isLastPage bool) {
	start, end := c.unreadStart, c.unreadEnd
	switch {
	case isLastPage:
	case len(c.keys) == 0:
		return
	case c.query.Descending:
		start = min(max(start, c.lastKey.time+1), end)
		c.unreadEnd = start
	default:
		end = max(min(end, c.lastKey.time), start)
		c.unreadStart = end
	}
	start = max(start, c.retentionFloor)
	for row := range c.checker.iterateCandidates(c.query, start, end) {
		if row.traits.Time >= start && row.traits.Time < end && !c.checkPresence(row, isLastPage) {
			return // A page that wrongly skips a long range must not cost a scan of that range.
		}
	}
}

// checkPresence reports false if the page should have had row and does not.
func (c *pageCheck) checkPresence(row candidate, isLastPage bool) bool {
	generator, request := c.checker.config.Generator, &row.record.request
	if !generator.MatchesRow(c.query, request, row.index, row.traits) {
		return true
	}
	kind, event := KindMissingRow, "acknowledged"
	if !isBefore(row.record.acknowledgedTick.Load(), c.sentTick) {
		if !row.record.wasSeenBefore(row.index, c.sentTick) {
			return true
		}
		kind, event = KindVanishedRow, "returned by another query"
	}
	c.requiredRowCount++
	id := generator.GetRowID(request.Number, row.index)
	if _, isPresent := slices.BinarySearch(c.rowIDs, id); isPresent {
		return true
	}
	group := generator.GetGroup(int(request.GetSection(row.index).Service))
	if slices.ContainsFunc(c.gaps, func(g gap) bool { return g.containsRow(group, row.traits.Time) }) {
		return true
	}
	c.reportOnce(kind, "row %v (group %d, time %s, keyed %t) was %s before the query was sent, but is absent; the page has %d rows, last page %t",
		id, group, formatTime(row.traits.Time), row.record.isKeyed, event, len(c.keys), isLastPage)
	return false
}

// gap is a closed time range of a group that an incomplete page could not read.
type gap struct {
	group      int
	start, end int64
}

func parseGap(value *fastjson.Value) gap {
	parseBound := func(name string, unbounded int64) int64 {
		var bound time.Time
		if bound.UnmarshalText(value.GetStringBytes(name)) != nil || !bound.Equal(time.Unix(0, bound.UnixNano())) {
			return unbounded
		}
		return bound.UnixNano()
	}
	return gap{value.GetInt("group"), parseBound("start", workload.NoStart), parseBound("end", workload.NoEnd)}
}

func (g gap) containsRow(group int, rowTime int64) bool {
	return g.group == group && g.start <= rowTime && rowTime <= g.end
}

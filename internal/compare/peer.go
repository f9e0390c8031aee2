package compare

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tovana/tollway/internal/workload"
)

const (
	peerQueryPath = "/select/logsql/query"
	// peerTimeLayout always has nine digits, because LogsQL takes a bound's precision from its spelling.
	peerTimeLayout = "2006-01-02T15:04:05.000000000Z"
	// dropStreamPipe spares the peer two derived fields that Tollway's rows have no equivalent of.
	dropStreamPipe = " | delete _stream, _stream_id"
)

var formHeader = http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}

// peer is the store for a single VictoriaLogs server.
type peer struct {
	server
	options    *Options
	lastScrape time.Time
}

func newPeer(options *Options, httpClient *http.Client) *peer {
	return &peer{server: newServer(httpClient, options.PeerAddress), options: options}
}

func (*peer) getName() string { return "peer" }

// readFreshMetrics waits until the peer's cached /metrics response has expired.
func (p *peer) readFreshMetrics(ctx context.Context) (map[string]float64, error) {
	time.Sleep(time.Until(p.lastScrape.Add(p.options.ScrapeInterval)))
	defer func() { p.lastScrape = time.Now() }()
	return p.readMetrics(ctx)
}

func (p *peer) checkEmpty(ctx context.Context) error {
	metrics, err := p.readFreshMetrics(ctx)
	if err == nil && metrics["vl_storage_rows"]+metrics["vl_pending_rows"] > 0 {
		return errNotEmpty
	}
	return err
}

func (p *peer) appendBatch(ctx context.Context, _ int, body []byte) error {
	header := http.Header{"Content-Type": {workload.EncodingProtobuf.GetContentType()}}
	if p.options.PeerStreamFields != "" {
		header.Set("VL-Stream-Fields", p.options.PeerStreamFields)
	}
	_, err := p.readResponse(ctx, "/insert/opentelemetry/v1/logs", header, body)
	return err
}

func (p *peer) isSettled(ctx context.Context, rowCount int) (bool, error) {
	if _, err := p.readResponse(ctx, "/internal/force_flush", nil, []byte{}); err != nil {
		return false, err
	}
	metrics, err := p.readFreshMetrics(ctx)
	// A forced flush only makes rows searchable; in-memory parts reach the disk seconds later.
	diskRowCount := metrics["vl_storage_rows"] - metrics[`vl_storage_rows{type="storage/inmemory"}`]
	return diskRowCount >= float64(rowCount) && metrics["vl_active_merges"] == 0, err
}

func (p *peer) readUsage(ctx context.Context) (usage, error) {
	metrics, err := p.readFreshMetrics(ctx)
	return usage{cpuSeconds: metrics[cpuMetric], storedBytes: metrics["vl_data_size_bytes"]}, err
}

// describeQuery returns the LogsQL filter of q.
func (*peer) describeQuery(q query) string {
	var terms []string
	if !q.start.IsZero() {
		terms = append(terms, fmt.Sprintf("_time:[%s, %s)", q.start.UTC().Format(peerTimeLayout), q.end.UTC().Format(peerTimeLayout)))
	}
	if q.service != "" {
		terms = append(terms, fmt.Sprintf("{service.name=%q}", q.service))
	}
	switch {
	case q.word != "":
		terms = append(terms, q.word)
	case q.substring != "":
		terms = append(terms, fmt.Sprintf("*%q*", q.substring))
	case q.regex != "":
		terms = append(terms, fmt.Sprintf("~%q", q.regex))
	case q.traceID != "":
		terms = append(terms, "trace_id:="+q.traceID)
	}
	return strings.Join(terms, " ")
}

func (p *peer) encodeQuery(q query, pipes string) []byte {
	return []byte(url.Values{"query": {p.describeQuery(q) + pipes}}.Encode())
}

// readSortedRows returns the first limit rows of q, and the time until the last byte.
func (p *peer) readSortedRows(ctx context.Context, q query, limit int) (keys []rowKey, elapsed time.Duration, err error) {
	pipes := fmt.Sprintf(" | sort by (_time) limit %d", limit)
	switch {
	case q.traceID != "": // A trace fits in one page, so the client can sort it.
		pipes = ""
	case q.isDescending:
		pipes = fmt.Sprintf(" | sort by (_time desc) limit %d", limit)
	}
	start := time.Now()
	body, err := p.readResponse(ctx, peerQueryPath, formHeader, p.encodeQuery(q, dropStreamPipe+pipes))
	elapsed = time.Since(start)
	if err != nil {
		return nil, 0, err
	}
	for line := range bytes.Lines(body) {
		key, err := parseRowKey(line, "_time")
		if err != nil {
			return nil, 0, err
		}
		keys = append(keys, key)
	}
	if q.traceID != "" {
		slices.SortFunc(keys, func(a, b rowKey) int { return cmp.Compare(a.time, b.time) })
	}
	return keys, elapsed, nil
}

// timeCursor pages through the peer by narrowing the time range. The bound includes the time of the last row, so
// that no tie is lost.
type timeCursor struct {
	peer      *peer
	remaining query
	// boundaryKeys are the rows at the bound that earlier pages returned.
	boundaryKeys []rowKey
	// window, unless 0, is the predicted time span of the next page, with a margin.
	window time.Duration
}

func (p *peer) newPager(q query) pager { return (&timeCursor{peer: p, remaining: q}).readPage }

func (c *timeCursor) readPage(ctx context.Context) (keys []rowKey, total time.Duration, err error) {
	for ; ; c.window *= 2 {
		q := c.remaining
		isBounded := c.window > 0 && c.window < q.end.Sub(q.start)
		if isBounded && q.isDescending {
			q.start = q.end.Add(-c.window)
		} else if isBounded {
			q.end = q.start.Add(c.window)
		}
		keys, elapsed, err := c.peer.readSortedRows(ctx, q, pageLimit+len(c.boundaryKeys))
		if err != nil {
			return nil, 0, err
		}
		total += elapsed
		keys = slices.DeleteFunc(keys, func(key rowKey) bool { return slices.Contains(c.boundaryKeys, key) })
		if len(keys) >= pageLimit {
			c.advanceBound(keys[:pageLimit])
			return keys[:pageLimit], total, nil
		}
		if !isBounded {
			return keys, total, nil
		}
	}
}

func (c *timeCursor) advanceBound(page []rowKey) {
	lastTime, previous := page[len(page)-1].time, c.remaining
	c.boundaryKeys = slices.DeleteFunc(append(c.boundaryKeys, page...), func(key rowKey) bool { return key.time != lastTime })
	if c.remaining.isDescending {
		c.remaining.end = time.Unix(0, lastTime+1)
	} else {
		c.remaining.start = time.Unix(0, lastTime)
	}
	if c.remaining.isWindowed { // A moving average of twice the range that a page consumes.
		consumed := previous.end.Sub(previous.start) - c.remaining.end.Sub(c.remaining.start)
		c.window = (3*cmp.Or(c.window, 2*consumed) + 2*consumed) / 4
	}
}

func (p *peer) countRows(ctx context.Context, q query) (int64, error) {
	body, err := p.readResponse(ctx, peerQueryPath, formHeader, p.encodeQuery(q, " | stats count() total"))
	if err != nil {
		return 0, err
	}
	total, err := strconv.ParseInt(string(findValue(body, "total")), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("count response %.200q has no total", body)
	}
	return total, nil
}

func (p *peer) exportRows(ctx context.Context, q query, visit func(rowKey)) error {
	body, err := p.openResponse(ctx, peerQueryPath, formHeader, p.encodeQuery(q, dropStreamPipe))
	if err != nil {
		return err
	}
	defer body.Close()
	lines := bufio.NewScanner(body)
	lines.Buffer(make([]byte, 1<<20), 1<<20)
	for lines.Scan() {
		key, err := parseRowKey(lines.Bytes(), "_time")
		if err != nil {
			return err
		}
		visit(key)
	}
	return lines.Err()
}

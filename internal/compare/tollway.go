package compare

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tovana/tollway/client"
	"github.com/tovana/tollway/internal/workload"
)

const replicaCount = 3

// tollway is the store for a Tollway cluster. Appends go to all nodes, and queries to the first.
type tollway struct {
	client *client.Client
	nodes  []server
}

func newTollway(options *Options, httpClient *http.Client) (*tollway, error) {
	c, err := client.New(options.Addresses, client.WithHTTPClient(httpClient), client.WithMaxAttempts(1), client.WithAttemptTimeout(options.Timeout))
	if err != nil {
		return nil, err
	}
	t := &tollway{client: c}
	for _, address := range options.Addresses {
		t.nodes = append(t.nodes, newServer(httpClient, address))
	}
	return t, nil
}

func (*tollway) getName() string { return "tollway" }

func (t *tollway) checkEmpty(ctx context.Context) error {
	catalog, err := t.client.GetRecentCatalog(ctx, 1)
	if err != nil {
		return err
	}
	if len(catalog.Nodes) != len(t.nodes) {
		return fmt.Errorf("--addresses lists %d nodes; expected all %d, whose CPU time is summed", len(t.nodes), len(catalog.Nodes))
	}
	for _, err := range t.client.Rows(ctx, client.Query{MaxRows: 1}) {
		if err != nil {
			return err
		}
		return errNotEmpty
	}
	return nil
}

func (t *tollway) appendBatch(ctx context.Context, connection int, body []byte) error {
	const encoding = workload.EncodingProtobuf
	header := http.Header{"Content-Type": {encoding.GetContentType()}}
	_, err := t.nodes[connection%len(t.nodes)].readResponse(ctx, encoding.GetPath(workload.SignalLog), header, body)
	return err
}

func (t *tollway) isSettled(ctx context.Context, rowCount int) (bool, error) {
	catalog, err := t.client.GetCatalog(ctx)
	if err != nil {
		return false, err
	}
	var publishedCount uint64
	for _, source := range catalog.Sources {
		if source.Serving && source.Kind == client.KindSegment {
			publishedCount += source.RowCount
		}
	}
	return publishedCount >= uint64(rowCount), nil
}

func (t *tollway) readUsage(ctx context.Context) (total usage, err error) {
	for _, node := range t.nodes {
		metrics, err := node.readMetrics(ctx)
		if err != nil {
			return usage{}, err
		}
		total.cpuSeconds += metrics[cpuMetric]
		total.storedBytes += metrics["tollway_segment_bytes"] / float64(min(replicaCount, len(t.nodes)))
	}
	return total, nil
}

func (*tollway) describeQuery(q query) string { return translateQuery(q).Query }

func translateQuery(q query) client.Query {
	result := client.Query{Start: q.start, End: q.end}
	if q.isDescending {
		result.Order = client.Descending
	}
	var terms []string
	if q.service != "" {
		terms, result.Groups = append(terms, "service.name="+strconv.Quote(q.service)), []int{largestService}
	}
	switch {
	case q.word != "":
		terms = append(terms, q.word)
	case q.substring != "":
		terms = append(terms, strconv.Quote(q.substring))
	case q.regex != "":
		terms = append(terms, "body=~"+strconv.Quote(q.regex))
	case q.traceID != "":
		terms = append(terms, "trace_id="+q.traceID)
	}
	result.Query = strings.Join(terms, " ")
	return result
}

func (t *tollway) newPager(q query) pager {
	var page *client.Page
	return func(ctx context.Context) (keys []rowKey, elapsed time.Duration, err error) {
		for len(keys) < pageLimit && (page == nil || page.NextCursor != "") { // A short page does not end the wait.
			start := time.Now()
			if page == nil {
				first := translateQuery(q)
				first.Limit = pageLimit
				page, err = t.client.Query(ctx, first)
			} else {
				page, err = t.client.Continue(ctx, page.NextCursor, pageLimit-len(keys))
			}
			elapsed += time.Since(start)
			if err != nil {
				return nil, 0, err
			}
			for _, line := range page.Lines {
				key, err := parseRowKey(line, "time")
				if err != nil {
					return nil, 0, err
				}
				keys = append(keys, key)
			}
		}
		return keys, elapsed, nil
	}
}

func (t *tollway) countRows(ctx context.Context, q query) (int64, error) {
	count, err := t.client.Count(ctx, translateQuery(q), client.Breakdown{})
	if err != nil {
		return 0, err
	}
	return count.Total, nil
}

func (t *tollway) exportRows(ctx context.Context, q query, visit func(rowKey)) error {
	export := translateQuery(q)
	export.Limit = client.MaxLimit
	previousTime := int64(math.MinInt64)
	for page, err := range t.client.Pages(ctx, export) {
		if err != nil {
			return err
		}
		for _, line := range page.Lines {
			key, err := parseRowKey(line, "time")
			if err == nil {
				err = checkOrder(previousTime, key.time, false)
			}
			if err != nil {
				return err
			}
			previousTime = key.time
			visit(key)
		}
	}
	return nil
}

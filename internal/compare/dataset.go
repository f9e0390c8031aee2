package compare

import (
	"encoding/hex"
	"math/rand/v2"
	"time"

	"github.com/tovana/tollway/internal/workload"
)

const (
	// minRowCount ensures that some row has a trace ID.
	minRowCount    = 1000
	dataSpan       = time.Hour
	pageSpan       = 15 * time.Minute
	largestService = 0
)

// The messages have these words in lower case only, so the peer's case-sensitive word filter, which is its fastest,
// matches the same rows as Tollway's.
var words = []string{
	"declined", "retrying", "published", "renewed", "committed", "exception", "heartbeat", "duplicate", "acquired", "evaluated",
	"charged", "garbage", "matched", "statement", "deprecated", "upstream", "signed", "completed", "consumer", "interface",
}

// No substring holds a whole word, so an index of words cannot answer it.
var substrings = []string{"ksum mismat", "as declin", "OMKill", "ique constr", "etrying cal", "bage collec", "ndled excep", "eartbea"}

// No regular expression has a literal prefix.
var regexes = []string{
	`[0-9]+ of [0-9]+ [a-z]+ un[a-z]+$`, `[a-z]+ing [0-9]{4,} byt`, `[0-9]{2}\.(99|95) [A-Z]{3}`, `[0-9a-f]{16} [a-z]+ decl`,
	`[a-z]+[.:][0-9]{3}\)`, `[a-z]+pt [0-9]{2}, `, `[0-9]{5} [KM]iB`, `[a-z]+s_[a-z]{4}, `,
}

// query selects rows in [start, end), or at any time if both are zero. Empty fields restrict nothing.
type query struct {
	start, end                      time.Time
	service                         string
	word, substring, regex, traceID string
	isDescending                    bool
	// isWindowed makes the peer's client bound each continuation by a predicted time window.
	isWindowed bool
}

// dataset is the rows of a run, spread evenly over the dataSpan before end, and the source of query parameters.
type dataset struct {
	generator              *workload.Generator
	random                 *rand.Rand
	requestCount, rowCount int
	end                    time.Time
}

func newDataset(options *Options, end time.Time) *dataset {
	batchRows := options.BatchRows
	requestCount := (options.RowCount + batchRows - 1) / batchRows
	return &dataset{
		generator:    workload.New(workload.Config{Seed: options.Seed, Mix: workload.MixLogs, MinRequestRows: batchRows, MaxRequestRows: batchRows}),
		random:       rand.New(rand.NewPCG(options.Seed, 0)),
		requestCount: requestCount,
		rowCount:     requestCount * batchRows,
		end:          end,
	}
}

func (d *dataset) getRequest(number int) workload.Request {
	age := dataSpan / time.Duration(d.requestCount) * time.Duration(d.requestCount-1-number)
	return d.generator.GetRequest(uint32(number), d.end.Add(-age))
}

func (d *dataset) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(d.random.Int64N(int64(limit)))
}

// drawServiceQuery selects the largest service in a random range of pageSpan.
func (d *dataset) drawServiceQuery(isDescending bool) query {
	var resource workload.AttributeList
	d.generator.FillResource(&resource, workload.Section{Service: largestService})
	end := d.end.Add(-d.drawDuration(dataSpan - pageSpan))
	return query{start: end.Add(-pageSpan), end: end, service: string(resource.Attributes[0].Text), isDescending: isDescending}
}

// drawFullQuery selects every row, with bounds that no earlier query had.
func (d *dataset) drawFullQuery() query {
	margin := time.Second + d.drawDuration(time.Second)
	return query{start: d.end.Add(-dataSpan - margin), end: d.end.Add(margin)}
}

// drawTraceQuery selects the trace of a random row.
func (d *dataset) drawTraceQuery() query {
	var row workload.Row
	for !row.HasTrace {
		request := d.getRequest(d.random.IntN(d.requestCount))
		d.generator.FillRow(&row, &request, d.random.IntN(request.RowCount))
	}
	return query{traceID: hex.EncodeToString(row.TraceID[:])}
}

// summarizeRows returns the answer that an export of all rows must give.
func (d *dataset) summarizeRows() (expected answer) {
	for number := range d.requestCount {
		request := d.getRequest(number)
		for index := range request.RowCount {
			expected.addRow(rowKey{request.GetRegularTime(index), d.generator.GetRowID(request.Number, index)})
		}
	}
	return expected
}

package compare

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	collectorlogs "go.opentelemetry.io/proto/otlp/collector/logs/v1"
	"google.golang.org/protobuf/proto"

	"github.com/tovana/tollway/internal/workload"
)

type fakeRow struct {
	Time    time.Time `json:"_time"`
	ID      int64     `json:"bench.id,string"`
	Message string    `json:"_msg"`
	Service string    `json:"service.name"`
	TraceID string    `json:"trace_id"`
}

// fakePeer implements the part of VictoriaLogs that the package uses.
type fakePeer struct {
	mutex sync.Mutex
	rows  []fakeRow
	// dropsRows makes each answer lack its first row.
	dropsRows bool
}

func (p *fakePeer) startServer(t *testing.T) (address string) {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /insert/opentelemetry/v1/logs", p.handleInsert)
	mux.HandleFunc("POST /select/logsql/query", p.handleQuery)
	mux.HandleFunc("POST /internal/force_flush", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "process_cpu_seconds_total %d\nvl_storage_rows{type=\"storage/small\"} %d\nvl_data_size_bytes{type=\"storage\"} %d\n",
			len(p.rows)/1000, len(p.rows), 50*len(p.rows))
	})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		mux.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func (p *fakePeer) handleInsert(w http.ResponseWriter, r *http.Request) {
	var request collectorlogs.ExportLogsServiceRequest
	if body, err := io.ReadAll(r.Body); err != nil || proto.Unmarshal(body, &request) != nil {
		http.Error(w, "invalid body", http.StatusBadRequest)
		return
	}
	logs := request.GetResourceLogs()[0]
	for _, record := range logs.GetScopeLogs()[0].GetLogRecords() {
		p.rows = append(p.rows, fakeRow{
			Time:    time.Unix(0, int64(record.GetTimeUnixNano())),
			ID:      record.GetAttributes()[0].GetValue().GetIntValue(),
			Message: record.GetBody().GetStringValue(),
			Service: logs.GetResource().GetAttributes()[0].GetValue().GetStringValue(),
			TraceID: hex.EncodeToString(record.GetTraceId()),
		})
	}
}

var logsQLPattern = regexp.MustCompile(`^(?:_time:\[(\S+), (\S+)\))?(?: \{service.name="(\w+)"\})?` +
	`(?: (\w+)| \*"(.+)"\*| ~(".+")|trace_id:=(\w+))?` +
	` \| (?:(stats count\(\) total)|delete _stream, _stream_id(?: \| sort by \(_time( desc)?\) limit (\d+))?)$`)

func (p *fakePeer) handleQuery(w http.ResponseWriter, r *http.Request) {
	match := logsQLPattern.FindStringSubmatch(r.FormValue("query"))
	if match == nil {
		http.Error(w, "unsupported query", http.StatusBadRequest)
		return
	}
	start, _ := time.Parse(time.RFC3339Nano, match[1])
	end, _ := time.Parse(time.RFC3339Nano, match[2])
	service, word, substring, traceID, isCount, isDescending := match[3], match[4], match[5], match[7], match[8] != "", match[9] != ""
	regex, _ := strconv.Unquote(match[6])
	if word != "" {
		regex = `\b` + word + `\b`
	}
	messagePattern := regexp.MustCompile(cmp.Or(regex, regexp.QuoteMeta(substring)))
	var rows []fakeRow
	for _, row := range p.rows {
		if (end.IsZero() || !row.Time.Before(start) && row.Time.Before(end)) && cmp.Or(service, row.Service) == row.Service &&
			cmp.Or(traceID, row.TraceID) == row.TraceID && messagePattern.MatchString(row.Message) {
			rows = append(rows, row)
		}
	}
	if p.dropsRows && len(rows) > 0 {
		rows = rows[1:]
	}
	if isCount {
		fmt.Fprintf(w, `{"total":"%d"}`+"\n", len(rows))
		return
	}
	if limit, err := strconv.Atoi(match[10]); err == nil {
		slices.SortFunc(rows, func(a, b fakeRow) int { return a.Time.Compare(b.Time) })
		if isDescending {
			slices.Reverse(rows)
		}
		rows = rows[:min(limit, len(rows))]
	}
	encoder := json.NewEncoder(w)
	for _, row := range rows {
		_ = encoder.Encode(row) // The client reports a truncated response.
	}
}

func TestTimeCursorReturnsEachTiedRowOnce(t *testing.T) {
	var fake fakePeer
	var expected answer
	start := time.Unix(1_800_000_000, 0)
	for id := range int64(4500) {
		seconds := id / 300
		if id >= 3000 { // A tie longer than a page, after a gap longer than the window.
			seconds = 500
		}
		row := fakeRow{Time: start.Add(time.Duration(seconds) * time.Second), ID: id}
		fake.rows = append(fake.rows, row)
		expected.addRow(rowKey{row.Time.UnixNano(), workload.RowID(id)})
	}
	p := newPeer(&Options{PeerAddress: fake.startServer(t)}, http.DefaultClient)
	for variant := range 4 {
		q := query{start: start, end: start.Add(time.Hour), isDescending: variant&1 != 0, isWindowed: variant&2 != 0}
		_, actual, err := (&runner{options: &Options{PageCount: 10}}).measureNextPages(t.Context(), p, q)
		if err != nil || actual != expected {
			t.Errorf("query %+v: got %v, %v; expected %v", q, actual, err, expected)
		}
	}
}

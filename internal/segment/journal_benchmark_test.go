package segment

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/workload"
)

type emptyRequestLog struct{}

func (emptyRequestLog) GetRequestCount() uint32             { return 0 }
func (emptyRequestLog) GetRequest(uint32) *workload.Request { return nil }

// operationTimer holds the durations of operations by name.
type operationTimer map[string][]time.Duration

func (t operationTimer) addDuration(startTime time.Time, names ...string) {
	duration := time.Since(startTime)
	for _, name := range names {
		t[name] = append(t[name], duration)
	}
}

func (t operationTimer) reportMeans(b *testing.B) {
	for name, durations := range t {
		var total time.Duration
		for _, duration := range durations {
			total += duration
		}
		b.ReportMetric(total.Seconds()*1e6/float64(len(durations)), "µs/"+name)
	}
}

func classifyQuery(query *workload.Query) string {
	switch {
	case query.Trace != nil:
		return "lookup"
	case query.Filter.Marker != workload.MarkerNone:
		return "sparse"
	case query.Descending:
		return "dense"
	}
	return "ascending"
}

// pendingPage is a page of a query that has MaxPageCount pages left.
type pendingPage struct {
	workload.Query
	request ScanRequest
}

// BenchmarkHotGroupShard serves one of the 15 shards of a group that gets all reference queries: two new ones per batch,
// and their continuations. Each page scans for twice the shard's share of its rows, and fetches that share.
func BenchmarkHotGroupShard(b *testing.B) {
	batches, rowCount := generateWorkload(b, workload.MixReference, 2*benchmarkRowCount)
	for _, uniqueShare := range []float64{0, 1} {
		b.Run(fmt.Sprint("unique=", uniqueShare), func(b *testing.B) {
			for b.Loop() {
				serveHotGroupShard(b, workload.New(workload.Config{Seed: 1, GroupCount: 1, UniqueFilterShare: uniqueShare}), batches, rowCount)
			}
		})
	}
}

func serveHotGroupShard(b *testing.B, generator *workload.Generator, batches []testBatch, rowCount int) {
	const queriesPerBatch, batchesPerWarming, rowsPerPage = 2, 50, 67
	batchInterval := time.Duration(rowCount) * time.Second / benchmarkRowsPerSecond / time.Duration(len(batches))
	fields := AppendFilterFields(nil, parseQuery(b, "service.name=a severity=a signal=a body:a a trace_id=00"))
	index, read, timer := NewJournalIndex(1, NewCache(1<<30)), newShardReader(batches), operationTimer{}
	pagesByLength := map[uint32][]pendingPage{}
	var warmingDuration time.Duration
	var keys []row.Key
	text, buffer := make([]byte, 0, 1<<20), make([]Match, 2*rowsPerPage)
	for length := uint32(1); int(length) <= len(batches); length++ {
		if startTime := time.Now(); length%batchesPerWarming == 1 {
			requireNoError(b, index.Warm(length, read, fields, nil))
			warmingDuration += time.Since(startTime)
		}
		for number := range uint32(queriesPerBatch) {
			query := generator.GetQuery(uint64(queriesPerBatch*length+number), time.Unix(0, benchmarkStart+int64(time.Minute)), emptyRequestLog{})
			pagesByLength[length] = append(pagesByLength[length], pendingPage{query, ScanRequest{
				Filter: parseQuery(b, generator.GetQueryText(&query)), Range: row.NewTimeRange(query.Start, query.End),
				Descending: query.Descending, Limit: 2 * rowsPerPage, Buffer: buffer,
			}})
		}
		for _, page := range pagesByLength[length] {
			startTime := time.Now()
			source, err := index.GetPrefix(length, read, nil)
			requireNoError(b, err)
			result, err := Scan([]Source{source}, page.request)
			timer.addDuration(startTime, "scan", classifyQuery(&page.Query))
			requireNoError(b, err)
			keys, text = keys[:0], text[:0]
			for _, match := range result.Matches[:min(rowsPerPage, len(result.Matches))] {
				keys = append(keys, match.Key)
			}
			startTime = time.Now()
			requireNoError(b, FetchPage(source, keys, 0, &text, nil, func() bool { return true }))
			timer.addDuration(startTime, "fetch")
			if page.MaxPageCount--; page.MaxPageCount > 0 && len(keys) == rowsPerPage {
				page.request.Range = page.request.Range.After(keys[rowsPerPage-1], page.Descending)
				nextLength := length + 1 + uint32(page.Pause/batchInterval)
				pagesByLength[nextLength] = append(pagesByLength[nextLength], page)
			}
		}
		delete(pagesByLength, length)
	}
	timer.reportMeans(b)
	slices.Sort(timer["scan"])
	b.ReportMetric(timer["scan"][len(timer["scan"])*99/100].Seconds()*1e6, "p99-µs")
	b.ReportMetric(float64(warmingDuration)/float64(rowCount), "warm-ns/row")
	b.ReportMetric(float64(index.GetMemorySize()+index.cache.GetMemorySize())/float64(rowCount), "B/row")
}

package segment

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tovana/tollway/internal/filter"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/workload"
)

// BenchmarkBusyShard warms a growing shard whose batches end at four times the size of the cache, and reads a page after
// every eight batches. It reports how many batches a page decodes beyond those that warming does.
func BenchmarkBusyShard(b *testing.B) {
	batches, _ := generateWorkload(b, workload.MixReference, 2*benchmarkRowCount)
	services := []string{"checkout", "gateway", "search", "catalog"}
	filters := []string{"", "severity=ERROR", "timeout", "deadlock", "duration_ns>250ms", "checksum mismatch", `"OMKill"`}
	fields := AppendFilterFields(nil, parseQuery(b, "service.name=a severity=a a trace_id=00"))
	for b.Loop() {
		random, index, readCount, pageCount := rand.New(rand.NewPCG(1, 1)), NewJournalIndex(1, NewCache(80<<20)), 0, 0
		read := func(from, to uint32, visit func(uint32, []byte) error) error {
			readCount += int(to - from)
			return newShardReader(batches)(from, to, visit)
		}
		var reader pageReader
		for length := uint32(8); int(length) <= len(batches); length, pageCount = length+8, pageCount+1 {
			requireNoError(b, index.Warm(length, newShardReader(batches), fields, nil))
			var expression *filter.Expression
			if random.IntN(10) == 0 {
				expression = parseQuery(b, fmt.Sprintf("trace_id=%016x%016x", random.Uint64(), random.Uint64()))
			} else {
				expression = parseQuery(b, "service.name="+pickElement(random, services...)+" "+filters[random.IntN(1+random.IntN(len(filters)))])
			}
			source, err := index.GetPrefix(length, read, nil)
			requireNoError(b, err)
			reader.readPage(b, []Source{source}, ScanRequest{Filter: expression, Range: row.FullRange(), Descending: true, Limit: 1000})
		}
		b.ReportMetric(float64(readCount)/float64(pageCount), "batches/page")
	}
}

type emptyRequestLog struct{}

func (emptyRequestLog) GetRequestCount() uint32             { return 0 }
func (emptyRequestLog) GetRequest(uint32) *workload.Request { return nil }

// BenchmarkHotGroupShard scans one of the 15 shards of a group that gets all reference queries: four per batch, each
// for twice the shard's share of a page.
func BenchmarkHotGroupShard(b *testing.B) {
	const scansPerBatch, batchesPerWarming = 4, 50
	batches, _ := generateWorkload(b, workload.MixReference, 2*benchmarkRowCount)
	fields := AppendFilterFields(nil, parseQuery(b, "service.name=a severity=a signal=a body:a a trace_id=00"))
	for _, uniqueShare := range []float64{0, 1} {
		b.Run(fmt.Sprint("unique=", uniqueShare), func(b *testing.B) {
			generator := workload.New(workload.Config{Seed: 1, GroupCount: 1, UniqueFilterShare: uniqueShare})
			for b.Loop() {
				index, duration := NewJournalIndex(1, NewCache(1<<30)), time.Duration(0)
				for number := range scansPerBatch * len(batches) {
					length := uint32(number/scansPerBatch + 1)
					if number%(scansPerBatch*batchesPerWarming) == 0 {
						requireNoError(b, index.Warm(length, newShardReader(batches), fields, nil))
					}
					query := generator.GetQuery(uint64(number), time.Unix(0, benchmarkStart+int64(time.Minute)), emptyRequestLog{})
					request := ScanRequest{Filter: parseQuery(b, generator.GetQueryText(&query)), Range: row.NewTimeRange(query.Start, query.End), Descending: query.Descending, Limit: 134}
					startTime := time.Now()
					source, err := index.GetPrefix(length, newShardReader(batches), nil)
					requireNoError(b, err)
					_, err = Scan([]Source{source}, request)
					requireNoError(b, err)
					duration += time.Since(startTime)
				}
				b.ReportMetric(float64(duration.Microseconds())/float64(scansPerBatch*len(batches)), "µs/scan")
			}
		})
	}
}

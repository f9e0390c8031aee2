package segment

import (
	"fmt"
	"math/rand/v2"
	"testing"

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

package segment

import (
	"testing"

	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/workload"
)

// benchmarkCacheSize is about that of a node with the default memory limit.
const benchmarkCacheSize = 300 << 20

// pageReader does a replica's work for a page: scan, fetch and JSON.
type pageReader struct {
	keys []row.Key
	text []byte
}

func (p *pageReader) readPage(b *testing.B, sources []Source, request ScanRequest) {
	result, err := Scan(sources, request)
	requireNoError(b, err)
	p.text = p.text[:0]
	for sourceIndex, source := range sources {
		p.keys = p.keys[:0]
		for index := range result.Matches {
			if match := &result.Matches[index]; match.Source == sourceIndex {
				p.keys = append(p.keys, match.Key)
			}
		}
		requireNoError(b, FetchJSON(source, p.keys, 0, &p.text, nil, func() bool { return true }))
	}
	b.ReportMetric(float64(len(result.Matches)), "matches")
	b.ReportMetric(float64(result.RowsScanned), "rows-scanned")
}

// BenchmarkJSONPage reads a page with each type of filter from parts and from a journal. A cold page starts with an
// empty Cache, and for a journal with an empty index.
func BenchmarkJSONPage(b *testing.B) {
	batches, _ := generateWorkload(b, workload.MixReference, benchmarkRowCount)
	parts := buildParts(b, batches, benchmarkOptions)
	for _, test := range [][2]string{
		{"all", ""},
		{"third", "signal=span"},
		{"service", "service.name=checkout"},
		{"errors", "service.name=checkout AND severity=ERROR"},
		{"word", "timeout"},
		{"rare_word", "service.name=checkout AND deadlock"},
		{"trace", "trace_id=" + findTraceID(b, batches)},
		{"substring", `"egfaul"`},
		{"regex", `body=~"(?i)DEAD.?LOCK.*[0-9]{7}"`},
	} {
		request := ScanRequest{Filter: parseQuery(b, test[1]), Range: row.FullRange(), Descending: true, Limit: 1000}
		openJournal := func(cache *Cache) []Source {
			source, err := NewJournalIndex(1, cache).GetPrefix(uint32(len(batches)), newShardReader(batches), nil)
			requireNoError(b, err)
			return []Source{source}
		}
		benchmarkSources(b, "part/"+test[0], request, func(cache *Cache) []Source { return openParts(b, parts, cache) })
		benchmarkSources(b, "journal/"+test[0], request, openJournal)
	}
}

func benchmarkSources(b *testing.B, name string, request ScanRequest, openSources func(*Cache) []Source) {
	var reader pageReader
	b.Run(name+"/cold", func(b *testing.B) {
		for b.Loop() {
			reader.readPage(b, openSources(NewCache(benchmarkCacheSize)), request)
		}
	})
	b.Run(name+"/warm", func(b *testing.B) {
		sources := openSources(NewCache(benchmarkCacheSize))
		for range 8 { // A long scan caches only some of its blocks.
			reader.readPage(b, sources, request)
		}
		for b.Loop() {
			reader.readPage(b, sources, request)
		}
	})
}

package segment

import (
	"encoding/hex"
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/tovana/tollway/internal/api/otlp"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/workload"
)

const (
	benchmarkRowCount      = 500_000
	benchmarkRowsPerSecond = 100_000
	benchmarkStart         = int64(1_800_000_000e9)
)

// generateWorkload returns one shard with the rows of every service, in requests from 900 nodes.
func generateWorkload(t testing.TB, mix workload.Mix, rowCount int) (batches []testBatch, actualRowCount int) {
	generator := workload.New(workload.Config{Seed: 1, Mix: mix, GroupCount: 1})
	decoders := [...]func([]byte, *row.Request) error{
		workload.SignalLog: otlp.DecodeLogs, workload.SignalSpan: otlp.DecodeTraces, workload.SignalMetric: otlp.DecodeMetrics,
	}
	var request row.Request
	var body []byte
	for number := uint32(0); actualRowCount < rowCount; number++ {
		now := benchmarkStart + int64(actualRowCount)*int64(time.Second)/benchmarkRowsPerSecond
		generated := generator.GetRequest(number, time.Unix(0, now))
		body = generator.AppendBody(body[:0], &generated, workload.EncodingProtobuf)
		request.Reset(row.RequestOptions{
			Node: row.NodeID(1 + number*7919%900), Sequence: row.Sequence{Low: 1<<40 + uint64(number)}, GroupCount: 1, DefaultTime: now, MaxTime: math.MaxInt64,
		})
		requireNoError(t, decoders[generated.Signal](body, &request))
		batches = append(batches, testBatch{row.Position{Shard: 1, Offset: number}, encodeRequest(&request)})
		actualRowCount += request.AcceptedCount
	}
	return batches, actualRowCount
}

// benchmarkOptions separates late rows by age.
var benchmarkOptions = BuilderOptions{Boundaries: []int64{benchmarkStart - 10e9, benchmarkStart - 600e9, benchmarkStart - 7200e9}}

func runForMixes(b *testing.B, run func(b *testing.B, batches []testBatch, rowCount int)) {
	for _, mix := range []workload.Mix{workload.MixLogs, workload.MixReference} {
		b.Run(string(mix), func(b *testing.B) {
			batches, rowCount := generateWorkload(b, mix, benchmarkRowCount)
			run(b, batches, rowCount)
		})
	}
}

func reportTimePerRow(b *testing.B, rowCount int) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowCount), "ns/row")
}

// releaseMemory does, untimed, what the runtime does in the seconds between a node's builds: it empties every
// sync.Pool and returns the free memory to the operating system.
func releaseMemory(b *testing.B) {
	b.StopTimer()
	runtime.GC()
	debug.FreeOSMemory()
	b.StartTimer()
}

func BenchmarkBuild(b *testing.B) {
	runForMixes(b, func(b *testing.B, batches []testBatch, rowCount int) {
		var parts []testPart
		options := benchmarkOptions
		options.Workspace = new(Workspace)
		buildParts(b, batches, options)
		for b.Loop() {
			releaseMemory(b)
			parts = buildParts(b, batches, options)
		}
		reportTimePerRow(b, rowCount)
		var fileSize, metadataSize int64
		for _, source := range openParts(b, parts, nil) {
			part := source.(*Part)
			fileSize, metadataSize = fileSize+part.info.FileSize, metadataSize+part.info.FileSize-part.tableOffsets[0]
		}
		b.ReportMetric(float64(fileSize)/float64(rowCount), "B/row")
		b.ReportMetric(float64(metadataSize)/float64(rowCount), "filter-B/row")
	})
}

func BenchmarkVerify(b *testing.B) {
	runForMixes(b, func(b *testing.B, batches []testBatch, rowCount int) {
		parts := buildParts(b, batches, benchmarkOptions)
		for b.Loop() {
			releaseMemory(b)
			for _, part := range parts {
				requireNoError(b, Verify(part.file, part.info, nil))
			}
		}
		reportTimePerRow(b, rowCount)
	})
}

// readPage scans and fetches one page.
func readPage(b *testing.B, sources []Source, request ScanRequest) ScanResult {
	result, err := Scan(sources, request)
	requireNoError(b, err)
	keys := make([][]row.Key, len(sources))
	for _, match := range result.Matches {
		keys[match.Source] = append(keys[match.Source], match.Key)
	}
	for index, source := range sources {
		if len(keys[index]) > 0 {
			requireNoError(b, fetchRows(source, keys[index], func(row.Row) bool { return true }))
		}
	}
	return result
}

// benchmarkPage times the newest page of request from files in the operating system's cache. A cold page also opens
// the parts, and starts with an empty Cache.
func benchmarkPage(b *testing.B, name string, parts []testPart, request ScanRequest) {
	files := writePartFiles(b, parts)
	for _, temperature := range []string{"cold", "warm"} {
		b.Run(name+"/"+temperature, func(b *testing.B) {
			var sources []Source
			var result ScanResult
			for b.Loop() {
				if sources == nil || temperature == "cold" {
					sources = nil
					cache := NewCache(1 << 30)
					for index, file := range files {
						part, err := OpenPart(file, parts[index].info, cache)
						requireNoError(b, err)
						sources = append(sources, part)
					}
				}
				result = readPage(b, sources, request)
			}
			b.ReportMetric(float64(len(result.Matches)), "matches")
			b.ReportMetric(float64(result.RowsScanned), "rows-scanned")
		})
	}
}

func findTraceID(t testing.TB, batches []testBatch) string {
	for _, r := range buildModel(t, batches[len(batches)/2:][:min(20, len(batches)/2)]) {
		for f := range r.Own.Fields() {
			if string(f.Name) == "trace_id" {
				return hex.EncodeToString(f.Value.Data)
			}
		}
	}
	t.Fatal("no row has a trace ID")
	return ""
}

func BenchmarkPage(b *testing.B) {
	runForMixes(b, func(b *testing.B, batches []testBatch, _ int) {
		parts := buildParts(b, batches, benchmarkOptions)
		for _, test := range [][2]string{
			{"all", ""},
			{"service", "service.name=checkout"},
			{"sparse", "timeout"},
			{"rare_word", "OOMKilled"},
			{"trace", "trace_id=" + findTraceID(b, batches)},
			{"absent_trace", "trace_id=0123456789abcdef0123456789abcdef"},
			{"substring", `"egfaul"`},
			{"regex", `body=~"[a-z]+fault.*0x[0-9a-f]+"`},
		} {
			benchmarkPage(b, test[0], parts, ScanRequest{
				Filter: parseQuery(b, test[1]), Range: row.NewTimeRange(0, benchmarkStart+4e9), Descending: true, Limit: 1000,
			})
		}
	})
}

// BenchmarkLateParts reads about two rows from each of 40 parts of late rows.
func BenchmarkLateParts(b *testing.B) {
	batches, _ := generateWorkload(b, workload.MixReference, 4*benchmarkRowCount)
	var parts []testPart
	for index := range 40 {
		windowBatches := batches[index*len(batches)/40 : (index+1)*len(batches)/40]
		parts = append(parts, buildParts(b, windowBatches, BuilderOptions{Boundaries: []int64{benchmarkStart - 10e9}})[0])
	}
	benchmarkPage(b, "40", parts, ScanRequest{Range: row.NewTimeRange(0, benchmarkStart-3600e9), Descending: true, Limit: 80})
}

func BenchmarkJournal(b *testing.B) {
	runForMixes(b, func(b *testing.B, batches []testBatch, rowCount int) {
		readPrefix := func(b *testing.B, index *JournalIndex, length int, query string) {
			source, err := index.GetPrefix(uint32(length), newShardReader(batches), nil)
			requireNoError(b, err)
			readPage(b, []Source{source}, ScanRequest{Filter: parseQuery(b, query), Range: row.FullRange(), Descending: true, Limit: 1000})
		}
		for _, test := range [][2]string{{"newest", ""}, {"trace", "trace_id=" + findTraceID(b, batches)}} {
			var index *JournalIndex
			b.Run(test[0]+"/cold", func(b *testing.B) {
				for b.Loop() {
					index = NewJournalIndex(1, NewCache(1<<30))
					readPrefix(b, index, len(batches), test[1])
				}
				b.ReportMetric(float64(index.GetMemorySize())/float64(rowCount), "B/row")
			})
			b.Run(test[0]+"/warm", func(b *testing.B) {
				index = NewJournalIndex(1, NewCache(1<<30))
				readPrefix(b, index, len(batches), test[1])
				for b.Loop() {
					readPrefix(b, index, len(batches), test[1])
				}
			})
		}
		// One page of the newest rows after every batch.
		b.Run("growing", func(b *testing.B) {
			for b.Loop() {
				index := NewJournalIndex(1, NewCache(1<<30))
				for length := range batches {
					readPrefix(b, index, length+1, "")
				}
			}
			reportTimePerRow(b, rowCount)
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(batches)), "µs/page")
		})
	})
}

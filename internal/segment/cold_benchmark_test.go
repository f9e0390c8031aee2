package segment

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tovana/tollway/internal/row"
)

// writePartFiles returns an open file with the content of each of parts.
func writePartFiles(b *testing.B, parts []testPart) []*os.File {
	files := make([]*os.File, len(parts))
	for index, part := range parts {
		path := filepath.Join(b.TempDir(), "part")
		requireNoError(b, os.WriteFile(path, part.file, 0o600))
		file, err := os.Open(path)
		requireNoError(b, err)
		b.Cleanup(func() { _ = file.Close() })
		files[index] = file
	}
	return files
}

// emptyCache gives part the state that it has after other parts have displaced its blocks.
func emptyCache(part *Part) {
	for _, idle := range part.cache.idle.blocks {
		idle.block.recycleMemory()
	}
	clear(part.decodeCounts)
	part.cache = NewCache(benchmarkCacheSize)
}

// BenchmarkColdBlock reads the largest part of a window from the operating system's cache, with an empty Cache. It
// divides the time by the number of blocks that are read, or by 1 if the part is ruled out.
func BenchmarkColdBlock(b *testing.B) {
	runForMixes(b, func(b *testing.B, batches []testBatch, _ int) {
		largest := testPart{}
		for _, part := range buildParts(b, batches, benchmarkOptions) {
			if len(part.file) > len(largest.file) {
				largest = part
			}
		}
		part, err := OpenPart(writePartFiles(b, []testPart{largest})[0], largest.info, NewCache(benchmarkCacheSize))
		requireNoError(b, err)
		run := func(name string, read func() (blockCount int)) {
			b.Run(name, func(b *testing.B) {
				blockCount := 0
				for b.Loop() {
					emptyCache(part)
					blockCount = read()
				}
				b.ReportMetric(float64(blockCount), "blocks")
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/1000/float64(b.N*max(blockCount, 1)), "µs/block")
			})
		}
		scan := func(request ScanRequest) ScanResult {
			result, err := Scan([]Source{part}, request)
			requireNoError(b, err)
			return result
		}
		for _, test := range [][2]string{
			{"absent_word", "service.name=checkout AND absent"},
			{"rare_word", "service.name=checkout AND body:checksum mismatch"},
			{"substring", `"ksum mismat"`},
			{"rare_substring", `body:"OMKill"`},
			{"rare_regex", `body=~"0x[0-9a-f]{16}"`},
			{"regex", `body=~"[0-9]+ of [0-9]+ [a-z]+ un[a-z]+$"`},
			{"hex_regex", `body=~"(?i)DEAD.?LOCK.*[0-9]{7}"`},
			{"errors", "service.name=checkout AND severity=ERROR"},
		} {
			request := ScanRequest{Filter: parseQuery(b, test[1]), Range: row.FullRange(), Descending: true}
			run(test[0], func() int { return int(scan(request).BlocksScanned) })
		}
		matches := scan(ScanRequest{Range: row.FullRange()}).Matches
		for _, test := range []struct {
			name   string
			stride int
		}{{"one_row", len(matches) / len(part.blocks)}, {"sparse_rows", 50}, {"all_rows", 1}} {
			var keys []row.Key
			var text []byte
			for index := test.stride / 2; index < len(matches); index += test.stride {
				keys = append(keys, matches[index].Key)
			}
			run(test.name, func() int {
				requireNoError(b, FetchJSON(part, keys, 0, &text, nil, func() bool { text = text[:0]; return true }))
				return len(part.blocks)
			})
		}
	})
}

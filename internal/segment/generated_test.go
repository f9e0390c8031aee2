package segment

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/workload"
)

// Generated logs have templated columns and full blocks.
func TestTemplatedScanMatchesModel(t *testing.T) {
	batches, _ := generateWorkload(t, workload.MixReference, 12_000)
	model, parts := buildModel(t, batches), buildParts(t, batches, benchmarkOptions)
	traceID := findTraceID(t, batches)
	for _, query := range []string{
		"deadlock", "DEADLOCK", "NOT timeout severity=ERROR", "timeout OR deadlock", `"imeou"`, `"0x"`, `"00"`, `body=~"(?i)DEAD.?LOCK.*[0-9]{7}"`,
		`body=~"[0-9]+ of [0-9]+"`, `body=~"sent [0-9]+ bytes in 1[0-9] ms"`, `"interface eth1, metric"`,
		"severity=ERROR", "severity=WARN", `body=~"^ in "`, `body=~"ms$"`, "ms", "eth", "sent", "trace_id=" + traceID, "NOT trace_id=" + traceID, "trace_id=" + traceID[8:],
	} {
		t.Run(query, func(t *testing.T) {
			t.Parallel()
			sources := openParts(t, parts, NewCache(1<<30))
			for _, isTransient := range []bool{true, false} {
				request := ScanRequest{Filter: parseQuery(t, query), Range: row.FullRange(), Descending: isTransient, Limit: 50, IsTransient: isTransient}
				requireNoError(t, compareScan(t, sources, request, model))
			}
		})
	}
}

func TestJournalRepeatsScanWithoutBatches(t *testing.T) {
	batches, _ := generateWorkload(t, workload.MixReference, 12_000)
	model, index := buildModel(t, batches), NewJournalIndex(1, NewCache(1<<30))
	sources := []Source{getPrefix(t, index, batches, len(batches))}
	for _, query := range []string{`"imeou"`, "severity=ERROR", "duration_ns>250ms OR severity=WARN", "severity!=INFO NOT trace_id:*", "deadlock"} {
		request := ScanRequest{Filter: parseQuery(t, query), Range: row.FullRange()}
		requireNoError(t, compareScan(t, sources, request, model))
		index.ReleaseBodies()
		result, err := Scan(sources, request)
		if requireNoError(t, err); len(result.Matches) == 0 || result.BytesRead > 0 {
			t.Errorf("%s: second scan found %d matches and read %d bytes, expected some and 0", query, len(result.Matches), result.BytesRead)
		}
	}
}

func TestJournalKeepsOrdersAndSparseRowsInFullCache(t *testing.T) {
	batches, _ := generateWorkload(t, workload.MixReference, 40_000)
	model, index, readCount := buildModel(t, batches), NewJournalIndex(1, NewCache(4<<20)), 0
	read := func(from, to uint32, visit func(uint32, []byte) error) error {
		readCount += int(to - from)
		return newShardReader(batches)(from, to, visit)
	}
	requireNoError(t, index.Warm(uint32(len(batches)), read, AppendFilterFields(nil, parseQuery(t, "deadlock")), nil))
	source, err := index.GetPrefix(index.tail.extent.end-1, read, nil)
	requireNoError(t, err)
	model = slices.DeleteFunc(model, func(r modelRow) bool { return r.position.Offset >= index.tail.extent.end-1 })
	request := ScanRequest{Filter: parseQuery(t, "deadlock"), Range: row.FullRange()}
	readCount = 0
	result, err := Scan([]Source{source}, request)
	if requireNoError(t, err); readCount == 0 || readCount > 3*len(result.Matches) {
		t.Errorf("first scan read %d batches for %d matches, expected 1 to 3 each", readCount, len(result.Matches))
	}
	for range 3 {
		readCount = 0
		requireNoError(t, compareScan(t, []Source{source}, request, model))
	}
	if readCount > 0 {
		t.Errorf("repeated scan and fetch read %d batches, expected 0", readCount)
	}
}

func TestGramsRuleOutBlocks(t *testing.T) {
	batches, _ := generateWorkload(t, workload.MixReference, 12_000)
	sources := openParts(t, buildParts(t, batches, BuilderOptions{geometry: &geometry{256, 1 << 20, 1 << 20}}), nil)
	for _, query := range []string{`"eadloc"`, `body=~"(?i)[a-z]+ DETECT"`} {
		result, err := Scan(sources, ScanRequest{Filter: parseQuery(t, query), Range: row.FullRange()})
		if requireNoError(t, err); len(result.Matches) == 0 || result.BlocksScanned > int64(len(result.Matches))+1 {
			t.Errorf("%s: scan read %d blocks for %d matches, expected about one each", query, result.BlocksScanned, len(result.Matches))
		}
	}
}

func TestTransientScanCachesNothing(t *testing.T) {
	cache := NewCache(1 << 30)
	sources := openParts(t, buildParts(t, newNumberedBatch(4000), BuilderOptions{}), cache)
	result, err := Scan(sources, ScanRequest{Filter: parseQuery(t, `"quest"`), Range: row.FullRange(), IsTransient: true})
	if requireNoError(t, err); len(result.Matches) != 4000 || cache.GetMemorySize() > 0 {
		t.Errorf("transient scan found %d matches and cached %d bytes, expected 4000 and 0", len(result.Matches), cache.GetMemorySize())
	}
}

// BenchmarkCount scans parts as a count does, with and without ScanRequest.IsTransient.
func BenchmarkCount(b *testing.B) {
	batches, rowCount := generateWorkload(b, workload.MixLogs, benchmarkRowCount)
	parts := buildParts(b, batches, benchmarkOptions)
	for _, test := range [][2]string{{"substring", `"ksum mismat"`}, {"regex", `body=~"(?i)DEAD.?LOCK.*[0-9]{7}"`}} {
		for _, isTransient := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/transient=%t", test[0], isTransient), func(b *testing.B) {
				request := ScanRequest{Filter: parseQuery(b, test[1]), Range: row.FullRange(), IsTransient: isTransient}
				for b.Loop() {
					_, err := Scan(openParts(b, parts, NewCache(1<<40)), request)
					requireNoError(b, err)
				}
				reportTimePerRow(b, rowCount)
			})
		}
	}
}

package segment

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/workload"
)

func getAllocatedBytes() uint64 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.TotalAlloc
}

func TestExtremeRowsRoundTripInLinearMemory(t *testing.T) {
	newRecord := func(section row.Section, name, text string) (record row.Record) {
		record.Add(section, []byte(name), newString(text))
		return record
	}
	for name, addRows := range map[string]func(*row.Request){
		"new field names": func(request *row.Request) {
			for number := range int64(10_000) {
				request.SetShared(newRecord(row.SectionResource, fmt.Sprint("r", number), "x"))
				_ = request.AddRow(0, number, newRecord(row.SectionAttributes, fmt.Sprint("f", number), "x"))
			}
		},
		"largest rows": func(request *row.Request) {
			for number := range int64(3) {
				_ = request.AddRow(0, number, newRecord(row.SectionTop, "body", strings.Repeat(fmt.Sprint("abcdef", number, " "), row.MaxRowSize/8-2)))
			}
		},
		"largest shared record across a boundary": func(request *row.Request) {
			request.SetShared(newRecord(row.SectionResource, "r", strings.Repeat("x", row.MaxRowSize-100)))
			for number := range int64(1000) {
				_ = request.AddRow(0, number%2*2000, row.Record{})
			}
		},
		"interleaved large shared records": func(request *row.Request) {
			for number := range int64(100) {
				request.SetShared(newRecord(row.SectionResource, "r", strings.Repeat(fmt.Sprint(number%10), row.MaxRowSize-100)))
				_ = request.AddRow(0, number, row.Record{})
			}
		},
		"one timestamp": func(request *row.Request) {
			for range 100_000 {
				_ = request.AddRow(0, 7, row.Record{})
			}
		},
		"many fields": func(request *row.Request) {
			var distinct, repeated row.Record
			for number := range 100_000 {
				distinct.Add(row.SectionAttributes, fmt.Append(nil, "f", number), row.Value{})
				repeated.Add(row.SectionAttributes, []byte("f9000"), newString("x"))
			}
			_, _ = request.AddRow(0, 1, distinct), request.AddRow(0, 2, repeated)
		},
		"extreme times": func(request *row.Request) {
			for _, rowTime := range []int64{math.MaxInt64 - 1, 2000, 0, math.MinInt64} {
				_ = request.AddRow(0, rowTime, row.Record{})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			request := newRequest(1, 1)
			if addRows(request); request.RejectedCount > 0 {
				t.Fatal(request.Rejections[0])
			}
			batches, allocatedBefore := []testBatch{{row.Position{Shard: 1}, encodeRequest(request)}}, getAllocatedBytes()
			parts := buildParts(t, batches, BuilderOptions{Boundaries: []int64{1999}})
			checkParts(t, parts, batches)
			// The constant covers refilling the pools. Memory in proportion to rows times definitions would be gigabytes.
			if allocated, limit := getAllocatedBytes()-allocatedBefore, uint64(64<<20+100*min(request.Size(), 2<<20)); allocated > limit {
				t.Errorf("allocated %d bytes, expected at most %d", allocated, limit)
			}
			sources, model := openParts(t, parts, NewCache(1<<30)), buildModel(t, batches)
			for index, query := range []string{"", "f9000=x OR r9001=x"} {
				request := ScanRequest{Filter: parseQuery(t, query), Range: row.FullRange(), Descending: index == 0, Limit: 10_000}
				requireNoError(t, compareScan(t, sources, request, model))
			}
		})
	}
}

func TestWorkloadRoundTrips(t *testing.T) {
	batches, _ := generateWorkload(t, workload.MixReference, 10_000)
	options, yieldCount := benchmarkOptions, 0
	options.Yield = func() { yieldCount++ }
	parts := buildParts(t, batches, options)
	if checkParts(t, parts, batches); yieldCount < 20 {
		t.Errorf("builder yielded %d times, expected at least 20", yieldCount)
	}
	sources, model := openParts(t, parts, NewCache(1<<30)), buildModel(t, batches)
	for _, query := range []string{"", "service.name=checkout timeout", `"timed out" OR duration_ns>250ms`, `url.path:"/orders/1" NOT severity=INFO`} {
		requireNoError(t, compareScan(t, sources, ScanRequest{Filter: parseQuery(t, query), Range: row.FullRange(), Limit: 1000}, model))
	}
}

func TestReusedWorkspaceGivesTheSameParts(t *testing.T) {
	workspace := new(Workspace)
	for _, mix := range []workload.Mix{workload.MixReference, workload.MixLogs} {
		request := newRequest(1, 1)
		_ = request.AddRow(0, benchmarkStart+3600e9, row.Record{Values: []byte{0}})
		batches, _ := generateWorkload(t, mix, 5000)
		failed := NewBuilder(BuilderOptions{Workspace: workspace, geometry: &geometry{1000, 1 << 20, 1 << 20}})
		for _, batch := range append(slices.Clip(batches), testBatch{row.Position{Shard: 2}, encodeRequest(request)}) {
			requireNoError(t, failed.AddBatch(batch.position, batch.encoded))
		}
		requireCorrupt(t, failed.Finish(), "values without a shape")
		actual := buildParts(t, batches, BuilderOptions{MaxPartSize: 400_000, Workspace: workspace})
		if expected := buildParts(t, batches, BuilderOptions{MaxPartSize: 400_000}); !reflect.DeepEqual(actual, expected) {
			t.Errorf("parts of mix %s differ from those of a new workspace", mix)
		}
		checkParts(t, actual, batches)
	}
}

func TestBuilderBoundsPartSize(t *testing.T) {
	batches := newNumberedBatch(5000)
	parts := buildParts(t, batches, BuilderOptions{MaxPartSize: 10_000})
	checkParts(t, parts, batches)
	for _, part := range parts {
		if part.info.DecodedSize > 10_000 {
			t.Errorf("part has %d decoded bytes, expected at most 10000", part.info.DecodedSize)
		}
	}
}

func TestBuilderReportsErrors(t *testing.T) {
	emitError, valid := errors.New("disk full"), generateBatches(rand.New(rand.NewPCG(1, 1)), 1, 10)[0]
	options := BuilderOptions{Emit: func([]byte, catalog.PartInfo) error { return emitError }}
	builder := NewBuilder(options)
	requireNoError(t, builder.Finish())
	requireNoError(t, builder.AddBatch(valid.position, valid.encoded))
	if err := builder.Finish(); !errors.Is(err, emitError) {
		t.Errorf("error is %v, expected %v", err, emitError)
	}
	requireCorrupt(t, NewBuilder(options).AddBatch(valid.position, valid.encoded[:len(valid.encoded)-1]), "truncated batch")

	request := newRequest(1, 1)
	_ = request.AddRow(0, 1, row.Record{Values: []byte{0}})
	builder = NewBuilder(options)
	requireNoError(t, builder.AddBatch(valid.position, encodeRequest(request)))
	requireCorrupt(t, builder.Finish(), "values without a shape")
}

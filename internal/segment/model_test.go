package segment

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/filter"
	"github.com/tovana/tollway/internal/row"
)

// testBatch is an encoded batch at a position.
type testBatch struct {
	position row.Position
	encoded  []byte
}

// modelRow is a stored row in the reference model, which is a sorted slice.
type modelRow struct {
	row.Row
	position row.Position
}

type testPart struct {
	file []byte
	info catalog.PartInfo
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRequest(node row.NodeID, sequence uint64) *row.Request {
	request := new(row.Request)
	request.Reset(row.RequestOptions{
		Node: node, Sequence: row.Sequence{High: sequence % 3, Low: sequence}, GroupCount: 1, MinTime: math.MinInt64, MaxTime: math.MaxInt64,
	})
	return request
}

func encodeRequest(request *row.Request) (encoded []byte) {
	for _, encoded = range request.EncodeBatches() {
		break
	}
	return encoded
}

func newString(text string) row.Value { return row.Value{Kind: row.KindString, Data: []byte(text)} }

func newInt(number int64) row.Value {
	return row.Value{Kind: row.KindInt, Data: binary.AppendVarint(nil, number)}
}

func newFixed(kind row.Kind, bits uint64) row.Value {
	return row.Value{Kind: kind, Data: binary.LittleEndian.AppendUint64(nil, bits)}
}

func pickElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

var testWords = []string{"gateway", "unreachable", "disk", "Timeout", "été", "7", "502", "a\x00b", "\xc3("}

func generateValue(random *rand.Rand) row.Value {
	switch random.IntN(14) {
	case 0:
		return newInt(pickElement[int64](random, 7, 502, -7, math.MinInt64, math.MaxInt64, 1<<24+1))
	case 1:
		return newInt(random.Int64N(1000) * 1000)
	case 2:
		return row.Value{Kind: row.KindUint, Data: binary.AppendUvarint(nil, pickElement(random, 7, math.MaxUint64, random.Uint64()))}
	case 3:
		number := pickElement(random, 0.1, 7, math.Copysign(0, -1), math.NaN(), math.Inf(1), -1e300, 1e-300, float64(random.IntN(1e5))/100)
		return newFixed(row.KindFloat, math.Float64bits(number))
	case 4:
		return newFixed(row.KindTime, pickElement(random, 0, random.Uint64N(1000)))
	case 5:
		return newFixed(row.KindID, random.Uint64N(40))
	case 6:
		return pickElement(random, row.Value{}, row.Value{Kind: row.KindBool, Data: []byte{1}}, row.Value{Kind: row.KindBytes, Data: []byte("disk")})
	case 7:
		return row.Value{Kind: row.KindArray, Data: row.AppendElement(row.AppendElement(nil, generateValue(random)), newString("disk"))}
	case 8: // Numbers that are not in their canonical encoding.
		return pickElement(random, row.Value{Kind: row.KindInt, Data: []byte{0x8e, 0}}, row.Value{Kind: row.KindTime}, newString(""))
	case 9:
		return newString(fmt.Sprintf("gateway %d of %x", random.IntN(100), random.Uint32()))
	}
	words := make([]string, 1+random.IntN(3))
	for index := range words {
		words[index] = pickElement(random, testWords...)
	}
	return newString(strings.Join(words, " "))
}

// generateRecord returns a record with top-level fields and fields of section. Names repeat.
func generateRecord(random *rand.Rand, section row.Section) (record row.Record) {
	for range random.IntN(5) {
		if random.IntN(2) == 0 {
			record.Add(row.SectionTop, []byte(pickElement(random, "body", "body", "value", "trace_id")), generateValue(random))
		} else {
			record.Add(section, []byte(pickElement(random, "a", "b", "", "c.d", "c/d")), generateValue(random))
		}
	}
	return record
}

// generateBatches returns the batches of the shards 1 to 3 in append order. Some are copies of earlier ones.
func generateBatches(random *rand.Rand, batchCount, maxRowCount int) (batches []testBatch) {
	timeSpread := pickElement[int64](random, 1, 5, 300, 1<<40, 1<<62)
	var lengths [4]uint32
	for sequence := range uint64(batchCount) {
		shard := 1 + random.IntN(3)
		batch := testBatch{position: row.Position{Shard: row.ShardID(shard), Offset: lengths[shard]}}
		if lengths[shard]++; sequence > 0 && random.IntN(5) == 0 {
			batch.encoded = pickElement(random, batches...).encoded
		} else {
			request := newRequest(row.NodeID(random.IntN(3)), sequence)
			for range 1 + random.IntN(maxRowCount) {
				if random.IntN(10) == 0 {
					request.SetShared(generateRecord(random, row.SectionResource))
				}
				_ = request.AddRow(0, random.Int64N(timeSpread)-timeSpread/2, generateRecord(random, row.SectionAttributes))
			}
			batch.encoded = encodeRequest(request)
		}
		batches = append(batches, batch)
	}
	return batches
}

func generateQuery(random *rand.Rand, depth int) string {
	switch choice := random.IntN(6); {
	case depth > 0 && choice == 0:
		return "NOT (" + generateQuery(random, depth-1) + ")"
	case depth > 0 && choice < 3:
		return "(" + generateQuery(random, depth-1) + pickElement(random, " AND ", " OR ") + generateQuery(random, depth-1) + ")"
	}
	return pickElement(random, "body", "value", "trace_id", "a", "attributes.b", "resource.a", "c.d", "attributes_label.c_d", "resource_label.c_d", "absent", "node") + pickElement(random,
		":*", ":disk", ":timeout", ":ÉTÉ", ":42", `:"way unr"`, `:"diskdisk"`, `=~"^gate"`, `=~"way [0-9]+ of"`, "=disk", "!=7", "=7", "=1", "=true",
		`=""`, "=0700000000000000", "=0.1", "=16777217", ">500", "<0", ">=16777217", "<=0.1", ">1e308")
}

func parseQuery(t testing.TB, query string) *filter.Expression {
	t.Helper()
	expression, err := filter.Parse(query)
	requireNoError(t, err)
	return expression
}

func buildModel(t testing.TB, batches []testBatch) (rows []modelRow) {
	for _, batch := range batches {
		var decoded row.Batch
		requireNoError(t, decoded.Decode(batch.encoded))
		for rowIndex := range decoded.Rows {
			rows = append(rows, modelRow{decoded.GetRow(rowIndex), batch.position})
		}
	}
	slices.SortFunc(rows, func(a, b modelRow) int { return cmp.Or(a.Key.Compare(b.Key), a.position.Compare(b.position)) })
	return rows
}

func newCollectingBuilder(options BuilderOptions, parts *[]testPart) *Builder {
	options.Emit = func(file []byte, info catalog.PartInfo) error {
		*parts = append(*parts, testPart{file, info})
		return nil
	}
	return NewBuilder(options)
}

func buildParts(t testing.TB, batches []testBatch, options BuilderOptions) (parts []testPart) {
	t.Helper()
	builder := newCollectingBuilder(options, &parts)
	for _, batch := range batches {
		requireNoError(t, builder.AddBatch(batch.position, batch.encoded))
	}
	requireNoError(t, builder.Finish())
	return parts
}

// checkParts verifies the parts, and checks that their summaries add up to those of the batches.
func checkParts(t testing.TB, parts []testPart, batches []testBatch) {
	t.Helper()
	var actual, expected row.Summary
	for _, part := range parts {
		requireNoError(t, Verify(part.file, part.info, nil))
		requireNoError(t, CheckHashes(bytes.NewReader(part.file), part.info))
		actual.Add(part.info.Summary)
	}
	for _, batch := range batches {
		header, err := row.ParseBatchHeader(batch.encoded)
		requireNoError(t, err)
		expected.Add(header.Summarize(batch.position))
	}
	if actual != expected {
		t.Fatalf("parts have summary %+v, expected %+v", actual, expected)
	}
}

func openParts(t testing.TB, parts []testPart, cache *Cache) (sources []Source) {
	t.Helper()
	for _, part := range parts {
		opened, err := OpenPart(bytes.NewReader(part.file), part.info, cache)
		requireNoError(t, err)
		sources = append(sources, opened)
	}
	return sources
}

func selectShard(batches []testBatch, shard row.ShardID) []testBatch {
	return slices.DeleteFunc(slices.Clone(batches), func(batch testBatch) bool { return batch.position.Shard != shard })
}

// newShardReader returns the read function of JournalIndex.GetPrefix for the batches of one shard.
func newShardReader(batches []testBatch) func(from, to uint32, visit func(uint32, []byte) error) error {
	return func(from, to uint32, visit func(uint32, []byte) error) error {
		for offset := from; offset < min(to, uint32(len(batches))); offset++ {
			if err := visit(offset, batches[offset].encoded); err != nil {
				return err
			}
		}
		return nil
	}
}

// compareScan pages through request and fetches every match. It returns the first error of Scan or Fetch, and fails
// the test if what came before differs from the model.
func compareScan(t testing.TB, sources []Source, request ScanRequest, model []modelRow) error {
	t.Helper()
	expected := slices.DeleteFunc(slices.Clone(model), func(r modelRow) bool {
		return !request.Range.Contains(r.Key) || request.Snapshot != nil && !request.Snapshot.Contains(r.position) ||
			request.Filter != nil && !request.Filter.MatchesRow(r.Row)
	})
	if request.Descending {
		slices.Reverse(expected)
	}
	for !request.Range.IsEmpty() {
		result, err := Scan(sources, request)
		if err != nil {
			return err
		}
		if result.Remaining == request.Range {
			t.Fatalf("scan of %+v made no progress", request.Range)
		}
		keys, rows := make([][]row.Key, len(sources)), make([][]row.Row, len(sources))
		keyCount := 0
		for index, match := range result.Matches {
			if len(expected) == 0 || match.Key != expected[0].Key || match.Position != expected[0].position || result.Remaining.Contains(match.Key) {
				t.Fatalf("unexpected match %+v with remaining range %+v; expected %+v", match, result.Remaining, expected[:min(1, len(expected))])
			}
			if index == 0 || match.Key != result.Matches[index-1].Key {
				keyCount++
			}
			keys[match.Source], rows[match.Source] = append(keys[match.Source], match.Key), append(rows[match.Source], expected[0].Row)
			expected = expected[1:]
		}
		if len(expected) > 0 && !result.Remaining.Contains(expected[0].Key) {
			t.Fatalf("scan omitted %+v", expected[0].Key)
		}
		if request.Limit > 0 && (keyCount > request.Limit || keyCount < request.Limit && request.ShouldStop == nil && !result.Remaining.IsEmpty()) {
			t.Fatalf("scan returned %d keys with limit %d", keyCount, request.Limit)
		}
		for index, source := range sources {
			if err := compareFetch(t, source, keys[index], rows[index]); err != nil {
				return err
			}
		}
		request.Range = result.Remaining
	}
	return nil
}

var expectedEncoders = sync.Pool{New: func() any { return new(row.JSONEncoder) }}

func compareFetch(t testing.TB, source Source, keys []row.Key, expected []row.Row) error {
	t.Helper()
	isEqual := func(a, b row.Record) bool { return bytes.Equal(a.Shape, b.Shape) && bytes.Equal(a.Values, b.Values) }
	var text []byte
	remaining, encoder := expected, expectedEncoders.Get().(*row.JSONEncoder)
	defer expectedEncoders.Put(encoder)
	if err := FetchPage(source, keys, 3, &text, nil, func() bool {
		if expectedText := encoder.Append(nil, 3, remaining[0]); !bytes.Equal(text, expectedText) {
			t.Fatalf("fetched %s, expected %s", text, expectedText)
		}
		text, remaining = text[:0], remaining[1:]
		return true
	}); err != nil {
		return err
	}
	err := fetchRows(source, keys, func(actual row.Row) bool {
		if actual.Key != expected[0].Key || !isEqual(actual.Own, expected[0].Own) || !isEqual(actual.Shared, expected[0].Shared) {
			t.Fatalf("fetched %+v, expected %+v", actual, expected[0])
		}
		expected = expected[1:]
		return true
	})
	if err == nil && len(expected)+len(remaining) > 0 {
		t.Fatalf("Fetch omitted %d rows, and FetchPage %d", len(expected), len(remaining))
	}
	return err
}

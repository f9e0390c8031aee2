package segment

import (
	"bytes"
	"io"
	"sync"
	"testing"

	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/workload"
)

// checkFetch compares the JSON of one row of source with that of the model.
func checkFetch(t *testing.T, source Source, fetched modelRow) {
	t.Helper()
	var text []byte
	err := FetchJSON(source, []row.Key{fetched.Key}, 0, &text, nil, func() bool { return true })
	if expected := row.AppendJSON(nil, 0, fetched.Row); err != nil || string(text) != string(expected) {
		t.Errorf("fetched %s with error %v, expected %s", text, err, expected)
	}
}

func TestOnlyRepeatedlyDecodedBlocksAreCached(t *testing.T) {
	batches, cache := newNumberedBatch(4000), NewCache(1<<30)
	model := buildModel(t, batches)
	source := openParts(t, buildParts(t, batches, BuilderOptions{geometry: &geometry{400, 1 << 20, 1 << 20}}), cache)[0]
	var sizes [cachingDecodeCount + 1]int64
	for pass := range sizes {
		for index := 200; index < len(model); index += 400 {
			checkFetch(t, source, model[index])
		}
		sizes[pass] = cache.GetMemorySize()
	}
	if cached := sizes[cachingDecodeCount-1]; sizes[cachingDecodeCount-2] != sizes[0] || cached < sizes[0]+4000*8 || sizes[cachingDecodeCount] != cached {
		t.Errorf("cache holds %d bytes after each pass, expected the blocks from pass %d on", sizes, cachingDecodeCount)
	}
}

// readCounter counts the reads of a file by offset.
type readCounter struct {
	io.ReaderAt
	counts map[int64]int
}

func (c readCounter) ReadAt(buffer []byte, offset int64) (int, error) {
	c.counts[offset]++
	return c.ReaderAt.ReadAt(buffer, offset)
}

func TestFetchReusesScannedBlock(t *testing.T) {
	batches := newNumberedBatch(4000)
	built := buildParts(t, batches, BuilderOptions{})[0]
	file := readCounter{bytes.NewReader(built.file), map[int64]int{}}
	part, err := OpenPart(file, built.info, NewCache(1<<30))
	requireNoError(t, err)
	_, err = Scan([]Source{part}, ScanRequest{Filter: parseQuery(t, `"quest"`), Range: row.FullRange()})
	requireNoError(t, err)
	checkFetch(t, part, buildModel(t, batches)[2000])
	for offset, count := range file.counts {
		if count > 1 && offset < part.tableOffsets[0] { // Two tokens can share a page.
			t.Errorf("offset %d was read %d times, expected once", offset, count)
		}
	}
}

func TestConcurrentReadersShareNoPrivateBlock(t *testing.T) {
	batches, _ := generateWorkload(t, workload.MixReference, 6000)
	model := buildModel(t, batches)
	sources := openParts(t, buildParts(t, batches, BuilderOptions{geometry: &geometry{256, 1 << 20, 1 << 20}}), NewCache(2<<20))
	var readers sync.WaitGroup
	for index, query := range []string{"timeout", "severity=ERROR", `"imeou"`, "signal=metric", "deadlock", "severity=WARN"} {
		request := ScanRequest{Filter: parseQuery(t, query), Range: row.FullRange(), Descending: index%2 == 0, Limit: 20}
		readers.Go(func() {
			if err := compareScan(t, sources, request, model); err != nil {
				t.Error(err)
			}
		})
	}
	readers.Wait()
}

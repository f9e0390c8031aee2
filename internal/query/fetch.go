package query

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/tovana/tollway/internal/failure"
)

const (
	// A block costs a fetch 0.4 ms or more however few rows it yields, and a replica reads the blocks of one call in
	// sequence. So a page is fetched in one slice per scannedRowsPerSlice, which is two blocks.
	scannedRowsPerSlice = 8192
	maxSliceCount       = 8
	// minSliceRows keeps a scan with few matches from making a call for each.
	minSliceRows = 8
)

// fetchRows returns the JSON of a non-empty prefix of hits: all of them, unless they exceed MaxPageBytes. The rows
// alias buffers that it adds to page.
func (x *execution) fetchRows(ctx context.Context, hits []hit, page *Page) ([][]byte, error) {
	rows := make([][]byte, 0, len(hits))
	sliceCount := max(1, min(maxSliceCount, x.CoreCount, int(page.Stats.RowsScanned/scannedRowsPerSlice), len(hits)/minSliceRows))
	for byteCount := 0; len(rows) < len(hits) && byteCount < MaxPageBytes; {
		pending := hits[len(rows):]
		if len(pending[0].text) == 0 {
			if err := x.fetchSlices(ctx, pending, sliceCount, MaxPageBytes-byteCount, page); err != nil {
				return nil, err
			}
			sliceCount = 1 // Only rows that exceeded their share of the bytes are left, and the page may end in them.
		}
		if len(pending[0].text) == 0 {
			return nil, failure.Errorf(failure.Corrupt, "internal error: %s returned no row for a key that it matched", pending[0].source.getName())
		}
		rows, byteCount = append(rows, pending[0].text), byteCount+len(pending[0].text)
	}
	return rows, nil
}

// fetchSlices calls fetchSlice concurrently for equal slices of hits, each with its share of maxBytes. They cover
// disjoint stretches of time, and so mostly different blocks.
func (x *execution) fetchSlices(ctx context.Context, hits []hit, sliceCount, maxBytes int, page *Page) error {
	buffers, errs := make([][][]byte, sliceCount), make([]error, sliceCount)
	fetchAt := func(index int) {
		start, end := (index*len(hits)+sliceCount-1)/sliceCount, ((index+1)*len(hits)+sliceCount-1)/sliceCount
		buffers[index], errs[index] = x.fetchSlice(ctx, hits[start:end], maxBytes/sliceCount)
	}
	var fetches sync.WaitGroup
	for index := 1; index < sliceCount; index++ {
		fetches.Go(func() { fetchAt(index) })
	}
	fetchAt(0)
	fetches.Wait()
	page.buffers = append(page.buffers, slices.Concat(buffers...)...)
	return cmp.Or(errs...)
}

// fetchSlice sets the text of a prefix of each source's hits, and returns the buffers that hold it. Each node gets a
// share of maxBytes.
func (x *execution) fetchSlice(ctx context.Context, hits []hit, maxBytes int) (buffers [][]byte, err error) {
	sources, keys := groupKeys(hits)
	replies, err := dispatch(ctx, x, sources, func(ctx context.Context, address string, sources []*source) (*fetchResponse, error) {
		request, keyCount := &fetchRequest{Sources: getNames(sources), Class: x.class}, 0
		for _, requested := range sources {
			request.Keys = append(request.Keys, keys[requested])
			keyCount += len(keys[requested])
		}
		request.MaxBytes = maxBytes * keyCount / len(hits)
		return fetchMethod.Call(ctx, x.Endpoint, address, request)
	})
	fetched := make(map[*source][][]byte, len(sources))
	for _, received := range replies {
		data := received.response.Rows
		buffers = append(buffers, data)
		for index, lengths := range received.response.Lengths {
			rows := make([][]byte, len(lengths))
			for rowIndex, length := range lengths {
				rows[rowIndex], data = slices.Clip(data[:length]), data[length:]
			}
			if owner := received.sources[index]; owner != nil {
				fetched[owner] = rows
			}
		}
	}
	for owner, run := range splitBySource(hits) {
		rows := fetched[owner]
		takenCount := min(len(run), len(rows))
		for index := range takenCount {
			run[index].text = rows[index]
		}
		fetched[owner] = rows[takenCount:]
	}
	return buffers, err
}

// groupKeys returns the sources of hits in the order of their first hit, and the keys of each.
func groupKeys(hits []hit) (sources []*source, keys map[*source]keyList) {
	counts := map[*source]int{}
	for owner, run := range splitBySource(hits) {
		if counts[owner] += len(run); counts[owner] == len(run) {
			sources = append(sources, owner)
		}
	}
	keys = make(map[*source]keyList, len(sources))
	unused := make(keyList, len(hits))
	for _, owner := range sources {
		keys[owner], unused = unused[:0], unused[counts[owner]:]
	}
	for owner, run := range splitBySource(hits) {
		list := keys[owner]
		for index := range run {
			list = append(list, run[index].key)
		}
		keys[owner] = list
	}
	return sources, keys
}

// splitBySource iterates over the runs of consecutive hits that have one source.
func splitBySource(hits []hit) iter.Seq2[*source, []hit] {
	return func(yield func(*source, []hit) bool) {
		for start, end := 0, 0; start < len(hits); start = end {
			for end < len(hits) && hits[end].source == hits[start].source {
				end++
			}
			if !yield(hits[start].source, hits[start:end]) {
				return
			}
		}
	}
}

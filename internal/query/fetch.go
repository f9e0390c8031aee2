package query

import (
	"context"
	"iter"
	"slices"

	"github.com/tovana/tollway/internal/failure"
)

// fetchRows returns the JSON of a non-empty prefix of hits: all of them, unless they exceed MaxPageBytes. The rows
// alias buffers that it adds to page.
func (x *execution) fetchRows(ctx context.Context, hits []hit, page *Page) ([][]byte, error) {
	rows := make([][]byte, 0, len(hits))
	for byteCount := 0; len(rows) < len(hits) && byteCount < MaxPageBytes; {
		pending := hits[len(rows):]
		if text := pending[0].text; len(text) > 0 {
			rows, byteCount = append(rows, text), byteCount+len(text)
			continue
		}
		fetched, err := x.fetchBySource(ctx, pending, MaxPageBytes-byteCount, page)
		if err != nil {
			return nil, err
		}
		if len(fetched[pending[0].source]) == 0 {
			return nil, failure.Errorf(failure.Corrupt, "internal error: %s returned no row for a key that it matched", pending[0].source.getName())
		}
		for owner, run := range splitBySource(pending) {
			queue, takenCount := fetched[owner], 0
			for ; takenCount < min(len(run), len(queue)) && byteCount < MaxPageBytes; takenCount++ {
				byteCount += len(queue[takenCount])
			}
			if rows, fetched[owner] = append(rows, queue[:takenCount]...), queue[takenCount:]; takenCount < len(run) {
				break
			}
		}
	}
	return rows, nil
}

// fetchBySource returns, for each source, the rows of a prefix of its hits. Each node gets a share of maxBytes.
func (x *execution) fetchBySource(ctx context.Context, hits []hit, maxBytes int, page *Page) (map[*source][][]byte, error) {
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
		page.buffers = append(page.buffers, data)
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
	return fetched, err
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

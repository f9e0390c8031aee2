package query

import (
	"context"
	"slices"

	"github.com/tovana/tollway/internal/failure"
)

// fetchRows returns the JSON of a non-empty prefix of hits: all of them, unless they exceed MaxPageBytes. The rows
// alias buffers that it adds to page.
func (x *execution) fetchRows(ctx context.Context, hits []hit, page *Page) ([][]byte, error) {
	rows := make([][]byte, 0, len(hits))
	for byteCount := 0; len(rows) < len(hits) && byteCount < MaxPageBytes; {
		pending := hits[len(rows):]
		if text := pending[0].text; text != nil {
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
		for _, next := range pending {
			queue := fetched[next.source]
			if len(queue) == 0 || byteCount >= MaxPageBytes {
				break
			}
			rows, fetched[next.source] = append(rows, queue[0]), queue[1:]
			byteCount += len(queue[0])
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
	for _, next := range hits {
		if counts[next.source]++; counts[next.source] == 1 {
			sources = append(sources, next.source)
		}
	}
	keys = make(map[*source]keyList, len(sources))
	unused := make(keyList, len(hits))
	for _, owner := range sources {
		keys[owner], unused = unused[:0], unused[counts[owner]:]
	}
	for _, next := range hits {
		keys[next.source] = append(keys[next.source], next.key)
	}
	return sources, keys
}

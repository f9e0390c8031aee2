package segment

import (
	"slices"
	"sync"

	"github.com/tovana/tollway/internal/row"
)

// maxRowCacheDivisor bounds the rows of one part to a share of the cache, so that a part in constant use does not evict
// all else.
const maxRowCacheDivisor = 32

// maxFirstCachedRows is the most rows of a block that its first fetch caches. More cost as much as to decode the block again.
const maxFirstCachedRows = 8

// rowCache holds the JSON of the rows that sparse fetches took from one part. Each saves the decoding of every column of
// its block. It is safe for concurrent use.
type rowCache struct {
	mutex sync.Mutex
	rows  map[row.Key][]byte
	size  int64
}

// FetchPage is FetchJSON for the rows of a page. It caches those that are sparse in a part.
func FetchPage(source Source, keys []row.Key, group row.GroupID, dst *[]byte, yield func(), visit func() bool) error {
	part, isPart := source.(*Part)
	if !isPart || part.cache == nil || len(keys) == 0 || !part.isWorthCaching(keys) {
		return FetchJSON(source, keys, group, dst, yield, visit)
	}
	key := cacheKey{contentHash: part.info.ContentHash, header: extent{size: uint32(group)}}
	cached, ok := part.cache.getValue(key).(*rowCache)
	if !ok {
		cached = part.cache.addValue(key, new(rowCache), 0).(*rowCache)
	}
	texts := cached.getRows(keys)
	defer func() {
		part.cache.growValue(key, cached, cached.addRows(keys, texts, part.cache.budget/maxRowCacheDivisor))
	}()
	for index, isOpen := 0, true; index < len(keys) && isOpen; {
		if texts[index] != nil {
			*dst = append(*dst, texts[index]...)
			index, isOpen = index+1, visit()
			continue
		}
		end, start := index+1, len(*dst)
		for end < len(keys) && texts[end] == nil {
			end++
		}
		if err := FetchJSON(source, keys[index:end], group, dst, yield, func() bool {
			texts[index] = slices.Clone((*dst)[start:])
			index, isOpen = index+1, visit()
			start = len(*dst)
			return isOpen
		}); err != nil {
			return err
		}
	}
	return nil
}

// isWorthCaching reports whether the rows of keys are very sparse, or are sparse in blocks that an earlier query has read.
func (p *Part) isWorthCaching(keys []row.Key) bool {
	first, last := min(p.findBlock(keys[0].Time), len(p.blocks)-1), p.findBlock(keys[len(keys)-1].Time)
	rowsPerBlock := len(keys) / (max(first-last, last-first) + 1)
	return rowsPerBlock <= maxFirstCachedRows || rowsPerBlock <= maxSparseMatches && p.decodeCounts[first].Load() > 1
}

// getRows returns the text of each of keys, or nil.
func (c *rowCache) getRows(keys []row.Key) [][]byte {
	texts := make([][]byte, len(keys))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, key := range keys {
		texts[index] = c.rows[key]
	}
	return texts
}

// addRows keeps each of texts that is not nil, and returns the number of bytes by which that grew c. It first drops all rows if they
// exceed maxSize.
func (c *rowCache) addRows(keys []row.Key, texts [][]byte, maxSize int64) (growth int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previousSize := c.size
	if c.rows == nil || c.size > maxSize {
		c.rows, c.size = map[row.Key][]byte{}, 0
	}
	for index, key := range keys {
		if texts[index] != nil && c.rows[key] == nil {
			c.rows[key] = texts[index]
			c.size += int64(96 + cap(texts[index]))
		}
	}
	return int(c.size - previousSize)
}

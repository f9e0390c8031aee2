package query

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tovana/tollway/internal/row"
	"github.com/tovana/tollway/internal/schedule"
	"github.com/tovana/tollway/internal/segment"
	"github.com/tovana/tollway/internal/store"
)

const (
	evictionInterval = time.Second
	// closedIndexTimeout is how long the index of a retired shard stays unused before it is dropped.
	closedIndexTimeout = 3 * time.Second
)

// indexCache holds the in-memory indexes of the journal shards that queries read on this node.
type indexCache struct {
	store   *store.Store
	budget  int64
	mutex   sync.Mutex
	entries map[row.ShardID]indexEntry
}

type indexEntry struct {
	shard  row.ShardID
	index  *segment.JournalIndex
	usedAt time.Time
}

func newIndexCache(files *store.Store, budget int64) *indexCache {
	return &indexCache{store: files, budget: budget, entries: map[row.ShardID]indexEntry{}}
}

func (c *indexCache) getPrefix(ctx context.Context, task *schedule.Task, shard row.ShardID, length uint32) (segment.Source, error) {
	c.mutex.Lock()
	index := c.entries[shard].index
	if index == nil {
		index = segment.NewJournalIndex(shard, c.store.Cache)
	}
	c.entries[shard] = indexEntry{shard, index, time.Now()}
	c.mutex.Unlock()
	return index.GetPrefix(length, func(from, to uint32, visit func(uint32, []byte) error) error {
		return c.store.Journals.ReadBatches(ctx, shard, from, to, visit)
	}, task.Yield)
}

func (c *indexCache) evictContinuously(ctx context.Context) {
	for schedule.Sleep(ctx, evictionInterval) {
		c.mutex.Lock()
		entries := slices.Collect(maps.Values(c.entries))
		c.mutex.Unlock()
		if len(entries) == 0 {
			continue
		}
		isServing := map[row.ShardID]bool{}
		for shard := range c.store.Catalog.Current().Shards() {
			isServing[shard.ID] = true
		}
		slices.SortFunc(entries, func(a, b indexEntry) int { return cmp.Compare(b.usedAt.UnixNano(), a.usedAt.UnixNano()) })
		var keptSize int64
		for _, entry := range entries {
			if keptSize < c.budget && (isServing[entry.shard] || time.Since(entry.usedAt) < closedIndexTimeout) {
				keptSize += entry.index.GetMemorySize()
				continue
			}
			c.mutex.Lock()
			delete(c.entries, entry.shard)
			c.mutex.Unlock()
		}
	}
}

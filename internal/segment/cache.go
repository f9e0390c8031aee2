package segment

import (
	"container/list"
	"sync"
	"sync/atomic"
)

// cacheEntryOverhead is the memory of an entry's list element and map slot.
const cacheEntryOverhead = 256

// cacheTier ranks the entries of a Cache.
type cacheTier int

const (
	tierIndex cacheTier = iota
	// tierBulk is for the bodies of a journal's batches. They are ten times the size of their keys, which
	// every scan needs. They are evicted first while they exceed 1/minBulkDivisor of the budget.
	tierBulk
	tierCount
	minBulkDivisor = 3
)

// Cache holds decoded dictionaries, blocks and journal batches, and evicts the least recently used of a tier. A block's
// entry grows as its columns are decoded. A Cache is safe for concurrent use, and a nil Cache holds nothing.
type Cache struct {
	mutex        sync.Mutex
	budget, size int64
	entries      map[cacheKey]*list.Element
	tiers        [tierCount]struct {
		// recency lists *cacheEntry values, the most recently used first.
		recency list.List
		size    int64
	}
	// idle has a budget of its own, a small share of budget.
	idle idleBlocks
}

// cacheKey names a frame by content, so that an entry outlives its Part and never serves another file's rows.
type cacheKey struct {
	contentHash uint64
	header      extent
	// filter is set for filterResults.
	filter string
	// owner is set instead for the value of a cacheSlot.
	owner interface{ clearValue() }
}

// cacheSlot points to a value for as long as a Cache holds it. Reading it takes no lock, and does not count as a use.
type cacheSlot[T any] struct{ atomic.Pointer[T] }

func (s *cacheSlot[T]) clearValue() { s.Store(nil) }

func (s *cacheSlot[T]) setValue(c *Cache, value *T, size int, tier cacheTier) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.CompareAndSwap(nil, value) {
		c.addLocked(cacheKey{owner: s}, value, size, tier)
	}
}

type cacheEntry struct {
	key   cacheKey
	value any
	size  int64
	tier  cacheTier
}

// NewCache returns a cache that holds about budgetBytes at most.
func NewCache(budgetBytes int64) *Cache {
	return &Cache{budget: budgetBytes, entries: map[cacheKey]*list.Element{}}
}

// GetMemorySize returns the number of bytes that the cache holds.
func (c *Cache) GetMemorySize() int64 {
	if c == nil {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size
}

// growBudget adds to the budget of a cache that holds no parts or batches.
func (c *Cache) growBudget(size int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.budget += size
}

// admitsScan reports whether a scan that has read bytesRead encoded bytes may add more. Those decode to about a
// twentieth of the budget, so a long scan leaves the rest of the cache to other queries.
func (c *Cache) admitsScan(bytesRead int64) bool { return c != nil && bytesRead < c.budget/128 }

func (c *Cache) getValue(key cacheKey) any {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.entries[key]
	if element == nil {
		return nil
	}
	entry := element.Value.(*cacheEntry)
	c.tiers[entry.tier].recency.MoveToFront(element)
	return entry.value
}

// addValue returns the value of key, which is the given one unless a concurrent caller added another first.
func (c *Cache) addValue(key cacheKey, value any, size int) any {
	if c == nil {
		return value
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.entries[key]; element != nil {
		return element.Value.(*cacheEntry).value
	}
	c.addLocked(key, value, size, tierIndex)
	return value
}

func (c *Cache) addLocked(key cacheKey, value any, size int, tier cacheTier) {
	entry := &cacheEntry{key: key, value: value, tier: tier}
	c.entries[key] = c.tiers[tier].recency.PushFront(entry)
	c.growLocked(entry, cacheEntryOverhead+size)
}

func (c *Cache) removeValue(key cacheKey) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.entries[key]; element != nil {
		c.removeLocked(element)
	}
}

func (c *Cache) removeLocked(element *list.Element) {
	entry := element.Value.(*cacheEntry)
	c.tiers[entry.tier].recency.Remove(element)
	c.tiers[entry.tier].size -= entry.size
	delete(c.entries, entry.key)
	if c.size -= entry.size; entry.key.owner != nil {
		entry.key.owner.clearValue()
	}
}

// growValue adds to the size of value, if the cache still holds it.
func (c *Cache) growValue(key cacheKey, value any, size int) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.entries[key]; element != nil && element.Value.(*cacheEntry).value == value {
		c.growLocked(element.Value.(*cacheEntry), size)
	}
}

func (c *Cache) growLocked(entry *cacheEntry, size int) {
	entry.size += int64(size)
	c.tiers[entry.tier].size += int64(size)
	for c.size += int64(size); c.size > max(c.budget, 0); {
		tier := &c.tiers[tierIndex]
		if c.tiers[tierBulk].size > max(c.budget, 0)/minBulkDivisor {
			tier = &c.tiers[tierBulk]
		}
		c.removeLocked(tier.recency.Back())
	}
}

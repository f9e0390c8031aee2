package segment

import (
	"container/list"
	"sync"
	"sync/atomic"
)

// cacheEntryOverhead is the memory of an entry's list element and map slot.
const cacheEntryOverhead = 256

// Cache holds decoded dictionaries, blocks and journal batches, and evicts the least recently used. A block's entry
// grows as its columns are decoded. A Cache is safe for concurrent use, and a nil Cache holds nothing.
type Cache struct {
	mutex        sync.Mutex
	budget, size int64
	entries      map[cacheKey]*list.Element
	// recency lists *cacheEntry values, the most recently used first.
	recency list.List
}

// cacheKey names a frame by content, so that an entry outlives its Part and never serves another file's rows.
type cacheKey struct {
	contentHash uint64
	header      extent
	// owner is set instead for the value of a cacheSlot.
	owner interface{ clearValue() }
}

// cacheSlot points to a value for as long as a Cache holds it. Reading it takes no lock, and does not count as a use.
type cacheSlot[T any] struct{ atomic.Pointer[T] }

func (s *cacheSlot[T]) clearValue() { s.Store(nil) }

func (s *cacheSlot[T]) setValue(c *Cache, value *T, size int) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.CompareAndSwap(nil, value) {
		c.addLocked(cacheKey{owner: s}, value, size)
	}
}

type cacheEntry struct {
	key   cacheKey
	value any
	size  int64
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
	c.recency.MoveToFront(element)
	return element.Value.(*cacheEntry).value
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
	c.addLocked(key, value, size)
	return value
}

func (c *Cache) addLocked(key cacheKey, value any, size int) {
	entry := &cacheEntry{key: key, value: value}
	c.entries[key] = c.recency.PushFront(entry)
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
	entry := c.recency.Remove(element).(*cacheEntry)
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
	for c.size += int64(size); c.size > max(c.budget, 0); {
		c.removeLocked(c.recency.Back())
	}
}

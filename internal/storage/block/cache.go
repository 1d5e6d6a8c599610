package block

import (
	"container/list"
	"sync"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
)

// LRU keeps the most recently used values, up to a total cost. It is safe for concurrent use.
type LRU[K comparable, V any] struct {
	mu     sync.Mutex
	free   int64
	budget *admit.Budget // if set, it bounds the costs too
	recent list.List
	byKey  map[K]*list.Element
}

type lruEntry[K comparable, V any] struct {
	key   K
	value V
	cost  int64
}

// NewLRU returns an empty LRU.
func NewLRU[K comparable, V any](capacity int64) *LRU[K, V] {
	return &LRU[K, V]{free: capacity, byKey: map[K]*list.Element{}}
}

// Within makes the LRU's costs, which must be bytes, a part of a Budget in place of its capacity. It must be called before Get.
func (c *LRU[K, V]) Within(memory *admit.Budget, name string, share float64) {
	c.budget = memory.Part(name, share*memory.FloorShare(), share)
	c.free = c.budget.Ceiling()
	c.budget.Reclaim(func(bytes int64) {
		c.mu.Lock()
		defer c.mu.Unlock()
		for enough := c.free + bytes; c.free < enough && c.recent.Len() > 0; {
			c.drop(c.recent.Back())
		}
	})
}

// Room returns how much an LRU that is within a Budget could hold now.
func (c *LRU[K, V]) Room() int64 { return c.budget.Used() + c.budget.Free() }

// Get returns the value of a key, calling load, with no lock held, if it is not kept. Callers that load one key at once get the same value.
func (c *LRU[K, V]) Get(key K, load func() (value V, cost int64, err error)) (V, error) {
	if value, kept := c.Peek(key); kept {
		return value, nil
	}
	value, cost, err := load()
	if err == nil && !c.Keep(key, value, cost) {
		if first, kept := c.Peek(key); kept {
			return first, nil
		}
	}
	return value, err
}

// Peek is Get with no way to load.
func (c *LRU[K, V]) Peek(key K) (value V, kept bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	element := c.byKey[key]
	if element == nil {
		return value, false
	}
	c.recent.MoveToFront(element)
	return element.Value.(*lruEntry[K, V]).value, true
}

// Keep adds a value if its key has none, and if room can be made. It reports whether it has.
func (c *LRU[K, V]) Keep(key K, value V, cost int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byKey[key] != nil {
		return false
	}
	for !c.take(cost) {
		if c.recent.Len() == 0 {
			return false
		}
		c.drop(c.recent.Back())
	}
	c.byKey[key] = c.recent.PushFront(&lruEntry[K, V]{key, value, cost})
	return true
}

// Drop forgets any value of a key.
func (c *LRU[K, V]) Drop(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if element := c.byKey[key]; element != nil {
		c.drop(element)
	}
}

func (c *LRU[K, V]) take(cost int64) bool {
	fits := cost <= c.free && (c.budget == nil || c.budget.Try(cost))
	if fits {
		c.free -= cost
	}
	return fits
}

func (c *LRU[K, V]) drop(element *list.Element) {
	entry := c.recent.Remove(element).(*lruEntry[K, V])
	delete(c.byKey, entry.key)
	if c.free += entry.cost; c.budget != nil {
		c.budget.Give(admit.Nobody, entry.cost)
	}
}

// Cache holds the index pages of any number of Readers in bounded memory.
type Cache struct {
	pages *LRU[pageID, *indexPage]
	files atomic.Uint64
}

type pageID struct {
	file   uint64
	offset int64
}

// Within is that of an LRU.
func (c *Cache) Within(memory *admit.Budget, name string, share float64) {
	c.pages.Within(memory, name, share)
}

// NewCache returns a Cache that uses about the given number of bytes at most.
func NewCache(bytes int64) *Cache { return &Cache{pages: NewLRU[pageID, *indexPage](bytes)} }

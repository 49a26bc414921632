package token

import "sync"

// maxCacheSize is above twice the 100,000 live tokens of the design load.
const maxCacheSize = 1 << 18

// Cache holds results that are expensive to compute. When it is full, an addition evicts a random element.
// The zero value is empty. It is safe for concurrent use.
type Cache[Key comparable, Value any] struct {
	mutex  sync.RWMutex
	values map[Key]*Value
}

// GetValue returns nil if the cache lacks key.
func (c *Cache[Key, Value]) GetValue(key Key) *Value {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.values[key]
}

// SetValue adds or replaces the value of key.
func (c *Cache[Key, Value]) SetValue(key Key, value *Value) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.values == nil {
		c.values = map[Key]*Value{}
	}
	if len(c.values) >= maxCacheSize {
		for evictedKey := range c.values {
			delete(c.values, evictedKey)
			break
		}
	}
	c.values[key] = value
}

// Package boundedcache caches recently used values up to a total size.
package boundedcache

import "sync"

type entry[Value any] struct {
	value     Value
	byteCount int
}

// Cache holds two generations of entries, and drops the older when the newer is full. It is safe for concurrent use.
type Cache[Key comparable, Value any] struct {
	// MaxBytes bounds the total size. A value of more than half of it is not cached.
	MaxBytes int

	mutex             sync.Mutex
	current, previous map[Key]entry[Value]
	currentBytes      int
	loads             map[Key]*pendingLoad[Value]
}

// Get returns the value of key, if it is cached.
func (cache *Cache[Key, Value]) Get(key Key) (Value, bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return cache.findValue(key)
}

func (cache *Cache[Key, Value]) findValue(key Key) (Value, bool) {
	found, isCached := cache.current[key]
	if !isCached {
		if found, isCached = cache.previous[key]; isCached {
			cache.addEntry(key, found)
		}
	}
	return found.value, isCached
}

// Put caches value. byteCount is the memory that it and its key retain.
func (cache *Cache[Key, Value]) Put(key Key, value Value, byteCount int) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if byteCount <= cache.MaxBytes/2 {
		cache.addEntry(key, entry[Value]{value: value, byteCount: byteCount})
	}
}

func (cache *Cache[Key, Value]) addEntry(key Key, added entry[Value]) {
	if cache.currentBytes += added.byteCount; cache.current == nil || cache.currentBytes > cache.MaxBytes/2 {
		cache.previous, cache.current, cache.currentBytes = cache.current, map[Key]entry[Value]{}, added.byteCount
	}
	cache.current[key] = added
}

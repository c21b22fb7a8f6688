package boundedcache

import (
	"errors"

	"github.com/spanfold/spanfold/internal/base/platform"
)

var errLoadPanicked = errors.New("a concurrent load of the same key panicked")

// pendingLoad is a call of a load function. value and err are set before finished.
type pendingLoad[Value any] struct {
	finished platform.Event
	value    Value
	err      error
}

// GetOrLoad returns the cached value of key, or else calls load and caches its value with the byteCount of Put.
// Concurrent callers for one key share one call of load, and its error.
func (cache *Cache[Key, Value]) GetOrLoad(scheduler platform.Scheduler, key Key, load func() (_ Value, byteCount int, _ error)) (Value, error) {
	cache.mutex.Lock()
	if value, isCached := cache.findValue(key); isCached {
		cache.mutex.Unlock()
		return value, nil
	}
	if pending := cache.loads[key]; pending != nil {
		cache.mutex.Unlock()
		pending.finished.Wait(platform.NoTimeout)
		return pending.value, pending.err
	}
	if cache.loads == nil {
		cache.loads = map[Key]*pendingLoad[Value]{}
	}
	pending := &pendingLoad[Value]{finished: scheduler.NewEvent(), err: errLoadPanicked}
	cache.loads[key] = pending
	cache.mutex.Unlock()
	defer func() {
		cache.mutex.Lock()
		delete(cache.loads, key)
		cache.mutex.Unlock()
		pending.finished.Set()
	}()
	var byteCount int
	if pending.value, byteCount, pending.err = load(); pending.err == nil {
		cache.Put(key, pending.value, byteCount)
	}
	return pending.value, pending.err
}

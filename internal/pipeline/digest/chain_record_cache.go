package digest

import (
	"maps"
	"math"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/state"
)

// maxChainCacheBytes holds the spans between two flushes at about 7,000 spans/s. The last chain may exceed it.
const maxChainCacheBytes = 24 << 20

type chainKey struct {
	id    state.StreamID
	start int64
}

type cachedChain struct {
	batch     *spanbatch.Batch
	createdAt time.Duration
	// end is the start of the stream's next chain, or math.MaxInt64.
	end int64
}

// ChainCache holds the parsed spans of chains that this process has written, so that the first pass of reduce need
// not decode them. No result depends on it. A full cache takes no new chain, because evicting the oldest would evict
// each before its use. The zero value is usable.
type ChainCache struct {
	mutex  sync.Mutex
	chains map[chainKey]cachedChain
}

// Add follows the enqueuing of increment.
func (cache *ChainCache) Add(increment *Increment, uptime time.Duration) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	key := chainKey{id: increment.Chain.ID, start: increment.Chain.Start}
	cached, isCached := cache.chains[key]
	if !isCached {
		byteCount := 0
		for otherKey, other := range cache.chains {
			if byteCount += other.batch.MeasureCapacity(); otherKey.id == key.id && otherKey.start < key.start {
				other.end = min(other.end, key.start)
				cache.chains[otherKey] = other
			}
		}
		if increment.FirstRow > 0 || byteCount >= maxChainCacheBytes {
			return
		}
		if cached.createdAt, cached.end = uptime, math.MaxInt64; cache.chains == nil {
			cache.chains = map[chainKey]cachedChain{}
		}
	}
	cached.batch = increment.Spans.Batch
	cache.chains[key] = cached
}

func (cache *ChainCache) findBatch(key chainKey) *spanbatch.Batch {
	if cache == nil {
		return nil
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return cache.chains[key].batch
}

// EvictEvaluated frees the chains of a stream that end by position. Keeping them for the second pass would take three
// times the memory (journal/cache-misses.md).
func (cache *ChainCache) EvictEvaluated(id state.StreamID, position int64) {
	cache.evictChains(func(key chainKey, cached cachedChain) bool { return key.id == id && cached.end <= position })
}

// EvictOlderThan frees the chains that had ended by an uptime. Another node may have reduced them.
func (cache *ChainCache) EvictOlderThan(uptime time.Duration) {
	cache.evictChains(func(_ chainKey, cached cachedChain) bool { return cached.createdAt+maxChainDuration < uptime })
}

func (cache *ChainCache) evictChains(isUnused func(chainKey, cachedChain) bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	maps.DeleteFunc(cache.chains, isUnused)
}

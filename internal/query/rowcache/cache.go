// Package rowcache keeps the final rows of recently queried rules on a query node.
//
// The unit of validity is a part: the rows of one rule window in one partition. A part records the immutable objects from
// which it was computed, and a query uses it only if its own snapshot has the same ones. The cache therefore changes no
// result, and a commit invalidates only the windows for which it has added a run. Updating such a part costs in proportion
// to the groups in the new runs.
//
// When a query sees a commit, the cache updates all recently read parts of that partition in a few calls, and loads each
// newly settled window of the rules that are being followed. Most queries after a commit thus make no call.
package rowcache

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/rules"
)

const (
	// A window that no query has read for idleTimeout is evicted. The cache looks for those every sweepInterval.
	idleTimeout   = 5 * time.Minute
	sweepInterval = time.Minute
	// evictionTargetPercent is the size to which a full cache shrinks.
	evictionTargetPercent = 75
	// exclusionDuration is how long a rule with too many rows is read on demand.
	exclusionDuration = 5 * time.Minute
)

// Cache is safe for concurrent use.
type Cache struct {
	scheduler platform.Scheduler
	limiter   *cpulimit.Limiter
	maxBytes  int64
	byteCount atomic.Int64
	fillLock  platform.Lock // See View.fillInBackground.
	// loadingBytes is the size of the rows of all running loads.
	loadingBytes atomic.Int64
	// prefetchCount counts the running prefetchers.
	prefetchCount atomic.Int64

	mutex sync.Mutex
	// latest is the view with the highest revision. The sealed rows in entries are those of its sealedKey.
	latest        *View
	entries       map[rules.Version]*entry
	sortedEntries []*entry // The result of listEntries, or nil.
	excludedUntil map[rules.Version]time.Duration
	sweptAt       time.Duration
	prefetchers   []prefetcher // By partition.
}

// New returns an empty cache that holds about maxBytes at most.
func New(scheduler platform.Scheduler, limiter *cpulimit.Limiter, maxBytes int64) *Cache {
	return &Cache{
		scheduler: scheduler, limiter: limiter, maxBytes: maxBytes, fillLock: platform.NewLock(scheduler),
		entries: map[rules.Version]*entry{}, excludedUntil: map[rules.Version]time.Duration{},
	}
}

// MeasureBytes returns the approximate memory of the cache.
func (cache *Cache) MeasureBytes() int64 { return cache.byteCount.Load() }

// getOrAddEntry returns nil if view must not use the cache for the rule.
func (cache *Cache) getOrAddEntry(view *View, rule *rules.Rule) *entry {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if view.sealedKey != cache.latest.sealedKey || cache.scheduler.Uptime() < cache.excludedUntil[rule.Version] {
		return nil
	}
	found := cache.entries[rule.Version]
	if found == nil {
		found = &entry{rule: rule, cache: cache, groupIDs: map[string]GroupID{}, windows: map[int64]*cachedWindow{}}
		found.addBytes(entryOverheadBytes)
		cache.entries[rule.Version], cache.sortedEntries = found, nil
	}
	return found
}

// listEntries needs the mutex. Its result is read-only.
func (cache *Cache) listEntries() []*entry {
	if cache.sortedEntries == nil {
		cache.sortedEntries = slices.SortedFunc(maps.Values(cache.entries), func(left, right *entry) int { return cmp.Compare(left.rule.Version, right.rule.Version) })
	}
	return cache.sortedEntries
}

// removeEntry needs the cache's mutex. The queries that use the entry can finish.
func (cache *Cache) removeEntry(removed *entry) {
	removed.mutex.Lock()
	defer removed.mutex.Unlock()
	if !removed.isRemoved {
		removed.isRemoved = true
		cache.byteCount.Add(-removed.byteCount)
		delete(cache.entries, removed.rule.Version)
		cache.sortedEntries = nil
	}
}

func (cache *Cache) excludeRule(excluded *entry) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.removeEntry(excluded)
	cache.excludedUntil[excluded.rule.Version] = cache.scheduler.Uptime() + exclusionDuration
}

type evictionCandidate struct {
	entry     *entry
	windowEnd int64
	usedAt    time.Duration
}

// evictWindows removes the idle windows, and from a full cache the least recently used ones.
// An entry goes with its last window, which frees its group keys.
func (cache *Cache) evictWindows() {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	now, targetBytes := cache.scheduler.Uptime(), cache.maxBytes
	if cache.MeasureBytes() > cache.maxBytes {
		targetBytes = cache.maxBytes / 100 * evictionTargetPercent
	} else if now < cache.sweptAt+sweepInterval {
		return
	}
	cache.sweptAt = now
	maps.DeleteFunc(cache.excludedUntil, func(_ rules.Version, until time.Duration) bool { return until <= now })
	var candidates []evictionCandidate
	for _, rule := range cache.listEntries() {
		rule.mutex.Lock()
		for windowEnd, window := range rule.windows {
			if targetBytes < cache.maxBytes || now-window.usedAt >= idleTimeout {
				candidates = append(candidates, evictionCandidate{entry: rule, windowEnd: windowEnd, usedAt: window.usedAt})
			}
		}
		isEmpty := len(rule.windows) == 0
		rule.mutex.Unlock()
		if isEmpty {
			cache.removeEntry(rule)
		}
	}
	slices.SortFunc(candidates, func(left, right evictionCandidate) int {
		return cmp.Or(cmp.Compare(left.usedAt, right.usedAt), cmp.Compare(left.entry.rule.Version, right.entry.rule.Version), cmp.Compare(left.windowEnd, right.windowEnd))
	})
	for _, candidate := range candidates {
		if cache.MeasureBytes() <= targetBytes && now-candidate.usedAt < idleTimeout {
			return
		}
		rule := candidate.entry
		rule.mutex.Lock()
		rule.addBytes(-rule.windows[candidate.windowEnd].measureBytes())
		delete(rule.windows, candidate.windowEnd)
		isEmpty := len(rule.windows) == 0
		rule.mutex.Unlock()
		if isEmpty {
			cache.removeEntry(rule)
		}
	}
}

package rowcache

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
)

const (
	// activeDuration is how long after its latest read a window is updated, or a rule gets its next window, without a query.
	// It exceeds the usual evaluation intervals of alerts.
	activeDuration = 150 * time.Second
	// fillInterval bounds the background loads of a rule whose windows do not stay in the cache.
	fillInterval = time.Minute
	// ruleNanos overestimates the work for one rule, because the prefetchers of all partitions run at once.
	ruleNanos = 20_000
	// maxPrefetchLoadCount bounds the loads of one call, so that the first rules are ready early.
	maxPrefetchLoadCount = 256
)

// prefetcher updates the parts of one partition. The cache's mutex protects it.
type prefetcher struct{ isRunning, isDue bool }

// startPrefetchers needs the mutex. It starts those of the partitions that differ between previous and cache.latest.
func (cache *Cache) startPrefetchers(previous *View) {
	view := cache.latest
	if len(cache.entries) == 0 || len(previous.sources) != len(view.sources) {
		return
	}
	if cache.prefetchers == nil {
		cache.prefetchers = make([]prefetcher, len(view.sources))
	}
	for partition := range cache.prefetchers {
		current := &cache.prefetchers[partition]
		if view.sources[partition] == previous.sources[partition] && view.settledBoundary == previous.settledBoundary {
			continue
		}
		if current.isDue = true; !current.isRunning {
			current.isRunning = true
			cache.prefetchCount.Add(1)
			cache.scheduler.Go(func() { cache.runPrefetcher(partition) })
		}
	}
}

// IsPrefetching reports whether parts are being updated for a view.
func (cache *Cache) IsPrefetching() bool { return cache.prefetchCount.Load() > 0 }

func (cache *Cache) runPrefetcher(partition int) {
	ctx, finish := cache.limiter.StartTask(context.Background())
	defer finish()
	defer cache.prefetchCount.Add(-1)
	for {
		cache.mutex.Lock()
		current, view := &cache.prefetchers[partition], cache.latest
		isDue, entries := current.isDue, cache.listEntries()
		current.isRunning, current.isDue = isDue, false
		cache.mutex.Unlock()
		if !isDue {
			return
		}
		view.prefetchPartition(ctx, partition, entries)
	}
}

// prefetchPartition stops at a failure, which leaves the remaining loads to the queries or the next commit.
func (view *View) prefetchPartition(ctx context.Context, partition int, entries []*entry) {
	var loads, ruleLoads []*Load
	var yielder platform.Yielder // An idle node has one processor, which the queries need too.
	for _, rule := range entries {
		ruleLoads = view.appendPrefetches(ruleLoads[:0], rule, partition)
		slices.SortFunc(ruleLoads, func(left, right *Load) int { return cmp.Compare(left.WindowEnd, right.WindowEnd) })
		loads = append(loads, view.storeUnchanged(ctx, partition, ruleLoads, true)...)
		yielder.AddWork(ruleNanos)
	}
	// The updates come first, because queries need them now, and a new window only after a few seconds.
	isNew := func(load *Load) int { return 1 - min(load.KnownRunCount, 1) }
	slices.SortStableFunc(loads, func(left, right *Load) int {
		return cmp.Or(cmp.Compare(isNew(left), isNew(right)), cmp.Compare(right.WindowEnd, left.WindowEnd))
	})
	for len(loads) > 0 {
		count := 1
		for !loads[0].isSealed() && count < min(len(loads), maxPrefetchLoadCount) && !loads[count].isSealed() {
			count++
		}
		err := view.runLoads(ctx, partition, loads[:count], true)
		if releaseLoads(loads[:count]); err != nil && !errors.Is(err, ErrTooLarge) {
			return
		}
		clear(loads[:count])
		loads = loads[count:]
	}
}

// appendPrefetches appends the loads for the outdated parts of the active windows, in no particular order.
func (view *View) appendPrefetches(loads []*Load, rule *entry, partition int) []*Load {
	activeFrom, interval := max(view.cache.scheduler.Uptime()-activeDuration, 0), rule.rule.IntervalSeconds
	rule.mutex.Lock()
	defer rule.mutex.Unlock()
	if newestEnd := view.settledBoundary / interval * interval; rule.followedAt > activeFrom && view.isCacheable(rule.rule, newestEnd) {
		rule.getOrAddWindow(newestEnd, len(view.sources), rule.followedAt)
	}
	for windowEnd, window := range rule.windows {
		if window.parts == nil || window.usedAt < activeFrom {
			continue
		}
		cached, current := window.parts[partition].latest, view.sources[partition].findSource(windowEnd)
		if current != emptySource && cached.source != sealedSource && !cached.source.isEqualTo(current) && view.isCacheable(rule.rule, windowEnd) &&
			!slices.Contains(view.listLargePartitions(rule.rule, windowEnd), partition) {
			loads = append(loads, newLoad(rule, windowEnd, cached, current))
		}
	}
	return loads
}

// findManyMissing returns the end of the newest sealed window within ends that is not cached, if over firstBatchWindowCount
// are not, and otherwise 0. ends.Last is the end of a window.
func (view *View) findManyMissing(rule *entry, ends EndRange) (newestEnd int64) {
	sealedBoundary, missingCount := view.snapshot.FindSealedBoundary(), 0
	rule.mutex.Lock()
	defer rule.mutex.Unlock()
	for windowEnd := ends.Last; windowEnd >= ends.First; windowEnd -= rule.rule.IntervalSeconds {
		if window := rule.windows[windowEnd]; windowEnd <= sealedBoundary && (window == nil || window.parts != nil) && view.isCacheable(rule.rule, windowEnd) {
			if newestEnd, missingCount = max(newestEnd, windowEnd), missingCount+1; missingCount > firstBatchWindowCount {
				return newestEnd
			}
		}
	}
	return 0
}

// fillInBackground loads the windows within ends, one rule at a time.
func (view *View) fillInBackground(rule *entry, ends EndRange) {
	rule.mutex.Lock()
	defer rule.mutex.Unlock()
	now := view.cache.scheduler.Uptime()
	if now < rule.nextFillAt {
		return
	}
	rule.nextFillAt = now + fillInterval
	view.cache.scheduler.Go(func() {
		view.cache.fillLock.Acquire()
		defer view.cache.fillLock.Release()
		ctx, finish := view.cache.limiter.StartTask(context.Background())
		defer finish()
		_, _ = view.ReadRule(ctx, rule.rule, ends, ReadOptions{}) // After a failure, the reads continue to use the objects.
	})
}

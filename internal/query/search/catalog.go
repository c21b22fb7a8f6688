package search

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// A read of the catalog has up to catalogConcurrency concurrent parts, of at least minCatalogRangeCount key ranges.
const catalogConcurrency, minCatalogRangeCount = 8, 48

// objectReader returns a snapshot that holds at least the catalog entries in ranges, which may overlap.
type objectReader func(snapshot *state.Snapshot, ranges ...meta.Range) (*state.Snapshot, error)

func newObjectReader(store meta.Store) objectReader {
	return func(snapshot *state.Snapshot, ranges ...meta.Range) (*state.Snapshot, error) {
		return snapshot.ReadObjects(store, ranges...)
	}
}

// catalogCache lets the steps of one request read each catalog entry once. It is safe for concurrent use.
type catalogCache struct {
	scheduler platform.Scheduler
	read      objectReader

	mutex sync.Mutex
	// objects, in key order, has all entries in ranges, which are disjoint and ascending.
	ranges  []meta.Range
	objects []*state.Object
}

// uniteRanges returns disjoint, ascending ranges. It overwrites its argument.
func uniteRanges(ranges []meta.Range) []meta.Range {
	slices.SortFunc(ranges, func(left, right meta.Range) int { return cmp.Compare(left.Start, right.Start) })
	united := ranges[:0]
	for _, next := range ranges {
		if last := len(united) - 1; last >= 0 && next.Start <= united[last].End {
			united[last].End = max(united[last].End, next.End)
		} else {
			united = append(united, next)
		}
	}
	return united
}

func (cache *catalogCache) listMissingRanges(ranges []meta.Range) (missing []meta.Range) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for _, keys := range ranges {
		first := sort.Search(len(cache.ranges), func(index int) bool { return cache.ranges[index].End > keys.Start })
		for _, known := range cache.ranges[first:] {
			if known.Start >= keys.End {
				break
			}
			if keys.Start < known.Start {
				missing = append(missing, meta.Range{Start: keys.Start, End: known.Start})
			}
			keys.Start = known.End
		}
		if keys.Start < keys.End {
			missing = append(missing, keys)
		}
	}
	return missing
}

// readObjects is an objectReader for the snapshots of one revision, and ranges with an End. Its result has no other catalog entries.
func (cache *catalogCache) readObjects(snapshot *state.Snapshot, ranges ...meta.Range) (*state.Snapshot, error) {
	selected := *snapshot
	selected.Objects, ranges = nil, uniteRanges(slices.Clone(ranges))
	missing := cache.listMissingRanges(ranges)
	parts := slices.Collect(slices.Chunk(missing, max(len(missing)/catalogConcurrency+1, minCatalogRangeCount)))
	added := make([][]*state.Object, len(parts))
	err := platform.RunParallel(cache.scheduler, len(parts), len(parts), func(index int) error {
		extended, err := cache.read(&selected, parts[index]...)
		if err == nil {
			added[index] = extended.Objects
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if objects := slices.Concat(added...); len(objects) > 0 {
		cache.objects = append(cache.objects, objects...)
		slices.SortFunc(cache.objects, func(left, right *state.Object) int { return cmp.Compare(left.Key, right.Key) })
		cache.objects = slices.CompactFunc(cache.objects, func(left, right *state.Object) bool { return left.Key == right.Key })
	}
	cache.ranges = uniteRanges(append(cache.ranges, missing...))
	findKey := func(key string) int {
		return sort.Search(len(cache.objects), func(index int) bool { return cache.objects[index].Key >= key })
	}
	for _, keys := range ranges {
		selected.Objects = append(selected.Objects, cache.objects[findKey(keys.Start):findKey(keys.End)]...)
	}
	slices.SortFunc(selected.Objects, func(left, right *state.Object) int { return cmp.Compare(left.Name, right.Name) })
	return &selected, nil
}

// readBlocksByTime is state.Snapshot.ReadObjectsByTime for the trace blocks of all partitions, or of one.
func (current *operation) readBlocksByTime(collection state.Collection, firstTime, lastTime int64) (*state.Snapshot, error) {
	const recentSeconds = 3600
	if lastTime >= current.snapshot.Coordinator.ClusterTime-recentSeconds { // The lookups of the results need those too.
		lastTime = state.MaxCatalogTime
	}
	if collection != state.CollectionBlocks {
		return current.readObjects(current.snapshot, collection.SelectTimes(firstTime, lastTime)...)
	}
	var ranges []meta.Range
	for partition := range current.snapshot.Settings.PartitionCount {
		ranges = append(ranges, collection.SelectPartition(partition).SelectTimes(firstTime, lastTime)...)
	}
	return current.readObjects(current.snapshot, ranges...)
}

package search

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestCatalogCacheReadsEachEntryOnce(t *testing.T) {
	const keyCount = 1000
	formatKey := func(index int) string { return fmt.Sprintf("%04d", index) }
	listKeys := func(ranges []meta.Range) (keys []string) {
		for index := range keyCount {
			if slices.ContainsFunc(ranges, func(selected meta.Range) bool { return selected.Contains(formatKey(index)) }) {
				keys = append(keys, formatKey(index))
			}
		}
		return keys
	}
	isRead, random := map[string]bool{}, rand.New(rand.NewPCG(1, 0))
	cache := catalogCache{scheduler: platform.NewSystemScheduler(), read: func(_ *state.Snapshot, ranges ...meta.Range) (*state.Snapshot, error) {
		extended := new(state.Snapshot)
		for _, key := range listKeys(ranges) {
			if isRead[key] {
				t.Errorf("key %s is read twice", key)
			}
			isRead[key], extended.Objects = true, append(extended.Objects, &state.Object{Key: key, Name: key})
		}
		return extended, nil
	}}
	for range 50 {
		var ranges []meta.Range
		for range 4 {
			start := random.IntN(keyCount)
			ranges = append(ranges, meta.Range{Start: formatKey(start), End: formatKey(start + 1 + random.IntN(50))})
		}
		snapshot, err := cache.readObjects(new(state.Snapshot), ranges...)
		otlptest.CheckNoError(t, err)
		if !slices.EqualFunc(snapshot.Objects, listKeys(ranges), func(actual *state.Object, expected string) bool { return actual.Key == expected }) {
			t.Fatalf("the cache has %d entries in %v, expected %d", len(snapshot.Objects), ranges, len(listKeys(ranges)))
		}
	}
}

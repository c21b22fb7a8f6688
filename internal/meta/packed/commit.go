package packed

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
)

// maxAttemptCount bounds the attempts of a commit whose pages keep changing. Its caller then gets meta.ErrConflict.
const maxAttemptCount = 8

// locations says where the keys that a transaction compares or deletes are stored.
type locations struct {
	single map[string]meta.Entry // The entries with a key of their own.
	pages  map[string]*page      // By page key, including the absent ones.
}

func (found locations) isEqualTo(other locations) bool {
	return maps.EqualFunc(found.pages, other.pages, func(left, right *page) bool { return left.revision == right.revision }) &&
		maps.EqualFunc(found.single, other.single, func(left, right meta.Entry) bool { return left.Revision == right.Revision })
}

// Commit implements meta.Store. Its first attempt assumes that no page exists, which needs no read.
func (store *Store) Commit(conditions []meta.Condition, writes []meta.Write) (meta.Revision, error) {
	var keys []meta.Range
	found := locations{pages: map[string]*page{}}
	addKey := func(key string) {
		if pageKey := store.layout.findPageKey(key); pageKey != "" {
			keys, found.pages[pageKey] = append(keys, meta.SelectKey(key)), &page{key: pageKey}
		}
	}
	for _, condition := range conditions {
		addKey(condition.Key)
	}
	for _, write := range writes {
		if write.Value == nil {
			addKey(write.Key)
		}
	}
	if len(keys) == 0 {
		return store.Store.Commit(conditions, writes)
	}
	for range maxAttemptCount {
		revision, err := store.commitAt(found, conditions, writes)
		if !errors.Is(err, meta.ErrConflict) {
			return revision, err
		}
		previous := found
		if found, err = store.readLocations(keys, slices.Sorted(maps.Keys(found.pages))); err != nil {
			return 0, err
		}
		if previous.single == nil && !found.hasPages() || found.isEqualTo(previous) {
			break // One of the caller's conditions has failed.
		}
	}
	return 0, meta.ErrConflict
}

func (found locations) hasPages() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(found.pages)), func(current *page) bool { return current.revision != 0 })
}

// readLocations may combine several revisions. The conditions of commitAt then fail.
func (store *Store) readLocations(keys []meta.Range, pageKeys []string) (locations, error) {
	found, ranges := locations{single: map[string]meta.Entry{}, pages: map[string]*page{}}, []meta.Range(nil)
	for _, pageKey := range pageKeys {
		found.pages[pageKey], ranges = &page{key: pageKey}, append(ranges, meta.SelectKey(pageKey))
	}
	for batch := range slices.Chunk(append(ranges, keys...), meta.MaxTransactionWrites) {
		entries, _, err := store.Store.Read(batch...)
		for index := 0; err == nil && index < len(entries); index++ {
			if entry := entries[index]; found.pages[entry.Key] == nil {
				found.single[entry.Key] = entry
			} else {
				found.pages[entry.Key], err = decodePage(entry, true)
			}
		}
		if err != nil {
			return found, err
		}
	}
	return found, nil
}

// findPacked returns the page that has key, and the entry's index, or nil.
func (store *Store) findPacked(found locations, key string) (*page, int) {
	if current := found.pages[store.layout.findPageKey(key)]; current != nil {
		if index, isFound := searchEntries(current.entries, key); isFound {
			return current, index
		}
	}
	return nil, 0
}

// commitAt commits the transaction if found is current. It has no more writes than the caller's.
func (store *Store) commitAt(found locations, conditions []meta.Condition, writes []meta.Write) (meta.Revision, error) {
	conditions = slices.Clone(conditions)
	for index, condition := range conditions {
		current, entryIndex := store.findPacked(found, condition.Key)
		_, isOverridden := found.single[condition.Key]
		switch {
		case current == nil:
		case !isOverridden && current.entries[entryIndex].Revision == condition.Revision:
			conditions[index].Revision = 0
		case !isOverridden, condition.Revision == 0:
			return 0, meta.ErrConflict
		}
	}
	var storedWrites []meta.Write
	deletedKeys := map[*page][]string{}
	for _, write := range writes {
		current, _ := store.findPacked(found, write.Key)
		if write.Value != nil || current == nil {
			storedWrites = append(storedWrites, write)
			continue
		}
		if _, isOverridden := found.single[write.Key]; isOverridden {
			return 0, cmp.Or(store.moveOverrides(found), meta.ErrConflict)
		}
		conditions, deletedKeys[current] = append(conditions, meta.Condition{Key: write.Key}), append(deletedKeys[current], write.Key)
	}
	for _, pageKey := range slices.Sorted(maps.Keys(found.pages)) {
		current := found.pages[pageKey]
		if conditions = append(conditions, current.buildCondition()); len(deletedKeys[current]) > 0 {
			changed := page{key: pageKey, deletedKeys: deletedKeys[current]}
			changed.entries = slices.DeleteFunc(slices.Clone(current.entries), func(entry meta.Entry) bool { return slices.Contains(changed.deletedKeys, entry.Key) })
			storedWrites = append(storedWrites, changed.buildWrite())
		}
	}
	return store.Store.Commit(conditions, storedWrites)
}

// moveOverrides packs each entry of found that overrides one of a page, so that deleting it takes one write.
func (store *Store) moveOverrides(found locations) error {
	overrides := map[string][]meta.Entry{}
	for _, key := range slices.Sorted(maps.Keys(found.single)) {
		if current, _ := store.findPacked(found, key); current != nil {
			overrides[current.key] = append(overrides[current.key], found.single[key])
		}
	}
	for _, pageKey := range slices.Sorted(maps.Keys(overrides)) {
		entries := overrides[pageKey]
		if err := store.moveEntries(found.pages[pageKey], entries[:min(len(entries), maxMovedCount)]); err != nil {
			return err
		}
	}
	return nil
}

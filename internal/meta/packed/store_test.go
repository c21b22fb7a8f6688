package packed_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/packed"
)

// memoryStore calls beforeCall before each read and commit, and records all changes for its one watch.
type memoryStore struct {
	meta.Store
	entries    map[string]meta.Entry
	revision   meta.Revision
	changes    []meta.Entry
	beforeCall func()
}

func (store *memoryStore) Read(ranges ...meta.Range) (entries []meta.Entry, _ meta.Revision, _ error) {
	store.beforeCall()
	keys := slices.Sorted(maps.Keys(store.entries))
	for _, selected := range ranges {
		for _, key := range keys {
			if selected.Contains(key) {
				entries = append(entries, store.entries[key])
			}
		}
	}
	return entries, store.revision, nil
}

func (store *memoryStore) Commit(conditions []meta.Condition, writes []meta.Write) (meta.Revision, error) {
	store.beforeCall()
	if len(writes) > meta.MaxTransactionWrites || len(conditions) > meta.MaxTransactionConditions {
		return 0, fmt.Errorf("the transaction has %d writes and %d conditions", len(writes), len(conditions))
	}
	if slices.ContainsFunc(conditions, func(condition meta.Condition) bool {
		return store.entries[condition.Key].Revision != condition.Revision
	}) {
		return 0, meta.ErrConflict
	}
	store.revision++
	store.changes = append(store.changes, applyWrites(store.entries, writes, store.revision)...)
	return store.revision, nil
}

func applyWrites(entries map[string]meta.Entry, writes []meta.Write, revision meta.Revision) (changes []meta.Entry) {
	for _, write := range writes {
		change := meta.Entry{Key: write.Key, Value: write.Value, Revision: revision}
		if _, exists := entries[write.Key]; exists || write.Value != nil {
			changes = append(changes, change)
		}
		if entries[write.Key] = change; write.Value == nil {
			delete(entries, write.Key)
		}
	}
	return changes
}

type memoryWatch struct {
	meta.Watch
	store *memoryStore
}

func (store *memoryStore) Watch(meta.Range, meta.Revision) (meta.Watch, error) {
	return memoryWatch{store: store}, nil
}

func (watch memoryWatch) Receive() (changes []meta.Entry, _ meta.Revision, _ error) {
	changes, watch.store.changes = watch.store.changes, nil
	return changes, watch.store.revision, nil
}

// findPrefix gives "p/000" to "p/299" three pages.
func findPrefix(key string) string {
	if strings.HasPrefix(key, "p/") && len(key) > 2 && key[2] <= '9' {
		return key[:3]
	}
	return ""
}

// Another client packs entries between any two calls of the underlying store.
func TestPackingChangesNoReadCommitOrWatch(t *testing.T) {
	var packedCount int
	for seed := range uint64(6) {
		random, allKeys := rand.New(rand.NewPCG(seed, 0)), meta.SelectPrefix("")
		stored := &memoryStore{entries: map[string]meta.Entry{}}
		store, isPacking := packed.NewStore(stored, findPrefix), false
		stored.beforeCall = func() {
			if !isPacking && random.IntN(12) == 0 {
				isPacking = true
				if _, err := store.PackEntries(allKeys, func(string) bool { return random.IntN(4) > 0 }, 2); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
				isPacking = false
			}
		}
		drawKey := func() string { return fmt.Sprintf("%c/%03d", "pppq"[random.IntN(4)], random.IntN(300)) }
		model, watched := &memoryStore{entries: map[string]meta.Entry{}, beforeCall: func() {}}, map[string]meta.Entry{}
		watch, _ := store.Watch(allKeys, 0)
		for step := range 300 {
			writesByKey, conditions, isValid := map[string]meta.Write{}, []meta.Condition(nil), true
			for range 1 + random.IntN(1<<random.IntN(8)) {
				write := meta.Write{Key: drawKey()}
				if random.IntN(100) >= []int{20, 20, 99}[step/50%3] { // Each third period empties the pages.
					write.Value = fmt.Append(nil, step)
				}
				writesByKey[write.Key] = write
			}
			for range random.IntN(3) {
				key := drawKey()
				actual := model.entries[key].Revision
				compared := []meta.Revision{actual, actual, actual, actual, 0, actual + 1}[random.IntN(6)]
				conditions, isValid = append(conditions, meta.Condition{Key: key, Revision: compared}), isValid && compared == actual
			}
			writes := slices.SortedFunc(maps.Values(writesByKey), func(left, right meta.Write) int { return strings.Compare(left.Key, right.Key) })
			if revision, err := store.Commit(conditions, writes); err == nil && isValid {
				applyWrites(model.entries, writes, revision)
			} else if isValid || !errors.Is(err, meta.ErrConflict) {
				t.Fatalf("seed %d, step %d: error=%v, expected success=%t", seed, step, err, isValid)
			}
			first, second := drawKey(), drawKey()
			ranges := []meta.Range{{Start: min(first, second), End: max(first, second)}, meta.SelectKey(drawKey()), allKeys}
			actual, _, err := store.Read(ranges...)
			if expected, _, _ := model.Read(ranges...); err != nil || fmt.Sprint(actual) != fmt.Sprint(expected) {
				t.Fatalf("seed %d, step %d: the entries of %v are %v with error %v, expected %v", seed, step, ranges, actual, err, expected)
			}
			changes, _, err := watch.Receive()
			for _, change := range changes {
				applyWrites(watched, []meta.Write{{Key: change.Key, Value: change.Value}}, change.Revision)
			}
			if err != nil || fmt.Sprint(watched) != fmt.Sprint(model.entries) {
				t.Fatalf("seed %d, step %d: the watch has %v with error %v, expected %v", seed, step, watched, err, model.entries)
			}
			packedCount = max(packedCount, len(model.entries)-len(stored.entries))
		}
	}
	if packedCount < 150 {
		t.Errorf("pages have saved at most %d keys, expected 150", packedCount)
	}
}

func TestEmptyPagesAreDeleted(t *testing.T) {
	stored := &memoryStore{entries: map[string]meta.Entry{}, beforeCall: func() {}}
	store := packed.NewStore(stored, findPrefix)
	for _, value := range [][]byte{{1}, nil} {
		var writes []meta.Write
		for index := range 100 {
			writes = append(writes, meta.Write{Key: fmt.Sprintf("p/%03d", index), Value: value})
		}
		_, commitErr := store.Commit(nil, writes)
		hasMore, err := store.PackEntries(meta.SelectPrefix("p/"), func(string) bool { return true }, 1)
		if err = errors.Join(commitErr, err); err != nil || hasMore || len(stored.entries) != len(value) {
			t.Errorf("keyCount=%d hasMore=%t error=%v, expected %d keys", len(stored.entries), hasMore, err, len(value))
		}
	}
}

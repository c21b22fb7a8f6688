package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
)

// buildResultEntry returns an entry whose key has another order than its name.
func buildResultEntry(index int) meta.Entry {
	collection := CollectionResults.SelectPartition(index % 150)
	name, lastTime := fmt.Sprintf("%s.merge-0.%012d", collection, index), int64(1+index*7919%1000)
	return meta.Entry{Key: collection.FormatObjectKey(name, &Contents{MinTime: lastTime, MaxTime: lastTime}), Value: []byte("{}")}
}

func applyEntries(tb testing.TB, snapshot *Snapshot, entries ...meta.Entry) *Snapshot {
	changes := recordGroups{}
	changes.addFollowed(entries, 0)
	next, err := snapshot.applyChanges(snapshot.Revision+1, changes)
	if err != nil {
		tb.Fatal(err)
	}
	return next
}

func TestFollowedResultsStaySortedByName(t *testing.T) {
	snapshot, random, names := newSnapshot(Settings{PartitionCount: 1}), rand.New(rand.NewPCG(0, 0)), map[string]bool{}
	for range 100 {
		entries := make([]meta.Entry, 20)
		for index := range entries {
			entries[index] = buildResultEntry(random.IntN(600))
			name := parseObjectName(entries[index].Key)
			if names[name] = true; random.IntN(3) == 0 {
				entries[index].Value = nil
				delete(names, name)
			}
		}
		snapshot = applyEntries(t, snapshot, entries...)
		hasName := func(stored *Object, name string) bool { return stored.Name == name }
		if expected := slices.Sorted(maps.Keys(names)); !slices.EqualFunc(snapshot.resultObjects, expected, hasName) {
			t.Fatalf("revision %d has %d results objects, expected these %d in order: %v", snapshot.Revision, len(snapshot.resultObjects), len(expected), expected)
		}
	}
}

func BenchmarkApplyResultChange(b *testing.B) {
	entries := make([]meta.Entry, 6000)
	for index := range entries {
		entries[index] = buildResultEntry(index)
	}
	snapshot := applyEntries(b, newSnapshot(Settings{PartitionCount: 1}), entries...)
	for b.Loop() {
		snapshot = applyEntries(b, snapshot, entries[0])
	}
}

package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
)

// listReduceWrites returns the writes of one reduce commit in a cluster of 24 partitions.
func listReduceWrites(id StreamID, revision meta.Revision) []meta.Entry {
	output := Output{
		Name: KindOutput.FormatName(fmt.Sprintf("stream-%d-%d", id, revision)), StoreOffsets: make([]int64, 25), MergeOffsets: make([]int64, 25),
		Object: FormatObjectName(CollectionOutputs, Guard{Record: KindStream.FormatName(id), Revision: revision}, 0),
	}
	return []meta.Entry{
		{Key: KindStream.FormatName(id).Key(), Value: Encode(Stream{ID: id}), Revision: revision},
		{Key: output.Name.Key(), Value: Encode(output), Revision: revision},
		{Key: ObjectPrefix + output.Object, Value: Encode(Object{Holders: []string{"a", "b"}}), Revision: revision},
	}
}

func TestStreamsAreSortedByID(t *testing.T) {
	expected, groups := []StreamID{0, 7, 9, 10, 85, 100, 700, 701, 1 << 40}, recordGroups{}
	for _, id := range expected {
		groups.addFollowed(listReduceWrites(id, 1)[:1], 0)
	}
	snapshot, err := newSnapshot(Settings{}).applyChanges(1, groups)
	if err != nil || !slices.EqualFunc(snapshot.Streams, expected, func(stream *Stream, id StreamID) bool { return stream.ID == id }) {
		t.Errorf("the streams are %s with error=%v, expected the IDs %v", Encode(snapshot.Streams), err, expected)
	}
}

// BenchmarkSnapshotsOfFlush applies the 600 reduce commits of one flush, in a cluster with 1,800 streams.
func BenchmarkSnapshotsOfFlush(b *testing.B) {
	const collectorCount = 600
	streams, commits := recordGroups{}, make([][]meta.Entry, collectorCount)
	for index := range 3 * collectorCount {
		streams.addFollowed(listReduceWrites(StreamID(index), 1)[:1], 0)
	}
	for index := range commits {
		commits[index] = listReduceWrites(StreamID(index*7%collectorCount*3), meta.Revision(index+2))
	}
	first, err := newSnapshot(Settings{PartitionCount: 24}).applyChanges(1, streams)
	if err != nil {
		b.Fatal(err)
	}
	for _, snapshotCount := range []int{1, 40, collectorCount} {
		b.Run(fmt.Sprint("snapshots=", snapshotCount), func(b *testing.B) {
			for b.Loop() {
				snapshot, changes := first, recordGroups{}
				for index, entries := range commits {
					if changes.addFollowed(entries, 0); (index+1)%(collectorCount/snapshotCount) != 0 {
						continue
					}
					if snapshot, err = snapshot.applyChanges(entries[0].Revision, changes); err != nil {
						b.Fatal(err)
					}
					changes = recordGroups{}
				}
			}
		})
	}
}

// Some objects have two keys, and the streams' keys have different lengths.
func TestUpdatedSnapshotEqualsNewListing(t *testing.T) {
	settings, random, stored := Settings{PartitionCount: 1}, rand.New(rand.NewPCG(0, 0)), map[string]meta.Entry{}
	follower := &Follower{environment: &Environment{}}
	follower.setSnapshot(newSnapshot(settings))
	for range 500 {
		follower.revision++
		node := Node{Process: Process{ID: fmt.Sprint(random.IntN(5))}, Roles: []string{RoleWorker}}
		entries := listReduceWrites(StreamID(random.IntN(15)), meta.Revision(random.IntN(3)))
		entries = append(entries, buildResultEntry(random.IntN(10)), buildResultEntry(random.IntN(10)))
		if last := &entries[len(entries)-1]; random.IntN(20) == 0 {
			*last = meta.Entry{Key: CollectionResults.SelectPartition(0).FormatObjectKey(parseObjectName(buildResultEntry(0).Key), &Contents{MinTime: 7, MaxTime: 7}), Value: last.Value}
		}
		if random.IntN(4) == 0 {
			entries = append(entries, meta.Entry{Key: KindNode.FormatName(node.ID).Key(), Value: Encode(node)})
		}
		for index := range entries {
			entry := &entries[index]
			entry.Revision = follower.revision
			if stored[entry.Key] = *entry; random.IntN(2) == 0 {
				entry.Value = nil
				delete(stored, entry.Key)
			}
		}
		follower.changes.addFollowed(entries, 0)
		if err := follower.applyChanges(); err != nil {
			t.Fatal(err)
		}
		actual, expected := follower.snapshot, applyEntries(t, newSnapshot(settings), slices.Collect(maps.Values(stored))...)
		expected.Revision = actual.Revision
		listContents := func(snapshot *Snapshot, view *View) []any {
			return []any{snapshot.Streams, snapshot.Outputs, snapshot.outputObjects, snapshot.resultObjects, view}
		}
		if !reflect.DeepEqual(listContents(actual, follower.environment.View.Get()), listContents(expected, expected.BuildView())) {
			t.Fatalf("the snapshot or view at revision %d differs from that of a listing", actual.Revision)
		}
		if !slices.IsSortedFunc(actual.Outputs, compareOutputs) || !slices.IsSortedFunc(actual.Streams, compareStreams) {
			t.Fatalf("the outputs or streams at revision %d are not sorted", actual.Revision)
		}
	}
}

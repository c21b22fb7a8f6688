package state

import (
	"fmt"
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

package state

import (
	"fmt"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
)

const (
	largeCollectorCount = 3000
	largeWorkerCount    = 144
	firstLargeStreamID  = 1 << 30
)

func buildStreamEntry(index int, revision meta.Revision) meta.Entry {
	owner := Process{ID: fmt.Sprint("collector-", index/3), Address: "10.0.100.100:7400", Incarnation: 5000}
	stream := Stream{ID: StreamID(firstLargeStreamID + index), Owner: owner, Peer: owner, EvaluatedPosition: 1 << 28, ReducedPosition: 1 << 27}
	return meta.Entry{Key: KindStream.FormatName(stream.ID).Key(), Value: Encode(stream), Revision: revision}
}

// listCombinerWrites returns one combiner's commit, and one of merge.
func listCombinerWrites(revision meta.Revision) []meta.Entry {
	combinerIndex := int(revision) * 7 % largeWorkerCount
	entries := listReduceWrites(StreamID(firstLargeStreamID+combinerIndex), revision)[1:]
	for index := combinerIndex; index < largeCollectorCount; index += largeWorkerCount {
		entries = append(entries, buildStreamEntry(3*index, revision))
	}
	return append(entries, buildResultEntry(combinerIndex))
}

func buildLargeSnapshot(b *testing.B, outputCount int) *Snapshot {
	var entries []meta.Entry
	for index := range largeCollectorCount + largeWorkerCount {
		node := Node{Process: Process{ID: fmt.Sprint("node-", index)}, Roles: []string{RoleCollector}}
		if index < largeWorkerCount {
			node.Roles = []string{RoleWorker}
		}
		entries = append(entries, meta.Entry{Key: KindNode.FormatName(node.ID).Key(), Value: Encode(node), Revision: 1})
	}
	for index := range 3 * largeCollectorCount {
		entries = append(entries, buildStreamEntry(index, 1))
	}
	for index := range 100 * largeWorkerCount {
		entries = append(entries, buildResultEntry(index))
	}
	for index := range outputCount {
		entries = append(entries, listCombinerWrites(meta.Revision(index+1))...)
	}
	return applyEntries(b, newSnapshot(Settings{PartitionCount: largeWorkerCount}), entries...)
}

// BenchmarkFollowLargeFlush takes a snapshot after each combiner's commit of one flush, with 3,000 collectors.
func BenchmarkFollowLargeFlush(b *testing.B) {
	for _, outputCount := range []int{largeWorkerCount, 20 * largeWorkerCount} {
		b.Run(fmt.Sprint("outputs=", outputCount), func(b *testing.B) {
			first, commits := buildLargeSnapshot(b, outputCount), make([][]meta.Entry, largeWorkerCount)
			for index := range commits {
				commits[index] = listCombinerWrites(meta.Revision(outputCount + index + 1))
			}
			for b.Loop() {
				follower := &Follower{environment: &Environment{}}
				follower.setSnapshot(first)
				for _, entries := range commits {
					follower.changes.addFollowed(entries, 0)
					follower.revision++
					if err := follower.applyChanges(); err != nil {
						b.Fatal(err)
					}
				}
			}
		})
	}
}

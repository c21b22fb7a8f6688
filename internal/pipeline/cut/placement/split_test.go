package placement

import (
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/state"
)

// A worker needs the memory for its parent and half of another, until the fork.
func TestSplitWaitsForMemoryAndForCurrentFollowers(t *testing.T) {
	const openSpanCount = 100
	cluster := newFixture("a b", "a b")
	snapshot, record := cluster.snapshot, &cluster.snapshot.Coordinator
	record.SettingsChange = &state.SettingsChange{
		Values: state.MutableSettings{PartitionCount: 4}, Initial: state.MutableSettings{PartitionCount: 2},
	}
	snapshot.Settings = snapshot.Settings.WithChange(record.SettingsChange)
	snapshot.Cursors.Decide[0].Counts = state.WindowCounts{60: {Unique: openSpanCount}}
	expectSplit := func(name, expectedAssignments string, expectedFollowerCount int) {
		t.Helper()
		next := *record
		cluster.PlacePartitions(&next, snapshot, cluster.poll)
		cluster.AdvanceSplit(&next, snapshot, cluster.poll)
		if *record = next; strings.Join(record.Assignments, " ") != expectedAssignments || len(record.Followers) != expectedFollowerCount {
			t.Errorf("%s: the assignments are %v and the followers %v, expected %q and %d followers",
				name, record.Assignments, record.Followers, expectedAssignments, expectedFollowerCount)
		}
	}
	reports, requiredBytes := cluster.poll.Reports, int64(openSpanCount*3/2*memoryBytesPerOpenSpan)
	reports["a"].MemoryLimitBytes, reports["b"].MemoryLimitBytes = requiredBytes, requiredBytes-1
	reports["a"].FollowedPartitions = []int{2}
	expectSplit("too little memory", "a b", 1)
	reports["b"].MemoryLimitBytes = requiredBytes
	expectSplit("a follower is loading", "a b", 2)
	reports["b"].FollowedPartitions = []int{3}
	expectSplit("current followers", "a b a b", 0)
}

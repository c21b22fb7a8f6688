package scalerun

import (
	"maps"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func TestTrackerTimesEachPhaseFromTheCut(t *testing.T) {
	start, tracker, actual := time.Unix(1000, 0), flushTracker{}, map[string]float64{}
	// Two streams have records in cut 5. Each argument is the number of streams or partitions that have finished it.
	observe := func(second, latestCut int64, decidedCount, reducedCount, mergedCount int) {
		snapshot := &state.Snapshot{
			Settings: state.Settings{Window: time.Minute, FlushInterval: 10 * time.Second}, Cursors: state.NewCursors(2),
			Coordinator: state.Coordinator{Assignments: []string{"worker-0", "worker-1"}},
			Streams:     []*state.Stream{{ID: 1, Owner: state.Process{ID: "collector-0"}}, {ID: 2, Owner: state.Process{ID: "collector-1"}}},
		}
		if snapshot.Coordinator.Latest.Cut = latestCut; latestCut >= 5 {
			snapshot.Cuts = []*state.Cut{{Watermark: state.Watermark{Cut: 5}, Positions: map[state.StreamID]int64{1: 10, 2: 10}}}
		}
		for index := range decidedCount {
			snapshot.Cursors.Decide[index].Cut = 5
		}
		for index := range reducedCount {
			snapshot.Streams[index].EvaluatedPosition = 10
		}
		for index := range mergedCount {
			snapshot.Cursors.Merge[index].Cut = 5
		}
		for _, added := range tracker.observeSnapshot(snapshot, start.Add(time.Duration(second)*time.Second)) {
			actual[added.series] = added.value
		}
	}
	observe(-1, 4, 0, 0, 0)
	observe(0, 5, 0, 0, 0)
	observe(1, 6, 2, 0, 0)
	observe(2, 7, 2, 1, 0)
	observe(4, 9, 2, 2, 1)
	observe(7, 12, 2, 2, 2)
	expected := map[string]float64{
		"decide half": 1, "decide 90%": 1, "decide all": 1, "decide worker-1": 1,
		"reduce half": 2, "reduce 90%": 4, "reduce all": 4, "reduce collector-1": 1,
		"merge half": 4, "merge 90%": 7, "merge all": 7, "merge worker-1": 1,
	}
	if !maps.Equal(actual, expected) {
		t.Errorf("the rows are %v, expected %v", actual, expected)
	}
}

package clustertime

import (
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

func TestMetadataLossStaysOpenUntilTimeIsKnown(t *testing.T) {
	const logTime, now, boundSeconds = 10_000, 50_000, 661
	snapshot := &state.Snapshot{
		Settings: state.Settings{MaxClockSkew: time.Minute}, Coordinator: state.Coordinator{ClusterTime: logTime},
		Nodes: make([]*state.Node, 5), Losses: []*state.Loss{{Cause: state.LossOfMetadata, End: state.OpenEnd}},
	}
	for _, test := range []struct {
		wallTimes   []int64
		expectedEnd int64
	}{
		{[]int64{now, now}, state.OpenEnd},
		{[]int64{now, now, now}, now + boundSeconds},
		{[]int64{now - 3600, now, now}, state.OpenEnd},
		{[]int64{now - 3600, now, now, now}, now + boundSeconds},
		{[]int64{now - 3600, now, now, now, now + 86400}, now + boundSeconds},
	} {
		poll := &polling.Result{Reports: map[string]*state.Report{}}
		for index, wallTime := range test.wallTimes {
			poll.Reports[fmt.Sprint(index)] = &state.Report{WallTime: wallTime}
		}
		actualEnd := int64(state.OpenEnd)
		for _, write := range PlanLosses(snapshot, poll) {
			loss, err := state.Decode[state.Loss](meta.Entry{Value: write.Value})
			if err != nil {
				t.Fatal(err)
			}
			actualEnd = loss.End
		}
		if actualEnd != test.expectedEnd {
			t.Errorf("wall_times=%v: the loss ends at %d, expected %d", test.wallTimes, actualEnd, test.expectedEnd)
		}
	}
}

func TestAdmissionPeakLastsWhileStreamIsUnanswered(t *testing.T) {
	const now, wrongTime = 10_000, 90_000
	snapshot := &state.Snapshot{Cursors: state.Cursors{Decide: []state.DecideCursor{{}}}}
	snapshot.Coordinator = state.Coordinator{ClusterTime: now, ClockStep: &state.ClockStep{ClockTime: wrongTime}}
	for index, phase := range []struct {
		unansweredStreams []state.StreamID
		isDecideRunning   bool
		expectedTime      int64
	}{{[]state.StreamID{1}, true, wrongTime}, {nil, false, wrongTime}, {nil, true, now}} {
		for range 2 * maxAppendCuts {
			next := snapshot.Coordinator
			next.Latest.Cut++
			next.ClockStep, next.UnansweredStreams = nil, phase.unansweredStreams
			updateAdmissionPeak(&next, snapshot)
			snapshot.Coordinator = next
			if phase.isDecideRunning {
				snapshot.Cursors.Decide[0].Cut = next.Latest.Cut
			}
		}
		if actual := snapshot.Coordinator.FindMaxPolledTime(); actual != phase.expectedTime {
			t.Errorf("phase %d: the highest polled time is %d, expected %d", index, actual, phase.expectedTime)
		}
	}
}

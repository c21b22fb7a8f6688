package clustertime

import (
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

func TestFloorResumesWhenClusterTimeReturnsFromThePast(t *testing.T) {
	const start = 1_000_000
	settings := state.Settings{Window: 5 * time.Second, Lateness: 40 * time.Second}
	record := CreateRecord(settings, start)
	for _, clusterTime := range []int64{start - 3600, start + 20} {
		previousUptime := record.Latest.Uptime
		record.ClusterTime, record.Latest.Uptime = clusterTime, previousUptime+10*time.Second
		advanceFloor(&record, settings, previousUptime)
	}
	if actual, expected := record.Floor, int64(start-20); actual != expected {
		t.Errorf("floor is %d, expected %d", actual, expected)
	}
}

func TestUpgradeEstimatesTheClientDelay(t *testing.T) {
	for lastWindow, expected := range map[int64]int64{6000: 0, 5940: 0, 5520: 420} {
		snapshot := &state.Snapshot{
			Settings: testSettings, Coordinator: CreateRecord(testSettings, 6000), Nodes: []*state.Node{{}},
			Cursors: state.Cursors{Decide: []state.DecideCursor{{StepCursor: state.StepCursor{Counts: state.WindowCounts{lastWindow: {}}}}}},
		}
		snapshot.Coordinator.Revision = 1
		poll := &polling.Result{StartsTerm: true, Reports: map[string]*state.Report{"a": {WallTime: 6300}}}
		record := snapshot.Coordinator
		updateClusterTime(&record, &snapshot.Coordinator, snapshot, poll, 6300)
		if actual := record.ClockStep.ClientDelaySeconds; actual != expected {
			t.Errorf("lastWindow=%d: the client delay is %d s, expected %d", lastWindow, actual, expected)
		}
	}
}

// Release 0.3.0 has stored a step, but no delays. Some current request has filled the newest window.
func TestDisputeWithoutCountedDelaysEndsWithinTheLateness(t *testing.T) {
	lateness := state.ToSeconds(testSettings.Lateness)
	for _, test := range []struct {
		ageSeconds, delaySeconds int64
		counted                  state.RequestDelays
		expectedVote             int64
	}{
		{10, lateness * 3 / 4, state.RequestDelays{}, -1},
		{lateness * 2 / 3, lateness * 3 / 4, state.RequestDelays{}, 1},
		{lateness, lateness - 1, state.RequestDelays{}, 1},
		{10 * lateness, lateness + 1, state.RequestDelays{}, -1},
		{10 * lateness, lateness * 3 / 4, state.RequestDelays{1}, -1},
	} {
		const confirmedTime = 60_000
		clockTime := confirmedTime + lateness + 60
		record := CreateRecord(testSettings, confirmedTime)
		record.Revision, record.RequestDelays, record.ClockStep = 1, test.counted, &state.ClockStep{
			Start: confirmedTime - test.ageSeconds, ConfirmedTime: confirmedTime, ClockTime: clockTime,
			MayBeDowntime: true, IsDisputed: true,
		}
		snapshot := &state.Snapshot{
			Settings: testSettings, Coordinator: record, Nodes: []*state.Node{{}},
			Cursors: state.Cursors{Decide: []state.DecideCursor{{StepCursor: state.StepCursor{Counts: state.WindowCounts{confirmedTime: {}}}}}},
		}
		poll := &polling.Result{EndUptime: record.Latest.Uptime, Reports: map[string]*state.Report{"a": {WallTime: clockTime}}}
		updateClusterTime(&record, &snapshot.Coordinator, snapshot, poll, clockTime)
		actual := record.ClockStep.ComputeVote(clockTime-test.delaySeconds, testSettings.Lateness)
		if actual != test.expectedVote {
			t.Errorf("%+v: the vote is %d", test, actual)
		}
	}
}

type startedScheduler struct {
	platform.Scheduler
	wallTime int64
}

func (startedScheduler) Uptime() time.Duration { return 0 }

func (scheduler startedScheduler) Now() time.Time { return time.Unix(scheduler.wallTime, 0) }

// checkTimeAfterDowntime starts some of nine nodes after 20 s of downtime, and reads the time on each of them.
func checkTimeAfterDowntime(clockOffsets ...int64) error {
	const stopTime, expected = 6000, 6020
	snapshot := &state.Snapshot{
		Settings: testSettings, Coordinator: CreateRecord(testSettings, stopTime), Nodes: make([]*state.Node, 9),
	}
	snapshot.Coordinator.Revision = 1
	record, poll := snapshot.Coordinator, &polling.Result{StartsTerm: true, Reports: map[string]*state.Report{}}
	for index, offset := range clockOffsets {
		poll.Reports[fmt.Sprint(index)] = &state.Report{WallTime: expected + offset}
	}
	updateClusterTime(&record, &snapshot.Coordinator, snapshot, poll, ComputeClockTime(snapshot, poll))
	record.TimeLagSeconds = estimateTimeLag(&record, poll)
	for _, report := range poll.Reports {
		environment := &state.Environment{Scheduler: startedScheduler{wallTime: report.WallTime}}
		actual, err := environment.ReadCurrentTime(&record)
		if err != nil {
			return err
		}
		if actual != expected {
			return fmt.Errorf("clockOffsets=%v wallTime=%d: the time is %d, expected %d",
				clockOffsets, report.WallTime, actual, expected)
		}
	}
	return nil
}

func TestOneWrongClockMovesNoChangeAfterDowntime(t *testing.T) {
	for _, clockOffsets := range [][]int64{{0, 0, 30}, {0, 0, -15}, {0, -15}, {0, -900}, {0, 900}} {
		if err := checkTimeAfterDowntime(clockOffsets...); err != nil {
			t.Error(err)
		}
	}
}

// The cluster gets the same input after 50 s of downtime, if the other clock is 30 s behind.
func TestFastClockOfTwoMovesNoChangeAfterDowntime(t *testing.T) {
	knownbug.ExpectFailure(t, checkTimeAfterDowntime(0, 30))
}

func TestWrongClocksAreNoMajorityWhileOtherNodesAreDown(t *testing.T) {
	for _, test := range []struct {
		wallTimes []int64
		expected  int64
	}{
		{[]int64{6001, 6901, 6901}, 6001},
		{[]int64{5101, 6001, 6001}, 6001},
		{[]int64{6901}, 6001},
		{[]int64{6901, 6901, 6902}, 6901},
	} {
		snapshot := &state.Snapshot{Nodes: make([]*state.Node, 4), Coordinator: state.Coordinator{ClusterTime: 6000}}
		poll := &polling.Result{EndUptime: time.Second, Reports: map[string]*state.Report{}}
		for index, wallTime := range test.wallTimes {
			poll.Reports[string(rune('a'+index))] = &state.Report{WallTime: wallTime}
		}
		if actual := ComputeClockTime(snapshot, poll); actual != test.expected {
			t.Errorf("clocks %v of 4 nodes: cluster time is %d, expected %d", test.wallTimes, actual, test.expected)
		}
	}
}

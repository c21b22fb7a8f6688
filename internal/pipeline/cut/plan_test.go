package cut

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

var testSettings = state.Settings{
	Window: time.Minute, Lateness: 10 * time.Minute, Hold: state.DefaultHold,
	FlushInterval: 10 * time.Second, PartitionCount: 1,
}

func TestFloorTrailsByWallClockAndUptime(t *testing.T) {
	record := createRecord(testSettings, 6000)
	for _, step := range []struct {
		name                                 string
		clusterTime, uptimeSeconds, expected int64
	}{
		{"a new cluster", 6000, 0, 5400},
		{"one window later", 6060, 60, 5460},
		{"a clock step forward", 90000, 61, 5460},
		{"the step back", 6120, 120, 5520},
		{"the lateness after the step", 6720, 720, 6120},
		{"an hour of downtime", 10320, 721, 6120},
		{"just under the lateness after the downtime", 10919, 1320, 6720},
		{"the lateness after the downtime", 10920, 1321, 10320},
		{"a clock step back", 600, 1322, 10320},
	} {
		previousUptime := record.Latest.Uptime
		record.ClusterTime, record.Latest.Uptime = step.clusterTime, time.Duration(step.uptimeSeconds)*time.Second
		if advanceFloor(&record, testSettings, previousUptime); record.Floor != step.expected {
			t.Fatalf("%s: floor is %d, expected %d", step.name, record.Floor, step.expected)
		}
	}
}

func TestReleaseNeedsEveryStreamAfterTheHold(t *testing.T) {
	for name, test := range map[string]struct {
		pollDelay                        time.Duration
		isAnswered, isClosed             bool
		expectedReleased, expectedClosed int64
	}{
		"answered at the end of the hold": {testSettings.Hold, true, false, 0, 5340},
		"answered after the hold":         {testSettings.Hold + time.Second, true, false, 1, 5340},
		"unanswered":                      {time.Hour, false, false, 0, 5280},
		"closed":                          {time.Hour, false, true, 1, 5400},
	} {
		snapshot := &state.Snapshot{
			Settings: testSettings, Coordinator: createRecord(testSettings, 6000),
			Streams: []*state.Stream{{ID: 7, Closed: test.isClosed}}, Cuts: []*state.Cut{{Watermark: state.Watermark{Cut: 1}}},
		}
		snapshot.Cursors = map[state.Kind][]state.Cursor{state.KindDecide: {{}}}
		snapshot.Coordinator.Revision, snapshot.Coordinator.Latest.Watermark = 1, state.Watermark{Cut: 30, ClosedBefore: 5280}
		poll := &pollResult{startUptime: test.pollDelay, endUptime: test.pollDelay + time.Second}
		if test.isAnswered {
			poll.streams = map[state.StreamID]streamAnswer{7: {StreamReport: state.StreamReport{ID: 7, ConfirmedFloor: 5340}, startUptime: test.pollDelay}}
		}
		writes := planTick(snapshot, poll)
		actual, err := state.Decode[state.Coordinator](meta.Entry{Value: writes[len(writes)-1].Value})
		if err != nil || actual.ReleasedCut != test.expectedReleased || actual.Latest.ClosedBefore != test.expectedClosed {
			t.Errorf("%s: record is %+v with error %v, expected released_cut=%d closed_before=%d", name, actual, err, test.expectedReleased, test.expectedClosed)
		}
	}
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
		poll := &pollResult{endUptime: time.Second, reports: map[string]*state.Report{}}
		for index, wallTime := range test.wallTimes {
			poll.reports[string(rune('a'+index))] = &state.Report{WallTime: wallTime}
		}
		if actual := computeClockTime(snapshot, poll); actual != test.expected {
			t.Errorf("clocks %v of 4 nodes: cluster time is %d, expected %d", test.wallTimes, actual, test.expected)
		}
	}
}

package cut

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/cut/clustertime"
	"github.com/spanfold/spanfold/internal/pipeline/cut/placement"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

var testSettings = state.Settings{
	Window: time.Minute, Lateness: 10 * time.Minute, Hold: state.DefaultHold,
	FlushInterval: 10 * time.Second, PartitionCount: 1,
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
			Settings: testSettings, Coordinator: clustertime.CreateRecord(testSettings, 6000),
			Streams: []*state.Stream{{ID: 7}}, Cuts: []*state.Cut{{Watermark: state.Watermark{Cut: 1}}},
		}
		if test.isClosed {
			snapshot.Streams[0].State = state.StreamClosed
		}
		snapshot.Cursors = state.NewCursors(1)
		snapshot.Coordinator.Revision, snapshot.Coordinator.Latest.Watermark = 1, state.Watermark{Cut: 30, ClosedBefore: 5280}
		poll := &polling.Result{StartUptime: test.pollDelay, EndUptime: test.pollDelay + time.Second}
		if test.isAnswered {
			poll.Streams = map[state.StreamID]polling.StreamAnswer{7: {StreamReport: state.StreamReport{ID: 7, ConfirmedFloor: 5340}, StartUptime: test.pollDelay}}
		}
		actual, _ := planTick(snapshot, poll, placement.NewPlacer())
		if actual.ReleasedCut != test.expectedReleased || actual.Latest.ClosedBefore != test.expectedClosed {
			t.Errorf("%s: record is %+v, expected released_cut=%d closed_before=%d", name, actual, test.expectedReleased, test.expectedClosed)
		}
	}
}

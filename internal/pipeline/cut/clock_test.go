package cut

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func TestFloorResumesWhenClusterTimeReturnsFromThePast(t *testing.T) {
	const start = 1_000_000
	settings := state.Settings{Window: 5 * time.Second, Lateness: 40 * time.Second}
	record := createRecord(settings, start)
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
	for lastWindow, expected := range map[int64]int64{6000: 0, 5940: 0, 5520: 450} {
		snapshot := &state.Snapshot{
			Settings: testSettings, Coordinator: createRecord(testSettings, 6000), Nodes: []*state.Node{{}},
			Cursors: map[state.Kind][]state.Cursor{state.KindDecide: {{Counts: state.WindowCounts{lastWindow: {}}}}},
		}
		snapshot.Coordinator.Revision = 1
		poll := &pollResult{startsTerm: true, reports: map[string]*state.Report{"a": {WallTime: 6300}}}
		record := snapshot.Coordinator
		updateClusterTime(&record, &snapshot.Coordinator, snapshot, poll, 6300)
		if actual := record.ClockStep.ClientDelaySeconds; actual != expected {
			t.Errorf("lastWindow=%d: the client delay is %d s, expected %d", lastWindow, actual, expected)
		}
	}
}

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

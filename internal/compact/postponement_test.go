package compact

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func TestMergesWaitOnlyDuringBacklog(t *testing.T) {
	const now = 1_800_000_000
	for _, test := range []struct {
		lagSeconds, storeLagSeconds, expectedSeconds int64
		maxPeriod                                    time.Duration
	}{{20, 60, 0, time.Hour}, {40, 60, 600, time.Hour}, {86_400, 60, 600, time.Hour}, {40, 60, 30, time.Minute}, {20, 70, 600, time.Hour}} {
		snapshot := &state.Snapshot{Settings: state.Settings{FlushInterval: 10 * time.Second, Hold: 30 * time.Second}}
		snapshot.Coordinator.Latest.CoveredTime, snapshot.Cursors.Merge = now, make([]state.MergeCursor, 2)
		snapshot.Cursors.Merge[0].CoveredTime, snapshot.Cursors.Merge[1].CoveredTime = now, now-test.lagSeconds
		snapshot.Cursors.Store = make([]state.StoreCursor, 2) // Partition 0 has made no progress.
		snapshot.Cursors.Store[1].CoveredTime = now - test.storeLagSeconds
		if actual := computePostponement(snapshot, 1, test.maxPeriod); actual != test.expectedSeconds {
			t.Errorf("%+v: merges wait for %d s", test, actual)
		}
	}
}

package compact

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func TestMergesWaitOnlyDuringBacklog(t *testing.T) {
	const now = 1_800_000_000
	for _, test := range []struct {
		lagSeconds, expectedSeconds int64
		maxPeriod                   time.Duration
	}{{20, 0, time.Hour}, {40, 600, time.Hour}, {86_400, 600, time.Hour}, {40, 30, time.Minute}} {
		snapshot := &state.Snapshot{Settings: state.Settings{FlushInterval: 10 * time.Second}}
		snapshot.Coordinator.Latest.CoveredTime, snapshot.Cursors.Merge = now, make([]state.MergeCursor, 2)
		snapshot.Cursors.Merge[0].CoveredTime, snapshot.Cursors.Merge[1].CoveredTime = now, now-test.lagSeconds
		if actual := computePostponement(snapshot, test.maxPeriod); actual != test.expectedSeconds {
			t.Errorf("%+v: merges wait for %d s", test, actual)
		}
	}
}

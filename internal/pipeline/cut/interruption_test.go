package cut

import (
	"testing"

	"github.com/spanfold/spanfold/internal/state"
)

func TestRecordInterruption(t *testing.T) {
	previous := state.Coordinator{ClusterTime: 1000}
	for _, tick := range []struct {
		now                         int64
		isUnavailable               bool
		expectedFrom, expectedUntil int64
	}{
		{1001, false, 0, 0},
		{1002, true, 1001, 1002},
		{1003, true, 1001, 1003},
		{1004, false, 1001, 1003},
		{1300, false, 1004, 1300}, // Downtime.
		{1301, false, 1004, 1300},
		{1302, true, 1004, 1302},
		{900, false, 900, 900},
	} {
		next := previous
		next.ClusterTime, next.IngestIsUnavailable = tick.now, tick.isUnavailable
		recordInterruption(&next, &previous)
		if next.InterruptedFrom != tick.expectedFrom || next.InterruptedUntil != tick.expectedUntil {
			t.Fatalf("tick %+v: the interruption is [%d, %d]", tick, next.InterruptedFrom, next.InterruptedUntil)
		}
		previous = next
	}
}

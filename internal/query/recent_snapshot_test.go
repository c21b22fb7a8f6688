package query

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func TestOnlyBusyNodeUsesRecentSnapshot(t *testing.T) {
	var recent recentSnapshots
	latest, current := &state.Snapshot{}, &state.Snapshot{}
	latest.Coordinator.Revision = 1
	var readWithWaiters func(now, confirmedAt time.Duration, waiterCount int) (*state.Snapshot, error)
	readWithWaiters = func(now, confirmedAt time.Duration, waiterCount int) (*state.Snapshot, error) {
		getLatest := func() (*state.Snapshot, time.Duration) { return latest, confirmedAt }
		return recent.readSnapshot(now, getLatest, func() (*state.Snapshot, error) {
			if waiterCount > 1 {
				return readWithWaiters(now, confirmedAt, waiterCount-1)
			}
			return current, nil
		})
	}
	const start = time.Minute
	for _, step := range []struct {
		name             string
		now, confirmedAt time.Duration
		waiterCount      int
		expected         *state.Snapshot
	}{
		{"few waiters", start, start, minConcurrentReadCount - 1, current},
		{"many waiters", start, start, minConcurrentReadCount, current},
		{"busy", start + maxStaleness, start, 1, latest},
		{"unconfirmed", start + maxStaleness + 1, start, 1, current},
		{"idle again", start + busyDuration, start + busyDuration, 1, current},
	} {
		if actual, err := readWithWaiters(step.now, step.confirmedAt, step.waiterCount); err != nil || actual != step.expected {
			t.Errorf("%s: isCurrent=%t error=%v, expected isCurrent=%t", step.name, actual == current, err, step.expected == current)
		}
	}
}

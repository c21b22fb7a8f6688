package query

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

func TestBusyNodeServesRecentResults(t *testing.T) {
	// The follower is one revision behind the current one.
	var step struct {
		now, confirmedAt time.Duration
		current          meta.Revision
		waiterCount      int
		isPrefetching    bool
	}
	openRevision := func(revision meta.Revision) *openedResults {
		return &openedResults{snapshot: &state.Snapshot{Revision: revision}, confirmedAt: step.confirmedAt}
	}
	recent := &recentResults{openLatest: func() *openedResults { return openRevision(step.current - 1) }, isPrefetching: func() bool { return step.isPrefetching }}
	recent.openCurrent = func() (*openedResults, error) {
		if step.waiterCount--; step.waiterCount > 0 {
			return recent.selectResults(step.now)
		}
		recent.recordRevision(step.current)
		return openRevision(step.current), nil
	}
	checkStep := func(name string, elapsed time.Duration, current, expected meta.Revision) {
		step.now, step.current = step.now+elapsed, current
		if actual, err := recent.selectResults(step.now); err != nil || actual.snapshot.Revision != expected {
			t.Fatalf("%s: revision=%d error=%v, expected revision %d", name, actual.snapshot.Revision, err, expected)
		}
	}
	step.waiterCount = minWaiterCount - 1
	checkStep("few waiters", 0, 10, 10)
	step.waiterCount = minWaiterCount
	checkStep("many waiters", 0, 20, 20)
	checkStep("busy", openInterval, 30, 29)
	step.isPrefetching = true
	checkStep("a prefetch starts", openInterval, 40, 29)
	checkStep("it continues", openInterval, 50, 29)
	step.isPrefetching = false
	checkStep("it has ended", 0, 60, 39)
	step.isPrefetching = true
	checkStep("it is slow", maxPrefetchDuration, 70, 59)
	recent.recordRevision(75)
	checkStep("after a newer reply", 0, 80, 79)
	recent.recordCommit(step.now)
	checkStep("after an own commit", 0, 84, 84)
	step.confirmedAt = step.now
	checkStep("the follower has that commit", 0, 88, 87)
	checkStep("unconfirmed", maxStaleness+1, 90, 90)
	step.confirmedAt = step.now + busyDuration
	checkStep("idle again", busyDuration, 100, 100)
}

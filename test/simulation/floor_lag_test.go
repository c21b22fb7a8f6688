package simulation_test

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// See journal/bug-confirmed-clocks-shorten-lateness.md. In each case the wrong clocks win the vote.
func TestConfirmedWrongClocksShortenNoLateness(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		downtime, clockOffset time.Duration
		countsDelays          bool
	}{
		"an upgrade":         {20 * time.Second, 50 * time.Second, false},
		"a small error":      {time.Minute, 25 * time.Second, true},
		"a long downtime":    {6 * time.Minute, 3 * time.Minute, true},
		"the correct clocks": {2 * time.Minute, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(cluster *cluster) {
				const duration = 3 * time.Minute
				var spanCount uint64
				if test.countsDelays {
					spanCount += cluster.startPinnedClient(cluster.machines[0], 5*time.Second, time.Second, 0)
					cluster.sleep(8 * time.Second)
				}
				cluster.restartAfterDowntime(test.downtime, test.clockOffset)
				spanCount += cluster.startPinnedClient(cluster.machines[0], duration, time.Second, 0)
				cluster.sleep(duration - 10*time.Second)
				if step := cluster.readSnapshot().Coordinator.ClockStep; step != nil {
					t.Errorf("the clock step is %+v, expected none", step)
				}
				spanCount += cluster.startPinnedClient(cluster.machines[0], 10*time.Second, 3*time.Second, -55*time.Second)
				cluster.checkAdmittedSpanCount(spanCount)

				cluster.setClockOffset(0)
				cluster.startPinnedClient(cluster.machines[0], 80*time.Second, 2*time.Second, 0)
				cluster.sleep(80 * time.Second)
				if lag := cluster.readSnapshot().Coordinator.FloorLag; lag != (state.FloorLag{}) {
					t.Errorf("the floor lag is %+v after the correction, expected none", lag)
				}
			}, setMinuteLateness)
		})
	}
}

func TestSmallClockJumpShortensNoLateness(t *testing.T) {
	var violation error
	runScenario(t, func(cluster *cluster) {
		const delay = 40 * time.Second
		cluster.sleep(time.Minute)
		spanCount := cluster.startPinnedClient(cluster.machines[0], 5*time.Second, time.Second, -delay)
		cluster.checkAdmittedSpanCount(spanCount)
		cluster.setClockOffset(50 * time.Second)
		cluster.sleep(3 * time.Minute)
		spanCount += cluster.startPinnedClient(cluster.machines[0], 5*time.Second, time.Second, -delay)
		cluster.sleep(30 * time.Second)
		violation = cluster.compareAdmittedSpanCount(spanCount)
	}, setMinuteLateness)
	knownbug.ExpectFailure(t, violation)
}

// checkAdmissionAfter restarts the cluster with clocks that are 50 s ahead, runs sendFirst, and then sends timely spans.
func checkAdmissionAfter(t *testing.T, sendFirst func(cluster *cluster) (spanCount uint64)) (violation error) {
	runScenario(t, func(cluster *cluster) {
		cluster.restartAfterDowntime(20*time.Second, 50*time.Second)
		spanCount := sendFirst(cluster)
		spanCount += cluster.startPinnedClient(cluster.machines[0], 10*time.Second, time.Second, -40*time.Second)
		cluster.sleep(40 * time.Second)
		violation = cluster.compareAdmittedSpanCount(spanCount)
	}, setMinuteLateness)
	return violation
}

func TestIdleTimeAfterVoteShortensNoLateness(t *testing.T) {
	knownbug.ExpectFailure(t, checkAdmissionAfter(t, func(cluster *cluster) uint64 {
		cluster.sleep(time.Minute) // The estimate of the usual delay rises, so the request votes for the clocks.
		spanCount := cluster.startPinnedClient(cluster.machines[0], time.Second, time.Second, 0)
		cluster.sleep(3 * time.Minute)
		return spanCount
	}))
}

// sendWithBriefOffset sends current spans, except for 20 s in which the client's clock has briefOffset.
func sendWithBriefOffset(briefOffset time.Duration) func(*cluster) uint64 {
	return func(cluster *cluster) (spanCount uint64) {
		for _, clockOffset := range []time.Duration{0, briefOffset, 0, 0, 0, 0, 0, 0} {
			spanCount += cluster.startPinnedClient(cluster.machines[0], 20*time.Second, time.Second, clockOffset)
			cluster.sleep(20 * time.Second)
		}
		return spanCount
	}
}

func TestSteadyClientRetainsFloorLag(t *testing.T) {
	if err := checkAdmissionAfter(t, sendWithBriefOffset(0)); err != nil {
		t.Error(err)
	}
}

func TestBriefPromptClientEndsNoFloorLag(t *testing.T) {
	knownbug.ExpectFailure(t, checkAdmissionAfter(t, sendWithBriefOffset(50*time.Second)))
}

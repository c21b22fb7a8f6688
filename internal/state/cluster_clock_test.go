package state

import (
	"testing"
	"time"
)

func TestClusterClockEstimatesTimeAfterEachPoll(t *testing.T) {
	var clock ClusterClock
	clock.ObserveTime(1000, time.Second)
	if _, isKnown := clock.EstimateTime(time.Second); isKnown {
		t.Fatal("the time is known after one poll")
	}
	for _, poll := range []struct {
		description                      string
		uptime, polledTime, expectedTime int64
	}{
		{"a change", 2, 1001, 1001},
		{"no change", 4, 1001, 1003},
		{"the last tick before 120 s without a coordinator", 124, 1002, 1123},
		{"the first tick after them", 125, 1123, 1123},
		{"a backward step", 126, 500, 500},
		{"a forward step during a gap", 200, 9000, 9000},
	} {
		uptime := time.Duration(poll.uptime) * time.Second
		clock.ObserveTime(poll.polledTime, uptime)
		if actual, isKnown := clock.EstimateTime(uptime); actual != poll.expectedTime || !isKnown {
			t.Errorf("after %s: actual time %d (known: %t), expected %d", poll.description, actual, isKnown, poll.expectedTime)
		}
	}
}

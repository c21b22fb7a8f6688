package ingest

import (
	"testing"
	"time"
)

func TestCheckWindowBoundsClockLead(t *testing.T) {
	const clusterTime = 1_800_000_000
	var clock clusterClock
	clock.observeTime(clusterTime, time.Minute)
	clock.observeTime(clusterTime-7200, time.Minute) // A backward step must not cause refusals.
	for _, test := range []struct {
		window          int64
		uptime          time.Duration
		expectedRefusal bool
	}{
		{clusterTime + 900, time.Minute, false},
		{clusterTime + 901, time.Minute, true},
		{clusterTime + 86400, time.Minute + 24*time.Hour, false}, // A day without polls.
	} {
		if err := clock.checkWindow(test.window, test.uptime, 5*time.Minute); (err != nil) != test.expectedRefusal {
			t.Errorf("window=%d uptime=%v: error is %v, expected refusal=%t", test.window, test.uptime, err, test.expectedRefusal)
		}
	}
}

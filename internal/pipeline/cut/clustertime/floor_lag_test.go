package clustertime

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func TestFloorLagFollowsTheExcessDelay(t *testing.T) {
	settings := state.Settings{Window: time.Minute, Lateness: 160 * time.Second}
	for name, test := range map[string]struct {
		stepSeconds, usualDelaySeconds int64
		tickDelaySeconds               []int64
		expected                       int64
	}{
		"no request":              {stepSeconds: 300},
		"current requests":        {300, 0, []int64{0, 0, 0, 0, 0, 0}, 0},
		"the usual delay":         {300, 95, []int64{95, 95, 95, 95, 95, 95}, 0},
		"a longer delay":          {300, 35, []int64{95, 95, 95, 95, 95, 95}, 60},
		"one current request":     {300, 0, []int64{0, 95, 95, 95, 95, 95}, 100},
		"a delay above the step":  {70, 0, []int64{95, 95, 95, 95, 95, 95}, 70},
		"beyond the lateness":     {86400, 0, []int64{400, 400, 400, 400, 400, 400}, 600},
		"a queue that drains":     {300, 0, []int64{95, 80, 60, 40, 20, 10, 0, 0, 0, 0, 0, 0}, 0},
		"a delay that then grows": {300, 0, []int64{15, 15, 15, 15, 15, 15, 95, 95, 95, 95, 95, 95}, 20},
		"a backward step":         {-300, 0, []int64{95, 95, 95, 95, 95, 95}, 0},
	} {
		var record state.Coordinator
		record.RequestDelays[state.FindDelayBucket(test.usualDelaySeconds, settings.Lateness)] = 1
		raiseFloorLag(&record, settings, &state.ClockStep{ClockTime: test.stepSeconds})
		for _, delaySeconds := range test.tickDelaySeconds {
			var added state.RequestDelays
			added[state.FindDelayBucket(delaySeconds, settings.Lateness)] = 1
			record.Latest.Uptime += time.Second
			lowerFloorLag(&record, settings, added)
		}
		if actual := record.FloorLag.GetSeconds(); actual != test.expected {
			t.Errorf("%s: the floor lag is %d s, expected %d", name, actual, test.expected)
		}
	}
}

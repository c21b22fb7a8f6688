package platform

import (
	"testing"
	"time"
)

func TestCPUSampleSeparatesSpeedFromLoad(t *testing.T) {
	const millisecond, computeDuration = time.Millisecond, 10 * time.Microsecond
	for name, test := range map[string]struct {
		wallTime, cpuTime time.Duration
		expected          CPUSample
	}{
		"idle":                     {24 * millisecond, 0, CPUSample{computeDuration, 0}},
		"overloaded":               {200 * millisecond, 400 * millisecond, CPUSample{computeDuration, 200}},
		"idle and stopped":         {75 * millisecond, 0, CPUSample{3 * computeDuration, 0}},
		"overloaded and throttled": {600 * millisecond, 400 * millisecond, CPUSample{3 * computeDuration, 200}},
	} {
		var totals probeTotals
		totals.addProbe(test.wallTime, test.cpuTime, 50*computeDuration, 2)
		totals.addProbe(test.wallTime, test.cpuTime, computeDuration, 2)
		if actual := totals.computeSample(); actual != test.expected {
			t.Errorf("%s: the sample is %+v, expected %+v", name, actual, test.expected)
		}
	}
}

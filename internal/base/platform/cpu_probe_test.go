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
		"idle":                     {24 * millisecond, 0, CPUSample{ProbeDuration: computeDuration, BusyPercent: 0}},
		"overloaded":               {200 * millisecond, 400 * millisecond, CPUSample{ProbeDuration: computeDuration, BusyPercent: 200}},
		"idle and stopped":         {75 * millisecond, 0, CPUSample{ProbeDuration: 3 * computeDuration, BusyPercent: 0}},
		"overloaded and throttled": {600 * millisecond, 400 * millisecond, CPUSample{ProbeDuration: 3 * computeDuration, BusyPercent: 200}},
	} {
		var totals probeTotals
		totals.addProbe(test.wallTime, test.cpuTime, 50*computeDuration, 2)
		totals.addProbe(test.wallTime, test.cpuTime, computeDuration, 2)
		if actual := totals.computeSample(); actual != test.expected {
			t.Errorf("%s: the sample is %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestOnlyRepeatedPausesAreReported(t *testing.T) {
	running := probeTotals{wallTime: time.Second, runnableTime: time.Second, cpuTime: time.Second}
	paused := probeTotals{wallTime: time.Second, runnableTime: 30 * time.Millisecond, cpuTime: 30 * time.Millisecond}
	var history []probeTotals
	for _, phase := range []struct {
		totals                       probeTotals
		sampleCount, expectedPercent int
	}{{paused, 1, 0}, {running, 10, 0}, {paused, 4, 0}, {paused, 1, 97}, {running, 5, 0}} {
		for range phase.sampleCount {
			history = append(history, phase.totals)
		}
		if actual := summarizeHistory(history, 4); actual.PausedPercent != phase.expectedPercent || actual.LoadPercent != 25 {
			t.Errorf("after %d samples: %+v, expected PausedPercent=%d and LoadPercent=25", len(history), actual, phase.expectedPercent)
		}
	}
}

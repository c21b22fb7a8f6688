package platform

import (
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/procfs"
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

func TestStealSlowsProbeAndRaisesLoad(t *testing.T) {
	const second, computeDuration = time.Second, 10 * time.Microsecond
	start := procfs.CPUStat{Idle: 100, User: 100, Steal: 100}
	for name, test := range map[string]struct {
		runnableTime                   time.Duration
		start, end                     procfs.CPUStat
		expectedSlowdown, expectedLoad int
	}{
		"half of the time":     {second, start, procfs.CPUStat{User: 100.5, SoftIRQ: 0.5, Steal: 101}, 2, 50},
		"idle machine":         {second, start, procfs.CPUStat{User: 100.01, Steal: 100.5}, 2, 50},
		"also seen as a pause": {second / 4, start, procfs.CPUStat{User: 101, Steal: 101}, 4, 100},
		"first read failed":    {second, procfs.CPUStat{}, start, 1, 25},
		"second read failed":   {second, start, procfs.CPUStat{}, 1, 25},
	} {
		totals := probeTotals{wallTime: second, runnableTime: test.runnableTime, cpuTime: second / 2, minComputeDuration: computeDuration}
		totals.setSteal(test.start, test.end)
		actual, expectedDuration := summarizeHistory([]probeTotals{totals}, 2), time.Duration(test.expectedSlowdown)*computeDuration
		if actual.ProbeDuration != expectedDuration || actual.LoadPercent != test.expectedLoad {
			t.Errorf("%s: the sample is %+v, expected ProbeDuration=%s and LoadPercent=%d", name, actual, expectedDuration, test.expectedLoad)
		}
	}
}

func TestLoadIsRelativeToCoreCountInsteadOfGOMAXPROCS(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer func(coreCount int) { CoreCount = coreCount }(CoreCount)
	CoreCount = 1 << 20
	getSample := StartCPUProbe(t.Context())
	for getSample().ProbeDuration == 0 {
		timeComputation()
	}
	if actual := getSample(); actual.LoadPercent != 0 {
		t.Errorf("the sample is %+v with one busy core of %d, expected LoadPercent=0", actual, CoreCount)
	}
}

package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
)

type fixedClockScheduler struct {
	platform.Scheduler
	uptime   time.Duration
	wallTime int64
}

func (scheduler fixedClockScheduler) Uptime() time.Duration { return scheduler.uptime }

func (scheduler fixedClockScheduler) Now() time.Time { return time.Unix(scheduler.wallTime, 0) }

// checkCurrentTime expects the time 1020 of the polled clocks, of which the cluster time lacks 20 s of downtime.
func checkCurrentTime(wallTime int64) error {
	environment := &Environment{Scheduler: fixedClockScheduler{wallTime: wallTime}}
	actual, err := environment.ReadCurrentTime(&Coordinator{ClusterTime: 1000, AwaitsClocks: true, TimeLagSeconds: 20})
	if err == nil && actual != 1020 {
		return fmt.Errorf("wallTime=%d: the time is %d, expected 1020", wallTime, actual)
	}
	return err
}

func TestCurrentTimeIgnoresLargeClockOffset(t *testing.T) {
	if err := checkCurrentTime(1920); err != nil {
		t.Error(err)
	}
}

func TestCurrentTimeIgnoresSmallClockOffset(t *testing.T) {
	if err := checkCurrentTime(1050); err != nil {
		t.Error(err)
	}
}

func TestCurrentTimeCountsAnOutageOnce(t *testing.T) {
	// The outage lasts from 1000 to 1070. The process uptime is 2 s at its start.
	coordinator := &Coordinator{
		ClusterTime: 1001, AwaitsClocks: true,
		ClockStep: &ClockStep{Start: 1000, ConfirmedTime: 1001, ClockTime: 1070, MayBeDowntime: true},
	}
	for name, testCase := range map[string]struct{ wallTime, expected int64 }{
		"the first tick":            {1070, 1070},
		"a slow wall clock":         {500, 1070},
		"no tick for another 100 s": {1170, 1170},
	} {
		uptime := time.Duration(testCase.expected-998) * time.Second
		environment := &Environment{Scheduler: fixedClockScheduler{uptime: uptime, wallTime: testCase.wallTime}}
		environment.Clock.ObserveTime(999, time.Second)
		environment.Clock.ObserveTime(1000, 2*time.Second)
		if actual, err := environment.ReadCurrentTime(coordinator); err != nil || actual != testCase.expected {
			t.Errorf("%s: the time is %d with error %v, expected %d", name, actual, err, testCase.expected)
		}
	}
}

func TestCurrentTimeAdvancesWithoutPolls(t *testing.T) {
	// The last tick, at 1000, followed the start of the process 72 s ago.
	for wallTime, expected := range map[int64]int64{1070: 1070, 500: 1000, 5000: 1072} {
		environment := &Environment{Scheduler: fixedClockScheduler{uptime: 72 * time.Second, wallTime: wallTime}}
		if actual, err := environment.ReadCurrentTime(&Coordinator{ClusterTime: 1000}); err != nil || actual != expected {
			t.Errorf("wallTime=%d: the time is %d with error %v, expected %d", wallTime, actual, err, expected)
		}
	}
}

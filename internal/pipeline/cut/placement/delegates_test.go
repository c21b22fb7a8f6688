package placement

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func TestTasksOfSlowWorkerHaveDelegates(t *testing.T) {
	const stallTickCount = int(suspectDuration / state.Tick)
	for name, test := range map[string]struct {
		change    func(*fixture)
		tickCount int
		// expected holds the workers of partition 0's merge and store.
		expected string
	}{
		"no change":               {func(*fixture) {}, 100, "a2 b1"},
		"a delegate's load rises": {func(cluster *fixture) { cluster.setSample("a2", 100, 80) }, 100, "a2 b1"},
		"it is saturated":         {func(cluster *fixture) { cluster.setSample("a2", 100, 90) }, 1, "b2 b1"},
		"it is slow":              {func(cluster *fixture) { cluster.setSample("a2", 300, 30) }, slowScore, "b2 b1"},
		"it is paused":            {func(cluster *fixture) { cluster.poll.SilentTicks = map[string]int{"a2": pauseTickCount} }, 1, "b2 b1"},
		"it is draining":          {func(cluster *fixture) { cluster.snapshot.Draining = []string{"a2"} }, 1, "b2 b1"},
		"it is dead":              {func(cluster *fixture) { cluster.killWorkers("a2") }, 1, "b2 b1"},
		"it stalls":               {func(cluster *fixture) { cluster.poll.Reports["a2"].StalledDuration = time.Hour }, stallTickCount, "b2 b1"},
		"the owner recovers":      {func(cluster *fixture) { cluster.setSample("a1", 100, 30) }, slowScore, "a1 a1"},
		"the owner is dead":       {func(cluster *fixture) { cluster.killWorkers("a1") }, 1, "c1 c1"},
		"all are saturated": {func(cluster *fixture) {
			cluster.setAllSamples(100)
			cluster.setSample("a1", 300, 100)
		}, 100, "a2 b1"},
	} {
		cluster := newFixture("a1 a2 b1 b2 c1", "a1 a2 b1 b2 c1")
		cluster.setAllSamples(30)
		cluster.setSample("a1", 300, 30)
		cluster.setSample("a2", 100, 35)
		cluster.runTicks(slowScore)
		test.change(cluster)
		cluster.runTicks(test.tickCount)
		record := &cluster.snapshot.Coordinator
		if actual := record.FindStepWorker(state.KindMerge, 0) + " " + record.FindStepWorker(state.KindStore, 0); actual != test.expected {
			t.Errorf("%s: merge and store run on %s, expected %s", name, actual, test.expected)
		}
	}
}

func TestOverloadedWorkerIsNoDelegate(t *testing.T) {
	cluster := newFixture("a b c", "a b c")
	cluster.setAllSamples(maxSpareLoadPercent + 1)
	cluster.setSample("a", 300, 100)
	if cluster.runTicks(100); len(cluster.snapshot.Coordinator.Delegates) > 0 {
		t.Errorf("the delegates are %v, expected none", cluster.snapshot.Coordinator.Delegates)
	}
}

// The lag of partition 0's store follows that task to each delegate.
func TestBlockedTaskChangesItsDelegateOnce(t *testing.T) {
	for isBlocked, expectedCount := range map[bool]int{false: 1, true: 2} {
		cluster, delegateIDs := newFixture("a b c d", "a b c"), map[string]bool{}
		cluster.snapshot.Settings.FlushInterval = 10 * time.Second
		cluster.slowness.nextMoveTime = time.Hour // No partition moves to the spare worker.
		for now := int64(faultTime - 100); now < faultTime+100; now++ {
			slowFault{slowdown: 3, delaySeconds: 30, loadPercent: 30}.applyTo(cluster, now)
			for _, report := range cluster.poll.Reports {
				report.CPU.BusyPercent = 100 * encodeFlag(!isBlocked)
			}
			cluster.runTicks(1)
			if id := cluster.snapshot.Coordinator.Delegates[state.KindStore.FormatName(0)]; id != "" {
				delegateIDs[id] = true
			}
		}
		if len(delegateIDs) != expectedCount {
			t.Errorf("isBlocked=%t: the task has had the delegates %v, expected %d", isBlocked, delegateIDs, expectedCount)
		}
	}
}

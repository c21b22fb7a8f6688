package placement

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
)

const faultTime = 1100

// slowFault delays the store of partition 0, on worker a, from faultTime.
type slowFault struct {
	delaySeconds, medianDelaySeconds int64
	// slowdown multiplies a's probe, in the first slowSeconds of every 10, or else always.
	slowdown, slowSeconds int64
	// isBlocked leaves a's CPU idle. pausedID answers every tenth poll.
	isBlocked bool
	pausedID  string
	// busySeconds is the time that decide takes for each flush before the fault, and faultBusySeconds during it.
	busySeconds, faultBusySeconds int64
	// isRecovering limits medianDelaySeconds to the time before the fault.
	isRecovering bool
	// loadPercent is that of all workers, or else 100, which leaves none to be a delegate.
	loadPercent int
	// delaysDecide applies delaySeconds to decide too.
	delaysDecide bool
}

func (fault slowFault) applyTo(cluster *fixture, now int64) {
	record, sample := &cluster.snapshot.Coordinator, platform.CPUSample{ProbeDuration: time.Microsecond, BusyPercent: 100, LoadPercent: cmp.Or(fault.loadPercent, 100)}
	record.ClusterTime, record.FlushCut, cluster.poll.SilentTicks = now, now, map[string]int{fault.pausedID: int(now % 10)}
	for _, report := range cluster.poll.Reports {
		report.CPU = sample
	}
	busySeconds, medianDelaySeconds, delaySeconds := fault.busySeconds, fault.medianDelaySeconds, int64(0)
	if now >= faultTime {
		busySeconds, medianDelaySeconds, delaySeconds = fault.faultBusySeconds, medianDelaySeconds*int64(encodeFlag(!fault.isRecovering)), fault.delaySeconds
		if now%10 < cmp.Or(fault.slowSeconds, 10) {
			sample.ProbeDuration *= time.Duration(max(fault.slowdown, 1))
		}
		sample.BusyPercent *= encodeFlag(!fault.isBlocked)
		cluster.poll.Reports["a"].CPU = sample
	}
	for partition, delaySeconds := range []int64{delaySeconds, 0, 0} {
		flushTime := (now - delaySeconds - medianDelaySeconds) / 10 * 10
		cluster.snapshot.Cursors.Decide[partition].Cut = now - int64(encodeFlag(now%10 < busySeconds)) - delaySeconds*int64(encodeFlag(fault.delaysDecide))
		cluster.snapshot.Cursors.Store[partition].Watermark = state.Watermark{Cut: flushTime, CoveredTime: flushTime}
	}
}

func TestOnlySlowOrBlockedWorkerLosesLaggingPartition(t *testing.T) {
	const never = -1
	for name, test := range map[string]struct {
		fault slowFault
		// The times are from the median's first flush during the fault until a is published, and until the move starts.
		expectedPublishSeconds, expectedMoveSeconds int64
	}{
		"more work":                    {slowFault{delaySeconds: 30}, never, never},
		"slow without a lag":           {slowFault{slowdown: 3}, 3, never},
		"slow":                         {slowFault{slowdown: 5, delaySeconds: 5}, 3, 3},
		"slow with little lag":         {slowFault{slowdown: 5, delaySeconds: 2}, 3, 11},
		"single pauses":                {slowFault{slowdown: 100, slowSeconds: 3, delaySeconds: 8}, never, never},
		"blocked":                      {slowFault{isBlocked: true, delaySeconds: 30}, 9, 9},
		"briefly blocked":              {slowFault{isBlocked: true, delaySeconds: 8}, never, never},
		"paused":                       {slowFault{isBlocked: true, delaySeconds: 30, pausedID: "a"}, never, never},
		"waiting for a pause":          {slowFault{isBlocked: true, delaySeconds: 30, pausedID: "c"}, never, never},
		"all overloaded":               {slowFault{slowdown: 5, delaySeconds: 8, medianDelaySeconds: 100}, 3, never},
		"some headroom":                {slowFault{slowdown: 5, delaySeconds: 8, busySeconds: 4, faultBusySeconds: 4}, 3, 3},
		"no headroom":                  {slowFault{slowdown: 5, delaySeconds: 8, busySeconds: 5, faultBusySeconds: 5}, 3, never},
		"sudden overload":              {slowFault{isBlocked: true, delaySeconds: 30, faultBusySeconds: 10}, never, never},
		"after an overload":            {slowFault{slowdown: 5, delaySeconds: 8, medianDelaySeconds: 100, isRecovering: true}, 3, 121},
		"less slow":                    {slowFault{slowdown: 3, delaySeconds: 8}, 3, never},
		"less slow, and never current": {slowFault{slowdown: 3, delaySeconds: 30}, 3, slowTickCount - 1},
		"only a delegate lags":         {slowFault{slowdown: 3, delaySeconds: 30, loadPercent: 30}, 3, never},
		"behind with spare CPU time":   {slowFault{slowdown: 5, delaySeconds: 8, medianDelaySeconds: 100, loadPercent: 30, delaysDecide: true}, 3, 3},
	} {
		cluster, publishSeconds, moveSeconds := newFixture("a b c", "a b c"), int64(never), int64(never)
		record := &cluster.snapshot.Coordinator
		cluster.snapshot.Settings.FlushInterval = 10 * time.Second
		for now := int64(faultTime - 100); now < faultTime+200 && moveSeconds == never; now++ {
			test.fault.applyTo(cluster, now)
			if cluster.runTicks(1) == "a>b b c" {
				moveSeconds = now - faultTime
			}
			if publishSeconds == never && slices.Equal(record.SlowWorkers, []string{"a"}) {
				publishSeconds = now - faultTime
			}
		}
		if publishSeconds != test.expectedPublishSeconds || moveSeconds != test.expectedMoveSeconds {
			t.Errorf("%s: a is published after %d s and the move starts after %d s, expected %d and %d",
				name, publishSeconds, moveSeconds, test.expectedPublishSeconds, test.expectedMoveSeconds)
		}
		cluster.poll.EndUptime += avoidanceDuration
		slowFault{}.applyTo(cluster, faultTime+200)
		if cluster.runTicks(maxScore); len(record.SlowWorkers) > 0 {
			t.Errorf("%s: the slow workers are %v after avoidanceDuration, expected none", name, record.SlowWorkers)
		}
	}
}

func TestSlowWorkerIsNoTargetForSlowPartition(t *testing.T) {
	cluster := newFixture("a b c d e", "a b c")
	cluster.snapshot.Settings.FlushInterval = 10 * time.Second
	for now := int64(faultTime - 100); now < faultTime+10; now++ {
		slowFault{slowdown: 5, delaySeconds: 5}.applyTo(cluster, now)
		cluster.poll.Reports["d"].CPU = cluster.poll.Reports["a"].CPU
		cluster.runTicks(1)
	}
	cluster.expectPlacement(t, "d is slow too", 1, "a>e b c")
}

// setSlowCPUs gives the workers ids three times the probe duration of the others.
func (fixture *fixture) setSlowCPUs(ids ...string) {
	for id, report := range fixture.poll.Reports {
		report.CPU.ProbeDuration = time.Duration(1+2*encodeFlag(slices.Contains(ids, id))) * time.Microsecond
	}
}

func TestMoveToFollowerWithSlowCPUIsAbandoned(t *testing.T) {
	for assignments, expected := range map[string]string{"a a b": "a a b", "a a a b b": "c a a b b"} {
		cluster := newFixture("a b c", assignments)
		cluster.expectPlacement(t, "before c is slow", 1, "a>c"+assignments[1:])
		cluster.setSlowCPUs("c")
		cluster.runTicks(slowScore)
		cluster.poll.Reports["c"].FollowedPartitions = []int{0}
		cluster.expectPlacement(t, "c is slow and current", 2, expected)
	}
}

func TestFailoverPrefersSecondPartitionToSlowCPU(t *testing.T) {
	cluster := newFixture("a b c", "a b")
	cluster.setSlowCPUs("c")
	cluster.runTicks(slowScore)
	cluster.killWorkers("a")
	cluster.expectPlacement(t, "c is slow", 1, "b b")
}

func TestRecentlySlowWorkerIsLastOfEqualTargets(t *testing.T) {
	for elapsed, expected := range map[time.Duration]string{0: "d b", avoidanceDuration: "c b"} {
		cluster := newFixture("a b c d", "a b")
		cluster.setSlowCPUs("c")
		cluster.runTicks(slowScore)
		cluster.setSlowCPUs()
		cluster.runTicks(maxScore)
		cluster.poll.EndUptime += elapsed
		cluster.killWorkers("a")
		cluster.expectPlacement(t, elapsed.String(), 1, expected)
	}
}

func TestSpareWorkerRelievesSlowCPUWhileClusterIsBehind(t *testing.T) {
	cluster := newFixture("a b c d e f g h", "a b c")
	cluster.poll.Leader.ID, cluster.snapshot.Coordinator.ClusterTime = "e", faultTime
	for _, report := range cluster.poll.Reports {
		report.CurrentPartitions = nil
	}
	cluster.setSlowCPUs("a", "b", "d")
	cluster.expectPlacement(t, "below spareMoveScore", spareMoveScore-1, "a b c")
	cluster.expectPlacement(t, "within slowMoveInterval", int(slowMoveInterval/state.Tick), "a>f b c")
	cluster.expectPlacement(t, "after slowMoveInterval", 1, "a>f b>g c")
}

// setSample gives a worker slowdownPercent of the usual probe duration.
func (fixture *fixture) setSample(id string, slowdownPercent, loadPercent int) {
	fixture.poll.Reports[id].CPU = platform.CPUSample{ProbeDuration: time.Duration(slowdownPercent), LoadPercent: loadPercent}
}

func (fixture *fixture) setAllSamples(loadPercent int) {
	for id := range fixture.poll.Reports {
		fixture.setSample(id, 100, loadPercent)
	}
}

func TestSmallSlowdownCountsOnlyWithHighLoad(t *testing.T) {
	cluster := newFixture("a b c", "a b c")
	cluster.setAllSamples(30)
	for _, phase := range []struct {
		slowdownPercent, loadPercent int
		isSlow                       bool
	}{{100, 90, false}, {150, 40, false}, {150, 50, true}, {150, 20, true}, {110, 20, false}} {
		cluster.setSample("a", phase.slowdownPercent, phase.loadPercent)
		cluster.runTicks(maxScore)
		if actual := cluster.snapshot.Coordinator.SlowWorkers; slices.Contains(actual, "a") != phase.isSlow {
			t.Errorf("the slow workers are %v in the phase %+v", actual, phase)
		}
		if cluster.slowness.speeds["a"].isSlow {
			t.Errorf("a's partitions count twice in the phase %+v", phase)
		}
	}
}

func TestFailoverPrefersFastCPUAndNoSlowWorkerOfEarlierTerm(t *testing.T) {
	cluster := newFixture("a1 a2 a3 a4 a5", "a1 a2 a3 a4 a5")
	cluster.setAllSamples(40)
	cluster.setSample("a2", 130, 20)
	cluster.snapshot.Coordinator.SlowWorkers = []string{"a1"}
	cluster.killWorkers("a4")
	cluster.expectPlacement(t, "the first tick", 1, "a1 a2 a3 a3 a5")
}

func TestBalancingStartsWhileBehindOnlyWithSpareCPU(t *testing.T) {
	for name, test := range map[string]struct {
		loadPercent int
		isLoading   bool
		expected    string
	}{"spare": {30, false, "a>c a b"}, "overloaded": {90, false, "a a b"}, "loading": {30, true, "a a b"}} {
		cluster := newFixture("a b c", "a a b")
		cluster.setAllSamples(test.loadPercent)
		cluster.poll.Reports["a"].CurrentPartitions, cluster.poll.Reports["a"].IsLoadingPartition = nil, test.isLoading
		cluster.expectPlacement(t, name, 10, test.expected)
	}
}

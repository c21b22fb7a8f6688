package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// slowStepFaults delay the commits of one step, on one worker or on all of them.
var slowStepFaults = []fault{
	{name: "slow step", inject: func(cluster *cluster, _ *machine, wait func()) {
		target := drawElement(cluster, cluster.listMachines(state.RoleWorker)...)
		target.slowStep = drawElement(cluster, state.KindDecide, state.KindStore, state.KindMerge)
		wait()
		target.slowStep = ""
	}},
	{name: "slow step everywhere", inject: func(cluster *cluster, _ *machine, wait func()) {
		cluster.setSlowStep(drawElement(cluster, state.KindDecide, state.KindStore, state.KindMerge))
		wait()
		cluster.setSlowStep("")
	}},
}

// runLongFaults is runOverlappingFaults with faults that last long enough to close the flow-control window, throttle
// senders and move slow partitions, and with traffic that outlasts the expiry of decide's log objects.
func runLongFaults(cluster *cluster) {
	const duration = 6 * time.Minute
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
	cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
	for range cluster.Random.IntN(4) {
		// An apply may fail during a fault. The check reads which rule sets exist.
		cluster.startActivity(cluster.DrawDuration(duration), func() { _ = cluster.applyRandomRules() })
	}
	cluster.startTraffic(duration)
	cluster.startFaults(duration)
	wait := func() {
		faultDuration := cluster.DrawDuration(drawElement(cluster, time.Minute, 4*time.Minute))
		incrementDuring(&cluster.longFaultCount, func() { cluster.sleep(faultDuration) })
	}
	kinds := slices.DeleteFunc(slices.Clone(faults), func(kind fault) bool { return kind.isExclusive })
	for range 1 + cluster.Random.IntN(6) {
		kind := drawElement(cluster, drawElement(cluster, kinds, slowStepFaults)...)
		cluster.startActivity(cluster.DrawDuration(duration), func() { cluster.injectFault(kind, wait) })
	}
	cluster.checkPromises()
}

func TestPromisesHoldUnderLongFaults(t *testing.T) {
	t.Parallel()
	runSeedRange(t, max(*seedCount/25, 1), runLongFaults)
}

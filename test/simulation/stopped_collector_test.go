package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func TestClusterIsRedundantWithoutCleanlyStoppedCollector(t *testing.T) {
	runSeedRange(t, max(*seedCount/50, 1), func(cluster *cluster) {
		cluster.addMachine(state.RoleCollector)
		cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
		cluster.startTraffic(time.Minute)
		cluster.sleep(30*time.Second + cluster.DrawDuration(time.Second))
		stopped, machines := cluster.machines[0], cluster.machines
		restartGracefully(cluster, stopped, func() {
			cluster.machines = slices.Clone(machines[1:])
			cluster.sleep(10 * time.Second)
			cluster.waitUntil(10*time.Second, cluster.checkRedundant)
			cluster.checkPromises()
			cluster.machines = machines
		})
	})
}

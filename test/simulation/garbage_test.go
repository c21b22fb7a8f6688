package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// A real node refuses another node's directory. The simulated ones have no ID file, so this tests garbage collection alone.
func TestExchangedDisksLoseNoObject(t *testing.T) {
	runSeedRange(t, 2, func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
		cluster.startTraffic(trafficDuration / 3)
		cluster.checkPromises()
		workers := cluster.listMachines(state.RoleWorker)
		for range workers {
			for _, worker := range workers {
				worker.killNode()
			}
			for _, worker := range slices.Backward(workers[1:]) {
				worker.disk, workers[0].disk = workers[0].disk, worker.disk
			}
			for _, worker := range workers {
				cluster.startNode(worker)
			}
			cluster.sleep(time.Minute)
		}
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.checkPromises()
	})
}

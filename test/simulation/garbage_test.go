package simulation_test

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// A real node refuses another node's directory. The simulated ones have no ID file, so this tests garbage collection alone.
func TestExchangedDisksLoseNoObject(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 2, func(cluster *cluster) {
		cluster.addMachine(state.RoleWorker) // With four workers, both copies of an object can be on unlisted ones.
		cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
		cluster.startTraffic(trafficDuration / 3)
		cluster.checkPromises()
		workers := cluster.listMachines(state.RoleWorker)
		for _, worker := range workers {
			worker.killNode()
		}
		for _, worker := range workers[1:] {
			worker.disk, workers[0].disk = workers[0].disk, worker.disk
		}
		for _, worker := range workers {
			cluster.startNode(worker)
		}
		cluster.sleep(time.Minute)
		copyCounts := map[string]int{}
		for _, worker := range workers {
			for _, path := range worker.disk.ListPaths() {
				copyCounts[path]++
			}
		}
		for _, object := range cluster.readSnapshot().Objects {
			if actual := copyCounts["objects/"+object.Name+".v1"]; actual < 2 {
				t.Errorf("object %s has %d copies, expected at least 2", object.Name, actual)
			}
		}
	})
}

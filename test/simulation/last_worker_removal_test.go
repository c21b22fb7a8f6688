package simulation_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func TestLastWorkerRemovesOnlyStoppedNodes(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, func(cluster *cluster) {
		run := startSettlingRun(cluster, maxFaultSettleDelay)
		run.isStopped = true
		workers := run.listMachines(state.RoleWorker)
		for _, worker := range workers[1:] {
			worker.killNode()
		}
		run.sleep(40 * time.Second)
		err := cluster.removeLostNode(workers[0], true)
		run.expectTrue(strings.Contains(fmt.Sprint(err), "stop it"), "removing the running worker returned %v", err)
		err = cluster.removeLostNode(workers[1], true)
		run.expectTrue(err == nil, "removing a stopped worker returned %v", err)
	})
}

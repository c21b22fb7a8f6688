package simulation_test

import (
	"context"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func TestLastWorkerReportsWhichNodesAreLive(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, func(cluster *cluster) {
		run := startSettlingRun(cluster, maxFaultSettleDelay)
		run.isStopped = true
		isKilled := map[string]bool{}
		for _, worker := range run.listMachines(state.RoleWorker)[1:] {
			worker.killNode()
			isKilled[worker.id] = true
		}
		run.sleep(20 * time.Second)
		for range 10 {
			run.sleep(4 * time.Second)
			status, err := run.getQueryService().GetStatus(context.Background())
			run.expectTrue(err == nil && len(status.Nodes) >= len(run.machines), "status is %+v with error %v", status, err)
			for _, node := range status.Nodes {
				run.expectTrue(node.Live != isKilled[node.ID], "%s has live=%t", node.ID, node.Live)
			}
		}
	})
}

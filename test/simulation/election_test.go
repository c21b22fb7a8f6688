package simulation_test

import (
	"slices"
	"testing"
	"time"
)

// All workers time out at once if the coordinator stalls. If each then polled every node, their connections would delay
// the next coordinator too (journal/coordinator-claim.md).
func TestOneWorkerPollsAfterCoordinatorStalls(t *testing.T) {
	runLoadedCluster(t, clusterSize{collectorCount: 12, workerCount: 18, spanRate: 48}, func(run *loadedCluster) {
		const duration = 20 * time.Second
		added := run.countAddedTraffic(duration, func() {
			leaderID := run.readSnapshot().Coordinator.Leader.ID
			index := slices.IndexFunc(run.machines, func(target *machine) bool { return target.id == leaderID })
			pauseNode(run.cluster, run.machines[index], func() { run.sleep(duration / 2) })
		})
		run.expectPerCollector("polls", added["poll"].CallCount, 1)
	})
}

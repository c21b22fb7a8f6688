package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// enableRelayedPolls restarts all nodes with relaysAllPolls, and adds collectors until there are collectorCount.
func (cluster *cluster) enableRelayedPolls(collectorCount int) {
	cluster.relaysAllPolls = true
	for _, target := range append(slices.Clone(cluster.machines), cluster.queryMachine) {
		target.killNode()
		cluster.startNode(target)
	}
	for len(cluster.listMachines(state.RoleCollector)) < collectorCount {
		cluster.addMachine(state.RoleCollector)
	}
}

func TestPromisesHoldWithRelayedPolls(t *testing.T) {
	t.Parallel()
	runSeedRange(t, max(*seedCount/4, 1), func(cluster *cluster) {
		cluster.enableRelayedPolls(drawElement(cluster, 2, state.MinCombinedCollectors+2))
		runOverlappingFaults(cluster)
	})
}

// Both replicas of a stream may have the same relay. Its broken links are no evidence that the coordinator is isolated.
func TestCoordinatorRemainsAfterRelayLosesItsCollectors(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 4, func(cluster *cluster) {
		cluster.enableRelayedPolls(12)
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.sleep(10 * time.Second)
		leaderID, workers := cluster.readSnapshot().Coordinator.Leader.ID, cluster.listMachines(state.RoleWorker)
		relay := workers[slices.IndexFunc(workers, func(worker *machine) bool { return worker.id != leaderID })]
		for _, collector := range cluster.machines {
			if !slices.Contains(workers, collector) {
				cluster.network.Cuts[simulation.Link{From: relay.id, To: collector.id}]++
			}
		}
		const duration = 30 * time.Second
		if delay := cluster.measureTimeUntil(duration, func(record *state.Coordinator) bool { return record.Leader.ID != leaderID }); delay < duration {
			cluster.failures = append(cluster.failures, fmt.Errorf("the coordinator %s is replaced after %s, expected no change", leaderID, delay))
		}
		if unreachable := cluster.readSnapshot().Coordinator.Unreachable; len(unreachable) > 0 {
			cluster.failures = append(cluster.failures, fmt.Errorf("%v are unreachable after %s, expected none", unreachable, duration))
		}
	})
}

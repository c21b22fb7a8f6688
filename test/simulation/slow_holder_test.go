package simulation_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// measureStepDelays returns, for each of the next flushCount flushes, the time from its start until step has reached it.
func (cluster *cluster) measureStepDelays(step state.Kind, flushCount int) (delays []time.Duration) {
	for range flushCount {
		previous := cluster.readSnapshot().Coordinator.FlushCut
		cluster.measureTimeUntil(time.Minute, func(record *state.Coordinator) bool { return record.FlushCut > previous })
		flushCut := cluster.readSnapshot().Coordinator.FlushCut
		delays = append(delays, cluster.measureTimeUntil(time.Minute, func(*state.Coordinator) bool {
			return cluster.readSnapshot().FindProgress(step).Cut >= flushCut
		}))
	}
	return delays
}

// addSpareWorker returns a new worker, which has no partition and is not the coordinator. A zone's first worker by ID
// is its combiner.
func (cluster *cluster) addSpareWorker(t *testing.T, isCombiner bool) *machine {
	for len(cluster.listMachines(state.RoleWorker)) <= cluster.settings.PartitionCount {
		cluster.addMachine(state.RoleWorker)
		cluster.sleep(10 * time.Second)
	}
	added := &machine{id: "worker-spare", roles: []string{state.RoleWorker}, disk: simulation.NewDisk(cluster.World)}
	if isCombiner {
		added.id = "spare-worker"
	}
	cluster.machines = append(cluster.machines, added)
	cluster.startNode(added)
	cluster.sleep(10 * time.Second)
	snapshot := cluster.readSnapshot()
	combinerIDs := slices.Collect(maps.Values(snapshot.AssignCombiners()))
	if slices.Contains(snapshot.Coordinator.Assignments, added.id) || slices.Contains(combinerIDs, added.id) != isCombiner {
		t.Errorf("the assignments are %v and the combiners %v, expected %s to have no partition, and isCombiner=%t",
			snapshot.Coordinator.Assignments, combinerIDs, added.id, isCombiner)
	}
	return added
}

// The simulated CPU probe omits SchedulingDelay, so the coordinator does not find the worker slow, and no call to it
// times out. Only hedges avoid it.
func TestSlowHolderDoesNotDelayFlushes(t *testing.T) {
	t.Parallel()
	for name, isCombiner := range map[string]bool{"holder": false, "holder and combiner": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(cluster *cluster) {
				const flushCount, schedulingDelay = 12, 500 * time.Millisecond
				cluster.separateRoles()
				for range 4 {
					cluster.addMachine(state.RoleCollector)
				}
				for _, target := range cluster.listMachines(state.RoleCollector) {
					cluster.startPinnedClient(target, 3*time.Minute, time.Second, 0)
				}
				cluster.sleep(30 * time.Second)
				holder := cluster.addSpareWorker(t, isCombiner)
				holder.process.SchedulingDelay = schedulingDelay
				delays := cluster.measureStepDelays(state.KindMerge, flushCount)
				if limit := 2 * schedulingDelay; slices.Max(delays) > limit {
					t.Errorf("the flushes reach merge after %v, expected at most %s", delays, limit)
				}
				holder.process.SchedulingDelay = 0
				cluster.checkPromises()
			}, setShortTimeouts)
		})
	}
}

func TestSlowCollectorDoesNotDelayDecide(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		const flushCount, schedulingDelay = 6, 500 * time.Millisecond
		cluster.separateRoles()
		collectors := cluster.listMachines(state.RoleCollector)
		for _, target := range collectors {
			cluster.startPinnedClient(target, 2*time.Minute, time.Second, 0)
		}
		cluster.sleep(30 * time.Second)
		collectors[0].process.SchedulingDelay = schedulingDelay
		delays := cluster.measureStepDelays(state.KindDecide, flushCount)
		if limit := schedulingDelay * 3 / 4; slices.Max(delays) > limit {
			t.Errorf("the flushes reach decide after %v, expected at most %s", delays, limit)
		}
		collectors[0].process.SchedulingDelay = 0
		cluster.checkPromises()
	}, setShortTimeouts)
}

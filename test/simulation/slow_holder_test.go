package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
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

// The slow worker has no partition, so the coordinator does not find it slow, and no call to it times out.
func TestSlowHolderDoesNotDelayFlushes(t *testing.T) {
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
		record, workers := cluster.readSnapshot().Coordinator, cluster.listMachines(state.RoleWorker)
		holder := workers[slices.IndexFunc(workers, func(worker *machine) bool {
			return worker.id != record.Leader.ID && !slices.Contains(record.Assignments, worker.id)
		})]
		holder.process.SchedulingDelay = schedulingDelay
		delays := cluster.measureStepDelays(state.KindMerge, flushCount)
		if limit := 2 * schedulingDelay; slices.Max(delays) > limit {
			t.Errorf("the flushes reach merge after %v, expected at most %s", delays, limit)
		}
		holder.process.SchedulingDelay = 0
		cluster.checkPromises()
	}, setShortTimeouts)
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

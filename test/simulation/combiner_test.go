package simulation_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// combinedSize has one combiner and one spare worker in each zone.
var combinedSize = clusterSize{collectorCount: 18, workerCount: 6, spanRate: 240}

func TestPromisesHoldWithCombiners(t *testing.T) {
	t.Parallel()
	runSeedRange(t, max(*seedCount/4, 1), func(cluster *cluster) {
		for len(cluster.listMachines(state.RoleCollector)) < state.MinCombinedCollectors+2 {
			cluster.addMachine(state.RoleCollector)
		}
		if cluster.DrawChance(0.5) { // An output then has two objects if this worker has a partition.
			remote := &machine{id: "remote-worker", roles: []string{state.RoleWorker}, zone: "remote", disk: simulation.NewDisk(cluster.World)}
			cluster.machines = append(cluster.machines, remote)
			cluster.startNode(remote)
		}
		runOverlappingFaults(cluster)
	})
}

// drawCombiner returns a combiner, and one of its members.
func (run *loadedCluster) drawCombiner() (combiner, member *machine) {
	member = drawElement(run.cluster, run.collectors...)
	id := run.readSnapshot().AssignCombiners()[member.id]
	return run.workers[slices.IndexFunc(run.workers, func(worker *machine) bool { return worker.id == id })], member
}

// expectCombinedOutputs observes three flushes, each of which must have about one output per zone.
func (run *loadedCluster) expectCombinedOutputs() {
	run.t.Helper()
	const flushCount, maxOutputCount = 3, 2 * 3 * zoneCount
	names := map[state.RecordName]bool{}
	for deadline := run.Elapsed() + flushCount*run.settings.FlushInterval; run.Elapsed() < deadline; run.sleep(100 * time.Millisecond) {
		for _, output := range run.readSnapshot().Outputs {
			names[output.Name] = true
		}
	}
	if len(names) < flushCount || len(names) > maxOutputCount {
		run.t.Errorf("at %s: the outputs are %v, expected %d to %d", run.Elapsed(), slices.Sorted(maps.Keys(names)), flushCount, maxOutputCount)
	}
}

func TestCombinerOrMemberFails(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		inject func(run *loadedCluster, combiner, member *machine, wait func())
		// maxAddedDelay is 0 if the fault also moves a partition, or makes a stream missing.
		maxAddedDelay time.Duration
	}{
		"combiner does not commit": {func(_ *loadedCluster, combiner, _ *machine, wait func()) {
			combiner.slowStep = state.KindStream
			wait()
			combiner.slowStep = ""
		}, maxAddedSettleDelay + time.Second},
		"combiner has conflicts": {func(_ *loadedCluster, combiner, _ *machine, wait func()) {
			combiner.streamConflictCount = 5
			wait()
		}, time.Second},
		"combiner is killed": {inject: func(run *loadedCluster, combiner, _ *machine, wait func()) { run.restartNode(combiner, wait) }},
		"combiner is paused": {inject: func(run *loadedCluster, combiner, _ *machine, wait func()) { pauseNode(run.cluster, combiner, wait) }},
		"member is killed":   {inject: func(run *loadedCluster, _, member *machine, wait func()) { run.restartNode(member, wait) }},
		"member is paused":   {inject: func(run *loadedCluster, _, member *machine, wait func()) { pauseNode(run.cluster, member, wait) }},
	} {
		t.Run(name, func(t *testing.T) {
			runLoadedCluster(t, combinedSize, func(run *loadedCluster) {
				run.sleep(run.settings.FlushInterval)
				steady := run.observePeriod("steady", run.expectCombinedOutputs)
				maxDelay := maxFaultSettleDelay
				if scenario.maxAddedDelay > 0 {
					maxDelay = steady.maxSettleDelay + scenario.maxAddedDelay
				}
				combiner, member := run.drawCombiner()
				faulty := run.observePeriod("fault", func() {
					scenario.inject(run, combiner, member, func() { run.sleep(40 * time.Second) })
					run.sleep(40 * time.Second)
				})
				if faulty.maxSettleDelay > maxDelay {
					t.Errorf("maxSettleDelay=%s, expected at most %s", faulty.maxSettleDelay, maxDelay)
				}
				run.expectCombinedOutputs()
			})
		})
	}
}

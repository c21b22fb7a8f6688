package simulation_test

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
)

// reportSlowCPU makes the probe of slow, which may be nil, take twice as long as that of the other workers.
func (cluster *cluster) reportSlowCPU(slow *machine) {
	for _, worker := range cluster.listMachines(state.RoleWorker) {
		worker.cpuSample = &platform.CPUSample{ProbeDuration: time.Microsecond, LoadPercent: cluster.Random.IntN(50) + 1}
		if worker == slow {
			worker.cpuSample.ProbeDuration *= 2
		}
	}
}

// startChangingDelegates changes the slow worker every few seconds, and makes some delegates report saturation.
func (cluster *cluster) startChangingDelegates(duration time.Duration) {
	cluster.startActivity(0, func() {
		var previous map[state.RecordName]string
		changeCount, reader := 0, state.NewReader(cluster.meta, cluster.settings)
		for endTime := cluster.Elapsed() + duration; cluster.Elapsed() < endTime; {
			workers := cluster.listMachines(state.RoleWorker)
			cluster.reportSlowCPU(drawElement(cluster, workers...))
			for range 4 + cluster.Random.IntN(12) {
				saturated := drawElement(cluster, workers...).cpuSample
				saturated.LoadPercent = drawElement(cluster, 10, 10, 100)
				cluster.sleep(state.Tick)
				if snapshot, err := reader.ReadAll(); err == nil && !maps.Equal(previous, snapshot.Coordinator.Delegates) {
					previous, changeCount = snapshot.Coordinator.Delegates, changeCount+1
				}
			}
		}
		if cluster.reportSlowCPU(nil); changeCount == 0 {
			cluster.failures = append(cluster.failures, errors.New("no task has had a delegate"))
		}
	})
}

func TestPromisesHoldWhileDelegatesChangeUnderFaults(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]func(*cluster){
		"rules across spans": func(cluster *cluster) {
			cluster.drawExtraRules = cluster.drawJoinRules
			runOverlappingFaults(cluster)
		},
		"splits and combiners": func(cluster *cluster) {
			for range state.MinCombinedCollectors {
				cluster.addMachine(state.RoleCollector)
			}
			cluster.startSplits(trafficDuration*3/2, 3)
			runOverlappingFaults(cluster)
		},
		"large rules":            runLargeRulesUnderFaults,
		"queries of large rules": runQueriesDuringLargeMerges,
		"exports":                runExportUnderFaults,
	} {
		t.Run(name, func(t *testing.T) {
			runSeedRange(t, max(*seedCount/25, 1), func(cluster *cluster) {
				cluster.startChangingDelegates(3 * trafficDuration)
				scenario(cluster)
			})
		})
	}
}

// A failed delegate delays the results no longer than a failed owner.
func TestFailedDelegateLosesItsTasksInTime(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]groupFault{
		"killed": killGroup, "paused": pauseGroup, "stalled disk": stallDisk, "stalled merge": blockStep(state.KindMerge),
	} {
		t.Run(name, func(t *testing.T) {
			runLoadedCluster(t, clusterSize{collectorCount: 3, workerCount: 4, spanRate: 30}, func(run *loadedCluster) {
				findMerger := func() *machine {
					id := run.readSnapshot().Coordinator.FindStepWorker(state.KindMerge, 0)
					return run.machines[slices.IndexFunc(run.machines, func(worker *machine) bool { return worker.id == id })]
				}
				run.addMachine(state.RoleWorker) // It takes the coordinator's partition, so the delegate has none.
				run.sleep(10 * time.Second)
				owner := findMerger()
				run.reportSlowCPU(owner)
				run.sleep(10 * time.Second)
				delegate := findMerger()
				if assignments := run.readSnapshot().Coordinator.Assignments; slices.Contains(assignments, delegate.id) {
					run.t.Errorf("merge runs on %s, expected a delegate that is not among the owners %v", delegate.id, assignments)
				}
				endFault := inject(run.cluster, []*machine{delegate})
				if actual := run.observeFor("fault", time.Minute).maxSettleDelay; actual > maxBusySettleDelay {
					run.t.Errorf("maxSettleDelay=%s, expected at most %s", actual, maxBusySettleDelay)
				}
				endFault()
			})
		})
	}
}

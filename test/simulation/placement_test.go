package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
	"github.com/spanfold/spanfold/internal/transport"
)

const placementSampleInterval = 100 * time.Millisecond

// runPlacementScenario gives each of three or four workers a partition, and passes the coordinator and another worker.
func runPlacementScenario(t *testing.T, scenario func(cluster *cluster, leader, other *machine)) {
	runScenario(t, func(cluster *cluster) {
		cluster.separateRoles()
		cluster.sleep(20 * time.Second)
		cluster.startPinnedClient(cluster.machines[0], 2*time.Minute, time.Second, 0)
		record, workers := cluster.readSnapshot().Coordinator, cluster.listMachines(state.RoleWorker)
		for _, worker := range workers {
			if !slices.Contains(record.Assignments, worker.id) {
				t.Fatalf("the assignments are %v, expected one to %s", record.Assignments, worker.id)
			}
		}
		index := slices.IndexFunc(workers, func(worker *machine) bool { return worker.id == record.Leader.ID })
		scenario(cluster, workers[index], workers[(index+1)%len(workers)])
		cluster.checkPromises()
	}, setShortTimeouts, func(settings *state.Settings) { settings.PartitionCount = 4 })
}

// measureTimeUntil returns the time until isReached, or timeout.
func (cluster *cluster) measureTimeUntil(timeout time.Duration, isReached func(*state.Coordinator) bool) time.Duration {
	startTime := cluster.Elapsed()
	for cluster.Elapsed()-startTime < timeout && !isReached(&cluster.readSnapshot().Coordinator) {
		cluster.sleep(placementSampleInterval)
	}
	return min(cluster.Elapsed()-startTime, timeout)
}

func cutOffMetadata(cluster *cluster, targets []*machine) func() {
	link := simulation.Link{From: targets[0].id, To: simulation.MetaAddress}
	cluster.network.Cuts[link]++
	return func() { cluster.network.Cuts[link]-- }
}

func stallDisk(_ *cluster, targets []*machine) func() {
	targets[0].disk.StallCount++
	return func() { targets[0].disk.StallCount-- }
}

func blockStep(step state.Kind) groupFault {
	return func(_ *cluster, targets []*machine) func() {
		targets[0].slowStep = step
		return func() { targets[0].slowStep = "" }
	}
}

func TestFailedWorkerLosesItsPartitionsInTime(t *testing.T) {
	for name, test := range map[string]struct {
		inject             groupFault
		isLeader           bool
		minDelay, maxDelay time.Duration
	}{
		"killed":              {killGroup, false, 0, 1500 * time.Millisecond},
		"killed coordinator":  {killGroup, true, 0, 3 * time.Second},
		"cut off":             {isolateGroup, false, 2 * time.Second, 4500 * time.Millisecond},
		"cut-off coordinator": {isolateGroup, true, 2 * time.Second, 4500 * time.Millisecond},
		"paused":              {pauseGroup, false, 12 * time.Second, 14 * time.Second},
		"without metadata":    {cutOffMetadata, false, 12 * time.Second, 18 * time.Second},
		"stalled disk":        {stallDisk, false, 0, 40 * time.Second},
		"slow store":          {blockStep(state.KindStore), false, 30 * time.Second, 75 * time.Second},
		"stalled decide":      {blockStep(state.KindDecide), false, time.Minute, 75 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runPlacementScenario(t, func(cluster *cluster, leader, target *machine) {
				if test.isLeader {
					target = leader
				}
				endFault := test.inject(cluster, []*machine{target})
				delay := cluster.measureTimeUntil(2*time.Minute, func(record *state.Coordinator) bool {
					return !slices.Contains(record.Assignments, target.id)
				})
				if delay < test.minDelay || delay > test.maxDelay {
					t.Errorf("the partitions move after %s, expected %s to %s", delay, test.minDelay, test.maxDelay)
				}
				endFault()
			})
		})
	}
}

func TestSlowWorkersKeepTheirPartitions(t *testing.T) {
	runPlacementScenario(t, func(cluster *cluster, _, _ *machine) {
		initial, workers := cluster.readSnapshot().Coordinator.Assignments, cluster.listMachines(state.RoleWorker)
		cluster.startActivity(0, func() {
			for _, worker := range workers {
				endPause := pauseGroup(cluster, []*machine{worker})
				cluster.sleep(10 * time.Second)
				endPause()
				cluster.sleep(time.Second)
			}
			for _, worker := range workers {
				worker.process.SchedulingDelay = 400 * time.Millisecond
			}
			cluster.sleep(time.Minute)
			for _, worker := range workers {
				worker.process.SchedulingDelay = 0
			}
		})
		const duration = 2 * time.Minute
		hasReacted := func(record *state.Coordinator) bool {
			return !slices.Equal(record.Assignments, initial) || len(record.Unreachable) > 0
		}
		if delay := cluster.measureTimeUntil(duration, hasReacted); delay < duration {
			record := cluster.readSnapshot().Coordinator
			t.Errorf("after %s, the assignments are %v and %v are unreachable, expected %v and none", delay, record.Assignments, record.Unreachable, initial)
		}
	})
}

func TestReturningWorkerFollowsBeforeItServes(t *testing.T) {
	runPlacementScenario(t, func(cluster *cluster, _, target *machine) {
		cluster.restartNode(target, func() { cluster.sleep(20 * time.Second) })
		followedPartition := -1
		cluster.measureTimeUntil(30*time.Second, func(record *state.Coordinator) bool {
			for partition, id := range record.Followers {
				if id == target.id {
					followedPartition = partition
				}
			}
			return slices.Contains(record.Assignments, target.id)
		})
		record := cluster.readSnapshot().Coordinator
		if followedPartition < 0 || record.Assignments[followedPartition] != target.id {
			t.Fatalf("the assignments are %v, expected the followed partition %d on %s", record.Assignments, followedPartition, target.id)
		}
		switchCut, endTime := record.Latest.Cut, cluster.Elapsed()+2*time.Second
		for isServing := false; !isServing; cluster.sleep(placementSampleInterval) {
			reports, err := transport.CallJSON[map[string]*state.Report](
				cluster.network.Attach(cluster.driver, "driver"), record.Leader.FormatTarget(), transport.MethodGetNodeReports, time.Second, struct{}{})
			isServing = err == nil && slices.Contains(reports[target.id].CurrentPartitions, followedPartition)
			if !isServing && cluster.Elapsed() > endTime {
				t.Errorf("partition %d is not current 2 s after its move at cut %d: %v", followedPartition, switchCut, err)
				return
			}
		}
	})
}

func TestTicksWaitForNoSlowNode(t *testing.T) {
	for name, inject := range map[string]groupFault{"paused": pauseGroup, "cut off": isolateGroup} {
		t.Run(name, func(t *testing.T) {
			runPlacementScenario(t, func(cluster *cluster, _, other *machine) {
				const tickCount = 30
				firstCut := cluster.readSnapshot().Coordinator.Latest.Cut
				endFault := inject(cluster, []*machine{other, cluster.machines[0]})
				cluster.sleep(tickCount * state.Tick)
				if actual := cluster.readSnapshot().Coordinator.Latest.Cut - firstCut; actual < tickCount-1 {
					t.Errorf("%d cuts are committed in %d ticks, expected one per tick", actual, tickCount)
				}
				endFault()
			})
		})
	}
}

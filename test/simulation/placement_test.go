package simulation_test

import (
	"errors"
	"fmt"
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
	t.Parallel()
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
		"without metadata":    {cutOffMetadata, false, 5 * time.Second, 18 * time.Second},
		"stalled disk":        {stallDisk, false, 0, 40 * time.Second},
		"slow store":          {blockStep(state.KindStore), false, 5 * time.Second, 25 * time.Second},
		"stalled decide":      {blockStep(state.KindDecide), false, 5 * time.Second, 25 * time.Second},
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
	t.Parallel()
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

// startZonedCluster replaces the machines by three zones, each with three workers and six collectors.
func (cluster *cluster) startZonedCluster() {
	for _, target := range cluster.machines {
		target.killNode()
	}
	cluster.machines = nil
	for index := range 27 {
		role := []string{state.RoleWorker, state.RoleCollector}[min(index/9, 1)]
		added := &machine{id: fmt.Sprint(role, "-", index), roles: []string{role}, zone: fmt.Sprint(index % 3), disk: simulation.NewDisk(cluster.World)}
		cluster.machines = append(cluster.machines, added)
		cluster.startNode(added)
	}
	cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
	cluster.sleep(30 * time.Second)
}

func countMaxPartitions(record *state.Coordinator) (maxCount int) {
	counts := map[string]int{}
	for _, id := range record.Assignments {
		counts[id]++
		maxCount = max(maxCount, counts[id])
	}
	return maxCount
}

func TestPartitionsLeaveACutOffZoneOnceAndReturnByFollowing(t *testing.T) {
	t.Parallel()
	for _, includesLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("includes_leader=", includesLeader), func(t *testing.T) {
			t.Parallel()
			created := newClusterWithHold(1, state.DefaultHold, setShortTimeouts, func(settings *state.Settings) { settings.PartitionCount = 9 })
			if err := errors.Join(created.runToCompletion(func(cluster *cluster) { runZoneCut(t, cluster, includesLeader) })...); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func runZoneCut(t *testing.T, cluster *cluster, includesLeader bool) {
	cluster.startZonedCluster()
	snapshot := cluster.readSnapshot()
	leaderZone := snapshot.FindNode(snapshot.Coordinator.Leader.ID).Zone
	zone := cluster.machines[slices.IndexFunc(cluster.machines, func(other *machine) bool { return (other.zone == leaderZone) == includesLeader })].zone
	lost := slices.DeleteFunc(slices.Clone(cluster.machines), func(other *machine) bool { return other.zone != zone })
	for _, target := range cluster.listMachines(state.RoleCollector) {
		cluster.startPinnedClient(target, 80*time.Second, 2*time.Second, 0)
	}
	cluster.sleep(10 * time.Second)
	endFault := isolateGroup(cluster, lost)
	delay := cluster.measureTimeUntil(time.Minute, func(record *state.Coordinator) bool {
		return !slices.ContainsFunc(record.Assignments, func(id string) bool { return snapshot.FindNode(id).Zone == zone })
	})
	moved := cluster.readSnapshot().Coordinator
	if delay > 5*time.Second || countMaxPartitions(&moved) != 2 {
		t.Errorf("the assignments are %v after %s, expected at most two per worker within 5 s", moved.Assignments, delay)
	}
	const faultDuration = 40 * time.Second
	hasMoved := func(record *state.Coordinator) bool { return !slices.Equal(record.Assignments, moved.Assignments) }
	if delay := cluster.measureTimeUntil(faultDuration, hasMoved); delay < faultDuration {
		t.Errorf("a partition moves again after %s, expected no move during the fault", delay)
	}
	endFault()
	previous := &moved
	delay = cluster.measureTimeUntil(time.Minute, func(record *state.Coordinator) bool {
		for partition, id := range record.Assignments {
			if id != previous.Assignments[partition] && id != previous.Followers[partition] {
				t.Errorf("partition %d moves to %s, expected that to follow it first", partition, id)
			}
		}
		previous = record
		return countMaxPartitions(record) == 1
	})
	if delay > 15*time.Second {
		t.Errorf("the partitions are balanced %s after the zone's return, expected 15 s", delay)
	}
	cluster.checkPromises()
}

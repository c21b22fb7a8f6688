package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// slowHostsSize has relays, and every worker is a combiner, as with 3,000 collectors and 144 workers.
var slowHostsSize = clusterSize{collectorCount: 48, workerCount: 12, spanRate: 360}

// startSlowHosts gives slowCount of candidates 35 to 60% of their CPU time. At each of changeCount intervals, one of them
// recovers and another becomes slow. The last ones stay slow.
func (run *loadedCluster) startSlowHosts(candidates []*machine, slowCount, changeCount int, interval time.Duration) {
	capacity, queue := run.hosts[candidates[0]].CPU.GetCapacity(), slices.Clone(candidates)
	run.Random.Shuffle(len(queue), func(left, right int) { queue[left], queue[right] = queue[right], queue[left] })
	for index, target := range queue[:slowCount+changeCount] {
		cpu, share := &run.hosts[target].CPU, float64(35+run.Random.IntN(26))/100
		run.Schedule(time.Duration(max(index+1-slowCount, 0))*interval, func() { cpu.SetCapacity(capacity*share, workerCoreCount) })
		if index < changeCount {
			run.Schedule(time.Duration(index+1)*interval, func() { cpu.SetCapacity(capacity, workerCoreCount) })
		}
	}
}

// A worker with 35% of its CPU time cannot keep pace with a partition and a combiner's work.
func TestCapacityOfChangingWorkersFalls(t *testing.T) {
	runLoadedCluster(t, slowHostsSize, func(run *loadedCluster) {
		const utilization = 0.4
		demand, _ := run.measureDemand()
		run.limitHosts(run.workers, demand, utilization, workerCoreCount)
		run.expectCurrent(run.observeFor("steady", time.Minute), maxBusySettleDelay)
		run.startSlowHosts(run.workers, 2, 3, time.Minute)
		if actual := run.observeFor("slow hosts", 4*time.Minute).maxSettleDelay; actual > maxFaultSettleDelay {
			run.t.Errorf("maxSettleDelay=%s, expected at most %s", actual, maxFaultSettleDelay)
		}
	})
}

// The lost zone has the coordinator. One worker is slow from before the loss, and another replaces it during the loss.
// Some seeds exceed maxDelay, so a pass does not show a fix. See journal/slow-hosts.md.
func TestCapacityOfTwoZonesWithSlowHostsSuffices(t *testing.T) {
	runLoadedCluster(t, slowHostsSize, func(run *loadedCluster) {
		const utilization, maxDelay, maxKnownDelay = 0.3, time.Minute, 2 * time.Minute
		demand, _ := run.measureDemand()
		run.limitHosts(run.workers, demand, utilization, workerCoreCount)
		snapshot := run.readSnapshot()
		isLost := func(other *machine) bool { return other.zone == snapshot.FindNode(snapshot.Coordinator.Leader.ID).Zone }
		run.startSlowHosts(slices.DeleteFunc(slices.Clone(run.workers), isLost), 1, 1, 3*time.Minute)
		run.observeFor("before", time.Minute)
		endFault := isolateGroup(run.cluster, slices.DeleteFunc(slices.Clone(run.machines), func(other *machine) bool { return !isLost(other) }))
		loss := run.observeFor("loss", 3*time.Minute)
		endFault()
		if actual := max(loss.maxSettleDelay, run.observeFor("return", 2*time.Minute).maxSettleDelay); actual > maxKnownDelay {
			run.t.Errorf("maxSettleDelay=%s, expected at most %s", actual, maxKnownDelay)
		} else if actual > maxDelay {
			knownbug.ExpectFailure(run.t, fmt.Errorf("maxSettleDelay=%s, expected at most %s", actual, maxDelay))
		}
		run.expectCurrent(run.observeFor("final", 30*time.Second), maxBusySettleDelay)
	})
}

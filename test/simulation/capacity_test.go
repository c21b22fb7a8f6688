package simulation_test

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

const (
	workerCoreCount = 3
	// The utilizations are those of the reference cluster, rounded up. See journal/simulated-capacity.md.
	workerUtilization, collectorUtilization, networkUtilization = 0.2, 0.25, 0.05
	// warmUpDuration lets a change of the rate reach store.
	warmUpDuration = 50 * time.Second
	// maxBusySettleDelay replaces maxSettleDelay for workers with one core that is 60% busy.
	maxBusySettleDelay = 30 * time.Second
	// maxAddedSettleDelay is what one slow node may add.
	maxAddedSettleDelay = 5 * time.Second
	// maxCurrentStoreDelay is the highest delay of stored traces in a cluster that is current.
	maxCurrentStoreDelay = 75 * time.Second
)

// hostDemand is the mean demand of a host per second.
type hostDemand struct{ cpuSeconds, sentBytes float64 }

func (run *loadedCluster) sumDemand(targets []*machine) (sum hostDemand) {
	for _, target := range targets {
		sum.cpuSeconds += run.hosts[target].CPU.Demand
		sum.sentBytes += run.hosts[target].Egress.Demand
	}
	return sum
}

// measureDemand waits for a steady state, and then for whole flush intervals.
func (run *loadedCluster) measureDemand() (worker, collector hostDemand) {
	const duration = time.Minute
	run.sleep(warmUpDuration)
	workerStart, collectorStart := run.sumDemand(run.workers), run.sumDemand(run.collectors)
	run.sleep(duration)
	computeMean := func(targets []*machine, start hostDemand) hostDemand {
		end, hostSeconds := run.sumDemand(targets), duration.Seconds()*float64(len(targets))
		return hostDemand{(end.cpuSeconds - start.cpuSeconds) / hostSeconds, (end.sentBytes - start.sentBytes) / hostSeconds}
	}
	worker, collector = computeMean(run.workers, workerStart), computeMean(run.collectors, collectorStart)
	run.t.Logf("demand at %d spans/s: worker %.3f cores and %.1f MB/s, collector %.3f cores and %.1f MB/s",
		run.spanRate, worker.cpuSeconds, worker.sentBytes/1e6, collector.cpuSeconds, collector.sentBytes/1e6)
	return worker, collector
}

func (run *loadedCluster) limitHosts(targets []*machine, demand hostDemand, cpuUtilization float64, coreCount int) {
	for _, target := range targets {
		host := run.hosts[target]
		host.CPU.SetCapacity(demand.cpuSeconds/cpuUtilization, coreCount)
		host.Egress.SetCapacity(demand.sentBytes/networkUtilization, 1)
		host.Ingress.SetCapacity(demand.sentBytes/networkUtilization, 1)
	}
}

// limitToReferenceCapacity gives each host the headroom that it has in the reference cluster, or a worker the capacity
// that follows from referenceWorkerCPUSeconds. It returns the observations without a fault.
func (run *loadedCluster) limitToReferenceCapacity() pipelineObservations {
	worker, collector := run.measureDemand()
	worker.cpuSeconds = cmp.Or(run.size.referenceWorkerCPUSeconds, worker.cpuSeconds)
	run.limitHosts(run.workers, worker, workerUtilization, workerCoreCount)
	run.limitHosts(run.collectors, collector, collectorUtilization, 1)
	steady := run.observeFor("steady", time.Minute)
	run.expectCurrent(steady, maxSettleDelay)
	return steady
}

func (run *loadedCluster) expectCurrent(actual pipelineObservations, maxSettleDelay time.Duration) {
	run.t.Helper()
	if actual.maxSettleDelay > maxSettleDelay || actual.maxStoreDelay > maxCurrentStoreDelay {
		run.t.Errorf("at %s: %s, expected at most %s and %s", run.Elapsed(), actual, maxSettleDelay, maxCurrentStoreDelay)
	}
	run.expectMaxMoves(actual, 0)
}

func (run *loadedCluster) expectMaxMoves(actual pipelineObservations, maxCount int) {
	run.t.Helper()
	if actual.partitionMoveCount > maxCount {
		run.t.Errorf("at %s: partitionMoveCount=%d, expected at most %d", run.Elapsed(), actual.partitionMoveCount, maxCount)
	}
}

// overloadVariant modifies runWorkerOverload.
type overloadVariant struct {
	// pauseDuration is how long each worker stops during the overload.
	pauseDuration time.Duration
	// startsIdle lowers the rate before the overload to a fifth.
	startsIdle bool
}

// runWorkerOverload offers the workers 1.5 times their capacity for 2 minutes, and then 60% of it.
func runWorkerOverload(run *loadedCluster, variant overloadVariant) {
	const baseUtilization, peakUtilization = 0.6, 1.5
	const peakDuration, recoveryDuration, finalDuration = 2 * time.Minute, 4 * time.Minute, 30 * time.Second
	// Part of the demand does not depend on the rate, so two measurements give the rate of the peak.
	baseRate, probeRate := run.spanRate, 3*run.spanRate
	run.spanRate = probeRate
	probe, _ := run.measureDemand()
	run.spanRate = baseRate
	base, _ := run.measureDemand()
	addedDemand := base.cpuSeconds * (peakUtilization/baseUtilization - 1)
	peakRate := baseRate + int(math.Ceil(addedDemand/(probe.cpuSeconds-base.cpuSeconds)*float64(probeRate-baseRate)))
	run.limitHosts(run.workers, base, baseUtilization, 1)
	if variant.startsIdle {
		run.spanRate = baseRate / 5
	}
	run.expectCurrent(run.observeFor("steady", time.Minute), maxBusySettleDelay)

	run.spanRate = peakRate
	for index, worker := range run.workers {
		run.startActivity(time.Minute+time.Duration(index)*time.Minute/time.Duration(len(run.workers)), func() {
			endPause := pauseGroup(run.cluster, []*machine{worker})
			run.sleep(variant.pauseDuration)
			endPause()
		})
	}
	peak := run.observeFor("peak", peakDuration)
	run.spanRate = baseRate
	recovery := run.observeFor("recovery", recoveryDuration-finalDuration)
	run.expectCurrent(run.observeFor("final", finalDuration), maxBusySettleDelay)
	run.expectMaxMoves(peak, 0)
	run.expectMaxMoves(recovery, 0)
	if actual := max(peak.maxStoreDelay, recovery.maxStoreDelay); actual <= maxCurrentStoreDelay {
		run.t.Errorf("maxStoreDelay=%s at %d spans/s, expected an overload with more than %s", actual, peakRate, maxCurrentStoreDelay)
	}
}

func TestCapacityOfWorkersIsExceeded(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string]overloadVariant{"plain": {}, "paused": {pauseDuration: 10 * time.Second}, "sudden": {startsIdle: true}} {
		t.Run(name, func(t *testing.T) {
			size := clusterSize{collectorCount: 6, workerCount: 3, spanRate: 200}
			runLoadedCluster(t, size, func(run *loadedCluster) { runWorkerOverload(run, variant) })
		})
	}
}

// The worker that takes a second partition has 120% of its capacity, and so is current only after a planned move.
func runWorkerRestartWithoutHeadroom(run *loadedCluster) {
	const utilization = 0.6
	demand, _ := run.measureDemand()
	run.limitHosts(run.workers, demand, utilization, 1)
	run.expectCurrent(run.observeFor("steady", time.Minute), maxFaultSettleDelay)
	loss := run.observePeriod("loss", func() {
		run.restartNode(drawElement(run.cluster, run.workers...), func() { run.sleep(2 * time.Minute) })
	})
	recovery := run.observeFor("return", 5*time.Minute)
	run.expectCurrent(run.observeFor("final", 30*time.Second), maxFaultSettleDelay)
	run.expectMaxMoves(loss, 1)
	run.expectMaxMoves(recovery, 1)
}

func TestCapacityReturnsWithRestartedWorker(t *testing.T) {
	runLoadedCluster(t, clusterSize{collectorCount: 6, workerCount: 3, spanRate: 200}, runWorkerRestartWithoutHeadroom)
}

// runZoneLossAndReturn returns the longest settle delay, which must be at most maxDelay.
func runZoneLossAndReturn(run *loadedCluster, maxDelay time.Duration) time.Duration {
	run.limitToReferenceCapacity()
	run.expectCurrent(run.observeFor("filling decide's memory", 3*time.Minute+run.DrawDuration(run.settings.FlushInterval)), maxSettleDelay)
	snapshot := run.readSnapshot()
	zone := snapshot.FindNode(snapshot.Coordinator.Leader.ID).Zone
	endFault := isolateGroup(run.cluster, slices.DeleteFunc(slices.Clone(run.machines), func(other *machine) bool { return other.zone != zone }))
	loss := run.observeFor("loss", 3*time.Minute)
	endFault()
	recovery := run.observeFor("return", 2*time.Minute)
	run.expectCurrent(run.observeFor("final", 30*time.Second), maxSettleDelay)
	actual := max(loss.maxSettleDelay, recovery.maxSettleDelay)
	if actual > maxDelay {
		run.t.Errorf("maxSettleDelay=%s, expected at most %s", actual, maxDelay)
	}
	// The coordinator also hands its own partition over if a returning worker has none.
	maxMoveCount := len(run.workers)/zoneCount + 1
	run.expectMaxMoves(loss, maxMoveCount)
	run.expectMaxMoves(recovery, maxMoveCount)
	return actual
}

func TestCapacityOfTwoZonesSuffices(t *testing.T) {
	size := selectSize(clusterSize{collectorCount: 60, workerCount: 9, spanRate: 300, referenceWorkerCPUSeconds: 0.4})
	runLoadedCluster(t, size, func(run *loadedCluster) { runZoneLossAndReturn(run, maxFaultSettleDelay) })
}

// Workers that are a fifth busy have half of the capacity above. Some seeds then exceed maxFaultSettleDelay while the
// partitions load, so a pass does not show a fix. See journal/slow-hosts.md.
func TestCapacityOfTwoBusyZonesSuffices(t *testing.T) {
	const maxKnownDelay = time.Minute
	size := clusterSize{collectorCount: 60, workerCount: 9, spanRate: 300, referenceWorkerCPUSeconds: 0.19}
	runLoadedCluster(t, size, func(run *loadedCluster) {
		if actual := runZoneLossAndReturn(run, maxKnownDelay); actual > maxFaultSettleDelay {
			knownbug.ExpectFailure(run.t, fmt.Errorf("maxSettleDelay=%s, expected at most %s", actual, maxFaultSettleDelay))
		}
	})
}

// divideCPU leaves target a third of its CPU time.
func (run *loadedCluster) divideCPU(target *machine, coreCount int) {
	cpu := &run.hosts[target].CPU
	cpu.SetCapacity(cpu.GetCapacity()/3, coreCount)
}

func runCollectorWithThirdOfCPU(run *loadedCluster) {
	steady := run.limitToReferenceCapacity()
	run.divideCPU(drawElement(run.cluster, run.collectors...), 1)
	run.expectCurrent(run.observeFor("slow collector", 2*time.Minute), steady.maxSettleDelay+maxAddedSettleDelay)
}

func TestCapacityOfOneCollectorFalls(t *testing.T) {
	runLoadedCluster(t, selectSize(clusterSize{collectorCount: 24, workerCount: 3, spanRate: 300}), runCollectorWithThirdOfCPU)
}

// The delay has its limit from the start of the fault, and delegates make a move needless.
func runWorkerWithThirdOfCPU(run *loadedCluster) {
	steady, slow := run.limitToReferenceCapacity(), drawElement(run.cluster, run.workers...)
	run.divideCPU(slow, workerCoreCount)
	run.expectCurrent(run.observeFor("slow worker", 150*time.Second), steady.maxSettleDelay+maxAddedSettleDelay)
	record := run.readSnapshot().Coordinator
	for partition := range record.Assignments {
		if record.FindStepWorker(state.KindStore, partition) == slow.id || record.FindStepWorker(state.KindMerge, partition) == slow.id {
			run.t.Errorf("the delegates are %v, expected them to have the tasks of partition %d on %s", record.Delegates, partition, slow.id)
		}
	}
}

func TestCapacityOfOneWorkerFalls(t *testing.T) {
	runLoadedCluster(t, clusterSize{collectorCount: 12, workerCount: 6, spanRate: 400}, runWorkerWithThirdOfCPU)
}

func TestSeedReproducesRunWithFiniteCapacity(t *testing.T) {
	t.Parallel()
	computeFingerprint := func() (fingerprint uint64) {
		runLoadedSeed(t, *firstSeed, clusterSize{collectorCount: 3, workerCount: 3, spanRate: 100}, func(run *loadedCluster) {
			run.limitToReferenceCapacity()
			fingerprint = run.Fingerprint
		})
		return fingerprint
	}
	if actual, expected := computeFingerprint(), computeFingerprint(); actual != expected {
		t.Errorf("the fingerprint of the second run is %x, expected %x", actual, expected)
	}
}

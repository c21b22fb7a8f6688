package simulation_test

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
	"github.com/spanfold/spanfold/internal/testkit/verify"
)

var isFullSize = flag.Bool("full-size", false, "run the capacity and scaling tests with 600 collectors and 24 workers")

const (
	zoneCount = 3
	// representedWorkerSpanRate is the traffic that each worker's share of the simulated spans stands for.
	representedWorkerSpanRate = 2_000_000 / 24
	// representedMaxCloseBytes is the default of --max-close-bytes.
	representedMaxCloseBytes = 32 << 20
	// hostBytesPerSecond is 1 Gbit/s.
	hostBytesPerSecond = 125e6
	spansPerTrace      = 10
)

// clusterSize has one partition per worker. spanRate is in simulated spans per second.
type clusterSize struct {
	collectorCount, workerCount, spanRate int
	// referenceWorkerCPUSeconds, unless 0, replaces the measured demand from which a worker's capacity follows. A cheaper
	// steady state then does not shrink the machines that must load a partition (journal/slow-workers.md).
	referenceWorkerCPUSeconds float64
}

// fullSize is that of the reference cluster.
var fullSize = clusterSize{collectorCount: 600, workerCount: 24, spanRate: 2400}

// selectSize returns regular, or with -full-size fullSize.
func selectSize(regular clusterSize) clusterSize {
	if *isFullSize {
		return fullSize
	}
	return regular
}

// loadedCluster has three zones, a host for each machine, and clients that send spanRate spans per second.
type loadedCluster struct {
	*cluster
	t                   *testing.T
	collectors, workers []*machine
	hosts               map[*machine]*simulation.Host
	receiverLocks       map[*machine]platform.Lock
	size                clusterSize
	spanRate            int
	isStopped           bool
	// abandonedRequestCount is the number of requests without a final reply within recoveryTimeout.
	abandonedRequestCount int
	observations          pipelineObservations
}

// pipelineObservations holds what the metadata has shown during one period.
type pipelineObservations struct {
	// maxSettleDelay is the longest time after its end for which a window was unsettled.
	maxSettleDelay time.Duration
	// maxStoreDelay is the highest age of the oldest span that store had not consumed.
	maxStoreDelay time.Duration
	// partitionMoveCount includes planned moves.
	partitionMoveCount int
}

func (observations pipelineObservations) String() string {
	return fmt.Sprintf("maxSettleDelay=%s maxStoreDelay=%s partitionMoveCount=%d", observations.maxSettleDelay.Round(observationInterval),
		observations.maxStoreDelay.Round(observationInterval), observations.partitionMoveCount)
}

// runLoadedCluster runs scenario for one seed per 500 of -seed-count, but with -full-size only for the first.
func runLoadedCluster(t *testing.T, size clusterSize, scenario func(*loadedCluster)) {
	t.Parallel()
	count := max(*seedCount/500, 1)
	if *isFullSize {
		count = 1
	}
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runLoadedSeed(t, seed, size, scenario)
		})
	}
}

// runLoadedSeed calls scenario once the traffic has started, and then checks all promises.
func runLoadedSeed(t *testing.T, seed uint64, size clusterSize, scenario func(*loadedCluster)) {
	run := newLoadedCluster(t, seed, size)
	failures := run.runToCompletion(func(*cluster) {
		run.waitUntil(recoveryTimeout, run.checkRedundant)
		run.waitUntil(recoveryTimeout, run.applyServiceRules)
		run.sleep(2 * run.settings.Window)
		run.startActivity(0, run.generateTraffic)
		run.startActivity(0, run.observePipeline)
		scenario(run)
		run.isStopped = true
		run.checkPromises()
	})
	if run.abandonedRequestCount > 0 {
		t.Errorf("%d requests had no final reply within %s, expected 0", run.abandonedRequestCount, recoveryTimeout)
	}
	if err := errors.Join(failures...); err != nil {
		t.Error(err)
	}
}

func newLoadedCluster(t *testing.T, seed uint64, size clusterSize) *loadedCluster {
	created := newClusterWithHold(seed, state.DefaultHold, func(settings *state.Settings) {
		settings.Window, settings.FlushInterval, settings.PartitionCount = 10*time.Second, 10*time.Second, size.workerCount
		settings.Lateness, settings.TraceMemory = 2*time.Minute, 15*time.Minute
	})
	created.PayloadScale = representedWorkerSpanRate * size.workerCount / size.spanRate
	created.maxCloseBytes = int64(representedMaxCloseBytes / created.PayloadScale)
	created.history = verify.NewHistory(verify.Options{
		Concurrency: 1, Hold: created.settings.Hold, TraceMemory: created.settings.TraceMemory, TraceFraction: 0.01, Seed: seed,
	})
	for _, target := range created.machines {
		target.killNode()
	}
	created.machines = nil
	metadataHost := created.network.AddHost(simulation.MetaAddress)
	metadataHost.Egress.SetCapacity(hostBytesPerSecond, 1)
	run := &loadedCluster{cluster: created, t: t, hosts: map[*machine]*simulation.Host{}, size: size, spanRate: size.spanRate}
	run.receiverLocks = map[*machine]platform.Lock{}
	run.workers = run.addZonedMachines(state.RoleWorker, size.workerCount)
	run.collectors = run.addZonedMachines(state.RoleCollector, size.collectorCount)
	return run
}

func (run *loadedCluster) addZonedMachines(role string, count int) []*machine {
	for index := range count {
		added := &machine{
			id: fmt.Sprintf("%s-%03d", role, index), roles: []string{role}, zone: fmt.Sprint(index % zoneCount), disk: simulation.NewDisk(run.World),
		}
		run.machines, run.hosts[added] = append(run.machines, added), run.network.AddHost(added.id)
		run.receiverLocks[added] = platform.NewLock(run.driver)
		run.startNode(added)
	}
	return run.listMachines(role)
}

// applyServiceRules has few groups, because PayloadScale also multiplies the bytes that do not depend on the rate.
func (run *loadedCluster) applyServiceRules() error {
	const content = `groups:
- name: base
  rules:
  - {record: total, expr: '{} | count_over_time()'}
  - {record: latency, expr: '{} | sum_over_time(duration) by (resource.service.name)'}`
	request := api.ApplyRequest{Files: []api.RuleFile{{Name: "rules.yaml", Content: content}}}
	_, err := run.getQueryService().ApplyRules(context.Background(), request)
	return err
}

// generateTraffic sends each collector one request per second. A tenth of the traces has an error.
func (run *loadedCluster) generateTraffic() {
	for ; !run.isStopped; run.sleep(time.Second) {
		requests := make([][]testSpan, len(run.collectors))
		for range run.spanRate / spansPerTrace {
			var traceID pcommon.TraceID
			binary.BigEndian.PutUint64(traceID[:8], run.Random.Uint64())
			binary.BigEndian.PutUint64(traceID[8:], run.Random.Uint64())
			hasError := run.DrawChance(0.1)
			for index := range spansPerTrace {
				collectorIndex := run.Random.IntN(len(requests))
				requests[collectorIndex] = append(requests[collectorIndex], testSpan{
					traceID: traceID, index: index, duration: run.DrawDuration(time.Second), isError: hasError && index == 0,
					customer: run.Random.IntN(40), service: run.Random.IntN(3), payload: binary.BigEndian.AppendUint64(nil, run.Random.Uint64()),
				})
			}
		}
		for collectorIndex, spans := range requests {
			if len(spans) > 0 {
				run.startActivity(run.DrawDuration(time.Second), func() { run.sendRequest(run.collectors[collectorIndex], spans) })
			}
		}
	}
}

// sendRequest retries at random collectors until a reply is final.
func (run *loadedCluster) sendRequest(target *machine, spans []testSpan) {
	for index := range spans {
		spans[index].endTime = run.Now()
	}
	for deadline := run.Elapsed() + recoveryTimeout; run.Elapsed() < deadline; target = drawElement(run.cluster, run.collectors...) {
		if run.waitForParsing(target, len(spans)) && run.exportSpans(target, spans) {
			return
		}
		run.sleep(run.DrawDuration(time.Second))
	}
	run.abandonedRequestCount++
}

// waitForParsing charges target for a request, also one that it then refuses. It returns false after clientTimeout.
// The receiver has no goroutine per request, so a collector with one core parses one request at a time. The others wait
// in their sockets, where they take no share of the CPU.
func (run *loadedCluster) waitForParsing(target *machine, spanCount int) bool {
	// ingestSecondsPerSpan is the cost of parsing and admitting a span, which crosses no boundary of the simulator.
	const ingestSecondsPerSpan = 8e-6
	deadline, lock, parsed := run.Elapsed()+clientTimeout, run.receiverLocks[target], run.driver.NewEvent()
	if !lock.AcquireWithin(clientTimeout) {
		return false
	}
	defer lock.Release()
	run.hosts[target].CPU.Submit(float64(spanCount*run.PayloadScale)*ingestSecondsPerSpan, parsed.Set)
	return parsed.Wait(clientTimeout) && run.Elapsed() <= deadline
}

const observationInterval = 500 * time.Millisecond

func (run *loadedCluster) observePipeline() {
	var assignments []string
	for reader := state.NewReader(run.meta, run.settings); !run.isStopped; run.sleep(observationInterval) {
		snapshot, err := reader.ReadAll()
		if err != nil {
			panic(err)
		}
		observed, oldestWindowEnd := &run.observations, time.Unix(snapshot.FindSettledBoundary(), 0).Add(run.settings.Window)
		observed.maxSettleDelay = max(observed.maxSettleDelay, run.Now().Sub(oldestWindowEnd))
		observed.maxStoreDelay = max(observed.maxStoreDelay, run.Now().Sub(time.Unix(snapshot.FindWatermark(state.KindStore).CoveredTime, 0)))
		for partition, id := range assignments {
			if snapshot.Coordinator.Assignments[partition] != id {
				observed.partitionMoveCount++
			}
		}
		assignments = slices.Clone(snapshot.Coordinator.Assignments)
	}
}

// observePeriod calls wait, and logs and returns the observations of that time.
func (run *loadedCluster) observePeriod(name string, wait func()) pipelineObservations {
	run.observations = pipelineObservations{}
	startTime := run.Elapsed()
	wait()
	run.t.Logf("%s, %s to %s: %s", name, startTime.Round(time.Second), run.Elapsed().Round(time.Second), run.observations)
	return run.observations
}

func (run *loadedCluster) observeFor(name string, duration time.Duration) pipelineObservations {
	return run.observePeriod(name, func() { run.sleep(duration) })
}

package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/verify"
)

const (
	maxSealingPause = 30 * time.Second
	// maxIngestPause is the time for which the OpenTelemetry SDKs retry a request.
	maxIngestPause = 10 * time.Second
)

// startProbe sends one span per second for duration, at each collector in turn until one acknowledges it.
func (cluster *cluster) startProbe(duration time.Duration) {
	for second := range int(duration / time.Second) {
		cluster.startActivity(time.Duration(second)*time.Second, func() {
			span, start := testSpan{traceID: pcommon.TraceID{1, byte(second)}, endTime: cluster.Now()}, cluster.Elapsed()
			for attempt := second; cluster.Elapsed()-start <= maxIngestPause; attempt++ {
				collectors := cluster.listMachines(state.RoleCollector)
				if cluster.exportSpans(collectors[attempt%len(collectors)], []testSpan{span}) {
					return
				}
				cluster.sleep(100 * time.Millisecond)
			}
			cluster.failures = append(cluster.failures, fmt.Errorf("the span of %s was not acknowledged within %s", start, maxIngestPause))
		})
	}
}

func runSingleFault(cluster *cluster) {
	const faultStart, runDuration = 50 * time.Second, 200 * time.Second
	options := verify.Options{Concurrency: 1, TraceMemory: cluster.settings.TraceMemory, HasSingleFaults: true}
	cluster.history = verify.NewHistory(options)
	cluster.addMachine(state.RoleCollector)
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
	cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
	cluster.sleep(5 * time.Second)
	kind := drawElement(cluster, slices.DeleteFunc(slices.Clone(faults), func(kind fault) bool { return kind.scope == affectsAllNodes })...)
	cluster.startProbe(runDuration)
	isFaultActive := false
	cluster.startActivity(faultStart+cluster.DrawDuration(10*time.Second), func() {
		cluster.injectFault(kind, func() {
			isFaultActive = true
			cluster.sleep(drawElement(cluster, cluster.DrawDuration(20*time.Second), 90*time.Second))
			isFaultActive = false
		})
	})
	cluster.sleep(faultStart)
	// Without a fault, one seal follows another within this interval.
	normalInterval := max(cluster.settings.FlushInterval, cluster.settings.Window)
	for end := cluster.Elapsed() + runDuration - faultStart; cluster.Elapsed() < end; {
		previous := cluster.readSnapshot().FindSealedBoundary()
		cluster.waitUntil(normalInterval+maxSealingPause, func() error {
			if cluster.readSnapshot().FindSealedBoundary() > previous || (isFaultActive && kind.scope == affectsMetadata) {
				return nil
			}
			return fmt.Errorf("fault %q: no window after %d has sealed", kind.name, previous)
		})
		cluster.sleep(time.Second)
	}
	cluster.checkPromises()
}

// TestIngestAndSealingContinueDuringSingleFault measures the pauses while the fault still lasts.
func TestIngestAndSealingContinueDuringSingleFault(t *testing.T) {
	t.Parallel()
	runSeeds(t, runSingleFault)
}

func runDoubleDiskLoss(cluster *cluster) {
	for range 2 {
		cluster.addMachine(state.RoleCollector)
	}
	for _, worker := range cluster.listMachines(state.RoleWorker) {
		worker.roles = []string{state.RoleWorker}
		worker.killNode()
		cluster.startNode(worker)
	}
	cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
	cluster.sleep(10 * time.Second)
	service, collectors := cluster.getQueryService(), cluster.listMachines(state.RoleCollector)
	span := testSpan{traceID: pcommon.TraceID{1}, endTime: cluster.Now()}
	window := cluster.settings.AlignToWindow(span.endTime.Unix())
	cluster.exportSpans(collectors[0], []testSpan{span})
	cluster.sleep(5 * time.Second)
	for _, collector := range collectors {
		collector.killNode()
		collector.disk.Restore(nil)
		cluster.startNode(collector)
	}
	cluster.sleep(recoveryTimeout)
	if sealedBefore := cluster.readSnapshot().FindSealedBoundary(); sealedBefore > window {
		cluster.failures = append(cluster.failures, fmt.Errorf("window %d sealed although its span is lost", window))
	}
	collectors[0].killNode()
	cluster.sleep(10 * time.Second)
	if service.RemoveNode(context.Background(), collectors[0].id, api.RemoveRequest{DiskLost: true}) == nil {
		cluster.failures = append(cluster.failures, errors.New("the stream was discarded without AcceptDataLoss"))
	}
	cluster.failures = append(cluster.failures, service.RemoveNode(context.Background(), collectors[0].id, api.RemoveRequest{DiskLost: true, AcceptDataLoss: true}))
	cluster.sleep(maxAdmissionLead) // A clock of the lost owner that was so far ahead has left no evidence.
	cluster.waitUntil(recoveryTimeout, func() error {
		windows, err := service.ListWindows(context.Background(), &window, nil)
		isSealed := func(later api.Window) bool { return later.State == api.StateSealed }
		if err == nil && (isSealed(windows[0]) || !slices.ContainsFunc(windows, isSealed)) {
			return fmt.Errorf("windows are %+v, expected the first to be partial and a later one sealed", windows)
		}
		return err
	})
}

func TestLossOfBothCopiesNeedsAnOperator(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 2, runDoubleDiskLoss)
}

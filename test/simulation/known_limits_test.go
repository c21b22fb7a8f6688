package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// setShortTimeouts also selects a single partition.
func setShortTimeouts(settings *state.Settings) {
	settings.Window, settings.Lateness, settings.TraceMemory = 10*time.Second, 20*time.Second, 10*time.Second
	settings.FlushInterval, settings.PartitionCount = 10*time.Second, 1
}

// runKnownBug runs findViolation on a cluster with one partition and short timeouts, and expects a violation.
func runKnownBug(t *testing.T, findViolation func(*cluster) error) {
	t.Helper()
	var violation error
	runScenario(t, func(cluster *cluster) { violation = findViolation(cluster) }, setShortTimeouts)
	knownbug.ExpectFailure(t, violation)
}

// readFinalWindow waits until the sealed boundary has passed endTime, and returns the window that contains it.
func (cluster *cluster) readFinalWindow(endTime time.Time) (window api.Window) {
	start := cluster.settings.AlignToWindow(endTime.Unix())
	cluster.waitUntil(recoveryTimeout, func() error {
		if cluster.readSnapshot().FindSealedBoundary() <= start {
			return fmt.Errorf("window %d is open", start)
		}
		windows, err := cluster.getQueryService().ListWindows(context.Background(), &start, new(start+1))
		if len(windows) > 0 {
			window = windows[0]
		}
		return err
	})
	return window
}

// See journal/bug-resent-error-counts-twice.md.
func TestSpanResentAsErrorCountsOnce(t *testing.T) {
	runKnownBug(t, func(cluster *cluster) error {
		span := testSpan{traceID: pcommon.TraceID{1}, endTime: cluster.Now()}
		cluster.sendUntilFinal(span)
		span.isError = true
		cluster.sendUntilFinal(span)
		if actual := cluster.readFinalWindow(span.endTime).Audit.Unique; actual > 1 {
			return fmt.Errorf("the sealed window has %d spans, expected 1", actual)
		}
		return nil
	})
}

// See journal/bug-ingest-without-coordinator.md.
func TestIngestContinuesWithoutCoordinator(t *testing.T) {
	runKnownBug(t, func(cluster *cluster) error {
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.meta.OutageCount++
		outageDuration := maxAdmissionLead + cluster.settings.MaxClockSkew + time.Minute
		cluster.sleep(outageDuration)
		spans := []testSpan{{traceID: pcommon.TraceID{1}, endTime: cluster.Now()}}
		if !cluster.exportSpans(cluster.machines[0], spans) {
			return fmt.Errorf("a collector with a live peer refuses spans after %s without a poll", outageDuration)
		}
		return nil
	})
}

// See journal/bug-ingest-without-coordinator.md.
func TestRemovedCollectorsLoseNoNewSpan(t *testing.T) {
	runKnownBug(t, func(cluster *cluster) error {
		run := &lossRun{cluster: cluster}
		for !run.selectPair() || len(cluster.listMachines(state.RoleCollector)) < 4 {
			cluster.addMachine(state.RoleCollector)
			cluster.sleep(20 * time.Second)
		}
		run.isolatePair()
		run.removeNodes(run.pair...)
		span := testSpan{traceID: pcommon.TraceID{1}, endTime: cluster.Now()}
		if cluster.exportSpans(run.pair[0], []testSpan{span}) && run.readFinalWindow(span.endTime).Audit.Unique == 0 {
			return errors.New("a removed collector has acknowledged a span that no window counts")
		}
		return nil
	})
}

// See journal/bug-shared-wrong-time.md.
func TestCorrectSpanCountsAfterSharedWrongTime(t *testing.T) {
	runKnownBug(t, func(cluster *cluster) error {
		cluster.setClockOffset(time.Hour)
		cluster.startPinnedClient(cluster.machines[0], 3*time.Minute, 5*time.Second, time.Hour)
		cluster.sleep(3 * time.Minute)
		cluster.setClockOffset(0)
		cluster.startPinnedClient(cluster.machines[0], 3*time.Minute, 5*time.Second, 0)
		cluster.sleep(3 * time.Minute)
		cluster.sendUntilFinal(testSpan{traceID: pcommon.TraceID{1}, service: 1, endTime: cluster.Now()})
		cluster.sleep(time.Minute)
		status, err := cluster.getQueryService().GetStatus(t.Context())
		cluster.failures = append(cluster.failures, err)
		if status.RejectedSpansByService["service-1"] > 0 {
			return errors.New("a current span is rejected 3 minutes after all clocks were corrected")
		}
		return nil
	})
}

// See journal/bug-inexact-statuses.md. The two trace IDs have the same fingerprint.
func TestWholeTraceIsCompleteDespiteFingerprintCollision(t *testing.T) {
	foldedID, errorID := pcommon.TraceID{0x00, 0x53, 0x49, 0x12}, pcommon.TraceID{0x01, 0x01, 0x87, 0xa2}
	runScenario(t, func(cluster *cluster) {
		cluster.sleep(2 * time.Minute) // Until its rollout has reached it, a collector stores every span.
		cluster.sendHealthyChildren(foldedID)
		cluster.sleep(5 * time.Minute)
		cluster.sendErrorRoot(errorID, 0)
		cluster.sendErrorRoot(foldedID, 0)
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(2 * time.Minute)
		cluster.checkInterfaces(wholeTraceID, expectedComplete)
		cluster.checkInterfaces(errorID, expectedComplete)
		cluster.checkInterfaces(foldedID, expectedFoldedEarlier)

		// In an object of an earlier release, the absence of the second fingerprint proves nothing.
		for _, stored := range cluster.readSnapshot().ListObjects(state.CollectionFolded) {
			legacy := *stored
			legacy.HasSecondFingerprints = false
			_, err := cluster.meta.Commit(nil, []meta.Write{{Key: stored.Key, Value: state.Encode(&legacy)}})
			cluster.failures = append(cluster.failures, err)
		}
		cluster.checkInterfaces(errorID, expectedFoldedEarlier)
	}, setShortTimeouts)
}

// restoreWithoutChildren restores a backup that precedes the healthy children of lateRootTraceID.
func (cluster *cluster) restoreWithoutChildren() {
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
	files, err := cluster.saveBackup()
	cluster.failures = append(cluster.failures, err)
	cluster.sendHealthyChildren(lateRootTraceID)
	cluster.replaceCluster(0)
	cluster.waitUntil(recoveryTimeout, func() error { return cluster.restoreBackup(files) })
}

// See journal/bug-inexact-statuses.md.
func TestExactWindowSealsAfterRestore(t *testing.T) {
	runKnownBug(t, func(cluster *cluster) error {
		cluster.restoreWithoutChildren()
		cluster.sleep(2 * cluster.settings.Window)
		endTime := cluster.Now()
		cluster.sendErrorRoot(wholeTraceID, 0)
		if window := cluster.readFinalWindow(endTime); window.State != api.StateSealed {
			return fmt.Errorf("a window that lost no span is %s, and its whole trace is %q",
				window.State, cluster.describeInterfaces(wholeTraceID))
		}
		return nil
	})
}

// See journal/bug-inexact-statuses.md.
func TestTraceWithSpansInRestoreGapIsNeverComplete(t *testing.T) {
	runKnownBug(t, func(cluster *cluster) error {
		cluster.restoreWithoutChildren()
		cluster.sleep(6 * time.Minute)
		cluster.sendErrorRoot(lateRootTraceID, 0)
		cluster.sleep(2 * time.Minute)
		if actual := cluster.describeTrace(lateRootTraceID); actual == "complete 1" {
			return errors.New("a trace is complete with 1 of 11 acknowledged spans")
		}
		return nil
	})
}

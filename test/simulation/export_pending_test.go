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
)

func runForwardingWithMissingPair(cluster *cluster) {
	run := startSettlingRun(cluster, maxFaultSettleDelay)
	run.isStopped = true
	backend := cluster.startExportBackend()
	_, survivor, endFault := run.failPair(killGroup, true)
	run.sleep(5 * time.Second)
	run.exportSpans(survivor, []testSpan{
		{traceID: wholeTraceID, endTime: run.Now()}, {traceID: wholeTraceID, index: 1, endTime: run.Now(), isError: true},
	})
	run.sleep(state.UnconfirmedReleaseTimeout + 50*time.Second)
	expected := []string{api.TracePending, api.TracePending}
	checkStatuses := func() {
		actual := backend.statusesByTrace[wholeTraceID]
		run.expectTrue(slices.Equal(actual, expected), "statuses are %q, expected %q", actual, expected)
	}
	checkStatuses()
	for _, worker := range cluster.listMachines(state.RoleWorker) {
		if cluster.DrawChance(0.5) {
			cluster.restartNode(worker)
		}
	}
	endFault()
	run.sleep(3 * time.Minute)
	expected = append(expected, api.TraceComplete)
	checkStatuses()
}

func TestStatusIsForwardedAgainAfterMissingStreamReturns(t *testing.T) {
	t.Parallel()
	runSeedRange(t, (*seedCount+99)/100, runForwardingWithMissingPair)
}

func TestCompleteTraceOfSingleSpansStaysComplete(t *testing.T) {
	t.Parallel()
	shortenMemory := func(settings *state.Settings) { settings.TraceMemory = time.Minute }
	failures := newClusterWithHold(1, state.DefaultHold, shortenMemory).runToCompletion(func(cluster *cluster) {
		run := startSettlingRun(cluster, maxFaultSettleDelay)
		run.isStopped = true
		_, survivor, endFault := run.failPair(killGroup, true)
		run.sleep(45 * time.Second)
		run.sendTo(testSpan{traceID: wholeTraceID}, survivor)
		run.sleep(state.UnconfirmedReleaseTimeout + 5*time.Second)
		endFault()
		checkComplete := func() error {
			trace, err := cluster.getQueryService().GetTrace(context.Background(), wholeTraceID.String())
			if err == nil && trace.Status != api.TraceComplete {
				return fmt.Errorf("the trace is %s %v, expected complete", trace.Status, trace.Reasons)
			}
			return err
		}
		cluster.waitUntil(time.Minute, checkComplete)
		run.sleep(5 * time.Minute)
		cluster.failures = append(cluster.failures, checkComplete())

		// The saved count must not hide a span that is folded later, also after the trace has left memory again.
		cluster.sendUntilFinal(testSpan{traceID: wholeTraceID, index: 1, endTime: cluster.Now()})
		run.sleep(time.Minute)
		cluster.expectFoldedCount(t, wholeTraceID, "[not_kept] 1")
		run.sleep(4 * time.Minute) // A stay without a stored span leaves no count.
		cluster.expectFoldedCount(t, wholeTraceID, "[folded_earlier] 0")
		cluster.expectTrace(t, wholeTraceID, "incomplete 1")
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

func TestManyTracesOfSingleSpansStayComplete(t *testing.T) {
	t.Parallel()
	failures := newClusterWithHold(1, state.DefaultHold, setShortTimeouts).runToCompletion(func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant) // Without a rule set, every span is stored.
		backend := cluster.startExportBackend()
		returningID, partialID, lateID := pcommon.TraceID{0, 2}, pcommon.TraceID{3}, pcommon.TraceID{4}
		var spans []testSpan
		for index := range 1200 {
			spans = append(spans, testSpan{traceID: pcommon.TraceID{1, byte(index >> 8), byte(index)}, endTime: cluster.Now()})
		}
		for _, id := range []pcommon.TraceID{wholeTraceID, returningID, partialID, lateID} {
			spans = append(spans, testSpan{traceID: id, endTime: cluster.Now()})
		}
		cluster.sendUntilFinal(spans...)
		cluster.sleep(4 * time.Minute)
		cluster.expectTrace(t, wholeTraceID, "complete 1")

		// The second stay of these traces in memory adds a second row. Only partialID also has a folded span in it.
		cluster.sendUntilFinal(testSpan{traceID: returningID, index: 1, endTime: cluster.Now()},
			testSpan{traceID: partialID, index: 1, endTime: cluster.Now()})
		cluster.sleep(45 * time.Second)
		cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
		cluster.sleep(10 * time.Second)
		cluster.sendUntilFinal(testSpan{traceID: partialID, index: 2, endTime: cluster.Now()})
		cluster.sendUntilFinal(testSpan{traceID: lateID, index: 1, endTime: cluster.Now(), isError: true})
		cluster.sleep(4 * time.Minute)
		checkTraces := func() {
			cluster.expectTrace(t, wholeTraceID, "complete 1")
			cluster.expectTrace(t, returningID, "complete 2")
			cluster.expectTrace(t, partialID, "incomplete 2")
			cluster.expectTrace(t, lateID, "complete 2")
		}
		checkTraces()
		cluster.checkInterfaces(returningID, expectedComplete)
		if actual := backend.statusesByTrace[lateID]; !slices.Contains(actual, api.TraceComplete) {
			t.Errorf("the forwarded statuses are %q, expected complete with the error", actual)
		}

		cluster.sleep(2 * time.Minute) // The gap of the restore then starts after the traces.
		files, err := cluster.saveBackup()
		cluster.failures = append(cluster.failures, err)
		cluster.replaceCluster(0)
		cluster.waitUntil(recoveryTimeout, func() error { return cluster.restoreBackup(files) })
		cluster.sleep(time.Minute)
		checkTraces()
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

func TestTraceOfSingleSpansInMemoryIsCompleteAfterRestore(t *testing.T) {
	t.Parallel()
	failures := newClusterWithHold(1, state.DefaultHold, setShortTimeouts).runToCompletion(func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant) // Without a rule set, every span is stored.
		heldID := pcommon.TraceID{3}
		cluster.sendUntilFinal(testSpan{traceID: wholeTraceID, endTime: cluster.Now()},
			testSpan{traceID: heldID, endTime: cluster.Now()})
		cluster.sleep(45 * time.Second)
		cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
		cluster.sleep(55 * time.Second) // The gap of the restore then starts after their window.
		cluster.sendUntilFinal(testSpan{traceID: heldID, index: 1, endTime: cluster.Now()})
		cluster.sleep(15 * time.Second)
		if actual := len(cluster.readSnapshot().ListObjects(state.CollectionCounts)); actual != 0 {
			t.Errorf("the span counts have %d objects, expected the traces in memory", actual)
		}
		files, err := cluster.saveBackup()
		cluster.failures = append(cluster.failures, err)
		cluster.replaceCluster(0)
		cluster.waitUntil(recoveryTimeout, func() error { return cluster.restoreBackup(files) })
		cluster.sleep(time.Minute)
		cluster.expectTrace(t, wholeTraceID, "complete 1")
		cluster.expectFoldedCount(t, heldID, "[old_root] 0")
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

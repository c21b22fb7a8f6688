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
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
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
	run.sleep(90 * time.Second)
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
		run.sleep(45 * time.Second)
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

		// The archived count must include a span that is folded later, also after the trace has left memory again.
		cluster.sendUntilFinal(testSpan{traceID: wholeTraceID, index: 1, endTime: cluster.Now()})
		run.sleep(5 * time.Minute)
		trace, err := cluster.getQueryService().GetTrace(context.Background(), wholeTraceID.String())
		actual, expected := fmt.Sprint(trace.Status, trace.Reasons, trace.FoldedSpanCount), "incomplete[not_kept] 1"
		run.expectTrue(actual == expected, "the trace is %q (%v), expected %q", actual, err, expected)
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

// See journal/bug-complete-becomes-incomplete.md.
func TestManyTracesOfSingleSpansStayComplete(t *testing.T) {
	t.Parallel()
	var violation error
	configure := func(settings *state.Settings) { settings.TraceMemory, settings.PartitionCount = time.Minute, 1 }
	failures := newClusterWithHold(1, state.DefaultHold, configure).runToCompletion(func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant) // Without a rule set, every span is stored.
		spans := cluster.buildSpansBeyondArchiveLimit()
		cluster.sendUntilFinal(append(spans, testSpan{traceID: wholeTraceID, endTime: cluster.Now()})...)
		cluster.sleep(time.Minute)
		cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
		if actual := cluster.describeTrace(wholeTraceID); actual != "complete 1" {
			t.Errorf("within the trace memory the last trace is %q, expected complete", actual)
		}
		cluster.sleep(6 * time.Minute)
		if actual := cluster.describeTrace(wholeTraceID); actual != "complete 1" {
			violation = fmt.Errorf("the last trace is %q, expected complete", actual)
		}
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, violation)
}

// buildSpansBeyondArchiveLimit returns the roots of more healthy traces than each partition archives in one expiry.
func (cluster *cluster) buildSpansBeyondArchiveLimit() (spans []testSpan) {
	for index := range 1200 * cluster.settings.PartitionCount {
		spans = append(spans, testSpan{traceID: pcommon.TraceID{1, byte(index >> 8), byte(index)}, endTime: cluster.Now()})
	}
	return spans
}

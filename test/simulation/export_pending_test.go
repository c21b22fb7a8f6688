package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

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
	var violation error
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
		violation = checkComplete()
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, violation)
}

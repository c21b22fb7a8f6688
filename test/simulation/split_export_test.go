package simulation_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
)

// A forwarded status is final, so it must not depend on an ancestor that has stored all spans from before the split.
func TestChildForwardsFinalStatusWhileItsParentLags(t *testing.T) {
	runWithSettings(t, 1, func(settings *state.Settings) {
		settings.PartitionCount, settings.TraceMemory, settings.FlushInterval = 1, 15*time.Minute, 10*time.Second
	}, func(cluster *cluster) {
		backend := cluster.startExportBackend()
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.splitPartitions(2)
		cluster.sleep(2 * time.Minute)
		snapshot := cluster.readSnapshot()
		ids := slices.DeleteFunc(listSpreadTraces(1, 2), func(id pcommon.TraceID) bool {
			return digest.HashTrace(new(otlp.TraceID(id))).SelectPartition(snapshot.Settings.GetLayout()) == 0
		})
		cluster.sendHealthyChildren(ids...)
		cluster.sleep(cluster.settings.Hold + 2*cluster.settings.FlushInterval)
		cluster.sendErrorRoots(ids)
		cluster.sleep(cluster.settings.Hold - 5*time.Second)
		parentID := cluster.readSnapshot().Coordinator.Assignments[0]
		cluster.machines[slices.IndexFunc(cluster.machines, func(target *machine) bool { return target.id == parentID })].slowStep = state.KindStore
		cluster.sleep(time.Minute)
		if expected := []string{api.TraceIncomplete}; !slices.Equal(backend.statuses, expected) {
			t.Errorf("the forwarded statuses are %v, expected %v", backend.statuses, expected)
		}
	})
}

// The parent has forwarded the trace as pending, and decides the returned stream before the child does.
func TestStatusIsForwardedAgainOnceTheChildHasDecidedTheMissingStream(t *testing.T) {
	t.Parallel()
	useOnePartition := func(settings *state.Settings) { settings.PartitionCount, settings.TraceMemory = 1, 15*time.Minute }
	failures := newClusterWithHold(1, state.DefaultHold, useOnePartition).runToCompletion(func(cluster *cluster) {
		run := startSettlingRun(cluster, maxFaultSettleDelay)
		run.isStopped = true
		backend, id := cluster.startExportBackend(), listSpreadTraces(1, 2)[1]
		_, survivor, endFault := run.failPair(killGroup, true)
		run.sleep(5 * time.Second)
		run.exportSpans(survivor, []testSpan{{traceID: id, endTime: run.Now(), isError: true}})
		run.sleep(state.UnconfirmedReleaseTimeout + 50*time.Second)
		cluster.splitPartitions(2)
		childID := cluster.readSnapshot().Coordinator.Assignments[1]
		child := cluster.machines[slices.IndexFunc(cluster.machines, func(target *machine) bool { return target.id == childID })]
		child.slowStep = state.KindDecide
		endFault()
		run.sleep(20 * time.Second)
		child.slowStep = ""
		run.sleep(3 * time.Minute)
		if actual, expected := backend.statusesByTrace[id], []string{api.TracePending, api.TraceComplete}; !slices.Equal(actual, expected) {
			t.Errorf("the forwarded statuses are %v, expected %v", actual, expected)
		}
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

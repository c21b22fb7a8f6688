package simulation_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
	"github.com/spanfold/spanfold/internal/transport"
)

// The first spans of the trace show store how well they compress. The others fill several blocks. injectFault, unless nil,
// runs while the first of those are built.
func runHotTrace(t *testing.T, cluster *cluster, collectorCount int, injectFault func(owner *machine)) {
	const payloadBytes, firstSpanCount, spanCount = 768 << 10, 8, 248
	cluster.separateRoles()
	for len(cluster.listMachines(state.RoleCollector)) < collectorCount {
		cluster.addMachine(state.RoleCollector)
	}
	cluster.sendErrorRoot(wholeTraceID, 0)
	cluster.network.Traffic = map[string]simulation.Traffic{}
	collectors, spans := cluster.listMachines(state.RoleCollector), make([]testSpan, spanCount)
	for index := range spans {
		if index == 0 || index == firstSpanCount {
			cluster.sleep(time.Minute)
		}
		spans[index] = testSpan{traceID: pcommon.TraceID{9}, index: index, endTime: cluster.Now(), isError: true}
		spans[index].payload = binary.AppendUvarint(make([]byte, payloadBytes), uint64(index))
		if index%8 == 7 && !cluster.exportSpans(collectors[index/8%collectorCount], spans[index-7:index+1]) {
			t.Errorf("the request with span %d has no answer", index)
		}
	}
	for deadline := cluster.Now().Add(2 * time.Minute); cluster.network.Traffic[transport.MethodBuildBlock.String()].CallCount < 2; {
		if cluster.sleep(time.Millisecond); cluster.Now().After(deadline) {
			t.Error("there were fewer than 2 calls of build_block, expected that the partition is hot")
			return
		}
	}
	if injectFault != nil {
		traceID := otlp.TraceID(spans[0].traceID)
		partition := digest.HashTrace(&traceID).SelectRange(cluster.settings.PartitionCount)
		injectFault(cluster.getMachine(cluster.readSnapshot().Coordinator.Assignments[partition]))
	}
	cluster.sleep(90 * time.Second)
	var storedCount int64
	blocks := cluster.readSnapshot().ListObjects(state.CollectionBlocks)
	for _, block := range blocks {
		storedCount += block.SpanCount
	}
	if buildCount := cluster.network.Traffic[transport.MethodBuildBlock.String()].CallCount; injectFault == nil && buildCount > len(blocks)-2 {
		t.Errorf("%d builds have led to %d blocks, expected one for each and two earlier ones", buildCount, len(blocks))
	}
	if storedCount != spanCount+1 {
		t.Errorf("the blocks have %d spans, expected %d", storedCount, spanCount+1)
	}
	if snapshot := cluster.readSnapshot(); snapshot.FindSealedBoundary() <= spans[spanCount-1].endTime.Unix() {
		t.Errorf("the windows are sealed before %d, expected that the audit of the last span has passed", snapshot.FindSealedBoundary())
	}
	cluster.expectTrace(t, spans[0].traceID, fmt.Sprint("complete ", spanCount))
}

func setThreePartitions(settings *state.Settings) { settings.PartitionCount = 3 }

func TestHotTraceInOneOutputIsStoredOnce(t *testing.T) {
	runScenario(t, func(cluster *cluster) { runHotTrace(t, cluster, 1, nil) }, setShortTimeouts, setThreePartitions)
}

func TestHotTraceInSeveralOutputsIsStoredOnce(t *testing.T) {
	runScenario(t, func(cluster *cluster) { runHotTrace(t, cluster, 8, nil) }, setShortTimeouts, setThreePartitions)
}

func TestHotTraceIsStoredOnceAfterFaults(t *testing.T) {
	t.Parallel()
	const faultDuration = 20 * time.Second
	pauseProcess := func(cluster *cluster, target *machine) {
		target.process.SetPaused(true)
		cluster.startActivity(faultDuration, func() { target.process.SetPaused(false) })
	}
	killProcess := func(cluster *cluster, target *machine) {
		target.killNode()
		cluster.startActivity(faultDuration, func() { cluster.startNode(target) })
	}
	for name, scenario := range map[string]struct {
		inject         func(*cluster, *machine)
		isOwner        bool
		collectorCount int
	}{
		"builders are paused": {pauseProcess, false, 1},
		"builders are killed": {killProcess, false, 8},
		"owner is paused":     {pauseProcess, true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(cluster *cluster) {
				runHotTrace(t, cluster, scenario.collectorCount, func(owner *machine) {
					for _, worker := range cluster.listMachines(state.RoleWorker) {
						if (worker == owner) == scenario.isOwner {
							scenario.inject(cluster, worker)
						}
					}
				})
			}, setShortTimeouts, setThreePartitions)
		})
	}
}

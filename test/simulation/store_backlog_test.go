package simulation_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// One output has kept spans for more than two sorted runs. Store's worker restarts after the first of its blocks.
func TestOutputBeyondOneRunIsStoredOnceInSeveralBlocks(t *testing.T) {
	const payloadBytes, spanCount = 512 << 10, 3 * traceblock.MaxRunBytes / (512 << 10)
	runScenario(t, func(cluster *cluster) {
		collector, spans := cluster.listMachines(state.RoleCollector)[0], make([]testSpan, spanCount)
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(time.Minute)
		for flushCut := cluster.readSnapshot().Coordinator.FlushCut; cluster.readSnapshot().Coordinator.FlushCut == flushCut; {
			cluster.sleep(100 * time.Millisecond)
		}
		for index := range spans {
			spans[index] = testSpan{traceID: pcommon.TraceID{9, byte(index % 4)}, index: index / 4, endTime: cluster.Now(), isError: true}
			spans[index].payload = binary.AppendUvarint(make([]byte, payloadBytes), uint64(index))
			if index%8 == 7 && !cluster.exportSpans(collector, spans[index-7:index+1]) {
				t.Errorf("the request with span %d has no answer", index)
			}
		}
		for deadline := cluster.Now().Add(time.Minute); cluster.readSnapshot().Cursors.Store[0].PartialOutput.StoredBytes == 0; {
			if cluster.sleep(5 * time.Millisecond); cluster.Now().After(deadline) {
				t.Error("no commit of store has ended within an output")
				return
			}
		}
		for _, target := range cluster.machines {
			if target.id == cluster.readSnapshot().Coordinator.Assignments[0] {
				cluster.restartNode(target)
			}
		}
		cluster.sleep(time.Minute)
		var storedCount int64
		for _, block := range cluster.readSnapshot().ListObjects(state.CollectionBlocks) {
			storedCount += block.SpanCount
		}
		if storedCount != spanCount+1 {
			t.Errorf("the blocks have %d spans, expected %d", storedCount, spanCount+1)
		}
		cluster.expectTrace(t, spans[0].traceID, fmt.Sprint("complete ", spanCount/4))
	}, func(settings *state.Settings) { settings.PartitionCount, settings.FlushInterval = 1, 10*time.Second })
}

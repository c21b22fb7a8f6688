package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/state"
)

func TestAdoptedTraceRetainsItsSingleSpans(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		earlierID, laterID, unkeptID := pcommon.TraceID{1, 1}, pcommon.TraceID{1, 2}, pcommon.TraceID{1, 3}
		run := &errorTraceRun{cluster: cluster, traceIDs: []pcommon.TraceID{earlierID, laterID, unkeptID}}
		sendSingleSpan := func(id pcommon.TraceID) {
			cluster.sendUntilFinal(testSpan{traceID: id, index: 1, endTime: cluster.Now().Add(-time.Hour)})
			cluster.sleep(time.Minute)
		}
		checkSpanCounts := func(expected ...int) {
			if actual := run.countStoredSpans(); !slices.Equal(actual, expected) {
				t.Errorf("the traces have %v spans, expected %v", actual, expected)
			}
		}
		sendSingleSpan(earlierID)
		recoverFromLog := cluster.meta.CaptureLog()
		cluster.sendErrorRoot(earlierID, 0)
		cluster.sendErrorRoot(laterID, 0)
		cluster.sleep(time.Minute)
		sendSingleSpan(laterID)
		sendSingleSpan(unkeptID)
		checkSpanCounts(2, 2, 1)
		cluster.retention.SpanRetention = time.Minute
		cluster.restartAcross(recoverFromLog)
		cluster.sleep(12 * time.Minute)
		checkSpanCounts(2, 2, 0)
	}, setShortTimeouts)
}

func TestOlderMetadataKeepsSpansOfIntactStreams(t *testing.T) {
	runKnownBug(t, func(cluster *cluster) error {
		run := &errorTraceRun{cluster: cluster, spanAges: []time.Duration{0}}
		recoverFromLog := cluster.meta.CaptureLog()
		run.sendTraces(2 * time.Minute)
		run.traceIDs = []pcommon.TraceID{wholeTraceID}
		collectors := cluster.listMachines(state.RoleCollector)
		for index, target := range collectors { // Only a stream that has been truncated shows the bug.
			for !cluster.exportSpans(target, []testSpan{{traceID: wholeTraceID, index: index, endTime: cluster.Now(), isError: true}}) {
				cluster.sleep(time.Second)
			}
		}
		cluster.sleep(5 * time.Second)
		cluster.restartAcross(recoverFromLog)
		cluster.sleep(2 * time.Minute)
		cluster.waitUntil(10*time.Minute, cluster.checkAdoptionHasEnded)
		if spanCount := run.countStoredSpans()[0]; spanCount != len(collectors) {
			return fmt.Errorf("the trace that was acknowledged 5 s before the stop has %d spans, expected %d", spanCount, len(collectors))
		}
		return nil
	})
}

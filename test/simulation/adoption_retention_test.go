package simulation_test

import (
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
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

package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
)

// expectFoldedCount compares the reasons of a trace, and its count of folded spans, with expected.
func (cluster *cluster) expectFoldedCount(t *testing.T, id pcommon.TraceID, expected string) {
	t.Helper()
	trace, err := cluster.getQueryService().GetTrace(t.Context(), id.String())
	if actual := fmt.Sprint(trace.Reasons, trace.FoldedSpanCount); actual != expected {
		t.Errorf("trace %s has the reasons and count %s (error: %v), expected %s", id, actual, err, expected)
	}
}

func TestFoldedCountOmitsNoEarlierSpan(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		cluster.sleep(2 * time.Minute) // This outlasts every rollout.
		cluster.sendUntilFinal(testSpan{traceID: lateErrorTraceID, index: 1, endTime: cluster.Now()})
		cluster.sleep(5 * time.Minute)
		cluster.sendUntilFinal(testSpan{traceID: lateErrorTraceID, index: 2, endTime: cluster.Now()})
		cluster.sleep(50 * time.Second)
		cluster.sendErrorRoot(lateErrorTraceID, 0)
		cluster.sleep(time.Minute)
		cluster.expectFoldedCount(t, lateErrorTraceID, "[folded_earlier] 0")
	}, setShortTimeouts)
}

func TestExpiredSingleSpanOfKeptTraceIsNotCountedAsFolded(t *testing.T) {
	runWithRetention(t, buildRetention(time.Hour, time.Minute), func(cluster *cluster, sendSpans func(...testSpan)) {
		sendSpans(testSpan{traceID: lateErrorTraceID, index: 1, endTime: cluster.Now()})
		cluster.sleep(5 * time.Minute)
		cluster.expectTrace(t, lateErrorTraceID, "404")
		cluster.sendErrorRoot(lateErrorTraceID, 0)
		cluster.sleep(time.Minute)
		cluster.expectFoldedCount(t, lateErrorTraceID, "[expired] 0")
	})
}

func TestRaisedRetentionDoesNotCountExpiredSingleSpanAsFolded(t *testing.T) {
	runWithRetention(t, buildRetention(time.Hour, time.Minute), func(cluster *cluster, sendSpans func(...testSpan)) {
		sendSpans(testSpan{traceID: lateErrorTraceID, index: 1, endTime: cluster.Now()})
		cluster.sleep(5 * time.Minute)
		cluster.expectTrace(t, lateErrorTraceID, "404")
		cluster.retention.SpanRetention = time.Hour
		cluster.restartAllNodes()
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.sendErrorRoot(lateErrorTraceID, 0)
		cluster.sleep(time.Minute)
		cluster.expectFoldedCount(t, lateErrorTraceID, "[unverified] 0")
	})
}

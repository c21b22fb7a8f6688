package e2e

import (
	"testing"
	"time"
)

func TestRestartWithSpansInTheHoldLosesNothing(t *testing.T) {
	t.Parallel()
	options := makeSmallClusterOptions(t)
	options.NodeArguments = []string{"--window=5s", "--lateness=60s"} // The retry after the restart must be admissible.
	test := startEnvironment(t, options)

	const traceCount, errorTraceCount = 2000, 200
	roots, children, firstSentAt := newBatch(), newBatch(), time.Now()
	for index := range traceCount {
		traceID := makeTraceID("held", index)
		roots.addSpan(traceID, rootSpan, firstSentAt)
		if index < errorTraceCount {
			children.addErrorSpan(traceID, childSpan, firstSentAt)
		} else {
			children.addSpan(traceID, childSpan, firstSentAt)
		}
	}
	test.sendBatch(t, 0, roots)
	test.sendBatch(t, 1, children)
	if elapsed := time.Since(firstSentAt); elapsed >= 30*time.Second {
		t.Fatalf("sending took %v, so the spans may have left the 30 s hold", elapsed)
	}
	requireNoError(t, test.cluster.Stop())

	test.startCluster(t, options)
	roots.addSpan(makeTraceID("new", 0), rootSpan, time.Now())
	test.sendBatch(t, 1, roots)

	report := test.checkPromises(t)
	checkEqual(t, "audited span count", report.FoldedSpanCount+report.RawSpanCount, 2*traceCount+1)
	checkEqual(t, "duplicate span count", report.DuplicateSpanCount, traceCount)
	checkEqual(t, "whole error trace count", report.WholeErrorTraceCount, errorTraceCount)
}

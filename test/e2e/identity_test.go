package e2e

import (
	"testing"
	"time"
)

func TestSpanSentAgainAsErrorIsStoredAndCounted(t *testing.T) {
	t.Parallel()
	test, end := startEnvironment(t, makeSmallClusterOptions(t)), time.Now()
	for index, statusOrder := range [][]bool{{false, true, true}, {true, false, false}} {
		for collectorIndex, isError := range statusOrder {
			request, traceID := newBatch(), makeTraceID("status", index)
			if isError {
				request.addErrorSpan(traceID, rootSpan, end)
			} else {
				request.addSpan(traceID, rootSpan, end)
			}
			test.sendBatch(t, collectorIndex, request)
		}
	}
	report := test.checkPromises(t)
	checkEqual(t, "stored span count", report.RawSpanCount, 4)
	checkEqual(t, "duplicate span count", report.DuplicateSpanCount, 2)
	checkEqual(t, "whole error trace count", report.WholeErrorTraceCount, 2)
}

package simulation_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

func TestSpansAreReadableFromFiveSecondsAfterTheirAcknowledgment(t *testing.T) {
	t.Parallel()
	runSettlingSeeds(t, func(cluster *cluster) {
		run := startSettlingRun(cluster, maxFaultSettleDelay)
		run.isStopped = true
		run.sleep(run.DrawDuration(10 * time.Second))
		// max_groups counts one row per window, so a collector with spans of two windows would store one of them raw.
		if now := run.Now().Unix(); run.settings.AlignToWindow(now) != run.settings.AlignToWindow(now+1) {
			run.sleep(time.Second)
		}
		for index, target := range run.collectors {
			run.sendTo(testSpan{traceID: newErrorTraceID, index: index, isError: index == 3}, target)
			run.sendTo(testSpan{traceID: healthyTraceID, index: index}, target)
		}
		expectAllSpans := func(traceID pcommon.TraceID) {
			trace, err := run.getQueryService().GetTrace(context.Background(), traceID.String())
			spanCount := bytes.Count(trace.Trace, []byte(traceID.String()))
			isExact := spanCount == len(run.collectors) && trace.PendingSpanCount == spanCount
			run.expectTrue(isExact && trace.Status == api.TracePending,
				"trace %s is %q with %d spans, of which %d are pending, and error %v, expected %d pending spans",
				traceID, trace.Status, spanCount, trace.PendingSpanCount, err, len(run.collectors))
		}
		run.sleep(5 * time.Second)
		expectAllSpans(healthyTraceID)
		run.setSlowStep(state.KindStore) // The spans move from the streams to outputs, and stay there.
		for range 50 {
			expectAllSpans(newErrorTraceID)
			run.sleep(time.Second)
		}
		run.setSlowStep("")
		run.finishRun()
		run.expectTrace(newErrorTraceID, api.TraceComplete, len(run.collectors))
		run.expectTrace(healthyTraceID, "", 0)
	})
}

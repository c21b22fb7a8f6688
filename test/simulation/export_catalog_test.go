package simulation_test

import (
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

func TestForwardedStatusCoversBlocksBeforeTheCatalogLookback(t *testing.T) {
	runWithRetention(t, state.Retention{TraceRetention: time.Hour, SpanRetention: time.Hour, ResultRetention: time.Hour}, func(cluster *cluster, sendSpans func(...testSpan)) {
		run := startExportRun(cluster)
		for index, delay := range []time.Duration{5 * time.Second, 33 * time.Minute, time.Minute} {
			cluster.sleep(delay)
			sendSpans(testSpan{traceID: pcommon.TraceID{1}, index: index, endTime: cluster.Now(), isError: index == 0})
		}
		cluster.sleep(2 * time.Minute)
		if expected := slices.Repeat([]string{api.TraceComplete}, 3); !slices.Equal(run.backend.statuses, expected) {
			t.Errorf("the forwarded statuses are %q, expected %q", run.backend.statuses, expected)
		}
	})
}

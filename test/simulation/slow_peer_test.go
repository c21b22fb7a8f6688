package simulation_test

import (
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/state"
)

func TestIsolatedCollectorFailsItsHealthChecks(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		target := cluster.machines[0]
		cluster.startIsolation(target, time.Minute)
		cluster.startPinnedClient(target, 10*time.Second, time.Second, 0)
		for range 5 {
			cluster.sleep(10 * time.Second)
			availability, err := target.node.GetAvailability(), target.node.CheckReady(state.RoleCollector)
			if availability != otlp.NodeRefusing || err == nil {
				t.Errorf("availability=%d readiness_error=%v, expected a refusal", availability, err)
			}
		}
		cluster.waitUntil(time.Minute, func() error { return target.node.CheckReady(state.RoleCollector) })
	})
}

func TestHedgedAppendCountsARejectedSpanOnce(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		target := cluster.machines[0]
		// The second span becomes admissible, and its rejected copy must not make it a duplicate.
		spans := []testSpan{
			{traceID: pcommon.TraceID{1}, endTime: cluster.Now().Add(-time.Hour)},
			{traceID: pcommon.TraceID{2}, endTime: cluster.Now().Add(cluster.settings.MaxClockSkew + 10*time.Second)},
		}
		cluster.startIsolation(target, time.Second)
		cluster.exportSpans(target, spans)
		cluster.sleep(15 * time.Second)
		if streamCount := len(cluster.readSnapshot().Coordinator.Latest.Positions); streamCount < 2 {
			t.Errorf("the record is in %d streams, expected a hedge", streamCount)
		}
		cluster.exportSpans(target, spans[1:])
		cluster.sleep(2 * time.Minute)
		status, err := cluster.getQueryService().GetStatus(t.Context())
		var rejectedCount uint64
		for _, count := range status.RejectedSpansByService {
			rejectedCount += count
		}
		if rejectedCount != 2 {
			t.Errorf("the status counts %d rejected spans with error %v, expected 2", rejectedCount, err)
		}
		cluster.checkAdmittedSpanCount(1)
	}, func(settings *state.Settings) { settings.Lateness = time.Minute })
}

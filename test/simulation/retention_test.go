package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/pipeline/state"
)

func runUntilExpired(cluster *cluster) {
	cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
	cluster.sleep(5 * time.Second)
	traceID, collector := pcommon.TraceID{1}, cluster.listMachines(state.RoleCollector)[0]
	checkTrace := func(expected string) {
		trace, err := cluster.getQueryService().GetTrace(context.Background(), traceID.String())
		if actual := fmt.Sprint(trace.Status, trace.Reasons); actual != expected {
			cluster.failures = append(cluster.failures, err, fmt.Errorf("at %s the trace is %s, expected %s", cluster.Elapsed(), actual, expected))
		}
	}
	cluster.exportSpans(collector, []testSpan{{traceID: traceID, endTime: cluster.Now(), isError: true}})
	cluster.startTraffic(2 * trafficDuration)
	// The trace has left decide's memory, so only the archive can keep its next span.
	cluster.sleep(30 * time.Minute)
	cluster.exportSpans(collector, []testSpan{{traceID: traceID, index: 1, endTime: cluster.Now()}})
	cluster.checkPromises()
	checkTrace("complete[]")
	if actual, limit := len(cluster.readSnapshot().ListObjects(state.CollectionBlocks)), 3*cluster.settings.PartitionCount; actual > limit {
		cluster.failures = append(cluster.failures, fmt.Errorf("%d blocks remain after compaction, expected at most %d", actual, limit))
	}
	cluster.sleep(cluster.retention.TraceRetention - 20*time.Minute)
	checkTrace("incomplete[expired]")
	cluster.sleep(time.Hour)
	for _, remaining := range cluster.readSnapshot().Objects {
		if age := cluster.Now().Sub(time.Unix(remaining.MaxTime, 0)); !strings.HasPrefix(remaining.Name, "results.") || age > cluster.retention.ResultRetention+5*time.Minute {
			cluster.failures = append(cluster.failures, fmt.Errorf("object %s has outlived its retention", remaining.Name))
		}
	}
}

func TestDataIsCompactedAndThenExpires(t *testing.T) {
	t.Parallel()
	if err := errors.Join(newCluster(1).runToCompletion(runUntilExpired)...); err != nil {
		t.Fatal(err)
	}
}

package simulation_test

import (
	"errors"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// Each partition of the second cluster gets a whole copy of the span counts, and the third cluster gets all copies.
func TestSpanCountsSurviveRestoresIntoOtherPartitionCounts(t *testing.T) {
	t.Parallel()
	failures := newClusterWithHold(1, state.DefaultHold, setShortTimeouts).runToCompletion(func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.sendUntilFinal(testSpan{traceID: lateErrorTraceID, index: 1, endTime: cluster.Now()}) // No rule exists, so it is stored.
		cluster.sleep(time.Minute)
		cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
		cluster.sleep(5 * time.Minute)
		if len(cluster.readSnapshot().ListObjects(state.CollectionCounts)) == 0 {
			t.Error("no object of the span counts exists, expected one")
		}
		cluster.sendErrorRoot(lateErrorTraceID, 0)
		cluster.sleep(3 * time.Minute)
		cluster.expectFoldedCount(t, lateErrorTraceID, "[] 0")
		for _, partitionCount := range []int{4, 1} {
			files, err := cluster.saveBackup()
			cluster.failures = append(cluster.failures, err)
			cluster.settings.PartitionCount = partitionCount
			cluster.replaceCluster(time.Minute)
			cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
			cluster.waitUntil(recoveryTimeout, func() error { return cluster.restoreBackup(files) })
			cluster.sleep(3 * time.Minute)
			cluster.expectFoldedCount(t, lateErrorTraceID, "[] 0")
		}
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

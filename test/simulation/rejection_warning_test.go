package simulation_test

import (
	"errors"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// runWithRejectedSpan calls scenario 30 s after a span was rejected, which is within the hold of 2 minutes.
func runWithRejectedSpan(t *testing.T, scenario func(*cluster)) {
	t.Parallel()
	failures := newClusterWithHold(1, 2*time.Minute).runToCompletion(func(cluster *cluster) {
		request := api.ApplyRequest{Files: []api.RuleFile{{Name: "rules.yaml", Content: customerRule}}}
		cluster.waitUntil(time.Minute, func() error {
			_, err := cluster.getQueryService().ApplyRules(t.Context(), request)
			return err
		})
		cluster.sleep(5 * time.Second)
		lateSpan := testSpan{traceID: pcommon.TraceID{9}, endTime: cluster.Now().Add(-time.Hour)}
		cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], []testSpan{lateSpan})
		cluster.sleep(30 * time.Second)
		scenario(cluster)
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

func (cluster *cluster) expectOneRejection() {
	cluster.failures = append(cluster.failures, cluster.checkWarnings(api.ResultQuery{}, "1 spans were rejected"))
}

func TestRejectionWarningDoesNotWaitForHold(t *testing.T) {
	runWithRejectedSpan(t, func(cluster *cluster) {
		cluster.expectOneRejection()
		cluster.restartAllNodes()
		cluster.sleep(4 * time.Minute)
		cluster.expectOneRejection()
	})
}

func TestRejectionInHoldCountsOnceAfterUpgrade(t *testing.T) {
	runWithRejectedSpan(t, func(cluster *cluster) {
		// An earlier release has evaluated the record without counting the span.
		writes := []meta.Write{{Key: state.RejectionsKey}}
		for _, record := range cluster.readSnapshot().Streams {
			legacy := *record
			legacy.CountedFrom = nil
			key := state.KindStream.FormatName(record.ID).Key()
			writes = append(writes, meta.Write{Key: key, Value: state.Encode(&legacy)})
		}
		_, err := cluster.meta.Commit(nil, writes)
		cluster.failures = append(cluster.failures, err)
		cluster.restartAllNodes()
		cluster.sleep(4 * time.Minute)
		cluster.expectOneRejection()
	})
}

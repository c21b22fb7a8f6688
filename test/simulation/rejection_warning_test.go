package simulation_test

import (
	"errors"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// checkRejectionWarning returns an error unless results warn about a rejected span within 90 s.
func checkRejectionWarning(t *testing.T, hold time.Duration) (violation error) {
	t.Helper()
	failures := newClusterWithHold(1, hold).runToCompletion(func(cluster *cluster) {
		request := api.ApplyRequest{Files: []api.RuleFile{{Name: "rules.yaml", Content: customerRule}}}
		cluster.waitUntil(time.Minute, func() error {
			_, err := cluster.getQueryService().ApplyRules(t.Context(), request)
			return err
		})
		cluster.sleep(5 * time.Second)
		lateSpan := testSpan{traceID: pcommon.TraceID{9}, endTime: cluster.Now().Add(-time.Hour)}
		cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], []testSpan{lateSpan})
		cluster.sleep(90 * time.Second)
		violation = cluster.checkWarnings(api.ResultQuery{}, "1 spans were rejected")
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
	return violation
}

func TestRejectionWarningDoesNotWaitForHold(t *testing.T) {
	if err := checkRejectionWarning(t, state.DefaultHold); err != nil {
		t.Fatalf("hold=%s: %v", state.DefaultHold, err)
	}
	knownbug.ExpectFailure(t, checkRejectionWarning(t, 2*time.Minute))
}

package simulation_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

// checkWarnings expects the warnings and the error of a query of the rule "usage" to contain expected.
// If that is empty, there must be none.
func (cluster *cluster) checkWarnings(query api.ResultQuery, expected string) error {
	var actual string
	query.Rule = "usage"
	query.VisitWarning = func(warning api.Warning) { actual += "warning: " + warning.Text + "\n" }
	err := cluster.getQueryService().StreamResults(context.Background(), query, func(result api.Result) error {
		for _, text := range result.Warnings {
			actual += "row: " + text + "\n"
		}
		return nil
	})
	if err != nil {
		actual += "error: " + err.Error()
	}
	if !strings.Contains(actual, expected) || expected == "" && actual != "" {
		return fmt.Errorf("the warnings and the error are %q, expected %q", actual, expected)
	}
	return nil
}

func (cluster *cluster) waitForWarning(query api.ResultQuery, expected string) {
	cluster.waitUntil(15*time.Minute, func() error { return cluster.checkWarnings(query, expected) })
}

// checkOnlyOutageWarning expects that no other warning remains on any window of the rule "usage".
func (cluster *cluster) checkOnlyOutageWarning() error {
	var causes []api.WarningCause
	query := api.ResultQuery{Rule: "usage"}
	query.VisitWarning = func(warning api.Warning) { causes = append(causes, warning.Cause) }
	err := cluster.getQueryService().StreamResults(context.Background(), query, func(api.Result) error { return nil })
	if err == nil && !slices.Equal(causes, []api.WarningCause{api.WarningOutage}) {
		return fmt.Errorf("the causes of the warnings are %q, expected only %q", causes, api.WarningOutage)
	}
	return err
}

// Without workers the stored cluster time stops, and the query node's own clock may be wrong.
func TestResultsReportAStallWhateverTheClockOfTheQueryNode(t *testing.T) {
	t.Parallel()
	for _, clockOffset := range []time.Duration{0, time.Hour, -time.Hour} {
		runWithCustomers(t, 2, 1, func(cluster *cluster) {
			cluster.queryMachine.process.ClockOffset = clockOffset
			noGroup := api.ResultQuery{Group: map[string]string{"span.customer": "none"}}
			for range 150 {
				cluster.failures = append(cluster.failures, cluster.checkWarnings(noGroup, ""))
				cluster.sleep(time.Second)
			}
			workers := cluster.listMachines(state.RoleWorker)
			for _, worker := range workers {
				worker.killNode()
			}
			cluster.sleep(2 * time.Minute)
			recent := api.ResultQuery{Start: new(cluster.Now().Unix() - 60)}
			cluster.failures = append(cluster.failures, cluster.checkWarnings(recent, "error: results are stalled"))
			for _, worker := range workers {
				cluster.startNode(worker)
			}
			// The only collector had no peer, so the outage is real. No response about it may be unqualified.
			for range 600 {
				err := cluster.checkWarnings(api.ResultQuery{}, "warning: results are")
				cluster.failures = append(cluster.failures, err)
				cluster.sleep(100 * time.Millisecond)
			}
			cluster.waitForWarning(api.ResultQuery{Start: new(cluster.Now().Unix() - 30)}, "")
			cluster.waitUntil(recoveryTimeout, cluster.checkOnlyOutageWarning)
		})
	}
}

func TestResultsWarnAboutIncompleteInput(t *testing.T) {
	t.Parallel()
	runWithCustomers(t, 2, 1, func(cluster *cluster) {
		start := cluster.Now()
		sinceStart := api.ResultQuery{Start: new(start.Unix())}
		cluster.waitForWarning(sinceStart, "row: results are incomplete: windows that end after")

		lateSpan := testSpan{traceID: pcommon.TraceID{9}, endTime: start.Add(-time.Hour)}
		cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], []testSpan{lateSpan})
		cluster.waitForWarning(api.ResultQuery{}, "1 spans were rejected")
		cluster.waitForWarning(sinceStart, "")

		suspension := &api.Suspension{Rules: []string{"usage"}, Reason: "too large"}
		_, err := cluster.getQueryService().ApplyRules(t.Context(), api.ApplyRequest{Suspension: suspension})
		cluster.failures = append(cluster.failures, err)
		cluster.waitForWarning(sinceStart, `rule "usage" is suspended: too large`)
		const advice = "too large. To resolve: correct the rule if necessary, and run `spanfold rules resume`"
		cluster.waitUntil(recoveryTimeout, cluster.checkProblem(advice))
		cluster.waitForWarning(api.ResultQuery{Start: sinceStart.Start, End: new(start.Unix() + 40)}, "")

		cluster.retention.ResultRetention = time.Minute
		for _, worker := range cluster.listMachines(state.RoleWorker) {
			worker.killNode()
			cluster.startNode(worker)
		}
		cluster.waitForWarning(sinceStart, "have expired")
	})
}

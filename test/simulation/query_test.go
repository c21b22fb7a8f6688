package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

const customerRule = `groups: [{name: usage, rules: [{record: usage, expr: '{} | count_over_time() by (span.customer, resource.service.name)'}]}]`

func (cluster *cluster) checkSelections(expectedState string) error {
	var failure error
	for _, test := range []struct {
		query    api.ResultQuery
		expected []string
	}{
		{api.ResultQuery{Group: map[string]string{"span.customer": "1"}}, []string{"1=1"}}, // Not 10, 11 or 12.
		{api.ResultQuery{Group: map[string]string{"span.customer": "13"}}, nil},
		{api.ResultQuery{Top: 3}, []string{"12=12", "11=11", "10=10"}},
		{api.ResultQuery{Top: 2, Group: map[string]string{"resource.service.name": "service-1"}}, []string{"11=11", "9=9"}},
		{api.ResultQuery{Group: map[string]string{"customer": "1"}}, []string{`rule "usage" is not grouped by ["customer"]`}},
	} {
		var actual []string
		test.query.Rule = "usage"
		err := cluster.getQueryService().StreamResults(context.Background(), test.query, func(result api.Result) error {
			if result.State == expectedState {
				actual = append(actual, result.Group["span.customer"]+"="+result.Value)
			}
			return nil
		})
		if err != nil {
			actual = append(actual, err.Error())
		}
		if !slices.Equal(actual, test.expected) {
			failure = errors.Join(failure, fmt.Errorf("%+v: %s rows are %q, expected %q", test.query, expectedState, actual, test.expected))
		}
	}
	return failure
}

// runWithCustomers sends n spans for each customer n below customerCount, but at most maxSpanCount, and then calls check.
func runWithCustomers(t *testing.T, customerCount, maxSpanCount int, check func(*cluster)) {
	failures := newCluster(1).runToCompletion(func(cluster *cluster) {
		cluster.waitUntil(time.Minute, func() error {
			_, err := cluster.getQueryService().ApplyRules(t.Context(), api.ApplyRequest{Files: []api.RuleFile{{Name: "rules.yaml", Content: customerRule}}})
			return err
		})
		cluster.sleep(5 * time.Second)
		var spans []testSpan
		for customer := range customerCount {
			for index := range min(customer, maxSpanCount) {
				// An end time in the future keeps the window partial for a while after its spans are merged.
				spans = append(spans, testSpan{traceID: pcommon.TraceID{byte(customer), byte(customer >> 8)}, index: index, customer: customer, service: customer % 2, endTime: cluster.Now().Add(25 * time.Second)})
			}
		}
		cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], spans)
		check(cluster)
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

func TestQuerySelectsGroupsByLabelAndRank(t *testing.T) {
	t.Parallel()
	runWithCustomers(t, 13, 13, func(cluster *cluster) {
		for _, expectedState := range []string{api.StatePartial, api.StateSealed} {
			cluster.waitUntil(recoveryTimeout, func() error { return cluster.checkSelections(expectedState) })
		}
	})
}

func TestSlowExportOutlivesTheSealOfItsWindow(t *testing.T) {
	t.Parallel()
	const expectedRowCount = 15000 // Enough for runs that are not read in one call.
	runWithCustomers(t, expectedRowCount+1, 1, func(cluster *cluster) {
		exportRows := func(delay time.Duration) error {
			rowCount := 0
			err := cluster.getQueryService().StreamResults(t.Context(), api.ResultQuery{Rule: "usage"}, func(result api.Result) error {
				if rowCount == 0 {
					cluster.sleep(delay)
				}
				if result.State == api.StatePartial {
					rowCount++
				}
				return nil
			})
			if err == nil && rowCount != expectedRowCount {
				return fmt.Errorf("the export has %d partial rows, expected %d", rowCount, expectedRowCount)
			}
			return err
		}
		cluster.waitUntil(recoveryTimeout, func() error { return exportRows(0) })
		cluster.failures = append(cluster.failures, exportRows(5*time.Minute))
	})
}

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
	"github.com/spanfold/spanfold/internal/pipeline/state"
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

func TestQuerySelectsGroupsByLabelAndRank(t *testing.T) {
	run := newCluster(1)
	failures := run.runToCompletion(func(cluster *cluster) {
		cluster.waitUntil(time.Minute, func() error {
			_, err := cluster.getQueryService().ApplyRules(t.Context(), api.ApplyRequest{Files: []api.RuleFile{{Name: "rules.yaml", Content: customerRule}}})
			return err
		})
		cluster.sleep(5 * time.Second)
		var spans []testSpan
		for customer := range 13 {
			for index := range customer {
				// An end time in the future keeps the window partial for a while after its spans are merged.
				spans = append(spans, testSpan{traceID: pcommon.TraceID{byte(customer)}, index: index, customer: customer, service: customer % 2, endTime: cluster.Now().Add(25 * time.Second)})
			}
		}
		cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], spans)
		for _, expectedState := range []string{api.StatePartial, api.StateSealed} {
			cluster.waitUntil(recoveryTimeout, func() error { return cluster.checkSelections(expectedState) })
		}
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

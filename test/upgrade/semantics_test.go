package upgrade

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	promclient "github.com/prometheus/client_golang/api"
	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
)

// checkRuleUpgrade checks that a cluster with the fixtures' rules has the current semantics, or moves to them.
// The comparison with the release's responses checks that earlier windows keep the legacy semantics.
func checkRuleUpgrade(t *testing.T, version release, cluster environment) {
	expectedAuthor := "spanfold-upgrade"
	if len(listRevisedRules(version)) == 0 {
		released, err := cluster.client.GetRuleSet(t.Context(), 2)
		requireNoError(t, err)
		expectedAuthor = released.AppliedBy
	}
	var newest api.RuleSet
	waitUntil(t, func() error {
		status, err := cluster.client.GetRulesStatus(t.Context())
		if err != nil {
			return err
		}
		newest, err = cluster.client.GetRuleSet(t.Context(), status.RuleSets[len(status.RuleSets)-1].Number)
		if err == nil && newest.AppliedBy != expectedAuthor {
			return fmt.Errorf("rule set %d was applied by %q, expected %q", newest.Number, newest.AppliedBy, expectedAuthor)
		}
		return err
	})
	checkRevisedRules(t, version, cluster, newest)
	files, err := rules.ReadFiles("testdata/rules.yaml")
	requireNoError(t, err)
	for _, request := range []api.ApplyRequest{{Files: files}, {RollbackTo: new(int64(2))}} {
		actual, err := cluster.client.ApplyRules(t.Context(), request)
		if err != nil || !actual.Unchanged {
			t.Errorf("response to the same definitions is %+v with error %v, expected no change", actual, err)
		}
	}

	time.Sleep(time.Until(time.Unix(newest.ActiveFrom, 0)))
	spans := buildBatch(900, time.Now().Unix())
	cluster.exportSpans(t, spans)
	// Windows that the downtime has left open delay settling, so this reads partial results.
	cluster.waitForStage(t, "merged")
	actual := map[string]string{}
	query := api.ResultQuery{Start: new(spans[0].getWindow())}
	requireNoError(t, cluster.client.StreamResults(t.Context(), query, func(result api.Result) error {
		actual[result.Rule] += fmt.Sprintf("%v value=%s %v", result.Group, result.Value, result.NativeBuckets)
		return nil
	}))
	for rule, expected := range map[string]string{
		"timeouts": "TimeoutError", "timeout_attempts": "value=2 ", "retries": "retry", "statements": "value=3 ",
		"short_ids": "value=12 ", "label_texts": `["a\u0001é","+Inf","/w==",null]`,
		"native_difference": actual["native_latency"],
	} {
		if expected == "" || !strings.Contains(actual[rule], expected) {
			t.Errorf("result of %s is %q, expected it to contain %q", rule, actual[rule], expected)
		}
	}
	if version == legacyRelease {
		checkRangeAcrossUpgrade(t, cluster, findEnd(spans))
	}
}

// checkRangeAcrossUpgrade queries a native histogram that release 0.1.0 counted in nanoseconds.
func checkRangeAcrossUpgrade(t *testing.T, cluster environment, end int64) {
	const expression = "histogram_quantile(0.99, sum_over_time(native_difference[100y]))"
	client, err := promclient.NewClient(promclient.Config{Address: cluster.Description.API + "/prometheus"})
	requireNoError(t, err)
	cluster.waitForStatus(t, func(status api.Status) bool { return status.SettledBefore >= end })
	value, warnings, _, err := promv1.NewAPI(client).Query(t.Context(), expression, time.Unix(end, 0))
	vector, _ := value.(model.Vector)
	if len(vector) != 1 || vector[0].Value > 10 || !strings.Contains(fmt.Sprint(warnings), "unit or bounds") {
		t.Errorf("%s: value=%v warnings=%q error=%v, expected seconds and a warning", expression, value, warnings, err)
	}
}

func checkRevisedRules(t *testing.T, version release, cluster environment, upgraded api.RuleSet) {
	released, err := cluster.client.GetRuleSet(t.Context(), 2)
	requireNoError(t, err)
	var actual []string
	for _, rule := range upgraded.Rules {
		if !slices.ContainsFunc(released.Rules, func(other api.Rule) bool { return other.Version == rule.Version }) {
			actual = append(actual, rule.Name)
		}
	}
	if expected := listRevisedRules(version); !slices.Equal(actual, expected) {
		t.Errorf("rules with a new version are %q, expected %q", actual, expected)
	}
}

// listRevisedRules returns the sorted names of the fixtures' rules whose semantics have changed since version.
func listRevisedRules(version release) []string {
	switch version {
	case legacyRelease:
		return strings.Fields(`amount daily_statements deletions max_amount min_price minutely_amount native_difference
			other_statements price retries short_ids statements timeout_attempts timeouts`)
	case "0.2.0", "0.3.0":
		return strings.Fields("amount max_amount min_price minutely_amount price timeout_attempts")
	default:
		return nil
	}
}

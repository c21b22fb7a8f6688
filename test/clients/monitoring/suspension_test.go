package monitoring_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const (
	billingRules = `groups:
- name: billing
  rules:
  - {record: invoices, expr: '{ resource.service.name = "billing" } | count_over_time()'}
  - {record: all_spans, expr: '{} | count_over_time()'}
`
	allRules = billingRules + `- name: search
  rules:
  - {record: by_user, max_groups: 10, expr: '{ resource.service.name = "search" } | count_over_time() by (span.user)'}
- name: audit
  rules:
  - {keep: everything, expr: '{ resource.service.name = "audit" }'}
  - {keep: one_user, expr: '{ resource.service.name = "audit" && span.user = 2000 }'}
`
)

func (test *environment) waitForClusterTime(t testing.TB, minimum int64) (status api.Status) {
	t.Helper()
	waitUntil(t, func() (err error) {
		if status, err = test.client.GetStatus(t.Context()); err == nil && status.ClusterTime < minimum {
			err = fmt.Errorf("cluster time is %d, expected at least %d", status.ClusterTime, minimum)
		}
		return err
	})
	return status
}

// changeRules runs a command that creates a rule set, and returns a window for which that set is active.
func (test *environment) changeRules(t *testing.T, expected string, arguments ...string) int64 {
	t.Helper()
	var response api.ApplyResponse
	otlptest.CheckNoError(t, json.Unmarshal(test.runCommand(t, 0, expected, append(arguments, "--output=json")...), &response))
	// A raw budget can add a later set at any time.
	waitUntil(t, func() error {
		status, err := test.client.GetRulesStatus(t.Context())
		if err == nil && min(status.Collectors["collector-0"], status.Collectors["collector-1"]) < response.RuleSet {
			err = fmt.Errorf("the collectors hold the rule sets %v, expected at least %d on both", status.Collectors, response.RuleSet)
		}
		return err
	})
	clusterTime := test.waitForClusterTime(t, response.ActiveFrom).ClusterTime
	return clusterTime - clusterTime%windowSeconds
}

// checkSuspendingSet requires that output names the first rule set with a suspension for reason. Its number depends on
// whether the raw budgets have suspended their rules yet.
func (test *environment) checkSuspendingSet(t *testing.T, output, reason string) {
	var printedNumber int64
	_, err := fmt.Sscanf(output, "Created rule set %d", &printedNumber)
	otlptest.CheckNoError(t, err)
	for number, expected := range map[int64]bool{printedNumber - 1: false, printedNumber: true} {
		set, err := test.client.GetRuleSet(t.Context(), number)
		otlptest.CheckNoError(t, err)
		if slices.ContainsFunc(set.Rules, func(rule api.Rule) bool { return rule.Suspension == reason }) != expected {
			t.Errorf("rule set %d is %+v, expected the suspension %q from set %d on", number, set, reason, printedNumber)
		}
	}
}

// sendSpansAroundSuspension returns the expected span count by rule and window.
func (test *environment) sendSpansAroundSuspension(t *testing.T) map[string]uint64 {
	before := test.changeRules(t, "", "rules", "apply", writeFile(t, allRules), "--rollout=0s")
	test.sendSpans(t, "collector-0", http.StatusOK, formatResourceSpans("billing", before, 1, 10))
	// The teams search and audit exceed their budgets only in the sum over both collectors.
	for index := range 2 {
		test.sendSpans(t, fmt.Sprint("collector-", index), http.StatusOK, formatResourceSpans("search", before, 1000+100*index, 70), formatResourceSpans("audit", before, 2000+100*index, 60))
	}

	test.runCommand(t, 1, `has no rule "missing"`, "rules", "suspend", "invoices", "missing")
	test.runCommand(t, 1, `belongs to team "billing"`, "rules", "suspend", "invoices", "--team=search")
	test.runCommand(t, 1, "has 513 bytes", "rules", "suspend", "invoices", "--reason="+strings.Repeat("x", 513))
	output := test.runCommand(t, 0, "Created rule set", "rules", "suspend", "invoices", "--reason=ticket 12")
	test.checkSuspendingSet(t, string(output), "ticket 12")
	const notice = "Not evaluated until `spanfold rules resume` (1):\n  invoices: ticket 12"
	test.runCommand(t, 0, notice, "rules", "apply", writeFile(t, billingRules), "--team=billing", "--prune")
	test.runCommand(t, 0, notice, "rules", "rollback", "1", "--team=billing")
	edited := writeFile(t, strings.Replace(billingRules, `= "billing"`, `=~ "billing"`, 1))
	during := test.changeRules(t, `"suspended":{"invoices":"ticket 12"}`, "rules", "apply", edited, "--rollout=0s")
	test.sendSpans(t, "collector-0", http.StatusOK, formatResourceSpans("billing", during, 1, 10))
	test.runCommand(t, 0, "invoices (team billing): ticket 12", "rules", "status")
	test.runCommand(t, 0, "+   suspended: ticket 12", "rules", "history", "invoices", "--diff")

	after := test.changeRules(t, `"changed":["invoices"]`, "rules", "resume", "invoices", "--team=billing")
	test.sendSpans(t, "collector-0", http.StatusOK, formatResourceSpans("billing", after, 1, 10))
	return map[string]uint64{
		fmt.Sprint("all_spans@", before): 270, fmt.Sprint("all_spans@", during): 10, fmt.Sprint("all_spans@", after): 10,
		fmt.Sprint("invoices@", before): 10, fmt.Sprint("invoices@", after): 10, fmt.Sprint("by_user@", before): 140,
	}
}

func (test *environment) checkRawBudgets(t *testing.T) {
	test.waitForVector(t, `sum by (rule, team) (ALERTS{alertname="SpanfoldCardinalityOverflow", alertstate="firing"})`, `{rule="by_user", team="search"} 1`)
	test.waitForVector(t, `sum by (rule, team) (ALERTS{alertname="SpanfoldRuleSuspended", alertstate="firing"})`, `{rule="by_user", team="search"} 1`, `{rule="everything", team="audit"} 1`)
	test.waitForVector(t, `max by (team) (min_over_time(spanfold_team_raw_spans{team="audit"}[10m]))`, `{team="audit"} 1`)
	waitForResponse(t, test.cluster.Description.API+api.PathPrefix+"/status", "", http.StatusOK,
		`rule \"by_user\" of team \"search\" is suspended: the team kept 120 spans raw in a minute, above its raw budget of 100`)
}

func (test *environment) waitForSealedResults(t *testing.T, expected map[string]uint64) {
	waitUntil(t, func() error {
		actual := map[string]uint64{}
		err := test.client.StreamResults(t.Context(), api.ResultQuery{}, func(result api.Result) error {
			if result.State == api.StateSealed {
				actual[fmt.Sprint(result.Rule, "@", result.WindowStart)] += result.Count
			}
			return nil
		})
		if err == nil && !maps.Equal(actual, expected) {
			err = fmt.Errorf("sealed counts are %v, expected %v", actual, expected)
		}
		return err
	})
}

package faults

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
)

const (
	ruleChangeInterval = 17 * time.Second
	changingRuleName   = "changing"
	changingKeepName   = "changing_keep"
)

// ruleChange is an acknowledged request, and the state of a rule that it implies. An empty expression is unknown.
type ruleChange struct {
	rule     api.Rule
	response api.ApplyResponse
}

// planRuleChange cycles through an immediate change, one with a rollout and an overlap, one that
// exceeds its cardinality budget, another immediate one, a suspension and a resumption.
func planRuleChange(index int) (request api.ApplyRequest, expected api.Rule) {
	expected.Name = changingRuleName
	names, maxGroups := []string{changingRuleName, changingKeepName}, 1000
	switch index % 6 {
	case 1:
		request.RolloutSeconds, request.OverlapSeconds = 2*windowSeconds, 2*windowSeconds
	case 2:
		maxGroups = 2
	case 4:
		expected.Suspension = fmt.Sprint("change ", index)
		return api.ApplyRequest{Suspension: &api.Suspension{Rules: names, Reason: expected.Suspension}}, expected
	case 5:
		return api.ApplyRequest{Suspension: &api.Suspension{Rules: names, Resume: true}}, expected
	}
	expected.Expression = fmt.Sprintf("{ duration > %dms } | count_over_time() by (kind)", 50+index)
	request.Files = []api.RuleFile{{Name: "changing.yaml", Content: fmt.Sprintf(
		"groups: [{name: changing, rules: [{record: %s, expr: '%s', max_groups: %d}, {keep: %s, expr: '{ duration > %dms }'}]}]",
		changingRuleName, expected.Expression, maxGroups, changingKeepName, 1000+index)}}
	return request, expected
}

// changeRules repeats the previous request if that failed.
func (record *interfaceRecord) changeRules(cluster *cluster, server *node) {
	ctx, cancel := context.WithTimeout(cluster.ctx, interfaceReadTimeout)
	defer cancel()
	request, expected := planRuleChange(len(record.ruleChanges))
	response, err := server.client.ApplyRules(ctx, request)
	if cluster.logEvent("rule change %d on %s: %+v, error %v", len(record.ruleChanges), server.id, response, err); err == nil {
		appendLocked(record, &record.ruleChanges, ruleChange{expected, response})
	}
}

func (expected *expectedSamples) checkRuleChange(found *findings, change ruleChange) {
	isApplied := func(rule api.Rule) bool {
		return rule.Name == change.rule.Name && rule.Suspension == change.rule.Suspension && (change.rule.Expression == "" || rule.Expression == change.rule.Expression)
	}
	found.expectTrue("rule_change", slices.ContainsFunc(expected.ruleSets, func(set api.RuleSet) bool {
		return set.Number == change.response.RuleSet && set.ActiveFrom == change.response.ActiveFrom && slices.ContainsFunc(set.Rules, isApplied)
	}), "no final rule set matches the acknowledged change %+v", change)
}

// findNewestVersion returns the version of result's rule that the Prometheus view has for result's window.
func findNewestVersion(sets []api.RuleSet, result api.Result) string {
	for index, set := range slices.Backward(sets) {
		if (index > 0 && result.WindowStart < set.ActiveFrom) || (set.ActiveUntil != 0 && result.WindowStart >= set.ActiveUntil) {
			continue
		}
		for _, rule := range set.Rules {
			hasEnded := rule.ActiveUntil != 0 && result.WindowStart >= rule.ActiveUntil
			if rule.Name == result.Rule && rule.Suspension == "" && !hasEnded {
				return rule.Version
			}
		}
	}
	return ""
}

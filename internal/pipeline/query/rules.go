package query

import (
	"context"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/pipeline/ruleset"
	"github.com/spanfold/spanfold/internal/pipeline/state"
)

// ApplyRules creates a rule set.
func (service *Service) ApplyRules(_ context.Context, request api.ApplyRequest) (api.ApplyResponse, error) {
	if err := service.CheckStarted(); err != nil {
		return api.ApplyResponse{}, err
	}
	return ruleset.Apply(service.environment, request)
}

func formatRuleSet(activation state.Activation) api.RuleSet {
	return api.RuleSet{
		Number: activation.Number, AppliedAt: activation.AppliedAt, RolloutSeconds: activation.RolloutSeconds,
		ActiveFrom: activation.From, ActiveUntil: activation.Until, RuleCount: activation.RuleCount,
	}
}

// GetRulesStatus returns all rule sets, and the newest one at each collector that the coordinator reaches.
func (service *Service) GetRulesStatus(context.Context) (api.RulesStatus, error) {
	snapshot, err := service.readSnapshot(service.environment.NewReader())
	if err != nil {
		return api.RulesStatus{}, err
	}
	history, err := ruleset.ReadHistory(service.environment.Meta)
	status := api.RulesStatus{RuleSets: []api.RuleSet{}, Collectors: map[string]int64{}}
	for _, activation := range history {
		status.RuleSets = append(status.RuleSets, formatRuleSet(activation))
	}
	reports, _ := service.fetchReports(snapshot) // GetStatus reports a coordinator that does not answer.
	for _, node := range snapshot.Nodes {
		if report := reports[node.ID]; report != nil && node.HasRole(state.RoleCollector) {
			status.Collectors[node.ID] = report.RuleSet
		}
	}
	return status, err
}

// GetRuleSet returns one rule set with its rules.
func (service *Service) GetRuleSet(_ context.Context, number int64) (api.RuleSet, error) {
	history, err := ruleset.ReadHistory(service.environment.Meta)
	if err != nil {
		return api.RuleSet{}, err
	}
	index := slices.IndexFunc(history, func(activation state.Activation) bool { return activation.Number == number })
	if index < 0 {
		return api.RuleSet{}, api.NewNotFoundError(fmt.Errorf("rule set %d does not exist", number))
	}
	ruleList, err := ruleset.ReadSet(service.environment.Meta, number)
	set := formatRuleSet(history[index])
	for _, rule := range ruleList {
		set.Rules = append(set.Rules, api.Rule{
			Name: rule.Name, Version: rule.Version.String(), Group: rule.Group, Team: rule.Team, Keep: rule.Keep,
			Expression: rule.Expression, IntervalSeconds: rule.IntervalSeconds, Labels: rule.Labels,
		})
	}
	return set, err
}

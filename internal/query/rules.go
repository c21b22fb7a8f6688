package query

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams"
)

func (service *Service) includeRuleArchives() meta.Store {
	if !service.isStarted.Load() {
		return service.environment.Meta
	}
	return ruleset.IncludeArchives(service.environment.Meta, service.objects)
}

// ApplyRules creates a rule set.
func (service *Service) ApplyRules(ctx context.Context, request api.ApplyRequest) (api.ApplyResponse, error) {
	if err := service.CheckStarted(); err != nil {
		return api.ApplyResponse{}, err
	}
	response, err := ruleset.Apply(ctx, service.environment, service.includeRuleArchives(), service.applyLock, request)
	service.recent.recordCommit(service.environment.Scheduler.Uptime())
	return response, err
}

// DiffRules returns what ApplyRules would change.
func (service *Service) DiffRules(ctx context.Context, request api.ApplyRequest) (api.RulesDiff, error) {
	if err := service.CheckStarted(); err != nil {
		return api.RulesDiff{}, err
	}
	diff, err := ruleset.Diff(service.environment, service.includeRuleArchives(), request)
	diff.Changes = restrictChanges(ctx, diff.Changes)
	return diff, err
}

// readAppliedSets returns the activations in store before the set endNumber, without those of interim sets.
func readAppliedSets(store meta.Store, endNumber int64) ([]state.Activation, error) {
	history, err := ruleset.ReadHistory(store)
	return slices.DeleteFunc(history, func(activation state.Activation) bool { return activation.IsInterim || activation.Number >= endNumber }), err
}

// StreamRuleHistory calls visit for each selected rule set, newest first.
func (service *Service) StreamRuleHistory(ctx context.Context, query api.RuleHistoryQuery, visit func(api.RuleHistoryEntry) error) error {
	if query.Limit < 0 {
		return api.NewBadRequestError(fmt.Errorf("limit is %d, expected 0 or more", query.Limit))
	}
	if err := service.CheckStarted(); err != nil {
		return err
	}
	history, err := readAppliedSets(service.environment.Meta, math.MaxInt64)
	if err != nil || len(history) == 0 {
		return err
	}
	reader := ruleset.NewSetReader(service.includeRuleArchives())
	after, err := reader.ReadSet(history[len(history)-1].Number)
	if err != nil {
		return err
	}
	isSelected := func(rule *rules.Rule) bool {
		return rule != nil && (query.Rule == "" || rule.Name == query.Rule) && (query.Team == "" || rule.Team == query.Team)
	}
	var entryCount int64
	for len(history) > 0 {
		activation := history[len(history)-1]
		if history = history[:len(history)-1]; len(history) == 0 { // The recent sets must be listed while the workers are down.
			if history, err = readAppliedSets(service.includeRuleArchives(), activation.Number); err != nil {
				return err
			}
		}
		var previousNumber int64
		if len(history) > 0 {
			previousNumber = history[len(history)-1].Number
		}
		before, err := reader.ReadSet(previousNumber)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		changes := slices.DeleteFunc(rules.Compare(restrictRules(ctx, before), restrictRules(ctx, after)), func(change rules.Change) bool { return !isSelected(change.Before) && !isSelected(change.After) })
		after = before
		if len(changes) == 0 && (query.Rule != "" || query.Team != "" || teams.GetReader(ctx) != nil) {
			continue
		}
		entryCount++
		entry := api.RuleHistoryEntry{RuleSet: formatRuleSet(activation), Changes: rules.FormatChanges(changes), ChangesFrom: cmp.Or(activation.ChangesFrom, activation.From)}
		if err := visit(entry); err != nil || entryCount == query.Limit {
			return err
		}
	}
	return nil
}

func formatRuleSet(activation state.Activation) api.RuleSet {
	return api.RuleSet{
		Number: activation.Number, AppliedAt: activation.AppliedAt, RolloutSeconds: activation.RolloutSeconds, Interim: activation.IsInterim,
		ActiveFrom: activation.From, ActiveUntil: activation.Until, RuleCount: activation.RuleCount, AppliedBy: activation.AppliedBy,
	}
}

// GetRulesStatus returns all rule sets, and the newest one at each collector that the coordinator reaches.
func (service *Service) GetRulesStatus(ctx context.Context) (api.RulesStatus, error) {
	snapshot, err := service.readSnapshot()
	if err != nil {
		return api.RulesStatus{}, err
	}
	history, err := ruleset.ReadHistory(service.includeRuleArchives())
	if err != nil { // The recent sets must be listed while the workers are down.
		history, err = ruleset.ReadHistory(service.environment.Meta)
	}
	status := api.RulesStatus{RuleSets: []api.RuleSet{}, Collectors: map[string]int64{}}
	for _, activation := range history {
		status.RuleSets = append(status.RuleSets, restrictRuleSet(ctx, formatRuleSet(activation)))
	}
	suspended, readErr := ruleset.ReadSuspended(service.environment.Meta, snapshot)
	for _, rule := range restrictRules(ctx, suspended) {
		status.Suspended = append(status.Suspended, *rules.FormatRule(rule))
	}
	for _, rule := range service.environment.KeepLimiter.GetDirective().ListLimitedRules(snapshot.Coordinator.ClusterTime) {
		if teams.GetReader(ctx).HasTeam(rule.Team) {
			status.Limited = append(status.Limited, rule)
		}
	}
	reports, _ := service.fetchReports(snapshot) // GetStatus reports a coordinator that does not answer.
	for _, node := range snapshot.Nodes {
		if report := reports[node.ID]; report != nil && node.HasRole(state.RoleCollector) {
			status.Collectors[node.ID] = report.RuleSet
		}
	}
	return status, cmp.Or(err, readErr)
}

// FindUnsealedStart returns the start of the oldest unsealed window of any version of the named rule, whether or not
// it has a row. It is at most the sealed boundary.
func (service *Service) FindUnsealedStart(ctx context.Context, name string) (int64, error) {
	snapshot, err := service.readResultsSnapshot()
	if err != nil {
		return 0, err
	}
	timeline, err := service.refreshTimeline(snapshot)
	if err != nil {
		return 0, err
	}
	return timeline.Restrict(teams.GetReader(ctx)).FindWindowStart(ctx, name, snapshot.FindSealedBoundary())
}

// GetRuleSet returns one rule set with its rules.
func (service *Service) GetRuleSet(ctx context.Context, number int64) (api.RuleSet, error) {
	history, err := ruleset.ReadHistory(service.environment.Meta)
	if err == nil && len(history) > 0 && number < history[0].Number {
		history, err = ruleset.ReadHistory(service.includeRuleArchives())
	}
	if err != nil {
		return api.RuleSet{}, err
	}
	index := slices.IndexFunc(history, func(activation state.Activation) bool { return activation.Number == number })
	if index < 0 {
		return api.RuleSet{}, api.NewNotFoundError(fmt.Errorf("rule set %d does not exist", number))
	}
	ruleList, err := ruleset.ReadUnparsedSet(service.includeRuleArchives(), number)
	set := restrictRuleSet(ctx, formatRuleSet(history[index]))
	for _, rule := range restrictRules(ctx, ruleList) {
		formatted := rules.FormatRule(rule)
		if end := history[index].FindRuleEnd(rule.Version); end < set.ActiveUntil && !rule.Keep {
			formatted.ActiveUntil = end
		}
		set.Rules = append(set.Rules, *formatted)
	}
	return set, err
}

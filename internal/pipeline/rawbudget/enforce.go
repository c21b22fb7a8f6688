package rawbudget

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules/keeplimit"
	"github.com/spanfold/spanfold/internal/state"
)

// This file enforces the budgets of the rules with Rule.IsLimited, through the nodes' keeplimit.Limiter.

// IsNeeded reports whether any budget is set, or any scheduled rule is limited. It is safe for concurrent use.
func (checker *Checker) IsNeeded(snapshot *state.Snapshot) bool {
	return checker.flagConfig.WithOverrides(snapshot.WorkerSettings.BudgetSettings).IsEnabled() || hasLimitedRules(snapshot.Schedule)
}

func hasLimitedRules(schedule state.Schedule) bool {
	return slices.ContainsFunc(schedule.Activations, func(activation state.Activation) bool { return activation.HasLimitedRules })
}

// limitKeepRules sets the directive, and sends it at once if it changes a limit.
func (checker *Checker) limitKeepRules(snapshot *state.Snapshot, reports []keeplimit.Report, storeDelay time.Duration, hasBacklog bool) {
	step := keeplimit.Step{
		Reports: append(checker.earlyReports, reports...), Uptime: checker.environment.Scheduler.Uptime(),
		ClusterTime: snapshot.Coordinator.ClusterTime, MinStoreDelay: snapshot.Settings.Hold, StoreDelay: storeDelay, HasBacklog: hasBacklog,
		TeamNames: slices.Collect(maps.Keys(checker.hasTeamBudget)),
		GetBudget: func(team string) int64 { return checker.config.getEnforcedBudget(team, checker.teams) },
	}
	previous := checker.directive
	checker.directive, checker.earlyReports = checker.controller.RunStep(step), nil
	for _, node := range snapshot.Nodes {
		if node.HasRole(state.RoleCollector) {
			checker.directive.CollectorCount++
		}
	}
	if checker.directive.ChangesFractions(previous) {
		_, checker.earlyReports = fetchClusterUsage(checker.environment, snapshot, checker.directive)
	}
}

func (checker *Checker) suspendRules(team *TeamUsage, suspension *api.Suspension) error {
	if len(suspension.Rules) == 0 {
		return nil
	}
	// BaseRuleSet protects a rule that its team has corrected since the snapshot.
	_, err := checker.applyRules(context.Background(), api.ApplyRequest{
		Team: team.Team, Suspension: suspension, BaseRuleSet: &checker.setNumber, AppliedBy: "(raw budget)",
	})
	if err != nil {
		return fmt.Errorf("suspend the rules of team %q: %w", team.Team, err)
	}
	checker.environment.Logger.Warn("suspended rules above a raw budget", "team", team.Team, "rules", suspension.Rules,
		"span_count", team.SpanCount, "budget", team.Budget)
	return nil
}

package rawbudget

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules/keeplimit"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
)

// This file enforces the budgets of the rules with Rule.IsLimited. Keep and sample rules are limited to a fraction of the
// traces. A recording rule needs its excess spans to be exact, so it is suspended instead.

const (
	// lockSeconds is how long after an excess of its recording rules a team cannot start any.
	lockSeconds = 15 * 60
	// maxSelectiveRoundCount suspensions in a row cover only the rules with the most spans.
	maxSelectiveRoundCount = 2
	// abandonDelay is how long a suspended rule may exceed the budget to finish a long window.
	abandonDelay = 10 * time.Minute
	// backlogGracePeriod delays a suspension and an abandonment during a backlog, which inflates the counts.
	backlogGracePeriod = 20 * time.Minute
)

// IsNeeded reports whether any budget is set, or any scheduled rule is limited. It is safe for concurrent use.
func (checker *Checker) IsNeeded(snapshot *state.Snapshot) bool {
	return checker.flagConfig.WithOverrides(snapshot.WorkerSettings.BudgetSettings).IsEnabled() || hasLimitedRules(snapshot.Schedule)
}

func hasLimitedRules(schedule state.Schedule) bool {
	return slices.ContainsFunc(schedule.Activations, func(activation state.Activation) bool { return activation.HasLimitedRules })
}

// limitKeepRules sets the directive, and sends it at once if it changes a limit.
func (checker *Checker) limitKeepRules(snapshot *state.Snapshot, reports []keeplimit.Report, overflows []*TeamUsage, storeDelay time.Duration) {
	step := keeplimit.Step{
		Reports: append(checker.earlyReports, reports...), Uptime: checker.environment.Scheduler.Uptime(),
		ClusterTime: snapshot.Coordinator.ClusterTime, StoreDelay: storeDelay, OverflowCounts: map[string]int64{},
		TeamNames: slices.Collect(maps.Keys(checker.hasTeamBudget)),
		GetBudget: func(team string) int64 { return checker.config.getEnforcedBudget(team, checker.teams) },
	}
	for _, team := range overflows {
		step.OverflowCounts[team.Team] = team.SpanCount
	}
	previous := checker.directive
	checker.directive, checker.earlyReports = checker.controller.RunStep(step), nil
	if checker.directive.ChangesFractions(previous) {
		_, checker.earlyReports = fetchClusterUsage(checker.environment, snapshot, checker.directive)
	}
}

// sumOverflows returns what the recording rules under each team's budget have kept raw.
func (checker *Checker) sumOverflows(usage Usage) []*TeamUsage {
	usage = maps.Clone(usage)
	maps.DeleteFunc(usage, func(key RuleKey, _ int64) bool { return key.Keep || !key.HasTeamBudget })
	return checker.sumByTeam(usage, func(rule RuleKey) int64 { return checker.config.getEnforcedBudget(rule.Team, checker.teams) })
}

// stopOverflows locks each team whose recording rules exceed its budget, and suspends the largest of those.
func (checker *Checker) stopOverflows(snapshot *state.Snapshot, overflows []*TeamUsage, hasBacklog bool) (failure error) {
	uptime, previousStarts := checker.environment.Scheduler.Uptime(), checker.excessStarts
	checker.excessStarts = map[string]time.Duration{}
	var exceeding []*TeamUsage
	var unlocked []string
	for _, team := range overflows {
		if team.SpanCount <= team.Budget {
			continue
		}
		start, isContinued := previousStarts[team.Team]
		if !isContinued {
			start = uptime
		}
		if checker.excessStarts[team.Team] = start; hasBacklog && uptime-start < backlogGracePeriod {
			continue
		}
		if exceeding = append(exceeding, team); snapshot.Schedule.TeamLocks[team.Team] < snapshot.Coordinator.ClusterTime+lockSeconds-60 {
			unlocked = append(unlocked, team.Team)
		}
	}
	if len(unlocked) > 0 {
		err := ruleset.LockTeams(checker.environment.Meta, snapshot, unlocked, snapshot.Coordinator.ClusterTime+lockSeconds)
		if err != nil && !errors.Is(err, meta.ErrConflict) { // The next check repeats it.
			return err
		}
	}
	maps.DeleteFunc(checker.rounds, func(_ string, rounds suspensionRounds) bool { return uptime-rounds.uptime > lockSeconds*time.Second })
	for _, team := range exceeding {
		delay := abandonDelay
		if hasBacklog {
			delay += backlogGracePeriod
		}
		suspension := &api.Suspension{
			Reason: ruleset.BudgetReasonPrefix + "the team " + team.formatExcess(), Abandon: uptime-checker.excessStarts[team.Team] >= delay,
		}
		suspension.Rules = checker.selectOverflowRules(snapshot, team, suspension.Abandon)
		failure = errors.Join(failure, checker.suspendRules(team, suspension))
	}
	return failure
}

// suspensionRounds counts a team's recent suspensions.
type suspensionRounds struct {
	count  int
	names  []string      // Of the latest.
	uptime time.Duration // Of the latest excess.
}

// selectOverflowRules returns the rules to suspend or abandon. A span counts for only one rule, so others may exceed
// the budget next. From round maxSelectiveRoundCount+1 on, it therefore returns all of the team's recording rules.
func (checker *Checker) selectOverflowRules(snapshot *state.Snapshot, team *TeamUsage, isAbandoning bool) []string {
	if isAbandoning {
		team.suspendable = slices.DeleteFunc(slices.Clone(team.rules), func(rule RuleUsage) bool { return !checker.isEvaluated[rule.RuleKey] })
	}
	names, rounds := team.selectExcessRules(), checker.rounds[team.Team]
	if slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(rounds.names, name) }) {
		rounds.count, rounds.names = rounds.count+1, names
	}
	rounds.uptime = checker.environment.Scheduler.Uptime()
	if checker.rounds[team.Team] = rounds; len(names) == 0 || rounds.count <= maxSelectiveRoundCount {
		return names
	}
	sets, names := checker.cache.ListSets(), slices.Clone(names)
	for _, activation := range snapshot.Schedule.Activations {
		for _, rule := range sets[activation.Number] {
			end := activation.FindRuleEnd(rule.Version)
			if isAbandoning && end != 0 {
				end += rule.IntervalSeconds - 1 - (end+rule.IntervalSeconds-1)%max(rule.IntervalSeconds, 1)
			}
			if rule.Team == team.Team && !rule.Keep && rule.HasTeamBudget() && (end == 0 || end > snapshot.Coordinator.ClusterTime) {
				names = append(names, rule.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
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
		"span_count", team.SpanCount, "budget", team.Budget, "abandon", suspension.Abandon)
	return nil
}

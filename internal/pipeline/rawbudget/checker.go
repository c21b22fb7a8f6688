package rawbudget

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/pipeline/recent"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/keeplimit"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams"
)

const (
	checkInterval = keeplimit.StepInterval
	// maxResultAge ends the results of a worker that has lost partition 0.
	maxResultAge = 4 * checkInterval
	// Reduce has a backlog if it lags by backlogDelay more than the hold and two flushes.
	backlogDelay = 15 * time.Second
	// maxSnapshotGap is the longest time without a snapshot in which the checker cannot have missed a backlog.
	maxSnapshotGap = 10 * time.Second
	// correctionSeconds exceeds the default delay of an apply plus a window of a minute. A version that ends within it
	// is not counted, so that the rule's correction is not suspended.
	correctionSeconds = 120
)

// TeamUsage is the usage of the evaluated rules of one team that has a budget.
type TeamUsage struct {
	Team              string
	SpanCount, Budget int64
	rules             []RuleUsage // Highest count first.
	// suspendable omits the replaced versions that are in their last window, which a suspension does not end.
	suspendable []RuleUsage
}

// selectExcessRules returns the fewest suspendable rules without which the others are within the team's budget.
func (team *TeamUsage) selectExcessRules() (names []string) {
	var remaining int64
	spanCountsByName := map[string]int64{} // A suspension ends all versions of a rule.
	for _, rule := range team.suspendable {
		remaining += rule.SpanCount
		spanCountsByName[rule.Name] += rule.SpanCount
	}
	for _, rule := range team.suspendable {
		if spanCount := spanCountsByName[rule.Name]; spanCount > 0 && remaining > team.Budget {
			names, remaining = append(names, rule.Name), remaining-spanCount
			delete(spanCountsByName, rule.Name)
		}
	}
	return names
}

func (team *TeamUsage) formatExcess() string {
	return fmt.Sprintf("kept %d spans raw in a minute, above its raw budget of %d", team.SpanCount, team.Budget)
}

type checkResult struct {
	teams  []*TeamUsage
	uptime time.Duration
}

// ApplyFunc creates a rule set.
type ApplyFunc func(context.Context, api.ApplyRequest) (api.ApplyResponse, error)

// Checker measures the teams' usage over all nodes, and suspends rules if its Config says so.
type Checker struct {
	environment *state.Environment
	// config is flagConfig with the overrides of the latest check.
	flagConfig, config Config
	applyRules         ApplyFunc
	latest             atomic.Pointer[checkResult]

	cache *ruleset.Cache
	// setNumber is the newest scheduled rule set.
	setNumber int64
	// isEvaluated holds the rules that run beyond correctionSeconds. isEnding marks those that start no further window.
	isEvaluated, isEnding map[RuleKey]bool
	// Until the uptime backlogExpiry, usage may include more than a minute of traffic.
	backlogExpiry time.Duration
	// observedUntil is the uptime by which the next snapshot must arrive to continue the observation of backlogs.
	observedUntil time.Duration

	teamsCache ruleset.TeamsCache
	teams      *teams.Set
	// hasTeamBudget holds the teams of the evaluated rules with Rule.HasTeamBudget.
	hasTeamBudget map[string]bool
	controller    keeplimit.Controller
	directive     *keeplimit.Directive
	earlyReports  []keeplimit.Report // The answers to the directive, which the next step counts.
}

// NewChecker returns a checker that has no result yet.
func NewChecker(environment *state.Environment, cache *ruleset.Cache, config Config, applyRules ApplyFunc) *Checker {
	return &Checker{environment: environment, flagConfig: config, config: config, applyRules: applyRules, cache: cache}
}

// Advance checks the budgets, if a check is due.
func (checker *Checker) Advance(snapshot *state.Snapshot) error {
	uptime := checker.environment.Scheduler.Uptime()
	defer func() { checker.observedUntil = checker.environment.Scheduler.Uptime() + maxSnapshotGap }()
	lagSeconds := snapshot.Coordinator.ClusterTime - snapshot.FindReducedWatermark().CoveredTime
	maxLag := snapshot.Settings.Hold + 2*snapshot.Settings.FlushInterval + backlogDelay
	hasBacklog := lagSeconds > state.ToSeconds(maxLag)
	// A worker that has just started, resumed or received partition 0 does not know whether there was a backlog.
	if (hasBacklog || uptime >= checker.observedUntil) && snapshot.Coordinator.Latest.Uptime > recent.Period {
		checker.backlogExpiry = uptime + recent.Period
	}
	if previous := checker.latest.Load(); previous != nil && uptime-previous.uptime < checkInterval {
		return nil
	}
	checker.config = checker.flagConfig.WithOverrides(snapshot.WorkerSettings.BudgetSettings)
	hasLimits := hasLimitedRules(snapshot.Schedule) || !checker.controller.IsIdle()
	if !checker.config.IsEnabled() && !hasLimits {
		checker.latest.Store(&checkResult{uptime: uptime})
		return nil
	}
	if err := checker.loadRules(snapshot); err != nil {
		return err
	}
	usage, reports := fetchClusterUsage(checker.environment, snapshot, checker.directive)
	if hasLimits {
		lag := time.Duration(min(lagSeconds, state.ToSeconds(maxLag))) * time.Second
		checker.limitKeepRules(snapshot, reports, max(lag, snapshot.Settings.Hold+snapshot.Settings.FlushInterval)+checkInterval, hasBacklog)
	}
	teamUsages := checker.sumByTeam(usage, checker.getReportedBudget)
	checker.latest.Store(&checkResult{teams: teamUsages, uptime: uptime})
	var failure error
	if checker.config.SuspendOverBudget && uptime >= checker.backlogExpiry {
		for _, team := range teamUsages {
			if _, isSet := checker.config.findBudget(team.Team, checker.teams); isSet {
				suspension := &api.Suspension{Rules: team.selectExcessRules(), Reason: "the team " + team.formatExcess()}
				failure = errors.Join(failure, checker.suspendRules(team, suspension))
			}
		}
	}
	return failure
}

// getReportedBudget returns 0 for a rule that has no budget, or whose usage is about to end.
func (checker *Checker) getReportedBudget(rule RuleKey) int64 {
	if !checker.isEvaluated[rule] {
		return 0
	}
	if rule.HasTeamBudget {
		return checker.config.getEnforcedBudget(rule.Team, checker.teams)
	}
	budget, _ := checker.config.findBudget(rule.Team, checker.teams)
	return budget
}

// loadRules classifies the rules of the sets that have not ended.
func (checker *Checker) loadRules(snapshot *state.Snapshot) (err error) {
	schedule, horizon := snapshot.Schedule, snapshot.Coordinator.ClusterTime+correctionSeconds
	if err := checker.cache.Load(schedule.Activations); err != nil {
		return err
	}
	if checker.teams, err = checker.teamsCache.Read(checker.environment.Meta, schedule); err != nil {
		return err
	}
	sets, nextWindows := checker.cache.ListSets(), map[int64]int64{} // The latter is by interval.
	for _, activation := range schedule.Activations {
		if activation.Until != 0 && !activation.HasWindowsAfter(horizon) {
			continue
		}
		for _, interval := range activation.Intervals {
			nextWindows[interval] = (horizon + interval - 1) / interval * interval
		}
	}
	checker.setNumber = schedule.FindNewestNumber()
	checker.isEvaluated, checker.isEnding = map[RuleKey]bool{}, map[RuleKey]bool{}
	checker.hasTeamBudget = map[string]bool{}
	markRule := func(rule *rules.Rule, isEnding bool) {
		if rule.HasTeamBudget() {
			checker.hasTeamBudget[rule.Team] = true
		}
		checker.isEvaluated[NewRuleKey(rule)], checker.isEnding[NewRuleKey(rule)] = true, isEnding
	}
	for _, rule := range ruleset.ListActiveRules(schedule, sets, horizon) {
		markRule(rule, true)
	}
	for interval, window := range nextWindows {
		for _, rule := range ruleset.ListActiveRules(schedule, sets, window) {
			if rule.IntervalSeconds == interval {
				markRule(rule, false)
			}
		}
	}
	for _, rule := range sets[checker.setNumber] { // Collectors use its keep rules even while it is pending.
		markRule(rule, false)
	}
	return nil
}

// sumByTeam omits the rules for which getBudget returns 0.
func (checker *Checker) sumByTeam(usage Usage, getBudget func(RuleKey) int64) (teamUsages []*TeamUsage) {
	teamsByName := map[string]*TeamUsage{}
	for _, rule := range usage.ListDescending() {
		budget := getBudget(rule.RuleKey)
		if budget == 0 {
			continue
		}
		if teamsByName[rule.Team] == nil {
			teamsByName[rule.Team] = &TeamUsage{Team: rule.Team, Budget: budget}
		}
		team := teamsByName[rule.Team]
		team.rules, team.SpanCount = append(team.rules, rule), team.SpanCount+rule.SpanCount
		if checker.isEvaluated[rule.RuleKey] && !checker.isEnding[rule.RuleKey] {
			team.suspendable = append(team.suspendable, rule)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(teamsByName)) {
		teamUsages = append(teamUsages, teamsByName[name])
	}
	return teamUsages
}

// ListTeams returns the teams with a budget and any usage at a recent check. It is safe for concurrent use.
func (checker *Checker) ListTeams() []*TeamUsage {
	if result := checker.latest.Load(); result != nil && checker.environment.Scheduler.Uptime()-result.uptime < maxResultAge {
		return result.teams
	}
	return nil
}

// ListProblems names the teams that are above their budgets. It is safe for concurrent use.
func (checker *Checker) ListProblems() (problems []string) {
	for _, team := range checker.ListTeams() {
		if team.SpanCount > team.Budget {
			problems = append(problems, fmt.Sprintf("team %q %s; rule %q kept %d", team.Team, team.formatExcess(), team.rules[0].Name, team.rules[0].SpanCount))
		}
	}
	return problems
}

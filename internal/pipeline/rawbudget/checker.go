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
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	checkInterval = 5 * time.Second
	// maxResultAge ends the results of a worker that has lost partition 0.
	maxResultAge = 4 * checkInterval
	// Reduce has a backlog if it lags by backlogDelay more than the hold and two flushes.
	backlogDelay = 15 * time.Second
)

// TeamUsage is the usage of the evaluated rules of one team that has a budget.
type TeamUsage struct {
	Team              string
	SpanCount, Budget int64
	rules             []RuleUsage // Highest count first.
}

// selectExcessRules returns the fewest rules without which the team is within its budget.
func (team *TeamUsage) selectExcessRules() (names []string) {
	for remaining := team.SpanCount; remaining > team.Budget; {
		rule := team.rules[len(names)]
		names, remaining = append(names, rule.Name), remaining-rule.SpanCount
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
	config      Config
	applyRules  ApplyFunc
	latest      atomic.Pointer[checkResult]

	// isEvaluated holds the rules of the set setNumber that are not suspended.
	setNumber   int64
	isEvaluated map[RuleKey]bool
	// Until the uptime backlogExpiry, usage may include more than a minute of traffic.
	backlogExpiry time.Duration
}

// NewChecker returns a checker that has no result yet.
func NewChecker(environment *state.Environment, config Config, applyRules ApplyFunc) *Checker {
	return &Checker{environment: environment, config: config, applyRules: applyRules}
}

// Advance checks the budgets, if a check is due.
func (checker *Checker) Advance(snapshot *state.Snapshot) error {
	uptime := checker.environment.Scheduler.Uptime()
	if snapshot.Coordinator.ClusterTime-snapshot.FindReducedWatermark().CoveredTime > state.ToSeconds(snapshot.Settings.Hold+2*snapshot.Settings.FlushInterval+backlogDelay) &&
		snapshot.Coordinator.Latest.Uptime > recent.Period {
		checker.backlogExpiry = uptime + recent.Period
	}
	if previous := checker.latest.Load(); previous != nil && uptime-previous.uptime < checkInterval {
		return nil
	}
	if err := checker.loadRuleSet(snapshot.Schedule.FindNewestNumber()); err != nil {
		return err
	}
	teams := checker.sumByTeam(fetchClusterUsage(checker.environment, snapshot))
	checker.latest.Store(&checkResult{teams: teams, uptime: uptime})
	if !checker.config.SuspendOverBudget || uptime < checker.backlogExpiry {
		return nil
	}
	var failure error
	for _, team := range teams {
		if names := team.selectExcessRules(); len(names) > 0 {
			// BaseRuleSet protects a rule that its team has corrected since the snapshot.
			_, err := checker.applyRules(context.Background(), api.ApplyRequest{
				Suspension: &api.Suspension{Rules: names, Reason: "the team " + team.formatExcess()}, BaseRuleSet: &checker.setNumber, AppliedBy: "(raw budget)",
			})
			if failure = errors.Join(failure, err); err == nil {
				checker.environment.Logger.Warn("suspended rules above a raw budget", "team", team.Team, "rules", names, "span_count", team.SpanCount, "budget", team.Budget)
			}
		}
	}
	return failure
}

func (checker *Checker) loadRuleSet(number int64) error {
	if number == checker.setNumber {
		return nil
	}
	ruleList, err := ruleset.ReadUnparsedSet(checker.environment.Meta, number)
	if err != nil {
		return err
	}
	checker.setNumber, checker.isEvaluated = number, map[RuleKey]bool{}
	for _, rule := range ruleList {
		checker.isEvaluated[NewRuleKey(rule)] = !rule.IsSuspended()
	}
	return nil
}

// sumByTeam omits the rules that have been changed, suspended or deleted, whose usage is about to end.
func (checker *Checker) sumByTeam(usage Usage) (teams []*TeamUsage) {
	teamsByName := map[string]*TeamUsage{}
	for _, rule := range usage.ListDescending() {
		budget := checker.config.getBudget(rule.Team)
		if budget == 0 || !checker.isEvaluated[rule.RuleKey] {
			continue
		}
		if teamsByName[rule.Team] == nil {
			teamsByName[rule.Team] = &TeamUsage{Team: rule.Team, Budget: budget}
		}
		team := teamsByName[rule.Team]
		team.rules, team.SpanCount = append(team.rules, rule), team.SpanCount+rule.SpanCount
	}
	for _, name := range slices.Sorted(maps.Keys(teamsByName)) {
		teams = append(teams, teamsByName[name])
	}
	return teams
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

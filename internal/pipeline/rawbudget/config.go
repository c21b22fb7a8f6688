// Package rawbudget compares the spans that each team's rules keep raw with the team's budget.
package rawbudget

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules/keeplimit"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams"
)

// Config holds the budgets. Those of the worker with partition 0 apply.
type Config struct {
	RawBudget         int64            `default:"0" help:"Spans per minute, over the whole cluster, that the rules of one team may keep raw. With 0, that is 10000 for a listed team and for the rules that a team's token applied, and otherwise unlimited. Give every worker the same value."`
	TeamRawBudget     map[string]int64 `help:"Replaces --raw-budget for one team. 0 is unlimited." placeholder:"TEAM=SPANS"`
	SuspendOverBudget bool             `help:"Suspend the rules that keep the most spans raw, until their team is within its raw budget."`
}

// IsEnabled reports whether any team has a budget.
func (config Config) IsEnabled() bool { return config.RawBudget > 0 || len(config.TeamRawBudget) > 0 }

// Validate reports a budget that is out of range.
func (config Config) Validate() error {
	if config.RawBudget < 0 {
		return fmt.Errorf("--raw-budget=%d: expected 0 or more", config.RawBudget)
	}
	for _, team := range slices.Sorted(maps.Keys(config.TeamRawBudget)) {
		if budget := config.TeamRawBudget[team]; strings.TrimSpace(team) == "" {
			return fmt.Errorf("--team-raw-budget=%s=%d: the team's name is empty, expected TEAM=SPANS", team, budget)
		} else if budget < 0 {
			return fmt.Errorf("--team-raw-budget=%s=%d: expected 0 or more", team, budget)
		}
	}
	if config.SuspendOverBudget && !config.IsEnabled() {
		return errors.New("--suspend-over-budget needs --raw-budget or --team-raw-budget")
	}
	return nil
}

// WithOverrides returns the config with the fields that the cluster-wide settings replace.
func (config Config) WithOverrides(overrides api.BudgetSettings) Config {
	budgets := map[string]int64{}
	maps.Copy(budgets, config.TeamRawBudget)
	maps.Copy(budgets, overrides.TeamRawBudgets)
	return Config{
		RawBudget: state.GetOverride(overrides.RawBudget, config.RawBudget), TeamRawBudget: budgets,
		SuspendOverBudget: state.GetOverride(overrides.SuspendOverBudget, config.SuspendOverBudget),
	}
}

// ValidateOverrides reports a budget of a request that is out of range.
func ValidateOverrides(overrides api.BudgetSettings) error {
	overrides.SuspendOverBudget = nil // Another request, or a flag, may have its budget.
	return Config{}.WithOverrides(overrides).Validate()
}

// findBudget returns the budget that the teams file or the config sets for team, where 0 is unlimited.
func (config Config) findBudget(team string, teamSet *teams.Set) (budget int64, isSet bool) {
	if budget, isSet := keeplimit.FindListedBudget(teamSet, team); isSet {
		return budget, true
	}
	if budget, isSet := config.TeamRawBudget[team]; isSet {
		return budget, true
	}
	return config.RawBudget, config.RawBudget > 0
}

// getEnforcedBudget returns the budget of the team's rules that have Rule.HasTeamBudget.
func (config Config) getEnforcedBudget(team string, teamSet *teams.Set) int64 {
	if budget, isSet := config.findBudget(team, teamSet); isSet {
		return budget
	}
	return keeplimit.DefaultBudget
}

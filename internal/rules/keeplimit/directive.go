package keeplimit

import (
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/teams"
)

const (
	// DefaultBudget lets 250 teams together keep 2% of 2 million spans per second.
	DefaultBudget = 10_000
	// limitedSeconds is how long a rule is listed as limited after an ignored match.
	limitedSeconds = 5 * 60
)

// FindListedBudget returns the raw budget that teamSet gives team, or else DefaultBudget.
func FindListedBudget(teamSet *teams.Set, team string) (budget int64, isSet bool) {
	if index := teamSet.FindIndex(team); index != teams.NoOwner && teamSet.List()[index].RawBudget != nil {
		return *teamSet.List()[index].RawBudget, true
	}
	return DefaultBudget, false
}

// Directive is what the Controller tells every node.
type Directive struct {
	// Rules has the keep and sample rules that have matched recently, by tracepolicy.ComputeRuleTag.
	Rules map[uint32]RuleDirective `json:"rules,omitempty"`
	Teams map[string]TeamDirective `json:"teams,omitempty"`
	// CollectorCount divides a team's budget for the overflows of its recording rules.
	CollectorCount int64 `json:"collector_count,omitempty"`
}

// RuleDirective limits one rule version.
type RuleDirective struct {
	Name string `json:"name"`
	Team string `json:"team"`
	// Fraction is the share of traces for which the rule's matches count.
	Fraction float64 `json:"fraction"`
	// Cost is the expected number of spans that one match adds to the storage.
	Cost float64 `json:"cost"`
	// LimitedAt is the cluster time at which a match was last ignored, or 0.
	LimitedAt int64 `json:"limited_at,omitempty"`
}

// TeamDirective limits the rules of one team together.
type TeamDirective struct {
	Budget int64 `json:"budget"` // 0 is unlimited.
	// IsExhausted stops the team's rules that the directive does not list yet.
	IsExhausted bool `json:"exhausted,omitempty"`
}

// ChangesFractions reports whether the nodes must not wait a step for directive. previous may be nil.
func (directive *Directive) ChangesFractions(previous *Directive) bool {
	if previous == nil || !maps.Equal(directive.Teams, previous.Teams) {
		return true
	}
	for tag, rule := range directive.Rules {
		if before, isListed := previous.Rules[tag]; isListed && rule.Fraction != before.Fraction || !isListed && rule.Fraction < 1 {
			return true
		}
	}
	return false
}

// ListLimitedRules returns the rules that have ignored a match recently, sorted by name.
func (directive Directive) ListLimitedRules(clusterTime int64) (limited []api.LimitedRule) {
	byName := map[string]api.LimitedRule{}
	for _, tag := range slices.Sorted(maps.Keys(directive.Rules)) {
		if rule := directive.Rules[tag]; rule.LimitedAt > max(clusterTime-limitedSeconds, byName[rule.Name].LimitedAt) {
			byName[rule.Name] = api.LimitedRule{
				Name: rule.Name, Team: rule.Team, Fraction: rule.Fraction, LimitedAt: rule.LimitedAt, RawBudget: directive.Teams[rule.Team].Budget,
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		limited = append(limited, byName[name])
	}
	return limited
}

package verify

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/reference"
)

// ruleVersion is one rule version that the API lists.
type ruleVersion struct {
	api.Rule
	parsed       *reference.Rule
	activeRanges []timeRange // Window starts; one range for each rule set that has the version and does not suspend it.
}

func (rule *ruleVersion) isActive(windowStart int64) bool {
	return slices.ContainsFunc(rule.activeRanges, func(active timeRange) bool { return active.contains(windowStart) })
}

// getActiveRange returns the window starts that sets[index] covers. The first set covers all earlier windows.
func getActiveRange(sets []api.RuleSet, index int) timeRange {
	active := timeRange{sets[index].ActiveFrom, cmp.Or(sets[index].ActiveUntil, unboundedRange.end)}
	if index == 0 {
		active.start = unboundedRange.start
	}
	return active
}

// FetchRuleSets returns every rule set with its rules, oldest first.
func FetchRuleSets(ctx context.Context, cluster Cluster) ([]api.RuleSet, error) {
	status, err := cluster.GetRulesStatus(ctx)
	if err != nil {
		return nil, fmt.Errorf("list rule sets: %w", err)
	}
	sets := slices.Clone(status.RuleSets)
	for index, summary := range sets {
		set, err := cluster.GetRuleSet(ctx, summary.Number)
		if err != nil {
			return nil, fmt.Errorf("get rule set %d: %w", summary.Number, err)
		}
		sets[index].Rules = set.Rules
	}
	return sets, nil
}

// loadRules sets ruleSets and rules.
func (run *checker) loadRules(ctx context.Context) (err error) {
	if run.ruleSets, err = FetchRuleSets(ctx, run.cluster); err != nil {
		return err
	}
	versions := map[string]*ruleVersion{}
	for index, set := range run.ruleSets {
		if index > 0 {
			if previous := run.ruleSets[index-1]; previous.ActiveUntil < set.ActiveFrom {
				run.addViolation(CheckRuleSets, "rule set %d has active_until=%d, but its successor has active_from=%d",
					previous.Number, previous.ActiveUntil, set.ActiveFrom)
			}
		}
		for _, listed := range set.Rules {
			rule := versions[listed.Version]
			if rule == nil {
				rule = &ruleVersion{Rule: listed}
				if rule.parsed, err = run.parseRule(listed); err != nil {
					return fmt.Errorf("rule %q: %w", listed.Name, err)
				}
				versions[listed.Version], run.rules = rule, append(run.rules, rule)
			}
			if rule.Name != listed.Name || rule.IntervalSeconds != listed.IntervalSeconds || !maps.Equal(rule.Labels, listed.Labels) {
				run.addViolation(CheckRuleSets, "version %s names two rules: %+v and %+v", listed.Version, rule.Rule, listed)
			}
			if listed.Suspension == "" {
				active := getActiveRange(run.ruleSets, index)
				active.end = cmp.Or(listed.ActiveUntil, active.end)
				rule.activeRanges = append(rule.activeRanges, active)
			}
		}
	}
	if run.options.MaxRuleCount > 0 {
		run.selectRuleSubset(run.options.MaxRuleCount)
	}
	run.indexRecordingRules()
	return nil
}

func (run *checker) parseRule(listed api.Rule) (*reference.Rule, error) {
	parsed, err := reference.ParseRule(listed.Expression)
	if err != nil || listed.Selector == "" {
		return parsed, err
	}
	var earlier []string
	if listed.ExcludedSelectorCount > 0 {
		if earlier = run.options.EarlierSelectors[listed.Team]; earlier == nil {
			return nil, fmt.Errorf("Options.EarlierSelectors lacks the team %q", listed.Team)
		}
	}
	return parsed, parsed.RestrictToTeam(listed.Selector, earlier)
}

// indexRecordingRules sets recordingRules from rules.
func (run *checker) indexRecordingRules() {
	clear(run.recordingRules)
	for _, rule := range run.rules {
		if !rule.Keep {
			run.recordingRules[rule.Version] = rule
		}
	}
	run.report.RuleCount = len(run.recordingRules)
}

// shuffleRules sorts rules by a seeded hash of their names.
func (run *checker) shuffleRules() {
	hashName := func(rule *ruleVersion) uint64 { return xxh3.HashStringSeed(rule.Name, run.options.Seed) }
	slices.SortStableFunc(run.rules, func(left, right *ruleVersion) int { return cmp.Compare(hashName(left), hashName(right)) })
}

// selectRuleSubset reduces rules to the keep rules and all versions of a seeded subset of the names.
func (run *checker) selectRuleSubset(maxRuleCount int) {
	run.shuffleRules()
	names, functions := map[string]bool{}, map[string]bool{}
	for _, rule := range run.rules {
		if !rule.Keep && !functions[rule.parsed.Function] {
			names[rule.Name], functions[rule.parsed.Function] = true, true
		}
	}
	for _, rule := range run.rules {
		if !rule.Keep && len(names) < maxRuleCount {
			names[rule.Name] = true
		}
	}
	run.rules = slices.DeleteFunc(run.rules, func(rule *ruleVersion) bool { return !rule.Keep && !names[rule.Name] })
	run.queriedRuleNames = slices.Sorted(maps.Keys(names))
}

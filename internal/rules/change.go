package rules

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
)

// Change is one rule that differs between two rule sets, in its version, group, team, budget, export or suspension.
type Change struct {
	Before *Rule // Nil for an added rule.
	After  *Rule // Nil for a removed rule.
}

// Name returns the rule's name.
func (change Change) Name() string { return cmp.Or(change.After, change.Before).Name }

// Compare returns the changes from before to after, sorted by name.
func Compare(before, after []*Rule) []Change {
	unmatched := IndexByName(before)
	var changes []Change
	for _, rule := range after {
		if previous := unmatched[rule.Name]; previous == nil || !previous.isEquivalent(rule) {
			changes = append(changes, Change{Before: previous, After: rule})
		}
		delete(unmatched, rule.Name)
	}
	for _, rule := range unmatched {
		changes = append(changes, Change{Before: rule})
	}
	slices.SortFunc(changes, func(a, b Change) int { return strings.Compare(a.Name(), b.Name()) })
	return changes
}

// ApplyChanges returns ruleList, sorted by name, with the outcome of changes that were computed for a later rule set.
// The result is not valid if a change depends on another difference between the sets, such as the removal of a name.
func ApplyChanges(ruleList []*Rule, changes []Change) (changed []*Rule, isValid bool) {
	rulesByName := IndexByName(ruleList)
	for _, change := range changes {
		if replaced := rulesByName[change.Name()]; replaced != nil && replaced.Team != cmp.Or(change.Before, change.After).Team {
			return nil, false
		}
		if rulesByName[change.Name()] = change.After; change.After == nil {
			delete(rulesByName, change.Name())
		}
	}
	for _, name := range slices.Sorted(maps.Keys(rulesByName)) {
		changed = append(changed, rulesByName[name])
	}
	for range findNameCollisions(changed) {
		return nil, false
	}
	return changed, checkSetLimits(changed, ruleList) == nil
}

// IndexByName returns each rule of ruleList under its name.
func IndexByName(ruleList []*Rule) map[string]*Rule {
	rulesByName := make(map[string]*Rule, len(ruleList))
	for _, rule := range ruleList {
		rulesByName[rule.Name] = rule
	}
	return rulesByName
}

func (r *Rule) isEquivalent(other *Rule) bool {
	return r.Version == other.Version && r.Group == other.Group && r.Team == other.Team &&
		r.MaxGroups == other.MaxGroups && r.MaxBytes == other.MaxBytes && r.Suspension == other.Suspension &&
		r.SkipsExport == other.SkipsExport && r.MaxSpansPerMinute == other.MaxSpansPerMinute && r.Expiry == other.Expiry
}

// ListNames returns the rule names of changes. No result is nil, so each is a list in JSON.
func ListNames(changes []Change) (added, changed, removed []string) {
	added, changed, removed = []string{}, []string{}, []string{}
	for _, change := range changes {
		switch {
		case change.Before == nil:
			added = append(added, change.Name())
		case change.After == nil:
			removed = append(removed, change.Name())
		default:
			changed = append(changed, change.Name())
		}
	}
	return added, changed, removed
}

// FormatChanges returns the API form of changes.
func FormatChanges(changes []Change) []api.RuleChange {
	formatted := make([]api.RuleChange, len(changes))
	for index, change := range changes {
		formatted[index] = api.RuleChange{Before: FormatRule(change.Before), After: FormatRule(change.After)}
	}
	return formatted
}

// FormatRule returns the API form of rule, or nil for nil.
func FormatRule(rule *Rule) *api.Rule {
	if rule == nil {
		return nil
	}
	formatted := &api.Rule{
		Name: rule.Name, Version: rule.Version.String(), Group: rule.Group, Team: rule.Team, Keep: rule.Keep, SampleRatio: rule.SampleRatio,
		Expression: rule.Expression, IntervalSeconds: rule.IntervalSeconds, Labels: rule.Labels, Suspension: rule.Suspension,
		MaxSpansPerMinute: rule.MaxSpansPerMinute, Expires: rule.Expiry,
	}
	if rule.Ownership != nil {
		formatted.Selector, formatted.ExcludedSelectorCount = rule.Ownership.GetSelector()
	}
	if rule.SkipsExport {
		formatted.Export = new(false)
	}
	if !rule.Keep {
		formatted.MaxGroups, formatted.MaxBytes = rule.MaxGroups, rule.MaxBytes
		formatted.JoinWindows = rule.JoinWindows
		rule.describeResults(formatted)
	}
	return formatted
}

// describeResults sets the fields of formatted that depend on the Query, which the rule may lack.
func (r *Rule) describeResults(formatted *api.Rule) {
	parsed := *r
	if parsed.Query == nil && parsed.parseQuery(nil) != nil {
		return
	}
	formatted.IsDuration = parsed.Query.HasDurationResults()
	formatted.GroupBy = parsed.Query.ListGroupKeys()
}

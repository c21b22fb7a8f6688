package rules

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Scope says which rules of the current set an update replaces. By default, those of the applied groups.
type Scope struct {
	// Team, unless empty, is the only team whose rules may be added, changed or removed.
	Team string
	// Prune replaces all rules (of Team), and allows removals.
	Prune bool
	// PruneGroups, in ascending order, has the effect of Prune on these groups only.
	PruneGroups []string
	// IsRollback replaces all rules (of Team) even without Prune.
	IsRollback bool
	// IsTeamScoped is true if the token of the update lacks the admin scope.
	IsTeamScoped bool
}

func (scope Scope) isPruned(rule *Rule) bool {
	_, isListed := slices.BinarySearch(scope.PruneGroups, rule.Group)
	return scope.Prune || isListed
}

// Combine returns the rule set, sorted by name, that results from applying applied to current.
// A group or a rule name passes to another team only with Prune and without Team.
// The caller checks the result with CheckRemovals.
func (scope Scope) Combine(current []*Rule, applied Definitions) ([]*Rule, error) {
	conflicts := map[string]bool{}
	reportConflictf := func(format string, arguments ...any) { conflicts[fmt.Sprintf(format, arguments...)] = true }
	for group, team := range applied.TeamsByGroup {
		if scope.Team != "" && team != scope.Team {
			reportConflictf("group %q has team %q, but --team is %q; set the group's `team` key, which defaults to its name", group, team, scope.Team)
		}
	}
	appliedRules, combined := IndexByName(applied.Rules), slices.Clone(applied.Rules)
	for _, rule := range current {
		allowsTransfer := scope.isPruned(rule) && scope.Team == ""
		replacement := appliedRules[rule.Name]
		groupTeam, isGroupApplied := applied.TeamsByGroup[rule.Group]
		isReplaced := isGroupApplied || ((scope.isPruned(rule) || scope.IsRollback) && (scope.Team == "" || scope.Team == rule.Team))
		switch {
		case !allowsTransfer && isGroupApplied && groupTeam != rule.Team:
			reportConflictf("group %q belongs to team %q, not %q; %s", rule.Group, rule.Team, groupTeam, transferAdvice)
		case !allowsTransfer && replacement != nil && replacement.Team != rule.Team:
			reportConflictf("rule %q belongs to team %q (group %q), not %q; %s", rule.Name, rule.Team, rule.Group, replacement.Team, transferAdvice)
		case !isReplaced && replacement != nil:
			reportConflictf("rule %q of group %q already exists in group %q; rename it, or apply both groups to move it", rule.Name, replacement.Group, rule.Group)
		case !isReplaced:
			combined = append(combined, rule)
		}
	}
	for collision := range findNameCollisions(combined) {
		if appliedRules[collision.rule.Name] != nil || appliedRules[collision.source.Name] != nil {
			reportConflictf("%s", collision)
		}
	}
	if len(conflicts) > 0 {
		return nil, errors.New(strings.Join(slices.Sorted(maps.Keys(conflicts)), "\n"))
	}
	if err := checkSetLimits(combined, current); err != nil {
		return nil, err
	}
	inheritSuspensions(combined, current)
	scope.markAppliedByTeam(combined, current)
	slices.SortFunc(combined, func(a, b *Rule) int { return strings.Compare(a.Name, b.Name) })
	return combined, nil
}

const transferAdvice = "rename it, or have its team delete it first"

// CheckRemovals fails if changes remove rules that the scope does not prune.
func (scope Scope) CheckRemovals(changes []Change) error {
	var removed []string
	for _, change := range changes {
		if change.After == nil && !scope.isPruned(change.Before) {
			removed = append(removed, change.Name())
		}
	}
	if len(removed) == 0 {
		return nil
	}
	advice := "apply all files of the team with --team TEAM --prune, or the files of all teams with --prune"
	if scope.IsRollback {
		advice = "add --prune"
	} else if scope.Team != "" {
		advice = "apply all files of the team and add --prune"
	}
	return fmt.Errorf("this would delete the rules %s; to delete them, %s", strings.Join(removed, ", "), advice)
}

package rules

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Change lists, in ascending order, the names of the rules that differ between two rule sets.
type Change struct {
	Added   []string
	Changed []string // A new version, or only a new group, team or budget.
	Removed []string
}

// Combine returns the rule set, sorted by name, that results from applying
// applied to current. With prune, that is applied alone. Without it, groups that
// are absent from applied stay, and it is an error to omit a rule of an applied
// group or to reuse a name that belongs to another group.
func Combine(current, applied []*Rule, prune bool) ([]*Rule, Change, error) {
	appliedGroups := map[string]bool{}
	addedRules := make(map[string]*Rule, len(applied))
	for _, rule := range applied {
		appliedGroups[rule.Group] = true
		addedRules[rule.Name] = rule
	}
	combined := slices.Clone(applied)
	var change Change
	var conflicts []error
	for _, rule := range current {
		replacement := addedRules[rule.Name]
		delete(addedRules, rule.Name)
		isRetained := !prune && !appliedGroups[rule.Group]
		switch {
		case isRetained && replacement != nil:
			conflicts = append(conflicts, fmt.Errorf("rule %q of group %q already exists in group %q (team %q); rename it, or apply both groups to move it",
				rule.Name, replacement.Group, rule.Group, rule.Team))
		case isRetained:
			combined = append(combined, rule)
		case replacement == nil:
			change.Removed = append(change.Removed, rule.Name)
		case !rule.isEquivalent(replacement):
			change.Changed = append(change.Changed, rule.Name)
		}
	}
	change.Added = slices.Sorted(maps.Keys(addedRules))
	slices.Sort(change.Changed)
	slices.Sort(change.Removed)
	if !prune && len(change.Removed) > 0 {
		conflicts = append(conflicts, fmt.Errorf("the applied groups omit the existing rules %s; to delete them, apply the complete rule set with --prune",
			strings.Join(change.Removed, ", ")))
	}
	if len(conflicts) > 0 {
		return nil, Change{}, errors.Join(conflicts...)
	}
	slices.SortFunc(combined, func(a, b *Rule) int { return strings.Compare(a.Name, b.Name) })
	return combined, change, nil
}

func (r *Rule) isEquivalent(other *Rule) bool {
	return r.Version == other.Version && r.Group == other.Group && r.Team == other.Team &&
		r.MaxGroups == other.MaxGroups && r.MaxBytes == other.MaxBytes
}

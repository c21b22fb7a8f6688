package rules

import (
	"slices"

	"github.com/spanfold/spanfold/internal/teams"
)

// BindTeams returns ruleList with the Ownership that teamSet gives each rule's team, and the resulting Version.
// It modifies no rule, and the rules need no Query.
func BindTeams(ruleList []*Rule, teamSet *teams.Set) []*Rule {
	bound := slices.Clone(ruleList)
	for index, rule := range ruleList {
		if ownership := teamSet.GetOwnership(rule.Team); ownership.GetHash() != rule.Ownership.GetHash() {
			copied := *rule
			copied.Ownership = ownership
			copied.Version = copied.computeVersion()
			bound[index] = &copied
		}
	}
	return bound
}

// PrependTeams returns the entries of a stored rule set: one for teamSet, unless that is nil, and then ruleList.
// So whatever stores, copies or archives a set includes its teams.
func PrependTeams(teamSet *teams.Set, ruleList []*Rule) (entries []*Rule) {
	if teamSet == nil {
		return ruleList
	}
	return append([]*Rule{{Keep: true, teamSet: teamSet}}, ruleList...)
}

// SplitTeams is the inverse of PrependTeams.
func SplitTeams(entries []*Rule) (_ *teams.Set, ruleList []*Rule) {
	if len(entries) == 0 || entries[0].teamSet == nil {
		return nil, entries
	}
	return entries[0].teamSet, entries[1:]
}

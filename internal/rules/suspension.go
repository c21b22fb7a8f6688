package rules

import "slices"

// IsSuspended reports whether the rule stays in its set without being evaluated.
func (r *Rule) IsSuspended() bool { return r.Suspension != "" }

func (r *Rule) copyWithSuspension(reason string) *Rule {
	copied := *r
	copied.Suspension = reason
	return &copied
}

// SetSuspension returns current with reason as the Suspension of those named rules that it has within the scope.
// An empty reason resumes them.
func (scope Scope) SetSuspension(current []*Rule, names []string, reason string) []*Rule {
	rulesByName := IndexByName(current)
	for _, name := range names {
		if rule := rulesByName[name]; rule != nil && scope.IncludesTeam(rule.Team) {
			rulesByName[name] = rule.copyWithSuspension(reason)
		}
	}
	updated := slices.Clone(current)
	for index, rule := range current {
		updated[index] = rulesByName[rule.Name]
	}
	return updated
}

// IncludesTeam reports whether the scope allows changes to the rules of team.
func (scope Scope) IncludesTeam(team string) bool { return scope.Team == "" || scope.Team == team }

// inheritSuspensions gives each rule of combined the Suspension of the current rule with its name, or none,
// so that no apply or rollback suspends or resumes a rule.
func inheritSuspensions(combined, current []*Rule) {
	currentRules := IndexByName(current)
	for index, rule := range combined {
		var reason string
		if previous := currentRules[rule.Name]; previous != nil {
			reason = previous.Suspension
		}
		if reason != rule.Suspension {
			combined[index] = rule.copyWithSuspension(reason)
		}
	}
}

package ruleset

import (
	"slices"

	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

// abandonedReason is the Suspension of the rule of an abandoned period.
const abandonedReason = "an operator has abandoned these windows, so they have no rows"

func (proposed *proposal) isAbandoning() bool {
	return proposed.request.Suspension != nil && proposed.request.Suspension.Abandon
}

// abandonOpenWindows adds, to each activation that evaluates one of the suspended rules, the rule's windows that end
// after closedBefore.
//
// A window seals only after the coordinator has closed it, and the apply's commit compares the coordinator's record. So
// every commit that seals such a window knows that it is abandoned, and none of its rows is ever called sealed.
func (update *setUpdate) abandonOpenWindows(activations []state.Activation, closedBefore int64) error {
	for index := range activations {
		activation := &activations[index]
		if activation.Number > update.baseNumber { // The new sets suspend the rules.
			break
		}
		ruleList, err := update.readStoredSet(activation.Number)
		if err != nil {
			return err
		}
		for _, rule := range ruleList {
			if !isRecording(rule) || !update.scope.IncludesTeam(rule.Team) ||
				!slices.Contains(update.request.Suspension.Rules, rule.Name) {
				continue
			}
			interval := rule.IntervalSeconds
			added := state.Abandonment{
				Version: rule.Version, End: alignUp(activation.FindRuleEnd(rule.Version), interval),
				Start: max(alignUp(activation.From, interval), closedBefore-closedBefore%interval),
			}
			isRepeated := slices.ContainsFunc(activation.Abandoned, func(earlier state.Abandonment) bool {
				return earlier.Version == added.Version && earlier.End >= added.End
			})
			if added.Start < added.End && !isRepeated {
				activation.Abandoned = append(slices.Clip(activation.Abandoned), added)
			}
		}
	}
	return nil
}

// listAbandonedPeriods returns the abandoned windows of the named rule as suspensions.
func (timeline *Timeline) listAbandonedPeriods(name string) (periods []Period) {
	for _, activation := range timeline.activations {
		for _, abandoned := range activation.Abandoned {
			hasVersion := func(rule *rules.Rule) bool { return rule.Version == abandoned.Version }
			if slices.ContainsFunc(timeline.Versions[name], hasVersion) {
				rule := &rules.Rule{Name: name, Version: abandoned.Version, Suspension: abandonedReason}
				periods = append(periods, Period{Rule: rule, Start: abandoned.Start, End: abandoned.End})
			}
		}
	}
	return periods
}

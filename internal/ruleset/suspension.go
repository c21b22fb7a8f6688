package ruleset

import (
	"errors"
	"fmt"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
)

const maxSuspensionReasonBytes = 512

func validateSuspension(suspension *api.Suspension) error {
	switch {
	case len(suspension.Rules) == 0:
		return api.NewBadRequestError(errors.New("suspension.rules is empty, expected at least one rule name"))
	case suspension.Resume && suspension.Reason != "":
		return api.NewBadRequestError(errors.New("suspension has both resume and reason, expected one"))
	case suspension.Resume && suspension.Abandon:
		return api.NewBadRequestError(errors.New("suspension has both resume and abandon, expected at most one"))
	case !suspension.Resume && (suspension.Reason == "" || len(suspension.Reason) > maxSuspensionReasonBytes):
		return api.NewBadRequestError(fmt.Errorf("the reason for the suspension has %d bytes, expected 1 to %d", len(suspension.Reason), maxSuspensionReasonBytes))
	default:
		return nil
	}
}

// combineRules returns the rules that the proposal makes of those of the newest set.
func (proposed *proposal) combineRules(newest []*rules.Rule) ([]*rules.Rule, error) {
	if proposed.upgradedNumber != 0 {
		return newest, nil
	}
	if suspension := proposed.request.Suspension; suspension != nil {
		return proposed.scope.SetSuspension(newest, suspension.Rules, suspension.Reason)
	}
	return proposed.scope.Combine(newest, proposed.applied)
}

// listStillSuspended returns the reason, by rule name, for each suspended rule of the applied groups.
func (proposed *proposal) listStillSuspended(combined []*rules.Rule) map[string]string {
	reasons := map[string]string{}
	for _, rule := range combined {
		if _, isApplied := proposed.applied.TeamsByGroup[rule.Group]; isApplied && rule.IsSuspended() {
			reasons[rule.Name] = rule.Suspension
		}
	}
	return reasons
}

// ListSuspended returns the suspended rules of the newest loaded set. The caller must not modify the slice.
func (cache *Cache) ListSuspended() []*rules.Rule {
	if suspended := cache.suspended.Load(); suspended != nil {
		return *suspended
	}
	return nil
}

// splitSuspended separates the rules that are evaluated from the suspended ones.
func splitSuspended(ruleList []*rules.Rule) (evaluated, suspended []*rules.Rule) {
	for _, rule := range ruleList {
		if rule.IsSuspended() {
			suspended = append(suspended, rule)
		} else {
			evaluated = append(evaluated, rule)
		}
	}
	return evaluated, suspended
}

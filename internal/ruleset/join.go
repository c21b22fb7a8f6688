package ruleset

import (
	"encoding/binary"
	"slices"

	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/neighborhood"
	"github.com/spanfold/spanfold/internal/state"
)

// A rule across spans needs the tuples of JoinWindows windows before its first one and after its last. Those are written
// when a window's spans are evaluated, which needs the window to be fixed. So an apply that adds such a rule takes effect
// JoinWindows later than another: no window that the rule reads is fixed yet, and the rollout has time to load the set.

// findJoinDelay returns the seconds by which the update's rules across spans delay its changes.
func (update *setUpdate) findJoinDelay(windowSeconds int64) (seconds int64) {
	for _, change := range update.changes {
		if change.After == nil || change.After.IsSuspended() {
			continue
		}
		if change.Before == nil || change.Before.IsSuspended() || change.Before.Version != change.After.Version {
			seconds = max(seconds, change.After.JoinWindows*windowSeconds)
		}
	}
	return seconds
}

// describeJoins sets the fields of activation that summarize the rules across spans in ruleList.
func describeJoins(activation *state.Activation, ruleList []*rules.Rule) {
	for _, rule := range ruleList {
		if rule.IsJoin() && !rule.IsSuspended() {
			activation.JoinWindows = max(activation.JoinWindows, rule.JoinWindows)
			activation.JoinInterval = max(activation.JoinInterval, rule.IntervalSeconds)
		}
	}
}

// FindTuplePlan returns the plan of the rules across spans that read the spans of a fixed window, or nil if none does.
// isAvailable is false if a rule set that they may come from is not loaded.
func (cache *Cache) FindTuplePlan(view *state.View, window, windowSeconds int64) (_ *neighborhood.Plan, isAvailable bool) {
	return cache.findJoinPlan(view.Schedule, window, windowSeconds)
}

// FindJoinPlan is FindTuplePlan for the rules that count the spans of the window.
func (cache *Cache) FindJoinPlan(schedule state.Schedule, window int64) (_ *neighborhood.Plan, isAvailable bool) {
	return cache.findJoinPlan(schedule, window, 0)
}

// findJoinPlan extends the windows of each rule by its JoinWindows times marginSeconds.
func (cache *Cache) findJoinPlan(schedule state.Schedule, window, marginSeconds int64) (*neighborhood.Plan, bool) {
	if schedule.FindJoinWindows() == 0 {
		return nil, true
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	var selected []*rules.Rule
	var key []byte
	isListed := map[rules.Version]bool{}
	for _, activation := range slices.Backward(schedule.Activations) {
		margin := activation.JoinWindows * marginSeconds
		hasEnded := activation.Until != 0 && (activation.Until <= activation.From || activation.Until+activation.JoinInterval+margin <= window)
		if activation.JoinWindows == 0 || window < activation.From-margin || hasEnded {
			continue
		}
		ruleList, isLoaded := cache.sets[activation.Number]
		if !isLoaded {
			return nil, false
		}
		for _, rule := range ruleList {
			if rule.IsJoin() && !isListed[rule.Version] && isNearActiveWindow(activation, rule, window, rule.JoinWindows*marginSeconds) {
				selected, isListed[rule.Version] = append(selected, rule), true
				key = binary.LittleEndian.AppendUint64(key, uint64(rule.Version))
			}
		}
	}
	if _, isCached := cache.joinPlans[string(key)]; !isCached {
		if len(cache.joinPlans) >= maxCachedPrograms {
			clear(cache.joinPlans)
		}
		cache.joinPlans[string(key)] = neighborhood.Compile(selected)
	}
	return cache.joinPlans[string(key)], true
}

// isNearActiveWindow reports whether a rule of the set counts the spans of some window within margin seconds of window.
func isNearActiveWindow(activation state.Activation, rule *rules.Rule, window, margin int64) bool {
	start, end := alignUp(activation.From, rule.IntervalSeconds), int64(NoEnd)
	if ruleEnd := activation.FindRuleEnd(rule.Version); ruleEnd != 0 {
		end = alignUp(ruleEnd, rule.IntervalSeconds)
	}
	return start < end && start-margin <= window && window < end+margin
}

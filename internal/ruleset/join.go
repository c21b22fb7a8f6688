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

// planDelayedSets is planSets, with from delayed by the highest JoinWindows of the rules that the update starts.
func (update *setUpdate) planDelayedSets(scheduled []state.Activation, from, windowSeconds int64) ([]createdSet, error) {
	planned, err := update.planSets(scheduled, from)
	if err != nil || from == 0 { // With from=0, this first rule set covers all windows.
		return planned, err
	}
	windowCount := findStartedJoinWindows(update.changes)
	// Those changes are relative to the newest set. But an edit that keeps the version of a pending rule starts it
	// earlier, and a resumption also covers the versions that precede a pending one.
	for _, set := range planned {
		replaced, err := update.readStoredSet(state.Schedule{Activations: scheduled}.FindNumberForWindow(set.from))
		if err != nil {
			return nil, err
		}
		windowCount = max(windowCount, findStartedJoinWindows(rules.Compare(replaced, set.ruleList)))
	}
	if windowCount == 0 {
		return planned, nil
	}
	return update.planSets(scheduled, from+windowCount*windowSeconds)
}

// findStartedJoinWindows returns the highest JoinWindows of the versions that changes add or resume.
func findStartedJoinWindows(changes []rules.Change) (count int64) {
	for _, change := range changes {
		if isRecording(change.After) && (!isRecording(change.Before) || change.Before.Version != change.After.Version) {
			count = max(count, change.After.JoinWindows)
		}
	}
	return count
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

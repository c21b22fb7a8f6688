package ruleset

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

// maxListedEndCount keeps the schedule, with 21 bytes per listed version, in one transaction with a rule set.
const maxListedEndCount = 16_000

// scheduledRule is a recording rule of the scheduled set at setIndex. It starts no window from end on.
type scheduledRule struct {
	*rules.Rule
	setIndex int
	end      int64
}

// handover ends the versions that an apply replaces.
//
// Invariant: the windows of a rule depend only on the changes of that rule, and none that starts before from changes.
type handover struct {
	*setUpdate
	// activations precede the apply's sets. Only their extended rules start windows from the boundary from on.
	activations          []state.Activation
	from, overlapSeconds int64
}

// endChangedRules sets the end of each changed rule in every activation, and returns api.ApplyResponse.Delayed.
// replaced and replacements are the rules that are in effect at from, without and with the apply.
func (handover *handover) endChangedRules(replaced, replacements []*rules.Rule) (map[string]int64, error) {
	scheduledByName, err := handover.listScheduledRules(handover.activations, handover.from-1)
	if err != nil {
		return nil, err
	}
	replacedByName, replacementsByName := rules.IndexByName(replaced), rules.IndexByName(replacements)
	delayed, endsBySet := map[string]int64{}, map[int]map[string]int64{}
	for _, change := range handover.changes {
		name := change.Name()
		boundary, err := handover.endVersions(scheduledByName[name], replacedByName[name], replacementsByName[name])
		if err != nil {
			return nil, err
		}
		if boundary > handover.from {
			delayed[name] = boundary
		}
		for _, rule := range scheduledByName[name] {
			if endsBySet[rule.setIndex] == nil {
				endsBySet[rule.setIndex] = map[string]int64{}
			}
			endsBySet[rule.setIndex][name] = rule.end
		}
	}
	for index, endsByName := range endsBySet {
		activation, minUntil := &handover.activations[index], handover.from
		if index+1 < len(handover.activations) {
			minUntil = handover.activations[index+1].From
		}
		setRuleEnds(activation, handover.storedSets[activation.Number], endsByName, minUntil)
	}
	return delayed, nil
}

// listScheduledRules returns, by name and oldest first, the versions of the changed recording rules whose last window
// ends after time.
func (update *setUpdate) listScheduledRules(
	activations []state.Activation, time int64,
) (map[string][]*scheduledRule, error) {
	if err := update.loadOpenSets(activations, time); err != nil {
		return nil, err
	}
	scheduledByName := map[string][]*scheduledRule{}
	for _, change := range update.changes {
		scheduledByName[change.Name()] = nil
	}
	for index, activation := range activations {
		if !activation.HasWindowsAfter(time) {
			continue
		}
		for _, rule := range update.storedSets[activation.Number] {
			scheduled, isChanged := scheduledByName[rule.Name]
			if !isChanged || rule.Keep {
				continue
			}
			end := activation.FindRuleEnd(rule.Version)
			if activation.From < end && alignUp(end, rule.IntervalSeconds) > time {
				scheduledByName[rule.Name] = append(scheduled, &scheduledRule{rule, index, end})
			}
		}
	}
	return scheduledByName, nil
}

func isRecording(rule *rules.Rule) bool { return rule != nil && !rule.Keep && !rule.IsSuspended() }

// endVersions updates the ends of one rule's scheduled versions, and returns the time from which queries show its
// change. replaced and replacement may be nil.
func (handover *handover) endVersions(scheduled []*scheduledRule, replaced, replacement *rules.Rule) (int64, error) {
	// A running version has started a window before from. Its newest set holds its end, and all others end by from.
	var running []*scheduledRule
	previousEnds := map[rules.Version]int64{}
	for _, rule := range scheduled {
		_, isRunning := previousEnds[rule.Version]
		firstWindow := alignUp(handover.activations[rule.setIndex].From, rule.IntervalSeconds)
		if !rule.IsSuspended() && (isRunning || firstWindow < min(rule.end, handover.from)) {
			previousEnds[rule.Version] = max(previousEnds[rule.Version], rule.end)
			hasVersion := func(other *scheduledRule) bool { return other.Version == rule.Version }
			running = append(slices.DeleteFunc(running, hasVersion), rule)
		}
	}
	shown, err := handover.findShownVersion(running)
	if err != nil {
		return 0, err
	}
	boundary, overlapEnd := handover.findChangeTime(shown, replacement), handover.from+handover.overlapSeconds
	for _, rule := range scheduled {
		rule.end = min(rule.end, handover.from)
	}
	handover.recordSuspendedOverlap(scheduled, replaced, replacement)
	for _, rule := range running {
		previousEnd := previousEnds[rule.Version]
		switch {
		case replacement != nil && replacement.IsSuspended():
			continue
		// The new sets continue the version. If it hides newer ones, it must also outlast them in this set.
		case replacement != nil && replacement.Version == rule.Version && (rule != shown || len(running) == 1):
			continue
		case !isRecording(replaced): // Nothing extends a rule that has been deleted or suspended.
			rule.end = max(rule.end, min(previousEnd, max(overlapEnd, boundary)))
			continue
		case replacement != nil && replacement.Version == replaced.Version: // Such as a change of the budget.
			rule.end = max(rule.end, previousEnd)
		case rule == shown || rule.Version == replaced.Version:
			rule.end = overlapEnd
		default:
			rule.end = max(rule.end, min(previousEnd, overlapEnd))
		}
		switch {
		case shown == nil || !isRecording(replacement) || rule.IntervalSeconds == replacement.IntervalSeconds:
		case rule == shown: // If it ended before the shared boundary, some spans would be in neither version.
			rule.end = max(rule.end, boundary)
		case rule.setIndex > shown.setIndex: // Queries must go from shown directly to replacement.
			rule.end = min(rule.end, findSharedBoundary(handover.from, shown.Rule, rule.Rule))
		}
	}
	return boundary, nil
}

// recordSuspendedOverlap gives a suspended version the end of its overlap with replacement, which is nil for a deletion.
// That starts no window, but planSets continues the end if the rule resumes before the change.
func (handover *handover) recordSuspendedOverlap(scheduled []*scheduledRule, replaced, replacement *rules.Rule) {
	if replaced == nil || !cmp.Or(replacement, replaced).IsSuspended() ||
		replacement != nil && replacement.Version == replaced.Version {
		return
	}
	for _, rule := range slices.Backward(scheduled) {
		if rule.IsSuspended() && rule.Version == replaced.Version && rule.end == handover.from {
			rule.end += handover.overlapSeconds
			return
		}
	}
}

// findShownVersion returns the one of running that the Timeline has just before from, or nil.
func (handover *handover) findShownVersion(running []*scheduledRule) (shown *scheduledRule, err error) {
	if len(running) == 0 {
		return shown, nil
	}
	shown = running[len(running)-1]
	hasOtherInterval := func(rule *scheduledRule) bool { return rule.IntervalSeconds != shown.IntervalSeconds }
	if !slices.ContainsFunc(running, hasOtherInterval) {
		return shown, nil
	}
	if handover.timeline == nil {
		if handover.timeline, err = RefreshTimeline(nil, handover.environment.Meta, state.Schedule{}); err != nil {
			return nil, err
		}
	}
	start := handover.activations[0].From
	periods, err := handover.timeline.ListPeriods(context.Background(), shown.Name, start, handover.from)
	for _, period := range periods {
		index := slices.IndexFunc(running, func(rule *scheduledRule) bool { return rule.Version == period.Rule.Version })
		if period.Start < handover.from && index >= 0 {
			shown = running[index]
		}
	}
	return shown, err
}

// findChangeTime returns the first time from the handover on at which both rules, unless nil, have a window boundary.
func (handover *handover) findChangeTime(shown *scheduledRule, replacement *rules.Rule) int64 {
	switch {
	case shown != nil && isRecording(replacement):
		return findSharedBoundary(handover.from, shown.Rule, replacement)
	case shown != nil:
		return alignUp(handover.from, shown.IntervalSeconds)
	case isRecording(replacement):
		return alignUp(handover.from, replacement.IntervalSeconds)
	default:
		return handover.from
	}
}

// setRuleEnds changes the ends of the named rules of an ended set. The most frequent end becomes the default,
// because every poll carries the schedule. The set as a whole lasts at least until its successor starts, at minUntil.
func setRuleEnds(activation *state.Activation, ruleList []*rules.Rule, endsByName map[string]int64, minUntil int64) {
	versionsByEnd := map[int64][]rules.Version{minUntil: nil}
	for _, rule := range ruleList {
		end, isChanged := endsByName[rule.Name]
		if !isChanged {
			end = activation.FindRuleEnd(rule.Version)
		}
		if end = max(end, minUntil); !rule.Keep {
			versionsByEnd[end] = append(versionsByEnd[end], rule.Version)
		}
	}
	ends := slices.Sorted(maps.Keys(versionsByEnd))
	defaultEnd := slices.MaxFunc(ends, func(left, right int64) int {
		return len(versionsByEnd[left]) - len(versionsByEnd[right])
	})
	activation.Until, activation.DefaultEnd, activation.RuleEnds = slices.Max(ends), 0, nil
	if defaultEnd != activation.Until {
		activation.DefaultEnd = defaultEnd
	}
	for _, end := range ends {
		if versions := versionsByEnd[end]; end != defaultEnd && len(versions) > 0 {
			slices.Sort(versions)
			activation.RuleEnds = append(activation.RuleEnds, state.RuleEnd{End: end, Versions: versions})
		}
	}
}

// checkListedEnds fails if the activations list too many ends, and more than the previous ones.
func checkListedEnds(activations, previous []state.Activation) error {
	if endCount := countListedEnds(activations); endCount > max(maxListedEndCount, countListedEnds(previous)) {
		return api.NewBadRequestError(fmt.Errorf("overlaps and changes of intervals would give %d rules their own end, "+
			"above the limit of %d: change fewer rules at a time", endCount, maxListedEndCount))
	}
	return nil
}

func countListedEnds(activations []state.Activation) (endCount int) {
	for _, activation := range activations {
		for _, listed := range activation.RuleEnds {
			endCount += len(listed.Versions)
		}
	}
	return endCount
}

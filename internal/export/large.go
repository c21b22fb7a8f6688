package export

import (
	"cmp"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/state"
)

// largeKinds maps each main export of remote write to the export that sends its deferred rules.
var largeKinds = map[state.Kind]state.Kind{
	state.KindWrite: state.KindWriteLarge, state.KindWritePartial: state.KindWritePartialLarge,
}

// largeRuleLagName is the gauge of how far the deferred rules are behind windowEndNames. It is sent while positive.
const largeRuleLagName = "spanfold_large_rule_lag_seconds"

// largeSource is a lane: it sends one rule that a partition of the main export has deferred, so that no other rule
// waits for it.
//
// Before a main partition sends an item of a window, it commits the names of the rules that it omits: those that are
// large in it, those across spans, and those with an earlier deferred window that any partition has not sent. Within a window, it also
// defers the rest of a rule that has many refused groups. Both sources compute the same items, so each sample and stale
// marker is sent by one of them.
//
// The order of windowSource then holds for each rule name, and thus across versions and partitions. A main partition
// starts or defers a window only after all have committed the previous one, so it sees every earlier deferral. It sends
// a rule only if none of that rule is unsent. A lane sends a window only if no earlier one of its rule is unsent.
// So a rule that has become small returns to the main export once its lanes have caught up.
type largeSource struct {
	*windowSource
	ruleName string
}

// anyRule stands for all rule names.
const anyRule = ""

// findUnsentEnd returns the end of the first unsent window of a partition's deferred rule, or math.MaxInt64.
func findUnsentEnd(snapshot *state.Snapshot, mainKind state.Kind, partition int, rule state.DeferredRule) int64 {
	position := &snapshot.Cursors.Exports[largeKinds[mainKind]][partition].Export
	sequence := max(position.Sequence, position.Lanes[rule.Name].Sequence)
	if sequence > rule.LastEnd {
		return math.MaxInt64
	}
	return max(sequence, rule.FirstEnd)
}

// findDeferredRange returns the first and last end of a partition's unsent deferred windows of ruleName.
// It omits those that are not yet ready for a rule across spans. If it has none, firstEnd is math.MaxInt64.
func findDeferredRange(
	snapshot *state.Snapshot, mainKind state.Kind, partition int, ruleName string,
) (firstEnd, lastEnd int64) {
	firstEnd = math.MaxInt64
	for _, rule := range snapshot.Cursors.Exports[mainKind][partition].Export.DeferredRules {
		if ruleName != anyRule && rule.Name != ruleName {
			continue
		}
		if rule.LastJoinEnd != 0 && rule.LastJoinEnd > findJoinBoundary(snapshot, mainKind) {
			rule.LastEnd = findJoinBoundary(snapshot, mainKind)
		}
		firstEnd = min(firstEnd, findUnsentEnd(snapshot, mainKind, partition, rule))
		lastEnd = max(lastEnd, rule.LastEnd)
	}
	return firstEnd, lastEnd
}

// findJoinBoundary returns the end of the newest window whose samples of the rules across spans may be sent.
func findJoinBoundary(snapshot *state.Snapshot, mainKind state.Kind) int64 {
	if mainKind == state.KindWritePartial {
		return snapshot.FindJoinSettledBoundary()
	}
	return snapshot.FindJoinSealedBoundary()
}

// findOldestDeferredEnd returns the end of the oldest unsent deferred window of any partition, or math.MaxInt64.
func findOldestDeferredEnd(snapshot *state.Snapshot, mainKind state.Kind, ruleName string) int64 {
	oldestEnd := int64(math.MaxInt64)
	for partition := range snapshot.Cursors.Exports[mainKind] {
		firstEnd, _ := findDeferredRange(snapshot, mainKind, partition, ruleName)
		oldestEnd = min(oldestEnd, firstEnd)
	}
	return oldestEnd
}

// listDeferredRules returns the rules that the main partition has deferred at windowEnd.
func (source *windowSource) listDeferredRules(snapshot *state.Snapshot, windowEnd int64) map[string]state.DeferredRule {
	rulesByName := map[string]state.DeferredRule{}
	for _, rule := range snapshot.Cursors.Exports[source.mainKind][source.index].Export.DeferredRules {
		if rule.FirstEnd < windowEnd {
			rule.AfterItemID = 0
		}
		if rule.FirstEnd <= windowEnd && windowEnd <= rule.LastEnd {
			rulesByName[rule.Name] = rule
		}
	}
	return rulesByName
}

// listLargeNames returns the rules whose samples or stale markers come from a large window of the partition.
func (source *windowSource) listLargeNames(snapshot *state.Snapshot, loaded *windowRules) (names []string) {
	results := snapshot.ListObjects(state.CollectionResults.SelectPartition(source.index))
	results = slices.DeleteFunc(slices.Clone(results), func(stored *state.Object) bool {
		return stored.RuleVersion == 0
	})
	for _, rule := range loaded.versions {
		isLarge := func(windowEnd int64) bool {
			hasRows := func(stored *state.Object) bool {
				return stored.RuleVersion == rule.Version && stored.MinTime <= windowEnd && windowEnd <= stored.MaxTime
			}
			return rule.isVisible(windowEnd) && (slices.ContainsFunc(results, hasRows) ||
				snapshot.FindLargeWindow(source.index, rule.Version, windowEnd) != nil)
		}
		if isLarge(loaded.windowEnd) || isLarge(rule.findPreviousEnd(loaded.windowEnd)) {
			names = append(names, rule.Name)
		}
	}
	return names
}

// planDeferredRules returns the DeferredRules that the main partition must commit before it sends a window, or nil.
func (source *windowSource) planDeferredRules(snapshot *state.Snapshot, loaded *windowRules) []state.DeferredRule {
	position, windowEnd := source.getCursor(snapshot).Export, loaded.windowEnd
	if position.LastItemID != 0 || len(source.listDeferredRules(snapshot, windowEnd)) > 0 {
		return nil // An earlier attempt has divided the window.
	}
	names, unsent := source.listLargeNames(snapshot, loaded), map[string]state.DeferredRule{}
	isJoin := map[string]bool{}
	for _, rule := range loaded.versions {
		if rule.IsJoin() && (rule.isVisible(windowEnd) || rule.findPreviousEnd(windowEnd) != 0) {
			names, isJoin[rule.Name] = append(names, rule.Name), true
		}
	}
	cursors := snapshot.Cursors.Exports[source.mainKind]
	for partition := range cursors {
		for _, rule := range cursors[partition].Export.DeferredRules {
			if findUnsentEnd(snapshot, source.mainKind, partition, rule) >= windowEnd {
				continue
			}
			names = append(names, rule.Name)
			if partition == source.index {
				unsent[rule.Name] = rule
			}
		}
	}
	slices.Sort(names)
	var planned []state.DeferredRule
	for _, name := range slices.Compact(names) {
		rule := unsent[name]
		rule.Name, rule.FirstEnd, rule.LastEnd = name, cmp.Or(rule.FirstEnd, windowEnd), windowEnd
		if isJoin[name] {
			rule.LastJoinEnd = windowEnd
		}
		planned = append(planned, rule)
	}
	return planned
}

// findStart precedes every deferred window.
func (largeSource) findStart(*state.Snapshot) (state.ExportPosition, bool) {
	return state.ExportPosition{}, true
}

func (source largeSource) isDue(snapshot *state.Snapshot) bool {
	firstEnd, lastEnd := findDeferredRange(snapshot, source.mainKind, source.index, source.ruleName)
	return firstEnd <= lastEnd && firstEnd == findOldestDeferredEnd(snapshot, source.mainKind, source.ruleName) &&
		!source.hasEarlierUnsentWindow(snapshot, firstEnd)
}

// hasEarlierUnsentWindow reports whether any partition has yet to send a window of the rule before windowEnd, even one
// that is not ready. A partition that has deferred a later window of a rule across spans waits longer than the others.
func (source largeSource) hasEarlierUnsentWindow(snapshot *state.Snapshot, windowEnd int64) bool {
	for partition, cursor := range snapshot.Cursors.Exports[source.mainKind] {
		for _, rule := range cursor.Export.DeferredRules {
			if rule.Name == source.ruleName && findUnsentEnd(snapshot, source.mainKind, partition, rule) < windowEnd {
				return true
			}
		}
	}
	return false
}

// findLastSkippedEnd also gives up the partial samples that are MaxLead behind a main export. The sealed samples
// have the same data.
func (source largeSource) findLastSkippedEnd(snapshot *state.Snapshot) int64 {
	expiredEnd := source.findLastExpiredEnd(snapshot)
	if source.mainKind != state.KindWritePartial {
		return expiredEnd
	}
	newestEnd := max(findSlowestWindowEnd(snapshot, state.KindWrite), findSlowestWindowEnd(snapshot, source.mainKind))
	newestEnd = min(newestEnd, snapshot.FindSettledBoundary())
	return max(expiredEnd, snapshot.Settings.AlignToWindow(max(newestEnd-state.ToSeconds(MaxLead)-1, 0)))
}

func (source largeSource) findUnit(snapshot *state.Snapshot) (*unit, error) {
	windowEnd, lastEnd := findDeferredRange(snapshot, source.mainKind, source.index, source.ruleName)
	if windowEnd > lastEnd {
		return nil, nil
	}
	if !source.isDue(snapshot) {
		return nil, errAwaitsPartitions
	}
	next := newWindowUnit(snapshot, windowEnd, lastEnd, source.findLastSkippedEnd(snapshot))
	switch {
	case next.skippedWindowCount > 0:
	case source.getCursor(snapshot).Export.Sequence < windowEnd:
		next.nextSequence = windowEnd // The cursor first passes the windows without deferred rules.
	default:
		next.afterItemID = source.listDeferredRules(snapshot, windowEnd)[source.ruleName].AfterItemID
		// A lane that is too slow would otherwise stay at the receiver's limit, and send only a part of every window.
		next.truncationSequence = next.nextSequence +
			min(snapshot.Settings.AlignToWindow(state.ToSeconds(MaxLead/2)), lastEnd-windowEnd)
		next.visitItems = func(visit itemVisitor) error {
			withObjects, loaded, err := source.loadWindow(snapshot, windowEnd)
			if err != nil {
				return err
			}
			isOmitted := func(rule ruleVersion) bool { return rule.Name != source.ruleName }
			return source.visitRules(withObjects, loaded, isOmitted, visit)
		}
	}
	return next, nil
}

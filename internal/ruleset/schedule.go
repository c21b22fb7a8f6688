package ruleset

import (
	"cmp"
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

// These bound the rule sets of one apply, which are planned between two ticks and written in one transaction.
const maxCreatedSets, maxCreatedRuleCount = 16, 200_000

// interimSet is the part of a createdSet that the attempts of an update share, so that one fits between two ticks.
type interimSet struct {
	ruleList []*rules.Rule
	encoded  []byte // The whole set, or nil until it is needed.
}

// createdSet is a new rule set that takes effect at from.
type createdSet struct {
	*interimSet
	from int64
	// extendedEnds holds, by name, the end of each rule that a pending change extends into the next set.
	extendedEnds map[string]int64
}

// planSets returns the rule sets that make the update's changes take effect at from, in order of activation.
// The last one has the combined rules. They include the pending changes of earlier applies, which must not
// take effect early, so an interim set precedes it for each scheduled set that is active after from.
// If an interim set is invalid or they are too many, the changes take effect with the next set.
func (update *setUpdate) planSets(scheduled []state.Activation, from int64) ([]createdSet, error) {
	planned := []createdSet{{&interimSet{update.combined, update.encoded}, from, map[string]int64{}}}
	if len(scheduled) > 0 {
		planned[0].from = max(from, scheduled[len(scheduled)-1].From)
	}
	for index := len(scheduled) - 2; index >= 0 && planned[0].from > from; index-- {
		activation := scheduled[index]
		if activation.From == activation.Until {
			continue
		}
		interim, err := update.findInterimSet(activation.Number)
		if err != nil {
			return nil, err
		}
		if interim == nil {
			break
		}
		if len(rules.Compare(interim.ruleList, planned[0].ruleList)) > 0 {
			if len(planned) == maxCreatedSets || (len(planned)+1)*len(update.combined) > maxCreatedRuleCount && !update.isUrgent() {
				break
			}
			planned = slices.Insert(planned, 0, createdSet{interim, from, map[string]int64{}})
		}
		planned[0].from = max(from, activation.From)
		for _, rule := range update.storedSets[activation.Number] {
			if end := activation.FindRuleEnd(rule.Version); end > scheduled[index+1].From {
				planned[0].extendRule(rule.Name, end)
			}
		}
	}
	update.adjustExtensions(planned)
	return planned, nil
}

// isUrgent reports whether the attempt is exempt from maxCreatedRuleCount. A suspension or a change of teams protects
// the cluster, so it waits for a pending change only once its attempts have proved too slow.
func (update *setUpdate) isUrgent() bool {
	return update.isInPlace() && update.attemptCount < maxApplyAttempts/4
}

// findInterimSet returns the scheduled set number with the update's changes, or nil if that is invalid.
func (update *setUpdate) findInterimSet(number int64) (*interimSet, error) {
	if _, isKnown := update.interimSets[number]; !isKnown {
		original, err := update.readUpgradedSet(number)
		if err != nil {
			return nil, err
		}
		update.interimSets[number] = nil
		if ruleList, isValid := update.applyToEarlierSet(original); isValid {
			update.interimSets[number] = &interimSet{ruleList: ruleList}
		}
	}
	return update.interimSets[number], nil
}

func (set *createdSet) extendRule(name string, end int64) {
	set.extendedEnds[name] = max(set.extendedEnds[name], end)
}

// applyToEarlierSet is rules.ApplyChanges, except that an update in place copies no definition, which may be pending.
func (update *setUpdate) applyToEarlierSet(original []*rules.Rule) (ruleList []*rules.Rule, isValid bool) {
	if update.isInPlace() {
		return update.applyInPlace(original), true
	}
	return rules.ApplyChanges(original, update.changes)
}

// adjustExtensions drops the extensions for the pending changes that the update replaces. A resumed rule instead
// gets the one that a pending change of its interval needs.
func (update *setUpdate) adjustExtensions(planned []createdSet) {
	for index, next := range planned[1:] {
		set := &planned[index]
		rulesByName, nextByName := rules.IndexByName(set.ruleList), rules.IndexByName(next.ruleList)
		for _, change := range update.changes {
			before, after := rulesByName[change.Name()], nextByName[change.Name()]
			if !update.isInPlace() {
				delete(set.extendedEnds, change.Name())
			} else if isRecording(before) && isRecording(after) && before.IntervalSeconds != after.IntervalSeconds {
				set.extendRule(change.Name(), findSharedBoundary(next.from, before, after))
			}
		}
	}
}

// extendSchedule returns the snapshot's activations followed by those of the new rule sets, and the writes that store these sets.
// There is no write if the update changes nothing.
func (update *setUpdate) extendSchedule(snapshot *state.Snapshot) (activations []state.Activation, writes []meta.Write, err error) {
	coordinator, request, windowSeconds := &snapshot.Coordinator, update.request, snapshot.Settings.WindowSeconds()
	activations, from := slices.Clone(snapshot.Schedule.Activations), coordinator.FixedBefore
	// With the stored time, a change could take effect in the past, and cancel a set whose activation time has passed.
	now, err := update.environment.ReadCurrentTime(coordinator)
	if err != nil {
		return nil, nil, err
	}
	if len(activations) > 0 {
		from = max(from, alignUp(now+*request.ActivateAfterSeconds, windowSeconds))
	}
	if err := update.includeRunningRules(activations, from); err != nil {
		return nil, nil, err
	}
	if update.isUnchanged() {
		return activations, nil, nil
	}
	planned, err := update.planDelayedSets(activations, from, windowSeconds)
	if err != nil {
		return nil, nil, err
	}
	if err := update.endReplacedSets(activations, planned[0], alignUp(request.OverlapSeconds, windowSeconds)); err != nil {
		return nil, nil, err
	}
	writes = update.listSetWrites(planned)
	for index, set := range planned {
		added := state.Activation{
			Number: update.baseNumber + 1 + int64(index), AppliedAt: now, RolloutSeconds: request.RolloutSeconds,
			From: set.from, RuleCount: len(set.ruleList), AppliedBy: request.AppliedBy,
			TeamsHash: update.teams.GetHash(), IsInterim: index < len(planned)-1, LowestSampleRatio: rules.FindLowestSampleRatio(set.ruleList),
		}
		for _, rule := range set.ruleList {
			if rule.IsSample() && !rule.IsSuspended() {
				added.LowestPositiveRatio = state.SelectLowerPositive(added.LowestPositiveRatio, *rule.SampleRatio)
			}
		}
		added.HasLimitedRules = slices.ContainsFunc(set.ruleList, (*rules.Rule).IsLimited)
		describeJoins(&added, set.ruleList)
		if index > 0 {
			added.ChangesFrom = planned[0].from
		}
		if added.IsInterim {
			added.Until = planned[index+1].from
			setRuleEnds(&added, set.ruleList, set.extendedEnds, added.Until)
		}
		for _, rule := range set.ruleList {
			if !rule.Keep && !slices.Contains(added.Intervals, rule.IntervalSeconds) {
				added.Intervals = append(added.Intervals, rule.IntervalSeconds)
			}
		}
		activations = append(activations, added)
	}
	return activations, writes, nil
}

// listSetWrites returns the writes of planned, and sets parts.
func (update *setUpdate) listSetWrites(planned []createdSet) (writes []meta.Write) {
	previous, remainingBytes := update.base, maxInlineBytes
	update.parts = nil
	for index, set := range planned {
		stored, entries := update.deltaOfBase, update.listEntries(set.ruleList)
		if len(planned) > 1 {
			stored = selectDelta(previous, entries, len(update.encoded), remainingBytes)
		}
		if stored == nil {
			if set.encoded == nil {
				set.encoded = rules.EncodeSet(entries)
			}
			stored = set.encoded
		}
		write, parts := listSetWrites(update.baseNumber+1+int64(index), stored, remainingBytes)
		writes, update.parts = append(writes, write), append(update.parts, parts...)
		previous, remainingBytes = precedingSet{entries, stored}, remainingBytes-len(write.Value)
	}
	return writes
}

func (update *setUpdate) isUnchanged() bool {
	return update.baseNumber > 0 && len(update.changes) == 0 && update.baseNumber != update.upgradedNumber &&
		!update.isAbandoning() && !update.changesTeams()
}

// endReplacedSets ends the set that precedes first, and cancels those that would have taken effect after it.
// The interim sets continue their extended rules.
func (update *setUpdate) endReplacedSets(activations []state.Activation, first createdSet, overlapSeconds int64) error {
	var replacedNumber int64
	for index := range slices.Backward(activations) {
		replaced := &activations[index]
		replaced.Until, replaced.DefaultEnd, replaced.RuleEnds = first.from, 0, nil
		if replaced.From <= first.from {
			replacedNumber = replaced.Number
			break
		}
		replaced.ChangesFrom, replaced.From = cmp.Or(replaced.ChangesFrom, replaced.From), first.from
	}
	replacedRules, err := update.readStoredSet(replacedNumber)
	if err != nil {
		return err
	}
	changed := handover{setUpdate: update, activations: activations, from: first.from, overlapSeconds: overlapSeconds}
	update.delayed, err = changed.endChangedRules(replacedRules, first.ruleList)
	return err
}

// isObsolete reports whether every rule window of the set has sealed.
func isObsolete(activation state.Activation, sealedBefore int64) bool {
	return activation.Until != 0 && activation.Until+slices.Max(append([]int64{0}, activation.Intervals...)) <= sealedBefore
}

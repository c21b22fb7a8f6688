package ruleset

import (
	"cmp"
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

// maxCreatedSets bounds the rule sets of one apply, which are written in one transaction.
const maxCreatedSets = 16

// createdSet is a new rule set that is active in [from, until).
type createdSet struct {
	ruleList    []*rules.Rule
	encoded     []byte
	from, until int64
}

// planSets returns the rule sets that make the update's changes take effect at from, in order of activation.
// The last one has the combined rules. They include the pending changes of earlier applies, which must not
// take effect early, so an interim set precedes it for each scheduled set that is active after from.
// If an interim set is invalid or does not fit the transaction, the changes take effect with the next set.
func (update *setUpdate) planSets(scheduled []state.Activation, from int64) ([]createdSet, error) {
	planned := []createdSet{{ruleList: update.combined, encoded: update.encoded, from: from}}
	if len(scheduled) > 0 {
		planned[0].from = max(from, scheduled[len(scheduled)-1].From)
	}
	totalBytes := len(update.encoded)
	for index := len(scheduled) - 2; index >= 0 && planned[0].from > from; index-- {
		activation, next := scheduled[index], &planned[0]
		if activation.From == activation.Until {
			continue
		}
		original, err := update.readUpgradedSet(activation.Number)
		if err != nil {
			return nil, err
		}
		ruleList, isValid := rules.ApplyChanges(original, update.changes)
		if !isValid {
			break
		}
		if len(rules.Compare(ruleList, next.ruleList)) == 0 {
			if next.from = max(from, activation.From); next.until != 0 {
				next.until = max(next.until, activation.Until)
			}
			continue
		}
		encoded := rules.EncodeSet(ruleList)
		if totalBytes += len(encoded); totalBytes > maxEncodedSetBytes || len(planned) == maxCreatedSets {
			break
		}
		planned = slices.Insert(planned, 0, createdSet{ruleList: ruleList, encoded: encoded, from: max(from, activation.From), until: activation.Until})
	}
	return planned, nil
}

// extendSchedule returns the snapshot's activations followed by those of the new rule sets, and the writes that store these sets.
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
	planned, err := update.planSets(activations, from)
	if err != nil {
		return nil, nil, err
	}
	if err := update.endReplacedSets(activations, planned[0], alignUp(request.OverlapSeconds, windowSeconds)); err != nil {
		return nil, nil, err
	}
	for index, set := range planned {
		added := state.Activation{
			Number: update.baseNumber + 1 + int64(index), AppliedAt: now, RolloutSeconds: request.RolloutSeconds,
			From: set.from, Until: set.until, RuleCount: len(set.ruleList), AppliedBy: request.AppliedBy, IsInterim: index < len(planned)-1,
		}
		if index > 0 {
			added.ChangesFrom = planned[0].from
		}
		for _, rule := range set.ruleList {
			if !rule.Keep && !slices.Contains(added.Intervals, rule.IntervalSeconds) {
				added.Intervals = append(added.Intervals, rule.IntervalSeconds)
			}
		}
		activations, writes = append(activations, added), append(writes, meta.Write{Key: formatSetKey(added.Number), Value: set.encoded})
	}
	return activations, writes, nil
}

// endReplacedSets ends the set that precedes first, and cancels those that would have taken effect after it.
func (update *setUpdate) endReplacedSets(activations []state.Activation, first createdSet, overlapSeconds int64) error {
	for index := range slices.Backward(activations) {
		replaced := &activations[index]
		if replaced.From > first.from {
			replaced.ChangesFrom, replaced.From, replaced.Until = cmp.Or(replaced.ChangesFrom, replaced.From), first.from, first.from
			continue
		}
		changes := update.changes
		if replaced.Number != update.baseNumber {
			ruleList, err := ReadUnparsedSet(update.environment.Meta, replaced.Number)
			if err != nil {
				return err
			}
			changes = rules.Compare(ruleList, first.ruleList)
		}
		replaced.Until = max(first.from+overlapSeconds, findHandoverTime(changes, first.from))
		break
	}
	return nil
}

// findHandoverTime returns the time by which each rule whose interval changes has had a window boundary,
// at or after from, that both intervals share. If its old version ended earlier, some spans would be in neither.
func findHandoverTime(changes []rules.Change, from int64) (latest int64) {
	for _, change := range changes {
		if change.Before != nil && change.After != nil && !change.Before.Keep && !change.After.Keep && change.Before.IntervalSeconds != change.After.IntervalSeconds {
			latest = max(latest, findSharedBoundary(from, change.Before, change.After))
		}
	}
	return latest
}

// listDelayedChanges returns api.ApplyResponse.Delayed for changes that are scheduled at from.
func listDelayedChanges(changes []rules.Change, from int64) map[string]int64 {
	delayed := map[string]int64{}
	for _, change := range changes {
		versions := slices.DeleteFunc([]*rules.Rule{change.Before, change.After},
			func(rule *rules.Rule) bool { return rule == nil || rule.Keep })
		if len(versions) == 0 {
			continue
		}
		if boundary := findSharedBoundary(from, versions[0], versions[len(versions)-1]); boundary > from {
			delayed[change.Name()] = boundary
		}
	}
	return delayed
}

// isObsolete reports whether every rule window of the set has sealed.
func isObsolete(activation state.Activation, sealedBefore int64) bool {
	return activation.Until != 0 && activation.Until+slices.Max(append([]int64{0}, activation.Intervals...)) <= sealedBefore
}

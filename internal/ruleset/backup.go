package ruleset

import (
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

// SavedSet is a rule set in a backup.
type SavedSet struct {
	state.Activation
	// Encoded is the result of rules.EncodeSet.
	Encoded []byte `json:"rules"`
}

// SaveSets returns the rule sets up to the newest of schedule, oldest first. Later commits do not affect
// the result, because rule sets, and activations that have left the schedule, are immutable.
func SaveSets(store meta.Store, schedule state.Schedule) ([]SavedSet, error) {
	if len(schedule.Activations) == 0 {
		return nil, nil
	}
	history, err := ReadHistory(store)
	if err != nil {
		return nil, err
	}
	history = slices.DeleteFunc(history, func(activation state.Activation) bool { return activation.Number >= schedule.Activations[0].Number })
	var sets []SavedSet
	for _, activation := range append(history, schedule.Activations...) {
		_, err := readSetWith(store, activation.Number, func(encoded []byte) ([]*rules.Rule, error) {
			sets = append(sets, SavedSet{Activation: activation, Encoded: encoded})
			return nil, nil
		})
		if err != nil {
			return nil, err
		}
	}
	return sets, nil
}

// ListDefinitionWrites returns the writes that store sets and their rule versions. They have no effect
// until a schedule refers to them.
func ListDefinitionWrites(sets []SavedSet) ([]meta.Write, error) {
	var writes []meta.Write
	versions := map[rules.Version]*rules.Rule{}
	for _, set := range sets {
		ruleList, err := rules.DecodeUnparsedSet(set.Encoded)
		if err != nil {
			return nil, fmt.Errorf("decode rule set %d: %w", set.Number, err)
		}
		for _, rule := range ruleList {
			if !rule.Keep && versions[rule.Version] == nil {
				versions[rule.Version] = rule
			}
		}
		writes = append(writes, meta.Write{Key: formatSetKey(set.Number), Value: set.Encoded})
	}
	for _, version := range slices.Sorted(maps.Keys(versions)) {
		rule := versions[version]
		writes = append(writes, meta.Write{Key: formatVersionPrefix(rule.Name) + version.String(), Value: rules.EncodeSet([]*rules.Rule{rule})})
	}
	return writes, nil
}

// ListScheduleWrites returns the writes that make a copy of newest the first active rule set of a cluster.
// A rule window that starts before the cluster's first window would lack spans, so it is not evaluated.
func ListScheduleWrites(newest SavedSet, coordinator *state.Coordinator, appliedBy string) []meta.Write {
	activation := state.Activation{
		Number: newest.Number + 1, AppliedAt: coordinator.ClusterTime, From: max(coordinator.FirstWindow, coordinator.FixedBefore),
		Intervals: newest.Intervals, RuleCount: newest.RuleCount, AppliedBy: appliedBy,
	}
	return []meta.Write{
		{Key: formatSetKey(activation.Number), Value: newest.Encoded},
		{Key: state.ScheduleRecord.Key(), Value: state.Encode(state.Schedule{Activations: []state.Activation{activation}})},
	}
}

// ListHistoryWrites returns the writes that record sets as ended by the window boundary sealedBefore.
func ListHistoryWrites(sets []SavedSet, sealedBefore int64) []meta.Write {
	var writes []meta.Write
	for _, set := range sets {
		if set.Until == 0 || set.Until > sealedBefore {
			set.From, set.Until = min(set.From, sealedBefore), sealedBefore
		}
		writes = append(writes, meta.Write{Key: fmt.Sprintf("%s%012d", state.RuleHistoryPrefix, set.Number), Value: state.Encode(set.Activation)})
	}
	return writes
}

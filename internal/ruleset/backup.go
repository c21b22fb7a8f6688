package ruleset

import (
	"cmp"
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
	// Encoded is the result of rules.EncodeSet, or of rules.EncodeDelta with the preceding SavedSet.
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
		encoded, err := readEncodedSet(store, activation.Number)
		if err != nil {
			return nil, err
		}
		// The newest set is saved whole, because a restore copies it. So is one whose chain the history lacks, which
		// happens while a restore writes that.
		earlierCount, isNewest := rules.ParseDeltaChain(encoded).SetCount, activation.Number == schedule.FindNewestNumber()
		start := int64(len(sets)) - earlierCount
		if earlierCount > 0 && (isNewest || start < 0 || sets[start].Number != activation.Number-earlierCount) {
			ruleList, err := NewSetReader(store).readEntries(activation.Number)
			if err != nil {
				return nil, err
			}
			encoded = rules.EncodeSet(ruleList)
		}
		sets = append(sets, SavedSet{Activation: activation, Encoded: encoded})
	}
	return sets, nil
}

// ListDefinitionWrites returns the writes that store sets and their rule versions. They have no effect
// until a schedule refers to them.
func ListDefinitionWrites(sets []SavedSet) ([]meta.Write, error) {
	var writes []meta.Write
	versions := map[rules.Version]*rules.Rule{}
	var ruleList []*rules.Rule
	for _, set := range sets {
		var err error
		if ruleList, err = rules.DecodeNextSet(ruleList, set.Encoded); err != nil {
			return nil, fmt.Errorf("decode rule set %d: %w", set.Number, err)
		}
		for _, rule := range ruleList {
			if !rule.Keep && versions[rule.Version] == nil {
				versions[rule.Version] = rule
			}
		}
		write, parts := listSetWrites(set.Number, set.Encoded, maxInlineBytes)
		writes = append(append(writes, parts...), write)
	}
	if len(sets) > 0 { // ListScheduleWrites adds a copy of the newest set.
		_, parts := listSetWrites(sets[len(sets)-1].Number+1, sets[len(sets)-1].Encoded, maxInlineBytes)
		writes = append(writes, parts...)
	}
	for _, version := range slices.Sorted(maps.Keys(versions)) {
		rule := versions[version]
		writes = append(writes, meta.Write{Key: formatVersionKey(rule), Value: rules.EncodeSet([]*rules.Rule{rule})})
	}
	return writes, nil
}

// ListScheduleWrites returns the writes that continue the schedule of sets, whose windows before sealedBefore have
// sealed. Every activation keeps its times, so open windows count the new spans, and pending changes stay pending.
// A copy of the newest set records the restore in the history.
func ListScheduleWrites(
	sets []SavedSet, sealedBefore int64, coordinator *state.Coordinator, appliedBy string,
) []meta.Write {
	var activations []state.Activation
	for _, set := range sets {
		if len(activations) > 0 || !isObsolete(set.Activation, sealedBefore) {
			activations = append(activations, set.Activation)
		}
	}
	if len(activations) == 0 {
		return nil
	}
	newest := sets[len(sets)-1]
	copied := state.Activation{
		Number: newest.Number + 1, AppliedAt: coordinator.ClusterTime, AppliedBy: appliedBy,
		From:      max(newest.From, coordinator.FirstWindow, coordinator.FixedBefore),
		Intervals: newest.Intervals, RuleCount: newest.RuleCount, JoinWindows: newest.JoinWindows, JoinInterval: newest.JoinInterval,
		LowestSampleRatio: newest.LowestSampleRatio, LowestPositiveRatio: newest.LowestPositiveRatio,
		TeamsHash: newest.TeamsHash, HasLimitedRules: newest.HasLimitedRules,
	}
	activations[len(activations)-1].Until = copied.From
	copiedSet, _ := listSetWrites(copied.Number, newest.Encoded, maxInlineBytes)
	return []meta.Write{
		copiedSet,
		{Key: state.ScheduleRecord.Key(), Value: state.Encode(state.Schedule{}.BuildSuccessor(append(activations, copied), 0))},
	}
}

// ListHistoryWrites returns the writes that record those of sets that the store's history and schedule lack, as
// ended by the window boundary sealedBefore.
func ListHistoryWrites(store meta.Store, sets []SavedSet, sealedBefore int64) (writes []meta.Write, err error) {
	history, err := ReadHistory(store)
	if err != nil {
		return nil, err
	}
	isRecorded := map[int64]bool{}
	for _, activation := range history {
		isRecorded[activation.Number] = true
	}
	for _, set := range sets {
		if !isRecorded[set.Number] {
			set.Until = cmp.Or(set.Until, sealedBefore)
			writes = append(writes, meta.Write{Key: formatHistoryKey(set.Number), Value: state.Encode(limitTimes(set.Activation, sealedBefore))})
		}
	}
	return writes, nil
}

// DiscardTimes makes all changes of sets take effect by the window boundary end, if any was applied since.
// Wrong clocks have then determined their times.
func DiscardTimes(sets []SavedSet, end int64) {
	if slices.ContainsFunc(sets, func(set SavedSet) bool { return set.AppliedAt >= end }) {
		for index := range sets {
			sets[index].Activation = limitTimes(sets[index].Activation, end)
		}
	}
}

// limitTimes returns activation without the windows that start from end on, unless it is the newest.
func limitTimes(activation state.Activation, end int64) state.Activation {
	limited := activation
	limited.From, limited.Until = min(limited.From, end), min(limited.Until, end)
	limited.DefaultEnd, limited.RuleEnds, limited.Abandoned = min(limited.DefaultEnd, end), nil, nil
	for _, listed := range activation.RuleEnds {
		limited.RuleEnds = append(limited.RuleEnds, state.RuleEnd{End: min(listed.End, end), Versions: listed.Versions})
	}
	for _, abandoned := range activation.Abandoned {
		if abandoned.Start < end {
			limited.Abandoned = append(limited.Abandoned, abandoned)
		}
	}
	return limited
}

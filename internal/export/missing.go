package export

import (
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// missingCollectorsName is the gauge of the collectors without which the partial samples of a window have settled.
//
// Each attempt of each partition reads a window from its own snapshot, and the collectors can return between two of
// them. So the gauge's value comes from the cursors: a partition sends an incomplete window only from a snapshot in
// which some cursor records its count. That record stays until its partition starts the next window, and so until
// partition 0 has sent the gauge. A complete window stays complete. If partition 0 finds the window complete, its
// snapshot is therefore newer than each one from which incomplete samples were sent, and has their record.
const missingCollectorsName = "spanfold_missing_collectors" + partialSuffix

// findIncompleteRecord returns the union of the partitions' records of windowEnd. Without any, its count is 0.
// All partitions withhold the recorded windows even if they are whole by now, because a part would give a low sum.
func findIncompleteRecord(snapshot *state.Snapshot, windowEnd int64) (union state.IncompleteWindow) {
	cursors := snapshot.Cursors.Exports[state.KindWritePartial]
	for index := range cursors {
		if record := cursors[index].Export.Incomplete; record.End == windowEnd {
			union.MissingCollectorCount = max(union.MissingCollectorCount, record.MissingCollectorCount)
			union.WithheldIntervals = append(union.WithheldIntervals, record.WithheldIntervals...)
		}
	}
	return union
}

// planIncompleteRecord returns the record that the partition must commit before it sends its next window, or nil.
func (source *windowSource) planIncompleteRecord(snapshot *state.Snapshot, loaded *windowRules) *state.IncompleteWindow {
	windowEnd := loaded.windowEnd
	hasStarted := source.getCursor(snapshot).Export.LastItemID != 0 // An earlier attempt has found the window complete or recorded.
	if source.kind != state.KindWritePartial || hasStarted || findIncompleteRecord(snapshot, windowEnd).MissingCollectorCount > 0 {
		return nil
	}
	missing := snapshot.ListMissingCollectors(windowEnd-snapshot.Settings.WindowSeconds(), windowEnd)
	record := &state.IncompleteWindow{End: windowEnd, MissingCollectorCount: max(len(missing), 1)}
	for _, rule := range loaded.versions {
		interval := rule.IntervalSeconds
		if rule.isVisible(windowEnd) && !slices.Contains(record.WithheldIntervals, interval) && snapshot.IsWithheld(windowEnd-interval, windowEnd) {
			record.WithheldIntervals = append(record.WithheldIntervals, interval)
		}
	}
	if len(missing) == 0 && len(record.WithheldIntervals) == 0 {
		return nil
	}
	return record
}

// commitIncompleteRecord returns meta.ErrConflict if record withholds windows and the coordinator has changed since
// snapshot. The streams may have returned by then, and a partition that saw no record may have sent its part.
func (partition *Partition) commitIncompleteRecord(snapshot *state.Snapshot, record state.IncompleteWindow) error {
	cursor := *partition.getCursor(snapshot)
	cursor.Export.Incomplete = record
	guard := state.Guard{Record: partition.kind.FormatName(partition.index), Revision: cursor.Revision}
	conditions := []meta.Condition{guard.Condition()}
	if len(record.WithheldIntervals) > 0 {
		conditions = append(conditions, state.Guard{Record: state.CoordinatorRecord, Revision: snapshot.Coordinator.Revision}.Condition())
	}
	_, err := partition.environment.Meta.Commit(conditions, []meta.Write{{Key: guard.Record.Key(), Value: state.Encode(cursor)}})
	return err
}

// isRuleWithheld reports whether a window of rule gets only stale markers. A lane can follow long after the record is
// replaced, so it also asks the snapshot.
func (source *windowSource) isRuleWithheld(snapshot *state.Snapshot, rule ruleVersion, windowEnd int64) bool {
	if source.mainKind != state.KindWritePartial {
		return false
	}
	return slices.Contains(findIncompleteRecord(snapshot, windowEnd).WithheldIntervals, rule.IntervalSeconds) ||
		(source.kind != source.mainKind && snapshot.IsWithheld(windowEnd-rule.IntervalSeconds, windowEnd))
}

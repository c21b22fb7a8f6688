package export

import "github.com/spanfold/spanfold/internal/state"

// missingCollectorsName is the gauge of the collectors without which the partial samples of a window have settled.
//
// Each attempt of each partition reads a window from its own snapshot, and the collectors can return between two of
// them. So the gauge's value comes from the cursors: a partition sends an incomplete window only from a snapshot in
// which some cursor records its count. That record stays until its partition starts the next window, and so until
// partition 0 has sent the gauge. A complete window stays complete. If partition 0 finds the window complete, its
// snapshot is therefore newer than each one from which incomplete samples were sent, and has their record.
const missingCollectorsName = "spanfold_missing_collectors" + partialSuffix

// findRecordedMissingCount returns the value of the gauge missingCollectorsName at windowEnd.
func findRecordedMissingCount(snapshot *state.Snapshot, windowEnd int64) (count int) {
	cursors := snapshot.Cursors.Exports[state.KindWritePartial]
	for index := range cursors {
		if record := cursors[index].Export.Incomplete; record.End == windowEnd {
			count = max(count, record.MissingCollectorCount)
		}
	}
	return count
}

// findUnrecordedMissingCount returns the count that the partition must commit before it sends its next window, or 0.
func (source *windowSource) findUnrecordedMissingCount(snapshot *state.Snapshot) int {
	position := source.getCursor(snapshot).Export
	windowEnd := position.Sequence
	hasStarted := position.LastItemID != 0 // An earlier attempt has found the window complete or recorded.
	if source.kind != state.KindWritePartial || hasStarted || findRecordedMissingCount(snapshot, windowEnd) > 0 {
		return 0
	}
	return len(snapshot.ListMissingCollectors(windowEnd-snapshot.Settings.WindowSeconds(), windowEnd))
}

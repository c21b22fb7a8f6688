package discard

import (
	"slices"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// truncateLog returns the partition's own log objects to delete, and the inherited ones that it removes from cursor.
// A log object continues the stream positions of its predecessor. Removing the newest first always leaves a prefix.
func (pass *pass) truncateLog(latest *state.Snapshot, partition int, cursor *state.DecideCursor) (own, inherited []*state.Object) {
	isStillLost := func(log *state.Object) bool { return pass.isObjectLost(log) && log.Revision <= pass.snapshot.Revision }
	firstRevision := latest.FindFirstDiscardedLog(partition, isStillLost)
	for _, log := range slices.Backward(latest.ListLogs(partition, cursor)) {
		switch {
		case state.ParseGuardRevision(log.Name) < firstRevision:
		case state.ParseObjectPartition(log.Name) != partition:
			inherited = append(inherited, log)
		case len(own) == task.MaxDeletedObjects || latest.IsLogInherited(log.Name):
			return own, nil
		default:
			own = append(own, log)
		}
	}
	var remaining []state.LogRange
	for _, logs := range cursor.InheritedLogs {
		if logs.LastRevision = min(logs.LastRevision, firstRevision-1); logs.FirstRevision <= logs.LastRevision {
			remaining = append(remaining, logs)
		}
	}
	cursor.InheritedLogs = remaining
	return own, inherited
}

// listLostAncestorObjects returns the lost objects with trace states or identities that a partition shares with an ancestor.
func (pass *pass) listLostAncestorObjects(partition int) (lost []*state.Object) {
	layout := pass.snapshot.Settings.GetLayout()
	lineage := layout.ListLineage(partition)
	for _, ancestor := range lineage[:len(lineage)-1] {
		for _, collection := range []state.Collection{state.CollectionFuture, state.CollectionArchive, state.CollectionFolded, state.CollectionCounts} {
			lost = append(lost, pass.selectLost(pass.snapshot.ListObjects(collection.SelectPartition(ancestor)))...)
		}
	}
	return layout.SelectObjects(lost, layout.GetHashRange(partition))
}

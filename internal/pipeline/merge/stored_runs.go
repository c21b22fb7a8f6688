package merge

import "github.com/spanfold/spanfold/internal/state"

// StoredRun is the residuals that one commit has merged for one window end.
type StoredRun struct {
	Object  *state.Object
	Section state.Section
}

// ListUnsealedRuns returns, by window end and in commit order, the runs of the windows that the partition has not sealed.
func ListUnsealedRuns(snapshot *state.Snapshot, partition int) map[int64][]StoredRun {
	runs := map[int64][]StoredRun{}
	for _, stored := range snapshot.ListObjects(state.CollectionRuns.SelectPartition(partition)) {
		for _, section := range stored.Sections {
			if section.Time > snapshot.Cursors.Merge[partition].SealedBefore {
				runs[section.Time] = append(runs[section.Time], StoredRun{Object: stored, Section: section})
			}
		}
	}
	return runs
}

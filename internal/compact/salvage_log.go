package compact

import (
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

// scanDiscardedLogs returns the archive rows of decide's intact log objects that follow a lost one. Package discard
// deletes those objects after the salvage. Each is converted by itself, so a trace whose newest state is from a cut
// that store has not reached keeps its earlier state.
func (run *salvage) scanDiscardedLogs() (inputs []sortedtable.Iterator, err error) {
	if !run.snapshot.MayLackWritesAfter(run.snapshot.Cursors.Decide[run.index].Revision) {
		return nil, nil // Decide has loaded its whole log.
	}
	layout := run.snapshot.GetDecidedLayout(run.index)
	snapshot, err := run.environment.NewReader().ReadAll(state.CollectionLog.SelectRanges(layout.ListLineage(run.index), state.Collection.Range)...)
	if err != nil {
		return nil, err
	}
	inventory := object.FetchInventory(run.environment, snapshot, string(state.CollectionLog)+".")
	if inventory.Failure != nil {
		return nil, inventory.Failure
	}
	firstRevision := snapshot.FindFirstDiscardedLog(run.index, inventory.IsLost)
	readLog := func(log *state.Object) ([]byte, error) {
		return run.objects.Read(inventory.LocateObject(log), 0, log.Size)
	}
	for _, log := range snapshot.ListLogs(run.index, &snapshot.Cursors.Decide[run.index]) {
		if state.ParseGuardRevision(log.Name) < firstRevision || inventory.IsLost(log) {
			continue
		}
		converted, err := decide.ConvertLogs([]*state.Object{log}, layout.GetHashRange(run.index), readLog, run.snapshot.Settings.GetChange().Initial.SampleRatio, decide.CountSelection{})
		if err != nil {
			return nil, wrapOrphanError(log, err)
		}
		if len(converted.Archive) == 0 {
			continue
		}
		table, err := sortedtable.OpenBytes(converted.Archive)
		if err != nil {
			return nil, err
		}
		inputs = append(inputs, table.Scan(nil, nil))
	}
	return inputs, nil
}

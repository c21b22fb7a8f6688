package compact

import (
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
)

// scanDiscardedLogs returns the archive rows of decide's intact log objects that follow a lost one. Package discard
// deletes those objects after the salvage. Each is converted by itself, so a trace whose newest state is from a cut
// that store has not reached keeps its earlier state.
func (run *salvage) scanDiscardedLogs() (inputs []sortedtable.Iterator, err error) {
	if !run.snapshot.MayLackWritesAfter(run.snapshot.Cursors.Decide[run.index].Revision) {
		return nil, nil // Decide has loaded its whole log.
	}
	logs := &salvage{Partition: run.Partition, collection: state.CollectionLog.SelectPartition(run.index)}
	if _, err := logs.readCatalog(); err != nil || len(logs.lost) == 0 {
		return nil, err
	}
	readLog := func(log *state.Object) ([]byte, error) { return run.objects.Read(log, 0, log.Size) }
	// The intact objects before the first lost one are a prefix of intact, and stay in the log.
	for _, log := range logs.intact[slices.Index(logs.snapshot.Objects, logs.lost[0]):] {
		converted, err := decide.ConvertLogs([]*state.Object{log}, readLog, run.snapshot.Settings.GetChange().Initial.SampleRatio, decide.CountSelection{})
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

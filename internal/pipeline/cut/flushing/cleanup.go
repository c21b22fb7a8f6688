package flushing

import (
	"slices"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// DeleteConsumedOutputs removes the outputs that every partition of store and merge has consumed.
// Cursors only advance and names are never reused, so it needs no comparison.
func DeleteConsumedOutputs(store meta.Store, snapshot *state.Snapshot) error {
	var writes []meta.Write
	for _, output := range snapshot.Outputs {
		if snapshot.AwaitsOutput(state.KindStore, output) || snapshot.AwaitsOutput(state.KindMerge, output) {
			continue
		}
		for _, name := range output.ListObjects() {
			writes = append(writes, meta.Write{Key: state.ObjectPrefix + name})
		}
		writes = append(writes, meta.Write{Key: output.Name.Key()})
	}
	for batch := range slices.Chunk(writes, meta.MaxTransactionWrites) {
		if _, err := store.Commit(nil, batch); err != nil {
			return err
		}
		failpoint.Reach(failpoint.OutputsDeleted)
	}
	return nil
}

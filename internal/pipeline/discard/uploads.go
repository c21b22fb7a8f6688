package discard

import (
	"errors"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// maxUploadAttempts bounds the commits of one batch, which conflict with those of its partition's tasks.
const maxUploadAttempts = 20

// DeleteUploads removes lost uploaded objects, which are sorted by name, from the catalog.
// It first marks the windows that have results in them as partial.
func DeleteUploads(environment *state.Environment, lost []*state.Object) error {
	reader := environment.NewReader()
	runStep := func(objects []*state.Object, step func(*pass) error) error {
		current := &pass{store: environment.Meta, reader: reader, isLost: map[string]bool{}}
		for _, entry := range objects {
			current.isLost[entry.Name] = true
		}
		for attemptCount := 1; ; attemptCount++ {
			snapshot, err := reader.ReadAll()
			if err != nil {
				return err
			}
			current.snapshot = new(*snapshot)
			current.snapshot.Objects, current.snapshot.Streams = objects, nil // No loss of a stream has been accepted.
			if err := step(current); !errors.Is(err, meta.ErrConflict) || attemptCount == maxUploadAttempts {
				return err
			}
		}
	}
	var partitionCount int
	err := runStep(lost, func(current *pass) error {
		partitionCount = current.snapshot.Settings.PartitionCount
		return current.markWindows()
	})
	if err != nil {
		return err
	}
	catalog := &state.Snapshot{Objects: lost}
	for partition := range partitionCount {
		for _, collection := range []state.Collection{state.CollectionBlocks, state.CollectionResults} {
			for _, batch := range state.GroupDeletions(catalog.ListObjects(collection.SelectPartition(partition)), task.MaxDeletedObjects) {
				if err := runStep(batch, func(current *pass) error { return current.discardPartitionObjects(partition) }); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

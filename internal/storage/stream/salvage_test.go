package stream

import (
	"errors"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// deletingMetaStore deletes key after each Read.
type deletingMetaStore struct {
	meta.Store
	key string
}

func (store deletingMetaStore) Read(ranges ...meta.Range) ([]meta.Entry, meta.Revision, error) {
	entries, revision, err := store.Store.Read(ranges...)
	_, commitErr := store.Commit(nil, []meta.Write{{Key: store.key}})
	return entries, revision, errors.Join(err, commitErr)
}

func TestSalvageSkipsEmptyStreamDeletedBetweenItsSnapshots(t *testing.T) {
	runNode(t, func(node *testNode) {
		write := buildStreamWrite(&state.Stream{ID: state.BuildStreamID(state.Process{}, 100, nil)})
		node.connectMetaStore(write)
		node.environment.Meta = deletingMetaStore{Store: node.environment.Meta, key: write.Key}
		salvage := Salvage{Environment: node.environment, Commit: func(func(*task.Attempt) error) error {
			return errors.New("unexpected commit")
		}}
		if err := salvage.RestoreStreams(); err != nil || len(salvage.remaindersByID) != 1 {
			t.Errorf("RestoreStreams examined %d streams and returned %v, expected 1 and nil", len(salvage.remaindersByID), err)
		}
	})
}

package discard

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// conflictingStore fails the first commit that starts with a deletion.
type conflictingStore struct {
	simulation.MetaStore
	hasConflicted bool
}

func (store *conflictingStore) Commit(conditions []meta.Condition, writes []meta.Write) (meta.Revision, error) {
	if writes[0].Value == nil && !store.hasConflicted {
		store.hasConflicted = true
		return 0, meta.ErrConflict
	}
	return store.MetaStore.Commit(conditions, writes)
}

func TestDeleteUploadsRetriesConflictAndMarksNoWindow(t *testing.T) {
	const storageTime = 600
	store := &conflictingStore{}
	environment := &state.Environment{
		Meta: store, Scheduler: platform.NewSystemScheduler(), Settings: state.Settings{PartitionCount: 1, Window: time.Minute},
	}
	name := state.FormatObjectName(state.CollectionBlocks.SelectPartition(0), state.Guard{Record: "store-0"}, 0)
	block := &state.Object{Name: name, Key: state.ObjectPrefix + name, Contents: state.Contents{MaxTime: storageTime}}
	var err error
	if block.Revision, err = store.Commit(nil, []meta.Write{{Key: block.Key, Value: state.Encode(block)}}); err != nil {
		t.Fatal(err)
	}
	if err := DeleteUploads(environment, []*state.Object{block}); err != nil {
		t.Fatal(err)
	}
	actual, err := environment.NewReader().ReadAll(state.CollectionBlocks.Range())
	if err != nil || !store.hasConflicted || len(actual.Objects) != 0 || actual.HasLoss(0, storageTime+1) {
		t.Errorf("the snapshot is %+v with error %v, expected no object and no lost window after a conflict", actual, err)
	}
}

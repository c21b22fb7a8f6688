package state_test

import (
	"fmt"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// rangeLimitedStore refuses a Read that exceeds etcd's --max-txn-ops.
type rangeLimitedStore struct{ meta.Store }

func (store rangeLimitedStore) Read(ranges ...meta.Range) ([]meta.Entry, meta.Revision, error) {
	if len(ranges) > meta.MaxTransactionConditions {
		return nil, 0, fmt.Errorf("the call has %d ranges, expected at most %d", len(ranges), meta.MaxTransactionConditions)
	}
	return store.Store.Read(ranges...)
}

func TestReaderReadsTheBlocksOfAllRelatives(t *testing.T) {
	store, relatives := &simulation.MetaStore{}, state.Layout{1, 16, 256}.ListRelatives(0)
	key := state.KindStore.FormatName(0).Key()
	expected, err := store.Commit(nil, []meta.Write{{Key: key, Value: state.Encode(state.StoreCursor{})}})
	if err != nil {
		t.Fatal(err)
	}
	ranges := append(state.CollectionBlocks.SelectPartitionTimes(relatives, 0, state.MaxCatalogTime), meta.Range{Start: key})
	snapshot, err := state.NewReader(rangeLimitedStore{store}, state.Settings{PartitionCount: 1}).Read(ranges...)
	if err != nil {
		t.Fatal(err)
	}
	if actual := snapshot.Cursors.Store[0].Revision; actual != expected {
		t.Errorf("the record of the last range has revision %d, expected %d", actual, expected)
	}
}

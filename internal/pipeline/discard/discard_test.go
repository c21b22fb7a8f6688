package discard

import (
	"log/slog"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// busyStore calls afterCatalogRead after each read of the whole catalog.
type busyStore struct {
	simulation.MetaStore
	afterCatalogRead func()
}

func (store *busyStore) Read(ranges ...meta.Range) ([]meta.Entry, meta.Revision, error) {
	if ranges[len(ranges)-1] == meta.SelectPrefix(state.ObjectPrefix) {
		defer store.afterCatalogRead()
	}
	return store.MetaStore.Read(ranges...)
}

func TestLostObjectIsDiscardedWhileDecideCommits(t *testing.T) {
	const laterTime = 6000
	for collection, expectedLogCount := range map[state.Collection]int{state.CollectionBlocks: 1, state.CollectionLog: 0} {
		store := &busyStore{}
		commitRecord := func(key string, record any) {
			if _, err := store.Commit(nil, []meta.Write{{Key: key, Value: state.Encode(record)}}); err != nil {
				t.Fatal(err)
			}
		}
		addObject := func(collection state.Collection, revision meta.Revision) {
			guard := state.Guard{Record: state.KindDecide.FormatName(0), Revision: revision}
			name := state.FormatObjectName(collection.SelectPartition(0), guard, 0)
			commitRecord(state.ObjectPrefix+name, state.Object{Holders: []string{"removed"}})
		}
		addObject(collection, 1)
		commitRecord(state.DiscardRecord.Key(), state.Versioned{})
		store.afterCatalogRead = func() {
			addObject(state.CollectionLog, 2)
			commitRecord(state.KindDecide.FormatName(0).Key(), state.DecideCursor{})
			commitRecord(state.CoordinatorRecord.Key(), state.Coordinator{ClusterTime: laterTime})
		}
		settings := state.Settings{PartitionCount: 1, Window: time.Minute}
		environment := &state.Environment{
			Meta: store, Scheduler: platform.NewSystemScheduler(), Settings: settings, Logger: slog.New(slog.DiscardHandler),
		}
		if err := Advance(environment, &state.Snapshot{DiscardRevision: 1}); err != nil {
			t.Fatal(err)
		}
		actual, err := environment.NewReader().ReadAll(state.CollectionBlocks.Range(), state.CollectionLog.Range())
		if err != nil {
			t.Fatal(err)
		}
		if len(actual.Objects) != expectedLogCount {
			t.Errorf("%s: %d objects remain, expected %d", collection, len(actual.Objects), expectedLogCount)
		}
		if expected := expectedLogCount == 0; actual.HasLoss(laterTime, laterTime+1) != expected {
			t.Errorf("%s: HasLoss is %t for the newest spans, expected %t", collection, !expected, expected)
		}
	}
}

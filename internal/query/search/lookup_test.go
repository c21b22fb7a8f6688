package search

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

type countingStore struct {
	simulation.MetaStore
	entryCount int
}

func (store *countingStore) ReadAt(revision meta.Revision, ranges ...meta.Range) ([]meta.Entry, error) {
	entries, err := store.MetaStore.ReadAt(revision, ranges...)
	store.entryCount += len(entries)
	return entries, err
}

func TestLookupSelectsTheBlocksOfAFullRead(t *testing.T) {
	const blockCount, lookupCount = 2100, 700
	random, store, collection := rand.New(rand.NewPCG(1, 1)), &countingStore{}, state.CollectionBlocks.SelectPartition(0)
	snapshot := &state.Snapshot{Coordinator: state.Coordinator{ClusterTime: 1_800_000_000}}
	var storageTimes []int64 // By cut.
	for cut := range int64(blockCount) {
		now := snapshot.Coordinator.ClusterTime + 300
		if cut%400 == 399 {
			now -= 5 * 3600 // The clock steps back.
		}
		storageTimes, snapshot.Coordinator.ClusterTime = append(storageTimes, now), now
		contents := state.Contents{MinTime: now, MaxTime: now, FirstWindow: now - 60, PeakTime: slices.Max(storageTimes), PrecedingCut: cut, HasOnlyKeptTraces: cut%300 != 0}
		name := state.FormatObjectName(collection, state.Guard{Record: "store-0", Revision: snapshot.Revision}, 0)
		var err error
		snapshot.Revision, err = store.Commit(nil, []meta.Write{{Key: collection.FormatObjectKey(name, &contents), Value: state.Encode(state.Object{Contents: contents})}})
		otlptest.CheckNoError(t, err)
	}
	allBlocks, err := readTraceBlocks(newObjectReader(store), snapshot, collection, nil)
	if err != nil || len(allBlocks) != blockCount {
		t.Fatalf("a lookup without a summary yields %d blocks and error %v, expected %d blocks", len(allBlocks), err, blockCount)
	}
	for firstCut := 0; firstCut < blockCount; firstCut += blockCount / lookupCount {
		cutCount := []int{1, 2, 10, 100}[random.IntN(4)]
		summary := &decide.Summary{FirstSeen: slices.Min(storageTimes[firstCut:min(firstCut+cutCount, blockCount)]), LastCut: int64(firstCut + cutCount)}
		actual, err := readTraceBlocks(newObjectReader(store), snapshot, collection, summary)
		otlptest.CheckNoError(t, err)
		if expected := selectTraceBlocks(allBlocks, summary); !slices.EqualFunc(actual, expected, func(left, right *state.Object) bool { return left.Name == right.Name }) {
			t.Fatalf("summary %+v selects %d blocks, expected %d", summary, len(actual), len(expected))
		}
	}
	if actual, limit := store.entryCount/lookupCount, blockCount/5; actual > limit {
		t.Errorf("a lookup reads %d entries on average, expected at most %d", actual, limit)
	}
}

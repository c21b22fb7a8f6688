package state_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

const startTime = 1_800_000_000

func addObject(t *testing.T, store *simulation.MetaStore, snapshot *state.Snapshot, collection state.Collection, contents state.Contents) state.Object {
	t.Helper()
	added := state.Object{Name: state.FormatObjectName(collection, state.Guard{Record: "store-0", Revision: snapshot.Revision}, 0), Contents: contents}
	added.Key = collection.FormatObjectKey(added.Name, &contents)
	var err error
	if snapshot.Revision, err = store.Commit(nil, []meta.Write{{Key: added.Key, Value: state.Encode(added)}}); err != nil {
		t.Fatal(err)
	}
	return added
}

func TestTimeRangeIncludesEveryOverlappingObjectOfItsRevision(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	// Times fall on and next to the limits of the duration classes.
	generateSeconds := func() int64 {
		return []int64{0, 1800, 4 * 3600, 32 * 3600, 100 * 3600}[random.IntN(5)] + random.Int64N(3)
	}
	for _, collection := range []state.Collection{state.CollectionBlocks, state.CollectionResults, state.CollectionArchive} {
		store, snapshot := &simulation.MetaStore{}, &state.Snapshot{Settings: state.Settings{PartitionCount: 11}}
		objects := make([]state.Object, 1000)
		for index := range objects {
			contents := state.Contents{FirstWindow: startTime + generateSeconds(), HasOnlyKeptTraces: random.IntN(2) == 0}
			contents.MinTime, contents.MaxTime = contents.FirstWindow, contents.FirstWindow+generateSeconds()
			if collection == state.CollectionBlocks && index%3 == 0 {
				contents.MinTime = contents.MaxTime // An outage delayed the storage.
			} else if collection == state.CollectionBlocks && index%3 == 1 {
				contents.MaxTime, contents.PeakTime = contents.MinTime, contents.MaxTime // The clock stepped back.
			}
			objects[index] = addObject(t, store, snapshot, collection.SelectPartition(index%11), contents)
		}
		for _, deleted := range objects {
			if _, err := store.Commit(nil, []meta.Write{{Key: deleted.Key}}); err != nil {
				t.Fatal(err)
			}
		}
		queries := [][2]int64{{math.MinInt64, math.MaxInt64}, {math.MaxInt64, math.MinInt64}}
		for range 100 {
			queries = append(queries, [2]int64{startTime + generateSeconds(), startTime + generateSeconds()})
		}
		for _, query := range queries {
			actual, err := snapshot.ReadObjectsByTime(store, collection, query[0], query[1])
			if err != nil {
				t.Fatal(err)
			}
			for _, expected := range objects {
				if found := actual.FindObject(expected.Name); expected.FirstWindow <= query[1] && query[0] <= expected.FindMaxFirstSeen() && (found == nil || found.Key != expected.Key) {
					t.Fatalf("time range %v yields %+v, expected %+v", query, found, expected)
				}
			}
		}
	}
}

func TestTimeRangeOmitsDistantObjects(t *testing.T) {
	store, snapshot, collection := &simulation.MetaStore{}, &state.Snapshot{}, state.CollectionResults.SelectPartition(0)
	for minute := range int64(1440) {
		addObject(t, store, snapshot, collection, state.Contents{MinTime: startTime + minute*60, MaxTime: startTime + minute*60})
	}
	actual, err := snapshot.ReadObjectsByTime(store, collection, startTime+12*3600, startTime+13*3600-1)
	if err != nil {
		t.Fatal(err)
	}
	if expected := 60 + 30; len(actual.Objects) != expected {
		t.Errorf("one hour yields %d objects, expected %d", len(actual.Objects), expected)
	}
}

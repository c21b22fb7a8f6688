package state_test

import (
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

const followerAddress = "follower"

var watchLink = simulation.Link{From: simulation.MetaAddress, To: followerAddress}

type followerFixture struct {
	*simulation.World
	t            *testing.T
	store        *simulation.MetaStore
	network      *simulation.Network
	process      *simulation.Process
	environment  *state.Environment
	restoreStore func()
	// expected holds a full read of each revision.
	expected map[meta.Revision]*state.Snapshot
}

func runWithFollower(t *testing.T, seed uint64, wrap func(meta.Store) meta.Store, run func(*followerFixture)) {
	t.Helper()
	world := simulation.NewWorld(seed)
	fixture := &followerFixture{
		World: world, t: t, store: &simulation.MetaStore{}, network: simulation.NewNetwork(world),
		process: world.NewProcess(), expected: map[meta.Revision]*state.Snapshot{},
	}
	defer fixture.process.Kill()
	environment := &state.Environment{
		Settings: state.Settings{PartitionCount: 2}, Scheduler: fixture.process,
		Meta: wrap(fixture.store.Connect(fixture.network.Attach(fixture.process, followerAddress))),
	}
	fixture.environment = environment
	fixture.commit()
	environment.Follower = state.StartFollower(environment, platform.NewLoopGroup(fixture.process, slog.New(slog.DiscardHandler)))
	world.Run(fixture.process, func() { run(fixture) })
}

func keepStore(store meta.Store) meta.Store { return store }

func (fixture *followerFixture) commit(writes ...meta.Write) meta.Revision {
	revision, err := fixture.store.Commit(nil, writes)
	if err == nil {
		fixture.expected[revision], err = state.NewReader(fixture.store, fixture.environment.Settings).ReadAll(
			meta.SelectPrefix(state.ObjectPrefix), meta.SelectKey(state.RejectionsKey))
	}
	if err != nil && len(writes) == 0 {
		fixture.t.Error(err)
	}
	return revision
}

// drawWrite sets or deletes one of a few keys of each kind.
func (fixture *followerFixture) drawWrite() meta.Write {
	index, value := fixture.Random.IntN(12), fixture.Random.Int64N(1000)+1
	objectKey := func(collection state.Collection) string {
		contents := state.Contents{MinTime: simulation.StartTime.Unix(), MaxTime: simulation.StartTime.Unix()}
		return collection.FormatObjectKey(state.FormatObjectName(collection, state.Guard{Record: "merge-0"}, uint64(index)), &contents)
	}
	stored := state.Encode(state.Object{Size: value})
	outputName := state.KindOutput.FormatName(index)
	writes := []meta.Write{
		{Key: state.KindStream.FormatName(index).Key(), Value: state.Encode(state.Stream{ID: state.StreamID(index), ReducedPosition: value})},
		{Key: outputName.Key(), Value: state.Encode(state.Output{Name: outputName})},
		{Key: state.KindMerge.FormatName(index % 2).Key(), Value: state.Encode(state.Watermark{Cut: value})},
		{Key: state.KindForward.FormatName(index % 2).Key(), Value: state.Encode(struct{}{})},
		{Key: state.KindDrain.FormatName(index).Key(), Value: state.Encode(struct{}{})},
		{Key: state.CoordinatorRecord.Key(), Value: state.Encode(state.Coordinator{Floor: value})},
		{Key: state.RejectionsKey, Value: state.Encode(state.Rejections{ByWindow: map[int64]uint64{value: 1}})},
		{Key: objectKey(state.CollectionOutputs), Value: stored},
		{Key: objectKey(state.CollectionRuns.SelectPartition(index % 2)), Value: stored},
		{Key: objectKey(state.CollectionResults.SelectPartition(index % 2)), Value: stored},
		{Key: objectKey(state.CollectionBlocks.SelectPartition(0)), Value: stored},
	}
	write := writes[fixture.Random.IntN(len(writes))]
	if fixture.DrawChance(0.3) {
		write.Value = nil
	}
	return write
}

func (fixture *followerFixture) drawFault() {
	switch fixture.Random.IntN(100) {
	case 0:
		fixture.store.DiscardHistory()
	case 1:
		fixture.restoreStore()
		fixture.restoreStore = fixture.store.CaptureLog()
	case 2:
		fixture.network.Cuts[watchLink] = 1
	case 3, 4, 5, 6:
		fixture.network.Cuts[watchLink], fixture.network.AnomalyRate = 0, fixture.Random.Float64()/50
	}
}

func listContents(snapshot *state.Snapshot, outputs, results []*state.Object) []any {
	return []any{
		snapshot.Coordinator, snapshot.Streams, snapshot.Outputs, snapshot.Draining, snapshot.Cursors,
		snapshot.FindRejections(), snapshot.CountRecords(), slices.Concat(outputs), slices.Concat(results),
	}
}

func (fixture *followerFixture) compareWithReads(snapshots []*state.Snapshot) error {
	for _, actual := range snapshots {
		expected := fixture.expected[actual.Revision]
		expectedContents := listContents(expected, expected.ListObjects(state.CollectionOutputs),
			slices.Concat(expected.ListObjects(state.CollectionResults), expected.ListObjects(state.CollectionRuns)))
		actualContents := listContents(actual, actual.WithOutputs().Objects, actual.WithResults().Objects)
		if !reflect.DeepEqual(actualContents, expectedContents) {
			return fmt.Errorf("revision=%d: the snapshot is %s, expected %s",
				actual.Revision, state.Encode(actualContents), state.Encode(expectedContents))
		}
	}
	return nil
}

func TestFollowedSnapshotEqualsReadUnderFaults(t *testing.T) {
	for seed := range uint64(20) {
		runWithFollower(t, seed, keepStore, func(fixture *followerFixture) {
			var snapshots []*state.Snapshot
			var revision meta.Revision
			fixture.restoreStore = fixture.store.CaptureLog()
			for range 3 {
				fixture.process.Go(func() {
					for {
						minRevision := revision
						if snapshot, err := fixture.environment.ReadCurrentSnapshot(); err == nil {
							if snapshots = append(snapshots, snapshot); snapshot.Revision < minRevision {
								t.Errorf("seed=%d: a read returned revision %d after the commit of %d", seed, snapshot.Revision, minRevision)
							}
						}
						platform.Sleep(fixture.process, fixture.DrawDuration(time.Second))
					}
				})
			}
			for range 600 {
				fixture.drawFault()
				revision = fixture.commit(fixture.drawWrite())
				platform.Sleep(fixture.process, fixture.DrawDuration(300*time.Millisecond)*time.Duration(fixture.Random.IntN(2)))
				if snapshot, _ := fixture.environment.Follower.GetLatest(); snapshot != nil && fixture.DrawChance(0.2) {
					snapshots = append(snapshots, snapshot)
				}
			}
			fixture.network.Cuts[watchLink], fixture.network.AnomalyRate = 0, 0
			platform.Sleep(fixture.process, 4*time.Second)
			if latest, _ := fixture.environment.Follower.GetLatest(); latest.Revision != revision || len(snapshots) < 100 {
				t.Errorf("seed=%d: %d snapshots end at revision %d, expected over 100 and %d", seed, len(snapshots), latest.Revision, revision)
			}
			if err := fixture.compareWithReads(snapshots); err != nil { // Later changes must not have modified them.
				t.Errorf("seed=%d: %v", seed, err)
			}
		})
	}
}

func TestFollowerDetectsRestoredStore(t *testing.T) {
	var reported error
	detectRollback := func(store meta.Store) meta.Store {
		return meta.DetectRollback(store, func(err error) { reported = err })
	}
	runWithFollower(t, 1, detectRollback, func(fixture *followerFixture) {
		platform.Sleep(fixture.process, time.Second)
		fixture.store.CaptureLog()()
		platform.Sleep(fixture.process, 2*time.Second)
		if _, err := fixture.environment.ReadCurrentSnapshot(); !errors.Is(err, meta.ErrRolledBack) || reported == nil {
			t.Errorf("the read returned %v and reported %v, expected %v", err, reported, meta.ErrRolledBack)
		}
	})
}

func TestFollowerReportsUndecodableRecordUntilItIsReplaced(t *testing.T) {
	runWithFollower(t, 1, keepStore, func(fixture *followerFixture) {
		for _, value := range []string{"{}", "damaged", "{}"} {
			fixture.commit(meta.Write{Key: state.KindStream.FormatName(1).Key(), Value: []byte(value)})
			if _, err := fixture.environment.ReadCurrentSnapshot(); (err != nil) != (value == "damaged") {
				t.Errorf("value=%q: the read returned %v", value, err)
			}
		}
	})
}

func TestOldResultsAreReadFromTheStore(t *testing.T) {
	checkOldResults(t, false)
	checkOldResults(t, true)
}

func checkOldResults(t *testing.T, arrivesByWatch bool) {
	runWithFollower(t, 1, keepStore, func(fixture *followerFixture) {
		if _, err := fixture.environment.ReadCurrentSnapshot(); err != nil {
			t.Error(err)
		}
		now, collection := simulation.StartTime.Unix(), state.CollectionResults.SelectPartition(1)
		for index, windowEnd := range []int64{now - 2*86400, now - 3600} {
			contents := state.Contents{MinTime: windowEnd, MaxTime: windowEnd}
			key := collection.FormatObjectKey(state.FormatObjectName(collection, state.Guard{}, uint64(index)), &contents)
			fixture.commit(meta.Write{Key: key, Value: state.Encode(state.Object{Contents: contents})})
		}
		if !arrivesByWatch {
			fixture.store.DiscardHistory()
		}
		for firstTime, expectedCount := range map[int64]int{now - 86400: 1, 0: 2} {
			snapshot, err := fixture.environment.ReadCurrentSnapshot()
			var store meta.Store // The recent results need none.
			if firstTime == 0 {
				store = fixture.store
			}
			if err == nil {
				snapshot, err = snapshot.WithResults().ReadObjectsByTime(store, state.CollectionResults, firstTime, now)
			}
			if err != nil || len(snapshot.Objects) != expectedCount {
				t.Errorf("firstTime=%d: the snapshot is %+v with error %v, expected %d objects", firstTime, snapshot, err, expectedCount)
			}
		}
	})
}

package object

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// uncertainStore applies each commit, and reports a timeout while isUncertain.
type uncertainStore struct {
	*simulation.MetaStore
	isUncertain bool
}

func newMetaStore() *uncertainStore { return &uncertainStore{MetaStore: &simulation.MetaStore{}} }

func (store *uncertainStore) Commit(conditions []meta.Condition, writes []meta.Write) (meta.Revision, error) {
	revision, err := store.MetaStore.Commit(conditions, writes)
	if store.isUncertain {
		return 0, os.ErrDeadlineExceeded
	}
	return revision, err
}

// An audit finds that this worker's copy is listed elsewhere. The worker then takes that object over again.
func TestAuditDeletesNoCopyThatWasReceivedAfterItsInventory(t *testing.T) {
	for _, test := range []struct{ takesOver, isUncertain bool }{{false, false}, {true, false}, {true, true}} {
		holder, _ := openFaultyHolder(t, fixedNetwork{response: []byte{1}})
		environment, store := holder.environment, newMetaStore()
		scheduler := &stoppedScheduler{Scheduler: environment.Scheduler, uptime: 1}
		environment.Scheduler, environment.Meta = scheduler, store
		environment.View.Update(&state.View{Workers: []*state.Worker{
			{Node: state.Node{Process: state.Process{ID: "a"}}}, {Node: state.Node{Process: state.Process{ID: "b"}}},
		}})
		stored := &state.Object{Key: state.ObjectPrefix + "name", Name: "name", Size: 1, Holders: []string{"a", "b"}}
		revision, _ := store.Commit(nil, []meta.Write{{Key: stored.Key, Value: state.Encode(stored)}})
		if err := holder.writeCopy(stored.Name, []byte{1}, PriorityCompletion); err != nil {
			t.Fatal(err)
		}
		maintainer := NewMaintainer(NewClient(environment, holder))
		checkCopyAfterDelay := func(expected bool) {
			t.Helper()
			for range 2 {
				err := maintainer.deleteGarbage(&state.Snapshot{Revision: revision}, maintainer.getResults(), []string{stored.Name})
				if scheduler.uptime += deletionDelay; err != nil {
					t.Fatal(err)
				}
			}
			if names, err := holder.listCopies(); err != nil || slices.Contains(names, stored.Name) != expected {
				t.Errorf("%+v: the files are %v with error %v, expected the copy to exist: %t", test, names, err, expected)
			}
		}
		submitAudit := func() {
			scheduler.uptime++
			result := &auditResult{Revision: revision, ListedAt: scheduler.uptime, Garbage: []listedCopy{newListedCopy(stored)}}
			if _, err := maintainer.handleResult(result); err != nil {
				t.Fatal(err)
			}
		}
		submitAudit()
		if store.isUncertain = test.isUncertain; test.takesOver {
			_, err := maintainer.receiver.handleTakeover(takeover{Key: stored.Key, Revision: revision, Entry: state.Encode(stored)})
			if (err != nil) != test.isUncertain {
				t.Fatalf("%+v: the error of the takeover is %v", test, err)
			}
		}
		if test.isUncertain {
			submitAudit() // Its inventory follows the write, and its revision precedes the commit.
			checkCopyAfterDelay(true)
			store.isUncertain = false
			if err := maintainer.receiver.resolveCommits(); err != nil {
				t.Fatal(err)
			}
		}
		checkCopyAfterDelay(test.takesOver)
	}
}

func TestLossOfMetadataWritesDiscardsAuditResults(t *testing.T) {
	const revision = meta.LossRevisionStep + 100
	holder, _ := openFaultyHolder(t, fixedNetwork{})
	for _, test := range []struct {
		revision              meta.Revision
		isSalvaging, expected bool
	}{{revision + 1, false, true}, {revision - 1, false, false}, {revision + meta.LossRevisionStep, false, false}, {revision + 1, true, false}} {
		maintainer := NewMaintainer(NewClient(holder.environment, holder))
		if _, err := maintainer.handleResult(&auditResult{Revision: revision}); err != nil {
			t.Fatal(err)
		}
		cursor := state.CompactCursor{IsSalvaging: test.isSalvaging}
		cursor.Revision = test.revision
		results := maintainer.getResults()
		maintainer.discardOutdatedResults(results, &state.Snapshot{Revision: test.revision, Cursors: state.Cursors{Compact: []state.CompactCursor{cursor}}})
		if (results[0] != nil) != test.expected || maintainer.getResults()[0] != results[0] {
			t.Errorf("%+v: the result is %v, expected it to remain: %t", test, results[0], test.expected)
		}
	}
}

func TestEachWorkerHasFewPartnersAndAnEqualShare(t *testing.T) {
	const workerCount, objectCount = 24, 400
	for _, zoneCount := range []int{1, 3} {
		view := &state.View{}
		for index := range workerCount {
			id := fmt.Sprintf("%02d", index)
			view.Workers = append(view.Workers, &state.Worker{Node: state.Node{Process: state.Process{ID: id}, Host: id, Zone: fmt.Sprint(index % zoneCount)}})
		}
		holder, _ := openFaultyHolder(t, fixedNetwork{})
		holder.environment.View.Update(view)
		client, copyCounts := NewClient(holder.environment, nil), map[string]int{}
		for _, first := range view.Workers {
			partnerIDs := map[string]bool{}
			for index := range objectCount {
				candidates := slices.DeleteFunc(slices.Clone(view.Workers), func(worker *state.Worker) bool { return worker == first })
				second := client.placeCopies(fmt.Sprint(first.ID, index), &candidates, []*newCopy{{worker: first}})[0].worker
				partnerIDs[second.ID] = true
				copyCounts[second.ID]++
			}
			if len(partnerIDs) != partnerCount {
				t.Errorf("zoneCount=%d: the partners of %s are %v, expected %d", zoneCount, first.ID, partnerIDs, partnerCount)
			}
		}
		for _, worker := range view.Workers {
			if actual := copyCounts[worker.ID]; actual < objectCount*3/4 || actual > objectCount*5/4 {
				t.Errorf("zoneCount=%d: %s has %d second copies, expected about %d", zoneCount, worker.ID, actual, objectCount)
			}
		}
	}
}

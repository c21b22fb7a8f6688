package member_test

import (
	"errors"
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
)

func TestWatchReturnsEveryChangeInOrder(t *testing.T) {
	t.Parallel()
	cluster, keys := startTestCluster(t), meta.SelectPrefix("watched/")
	_, startRevision, err := cluster.store.Read(keys)
	requireNoError(t, err)
	var expected, actual []meta.Entry
	for index := range 20 {
		write := meta.Write{Key: fmt.Sprint("watched/", index/3), Value: fmt.Append(nil, index)}
		if index%3 == 2 {
			write.Value = nil
		}
		revision, err := cluster.store.Commit(nil, []meta.Write{write})
		requireNoError(t, err)
		expected = append(expected, meta.Entry{Key: write.Key, Value: write.Value, Revision: revision})
	}
	watch, err := cluster.store.Watch(keys, startRevision)
	requireNoError(t, err)
	receiveUntil := func(endRevision meta.Revision) {
		for revision := meta.Revision(0); revision < endRevision; {
			var entries []meta.Entry
			entries, revision, err = watch.Receive()
			requireNoError(t, err)
			actual = append(actual, entries...)
		}
	}
	receiveUntil(expected[len(expected)-1].Revision)
	cluster.commitEntry(t) // Only a progress notification reports a revision that changes no watched key.
	currentRevision, err := watch.ReadRevision()
	requireNoError(t, err)
	if receiveUntil(currentRevision); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the changes are %v, expected %v", actual, expected)
	}
	cluster.compactHistory(t)
	watch, err = cluster.store.Watch(keys, startRevision)
	requireNoError(t, err)
	if _, _, err = watch.Receive(); !errors.Is(err, meta.ErrCompacted) {
		t.Errorf("a watch from a compacted revision returned %v, expected %v", err, meta.ErrCompacted)
	}
}

// A commit of the database must take no lock for which a progress notification and a transaction both wait.
func TestDatabaseCommitsDuringProgressNotificationsAndTransactions(t *testing.T) {
	t.Parallel()
	const minSuccessCount = 2000
	cluster := startTestCluster(t)
	leader, keys := cluster.waitForLeader(t), meta.SelectPrefix("watched/")
	store := cluster.openMemberStore(t, leader)
	var transactionCount, probeCount atomic.Int64
	isDone := func() bool { return min(transactionCount.Load(), probeCount.Load()) >= minSuccessCount }
	var clients sync.WaitGroup
	for index := range 8 {
		clients.Go(func() {
			for !isDone() {
				if _, err := store.Commit(nil, []meta.Write{{Key: fmt.Sprint("unwatched/", index), Value: []byte("value")}}); err == nil {
					transactionCount.Add(1)
				}
			}
		})
		clients.Go(func() {
			for !isDone() { // A probe may time out on a busy machine, which closes its watch.
				_, revision, _ := store.Read(keys)
				watch, err := store.Watch(keys, revision)
				for err == nil && !isDone() { // Without Receive, every probe requests a notification.
					if _, err = watch.ReadRevision(); err == nil {
						probeCount.Add(1)
					}
				}
			}
		})
	}
	// A deadlocked member cannot stop either, so the test could not end.
	defer time.AfterFunc(5*time.Minute, func() { panic("the member is deadlocked") }).Stop()
	for !isDone() {
		cluster.members[leader].CommitDatabase()
		time.Sleep(time.Millisecond)
	}
	clients.Wait()
}

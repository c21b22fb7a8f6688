package member_test

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync"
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
func TestCheckpointsDuringProgressNotificationsAndCommits(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t)
	leader := cluster.waitForLeader(t)
	store := cluster.openMemberStore(t, leader)
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	for index := range 8 {
		clients.Go(func() {
			for ctx.Err() == nil { // Only the checkpoints are checked.
				_, _ = store.Commit(nil, []meta.Write{{Key: fmt.Sprint("unwatched/", index), Value: []byte("value")}})
			}
		})
		clients.Go(func() {
			_, revision, _ := store.Read(meta.SelectPrefix("watched/"))
			watch, err := store.Watch(meta.SelectPrefix("watched/"), revision)
			for err == nil && ctx.Err() == nil { // Without Receive, every call requests a notification.
				_, err = watch.ReadRevision()
			}
		})
	}
	for index := range 300 {
		saved := make(chan error, 1)
		go func() { saved <- cluster.members[leader].SaveCheckpoint(ctx) }()
		select {
		case err := <-saved:
			requireNoError(t, err)
		case <-time.After(time.Minute):
			panic(fmt.Sprintf("checkpoint %d is deadlocked, so the member cannot stop either", index))
		}
	}
}

package member_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// startGrownCluster starts three members whose --join lists only member 0.
func startGrownCluster(t *testing.T) *testCluster {
	t.Helper()
	cluster := newTestCluster(t)
	cluster.join = cluster.addresses[:1]
	cluster.startMembers(t, 0, 1, 2)
	cluster.checkMembers(t, 0, 1, 2)
	return cluster
}

func TestEmptiedFirstMemberRejoinsGrownCluster(t *testing.T) {
	t.Parallel()
	cluster := startGrownCluster(t)
	cluster.stopMembers(0)
	cluster.waitUntilAbsent(t, 0)
	requireNoError(t, os.RemoveAll(cluster.directories[0]))
	cluster.startMembers(t, 0)
	cluster.checkMembers(t, 0, 1, 2)
}

func TestSecondClusterStopsWhenOriginalReturns(t *testing.T) {
	t.Parallel()
	cluster := startGrownCluster(t)
	cluster.stopMembers(0, 1, 2)
	requireNoError(t, os.RemoveAll(cluster.directories[0]))
	cluster.startMembers(t, 0)
	store, err := etcdstore.Open(cluster.addresses[:1], nil)
	requireNoError(t, err)
	defer store.Close()
	readEntries := func() error {
		_, _, err := store.Read(meta.SelectPrefix("key/"))
		return err
	}
	var violation error
	for deadline := time.Now().Add(progressTimeout); violation == nil && time.Now().Before(deadline); {
		if time.Sleep(50 * time.Millisecond); readEntries() == nil {
			violation = errors.New("the emptied member serves a new cluster while the other members are stopped")
		}
	}
	knownbug.ExpectFailure(t, violation)

	cluster.startMembers(t, 1, 2)
	cluster.waitUntilLogged(t, `not serving" member=0 reason="this node has created a cluster`)
	if readEntries() == nil {
		t.Fatal("the second cluster answered a read, expected an error")
	}
	cluster.stopMembers(0)
	requireNoError(t, os.RemoveAll(cluster.directories[0]))
	cluster.startMembers(t, 0)
	cluster.checkMembers(t, 0, 1, 2)
}

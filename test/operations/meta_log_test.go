//go:build longtests

package operations_test

import (
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

// insertOldSnapshotRecord rewrites a log that starts at entry 1 and has a snapshot after entry 100. The result has
// the record of a snapshot at entry 50, then the entries from 101 on, as if etcd had purged the segment before them.
func insertOldSnapshotRecord(t *testing.T, logDirectory string) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), logDirectory)
	clustertest.RequireNoError(t, err)
	log, err := wal.OpenForRead(zap.NewNop(), logDirectory, &walpb.Snapshot{})
	clustertest.RequireNoError(t, err)
	identity, state, entries, err := log.ReadAll()
	clustertest.RequireNoError(t, err)
	clustertest.RequireNoError(t, os.RemoveAll(logDirectory))

	log, err = wal.Create(zap.NewNop(), logDirectory, identity)
	clustertest.RequireNoError(t, err)
	entries[99].Data = make([]byte, wal.SegmentSizeBytes) // It ends the first segment.
	clustertest.RequireNoError(t, log.Save(&raftpb.HardState{Term: state.Term, Commit: entries[99].Index}, entries[:100]))
	old := &walpb.Snapshot{Term: entries[49].Term, Index: entries[49].Index, ConfState: &raftpb.ConfState{}}
	clustertest.RequireNoError(t, log.SaveSnapshot(old))
	clustertest.RequireNoError(t, log.Save(state, entries[100:]))
	clustertest.RequireNoError(t, log.SaveSnapshot(snapshots[len(snapshots)-1]))
	clustertest.RequireNoError(t, log.Close())
	clustertest.RequireNoError(t, os.Remove(filepath.Join(logDirectory, "0000000000000000-0000000000000000.wal")))
}

func TestLongClusterRecoversFromLogsThatBeginWithOldSnapshot(t *testing.T) {
	t.Parallel()
	cluster := startClusterInDirectory(t, t.TempDir())
	cluster.sendErrorSpans(3)
	store, err := etcdstore.Open([]string{cluster.waitForMetaNodes().Nodes[1].MetaAddress}, nil)
	clustertest.RequireNoError(t, err)
	defer store.Close()
	for range 2100 { // A member saves a snapshot every 2,000 entries.
		metadataWaiter.WaitUntil(t, func() error {
			_, err := store.Commit(nil, []meta.Write{{Key: "test", Value: []byte{}}})
			return err
		})
	}
	cluster.killNodes(metaNodeIDs...)
	paths, err := filepath.Glob(filepath.Join(cluster.directory, "*/meta/etcd-*/member/wal"))
	if err != nil || len(paths) != len(metaNodeIDs) {
		t.Fatalf("found the logs %q with error %v, expected one for each meta node", paths, err)
	}
	for _, path := range paths {
		insertOldSnapshotRecord(t, path)
	}
	cluster.restartNodes(metaNodeIDs...)
	cluster.waitForMetaNodes()
	cluster.checkResults(cluster.traceIDs)
}

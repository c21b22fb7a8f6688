package member_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/meta/member"
)

const progressTimeout = time.Minute

// testCluster is three members in this process, and the entries that they have acknowledged.
type testCluster struct {
	addresses       []string
	directories     [3]string
	members         [3]*member.Member
	stopFunctions   [3]func()
	nodeIDSuffix    string
	quotaBytes      int64
	store           *etcdstore.Store
	expectedEntries []meta.Entry
	// join, unless nil, replaces addresses as the --join of the members that start.
	join []string
	// logFile receives the log lines of all members.
	logFile *os.File
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(progressTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s: %v", progressTimeout, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func newTestCluster(t *testing.T) *testCluster {
	t.Helper()
	basePort, err := localcluster.FindFreeBasePort()
	requireNoError(t, err)
	cluster := &testCluster{}
	cluster.logFile, err = os.Create(filepath.Join(t.TempDir(), "log"))
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, cluster.logFile.Close()) })
	for index := range cluster.directories {
		cluster.addresses = append(cluster.addresses, fmt.Sprint("127.0.0.1:", basePort+index*meta.MemberPortCount))
		cluster.directories[index] = t.TempDir()
	}
	cluster.store, err = etcdstore.Open(cluster.addresses, nil)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, cluster.store.Close()) })
	return cluster
}

func startTestCluster(t *testing.T) *testCluster {
	t.Helper()
	cluster := newTestCluster(t)
	cluster.startMembers(t, 0, 1, 2)
	cluster.checkMembers(t, 0, 1, 2)
	return cluster
}

func (cluster *testCluster) startMembers(t *testing.T, indexes ...int) {
	t.Helper()
	for _, index := range indexes {
		binding, err := clusterid.Open(cluster.directories[index], cluster.addresses[index])
		requireNoError(t, err)
		join := cluster.join
		if join == nil {
			join = cluster.addresses
		}
		started, err := member.Listen(t.Context(), member.Options{
			NodeID: fmt.Sprint("meta-", index, cluster.nodeIDSuffix), Address: cluster.addresses[index], ListenAddress: cluster.addresses[index],
			Members: join, Directory: cluster.directories[index], Cluster: binding,
			Logger: slog.New(slog.NewTextHandler(io.MultiWriter(t.Output(), cluster.logFile), nil)).With("member", index),
		}.WithQuota(cluster.quotaBytes))
		requireNoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		stopped := make(chan error, 1)
		go func() { stopped <- started.Run(ctx) }()
		cluster.members[index] = started
		cluster.stopFunctions[index] = sync.OnceFunc(func() {
			cancel()
			if err := <-stopped; err != nil {
				t.Error(err)
			}
		})
		t.Cleanup(cluster.stopFunctions[index])
	}
}

func (cluster *testCluster) stopMembers(indexes ...int) {
	var group sync.WaitGroup
	for _, index := range indexes {
		group.Go(cluster.stopFunctions[index])
	}
	group.Wait()
}

func (cluster *testCluster) commitEntry(t *testing.T) {
	t.Helper()
	entry := meta.Entry{Key: fmt.Sprintf("key/%03d", len(cluster.expectedEntries))}
	entry.Value = []byte("value of " + entry.Key)
	waitUntil(t, func() (err error) {
		entry.Revision, err = cluster.store.Commit(nil, []meta.Write{{Key: entry.Key, Value: entry.Value}})
		return err
	})
	cluster.expectedEntries = append(cluster.expectedEntries, entry)
}

// checkMembers requires that the members vote, accept a write, and serve every acknowledged entry at its revision.
func (cluster *testCluster) checkMembers(t *testing.T, indexes ...int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
	defer cancel()
	for _, index := range indexes {
		if cluster.members[index].WaitUntilVoter(ctx); ctx.Err() != nil {
			t.Fatalf("member %d does not vote after %s", index, progressTimeout)
		}
	}
	cluster.commitEntry(t)
	for _, index := range indexes {
		store, err := etcdstore.Open(cluster.addresses[index:index+1], nil)
		requireNoError(t, err)
		var actual []meta.Entry
		waitUntil(t, func() (err error) {
			actual, _, err = store.Read(meta.SelectPrefix("key/"))
			return err
		})
		requireNoError(t, store.Close())
		if !reflect.DeepEqual(actual, cluster.expectedEntries) {
			t.Fatalf("member %d has entries %v, expected %v", index, actual, cluster.expectedEntries)
		}
	}
}

func (cluster *testCluster) checkUnavailable(t *testing.T) {
	t.Helper()
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if actual, _, err := cluster.store.Read(meta.SelectPrefix("key/")); err == nil {
			t.Fatalf("read returned %v, expected an error while a member is missing", actual)
		}
	}
}

// findPath returns the only match of pattern in a member's etcd data directory.
func (cluster *testCluster) findPath(t *testing.T, index int, pattern string) string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(cluster.directories[index], "etcd-*", "member", pattern))
	if err != nil || len(paths) != 1 {
		t.Fatalf("pattern %q matches %v with error %v, expected one path", pattern, paths, err)
	}
	return paths[0]
}

func TestMemberRejoinsLiveQuorum(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t)
	for index, isEmptied := range []bool{true, false} {
		cluster.stopMembers(index)
		if isEmptied {
			requireNoError(t, os.RemoveAll(cluster.directories[index]))
		}
		cluster.startMembers(t, index)
		cluster.checkMembers(t, 0, 1, 2)
	}
}

func TestRecoveryAfterTwoMembersRestart(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t)
	cluster.stopMembers(0, 1)
	requireNoError(t, os.RemoveAll(cluster.directories[0]))
	cluster.startMembers(t, 0, 1)
	cluster.checkMembers(t, 0, 1, 2)
}

// Members 0 and 1 are a majority that lacks the last entry. Member 2 has it above its saved commit index.
func TestRecoveryWaitsForOnlyCopyOfEntry(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t)
	cluster.stopMembers(1)
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	requireNoError(t, os.CopyFS(backupDirectory, os.DirFS(cluster.directories[0])))
	databasePath := cluster.findPath(t, 2, "snap/db")
	oldDatabase, err := os.ReadFile(databasePath)
	requireNoError(t, err)
	cluster.commitEntry(t)
	cluster.stopMembers(0, 2)
	requireNoError(t, os.RemoveAll(cluster.directories[0]))
	requireNoError(t, os.Rename(backupDirectory, cluster.directories[0]))

	// A power loss on member 2 discards what etcd does not sync before it acknowledges.
	requireNoError(t, os.WriteFile(databasePath, oldDatabase, 0o600))
	log, err := wal.Open(zap.NewNop(), cluster.findPath(t, 2, "wal"), &walpb.Snapshot{})
	requireNoError(t, err)
	_, state, _, err := log.ReadAll()
	requireNoError(t, err)
	requireNoError(t, log.Save(&raftpb.HardState{Term: new(state.GetTerm()), Vote: new(state.GetVote()), Commit: new(state.GetCommit() - 1)}, nil))
	requireNoError(t, log.Close())

	cluster.startMembers(t, 0, 1)
	cluster.checkUnavailable(t)
	cluster.startMembers(t, 2)
	cluster.checkMembers(t, 0, 1, 2)
}

func TestRecoveryDoesNotWaitForRemovedMember(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t)
	if err := member.Remove(t.Context(), nil, 0, cluster.addresses, "meta-0"); err == nil {
		t.Fatal("removing a running member succeeded, expected an error")
	}
	cluster.stopMembers(0, 1, 2)
	cluster.startMembers(t, 1, 2)
	requireNoError(t, member.Remove(t.Context(), nil, 0, cluster.addresses, "meta-0"))
	cluster.checkMembers(t, 1, 2)
}

// Member 0 is the recovery source when the logs are equal, so its database is the one to damage.
func TestRecoverySkipsDamagedDatabase(t *testing.T) {
	t.Parallel()
	for name, damageContent := range map[string]func([]byte) []byte{
		"overwritten": func(content []byte) []byte { return bytes.Repeat([]byte{0xa5}, len(content)) },
		"empty":       func([]byte) []byte { return nil },
		"truncated":   func(content []byte) []byte { return content[:2*os.Getpagesize()] },
		"pages":       func(content []byte) []byte { clear(content[2*os.Getpagesize():]); return content },
		"value":       func(content []byte) []byte { return bytes.ReplaceAll(content, []byte("value of"), []byte("VALUE OF")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startTestCluster(t)
			cluster.stopMembers(0, 1, 2)
			path := cluster.findPath(t, 0, "snap/db")
			content, err := os.ReadFile(path)
			requireNoError(t, err)
			requireNoError(t, os.WriteFile(path, damageContent(content), 0o600))
			cluster.startMembers(t, 0, 1, 2)
			cluster.checkMembers(t, 0, 1, 2)
		})
	}
}

func TestStoreDiscoversMembersBeyondItsAddresses(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t)
	store, err := etcdstore.Open(cluster.addresses[:1], nil)
	requireNoError(t, err)
	defer store.Close()
	time.Sleep(etcdstore.DiscoveryInterval + 3*time.Second)
	cluster.stopMembers(0)
	waitUntil(t, func() error {
		_, _, err := store.Read(meta.SelectPrefix("key/"))
		return err
	})
}

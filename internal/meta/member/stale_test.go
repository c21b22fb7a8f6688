package member_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/meta/member"
)

const staleMessage = "may lack acknowledged writes"

func (cluster *testCluster) checkLogged(text string) error {
	contents, err := os.ReadFile(cluster.logFile.Name())
	if err == nil && !strings.Contains(string(contents), text) {
		return fmt.Errorf("no member has logged %q", text)
	}
	return err
}

func (cluster *testCluster) waitUntilLogged(t *testing.T, text string) {
	t.Helper()
	waitUntil(t, func() error { return cluster.checkLogged(text) })
}

// waitForRefusal requires that the members serve nothing, and log reason.
func (cluster *testCluster) waitForRefusal(t *testing.T, reason string) {
	t.Helper()
	waitUntil(t, func() error {
		if actual, _, err := cluster.store.Read(meta.SelectPrefix("key/")); err == nil {
			t.Fatalf("the cluster serves %d of %d entries, expected it to wait", len(actual), len(cluster.expectedEntries))
		}
		return cluster.checkLogged(reason)
	})
}

// stopWithStaleMember returns a stopped cluster whose member 0 lacks the last of cluster.expectedEntries.
func stopWithStaleMember(t *testing.T) *testCluster {
	t.Helper()
	cluster := startTestCluster(t)
	cluster.stopMembers(0)
	cluster.checkMembers(t, 1, 2)
	cluster.stopMembers(1, 2)
	return cluster
}

func (cluster *testCluster) findDataDirectory(t *testing.T, index int) string {
	t.Helper()
	return filepath.Dir(cluster.findPath(t, index, ""))
}

// damageLastEntry changes the value of the last of cluster.expectedEntries in the file that matches pattern.
func (cluster *testCluster) damageLastEntry(t *testing.T, index int, pattern string) {
	t.Helper()
	path, value := cluster.findPath(t, index, pattern), cluster.expectedEntries[len(cluster.expectedEntries)-1].Value
	contents, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, bytes.ReplaceAll(contents, value, bytes.ToUpper(value)), 0o600))
}

// quarantineAsReleased moves a member's directory as release 0.1.0 did on a full disk.
func (cluster *testCluster) quarantineAsReleased(t *testing.T, index int) {
	t.Helper()
	requireNoError(t, os.Rename(cluster.findDataDirectory(t, index), filepath.Join(cluster.directories[index], "damaged")))
}

func TestStaleMemberWaitsUntilCurrentDiskReturns(t *testing.T) {
	t.Parallel()
	for name, loseLog := range map[string]func(*testing.T, *testCluster, int){
		"emptied": func(t *testing.T, cluster *testCluster, index int) {
			requireNoError(t, os.RemoveAll(cluster.directories[index]))
		},
		"damaged database": func(t *testing.T, cluster *testCluster, index int) {
			cluster.damageLastEntry(t, index, "snap/db")
		},
		"truncated log": func(t *testing.T, cluster *testCluster, index int) {
			path := cluster.findPath(t, index, "wal/*.wal")
			contents, err := os.ReadFile(path)
			requireNoError(t, err)
			requireNoError(t, os.Truncate(path, int64(bytes.Index(contents, cluster.expectedEntries[1].Value))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, savedDirectory := stopWithStaleMember(t), filepath.Join(t.TempDir(), "saved")
			requireNoError(t, os.CopyFS(savedDirectory, os.DirFS(cluster.directories[2])))
			loseLog(t, cluster, 1)
			loseLog(t, cluster, 2)
			cluster.startMembers(t, 0, 1, 2)
			cluster.waitForRefusal(t, staleMessage)

			cluster.stopMembers(2)
			cluster.directories[2] = savedDirectory
			cluster.startMembers(t, 2)
			cluster.checkMembers(t, 0, 1, 2)
		})
	}
}

func TestClusterWithoutLogsDoesNotStartEmpty(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t)
	cluster.stopMembers(0, 1, 2)
	for index := range cluster.directories {
		requireNoError(t, os.RemoveAll(cluster.findDataDirectory(t, index)))
	}
	cluster.startMembers(t, 0, 1, 2)
	cluster.waitForRefusal(t, "empty metadata would delete all objects")
}

// A link to itself makes the system fail to open a path, even for root.
func TestRecoveryWaitsForUnreadableLogs(t *testing.T) {
	t.Parallel()
	cluster := stopWithStaleMember(t)
	paths := []string{cluster.findPath(t, 1, "wal"), cluster.findPath(t, 2, "wal")}
	for _, path := range paths {
		requireNoError(t, os.Rename(path, path+".saved"))
		requireNoError(t, os.Symlink(path, path))
	}
	cluster.startMembers(t, 0, 1, 2)
	cluster.waitForRefusal(t, "too many levels of symbolic links")
	for _, path := range paths {
		requireNoError(t, os.Symlink(path+".saved", path+".link"))
		requireNoError(t, os.Rename(path+".link", path))
	}
	cluster.checkMembers(t, 0, 1, 2)
}

func TestLogsQuarantinedByReleasedVersionAreRecoveredAndKept(t *testing.T) {
	t.Parallel()
	for _, indexes := range [][]int{{1, 2}, {0, 1, 2}} {
		t.Run(fmt.Sprint(len(indexes)), func(t *testing.T) {
			t.Parallel()
			cluster := stopWithStaleMember(t)
			for _, index := range indexes {
				cluster.quarantineAsReleased(t, index)
			}
			cluster.startMembers(t, 0, 1, 2)
			cluster.checkMembers(t, 0, 1, 2)
			for _, index := range indexes {
				paths, err := filepath.Glob(filepath.Join(cluster.directories[index], "damaged-0.1.0-*/member/wal/*.wal"))
				if err != nil || len(paths) == 0 {
					t.Errorf("member %d has no archived log, with error %v, expected it to be kept", index, err)
				}
			}
		})
	}
}

// The first member of a cluster that was enlarged may still list only itself in --join.
func TestMemberWithoutRosterDoesNotRecoverAlone(t *testing.T) {
	t.Parallel()
	cluster := stopWithStaleMember(t)
	requireNoError(t, os.Truncate(filepath.Join(cluster.directories[0], member.RosterFileName), 10))
	addresses := cluster.addresses
	cluster.addresses = addresses[:1]
	cluster.startMembers(t, 0)
	cluster.waitForRefusal(t, "a recovery needs every member")
	cluster.addresses = addresses
	cluster.startMembers(t, 1, 2)
	cluster.checkMembers(t, 0, 1, 2)
}

func TestSingleMemberRestartsWithTwoNewMembers(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	addresses := cluster.addresses
	cluster.addresses = addresses[:1]
	cluster.startMembers(t, 0)
	cluster.checkMembers(t, 0)
	cluster.stopMembers(0)
	cluster.addresses = addresses
	cluster.startMembers(t, 1, 2, 0)
	cluster.checkMembers(t, 0, 1, 2)
}

func TestNodeWithChangedJoinIsRefusedByUnrelatedCluster(t *testing.T) {
	t.Parallel()
	cluster := startSingleMember(t, 0)
	clusterID := cluster.store.ClusterID()
	for _, previousID := range []clusterid.ID{clusterID, clusterID + 1} {
		directory := t.TempDir()
		binding, err := clusterid.Open(directory, "previous address")
		requireNoError(t, err)
		requireNoError(t, binding.AdoptID(previousID))
		binding, err = clusterid.Open(directory, cluster.addresses...)
		requireNoError(t, err)
		store, err := etcdstore.OpenBound(binding, cluster.addresses, nil)
		requireNoError(t, err)
		waitUntil(t, func() error {
			_, _, err := store.Read(meta.SelectPrefix("key/"))
			if err != nil && strings.Contains(err.Error(), "the data directory belongs to cluster") {
				return nil
			}
			return err
		})
		requireNoError(t, store.Close())
		if actual, expected := binding.ID() == clusterID, previousID == clusterID; actual != expected {
			t.Errorf("cluster %x admitted a node of cluster %x: %t, expected %t", clusterID, previousID, actual, expected)
		}
	}
}

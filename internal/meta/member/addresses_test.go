package member_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/meta/member"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

func TestWrongJoinAddsNoMember(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t)
	cluster.join = newTestCluster(t).addresses
	for _, address := range cluster.addresses {
		cluster.join = append(cluster.join, strings.Replace(address, "127.0.0.1", "localhost", 1))
	}
	for _, indexes := range [][]int{{2}, {0, 1, 2}} {
		cluster.stopMembers(indexes...)
		cluster.startMembers(t, indexes...)
		cluster.checkMembers(t, 0, 1, 2)
	}
}

// Releases up to 0.3.0 saved every address of any member's --join.
func TestSavedFalseMembersDoNotPreventRecovery(t *testing.T) {
	t.Parallel()
	cluster := startSingleMember(t, 0)
	cluster.stopMembers(0)
	path := filepath.Join(cluster.directories[0], member.RosterFileName)
	roster, err := member.ReadRoster(path)
	requireNoError(t, err)
	for _, address := range newTestCluster(t).addresses {
		roster = bytes.Replace(roster, []byte("{"), fmt.Appendf(nil, `{%q:{"version":0},`, address), 1)
	}
	requireNoError(t, os.WriteFile(path, etcdstore.EncodeValue([]byte(member.RosterFileName), roster), 0o600))
	cluster.startMembers(t, 0)
	cluster.checkMembers(t, 0)
}

// Only --join tells the rolled-back member that the cluster was enlarged.
func TestSingleLogAwaitsEveryAddressInJoin(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.join = cluster.addresses[:1]
	cluster.startMembers(t, 0)
	cluster.checkMembers(t, 0)
	oldDirectory := cluster.copyDirectory(t, 0)
	cluster.join = nil
	cluster.startMembers(t, 1, 2)
	cluster.checkMembers(t, 0, 1, 2)
	cluster.stopMembers(0, 1, 2)
	cluster.directories[0] = oldDirectory
	cluster.startMembers(t, 0)
	cluster.waitForRefusal(t, "start the meta node at "+cluster.addresses[1])
	cluster.startMembers(t, 1, 2)
	cluster.checkMembers(t, 0, 1, 2)
}

func TestMembersExchangeAddresses(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t)
	for _, isConcurrent := range []bool{true, false} {
		cluster.stopMembers(0, 1, 2)
		slices.Reverse(cluster.addresses[:2])
		cluster.startMembers(t, 2, 0)
		if !isConcurrent { // Member 1 may hold the only copy of an entry, if member 0 or 2 is rolled back.
			cluster.checkUnavailable(t)
		}
		cluster.startMembers(t, 1)
		cluster.checkMembers(t, 0, 1, 2)
	}
}

// See journal/bug-rotated-meta-addresses-lock-out-nodes.md.
func TestNodeJoinsRotatedMembers(t *testing.T) {
	t.Parallel()
	cluster, directory := startTestCluster(t), t.TempDir()
	binding, err := clusterid.Open(directory, cluster.addresses...)
	requireNoError(t, err)
	requireNoError(t, binding.AdoptID(cluster.store.ClusterID()))
	cluster.stopMembers(0, 1, 2)
	cluster.addresses = slices.Concat(cluster.addresses[1:], cluster.addresses[:1])
	requireNoError(t, cluster.store.Close())
	cluster.store, err = etcdstore.Open(cluster.addresses, nil)
	requireNoError(t, err)
	cluster.startMembers(t, 0, 1, 2)
	cluster.checkMembers(t, 0, 1, 2)
	readAsNode := func() error {
		binding, err := clusterid.Open(directory, cluster.addresses...)
		requireNoError(t, err)
		store, err := etcdstore.OpenBound(binding, cluster.addresses, nil)
		requireNoError(t, err)
		_, _, err = store.Read(meta.SelectKey("key/000"))
		requireNoError(t, store.Close())
		return err
	}
	violation := readAsNode()
	requireNoError(t, os.Remove(filepath.Join(directory, clusterid.FileName))) // The documented remedy.
	for deadline := time.Now().Add(progressTimeout); readAsNode() != nil && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
	}
	requireNoError(t, readAsNode())
	knownbug.ExpectFailure(t, violation)
}

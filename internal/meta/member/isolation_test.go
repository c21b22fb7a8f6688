package member_test

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/meta/member"
)

// copyCluster stops the members, and returns a stopped copy at other addresses.
func (cluster *testCluster) copyCluster(t *testing.T) *testCluster {
	t.Helper()
	cluster.stopMembers(0, 1, 2)
	copied := newTestCluster(t)
	copied.expectedEntries = slices.Clone(cluster.expectedEntries)
	for index, directory := range cluster.directories {
		requireNoError(t, os.CopyFS(copied.directories[index], os.DirFS(directory)))
	}
	return copied
}

func (cluster *testCluster) readRosters(t *testing.T) (rosters string) {
	t.Helper()
	for _, directory := range cluster.directories {
		roster, err := member.ReadRoster(filepath.Join(directory, member.RosterFileName))
		requireNoError(t, err)
		rosters += string(roster)
	}
	return rosters
}

func (cluster *testCluster) checkNotVoting(t *testing.T, index int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	if cluster.members[index].WaitUntilVoter(ctx); ctx.Err() == nil {
		t.Fatalf("member %d votes, expected it to wait", index)
	}
}

func TestCopyLeavesRunningOriginalUnchanged(t *testing.T) {
	t.Parallel()
	original := startTestCluster(t)
	copied := original.copyCluster(t)
	original.startMembers(t, 0, 1, 2)
	original.checkMembers(t, 0, 1, 2)
	original.commitEntry(t)
	expectedRosters := original.readRosters(t)

	// First, one copied member has the original's members in --join.
	ownAddresses := copied.addresses
	copied.addresses = []string{ownAddresses[0], original.addresses[1], original.addresses[2]}
	for _, copied.nodeIDSuffix = range []string{"-renamed", ""} {
		copied.startMembers(t, 0)
		copied.checkNotVoting(t, 0)
		copied.stopMembers(0)
	}

	copied.addresses = ownAddresses
	copied.startMembers(t, 0, 1, 2)
	copied.checkMembers(t, 0, 1, 2)
	original.checkMembers(t, 0, 1, 2)
	if actual := original.readRosters(t); actual != expectedRosters {
		t.Errorf("the original's rosters are %s, expected %s", actual, expectedRosters)
	}
	if id := copied.store.ClusterID(); id == original.store.ClusterID() {
		t.Errorf("both clusters have the ID %x, expected different IDs", id)
	}
}

func TestCopyAwaitsAllNodesAndSendsNoRaftRequestToOriginal(t *testing.T) {
	t.Parallel()
	original := startTestCluster(t)
	copied := original.copyCluster(t)
	for _, address := range original.addresses {
		client := netip.MustParseAddrPort(address)
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", netip.AddrPortFrom(client.Addr(), client.Port()+1).String())
		requireNoError(t, err)
		peer := &httptest.Server{Listener: listener, Config: &http.Server{
			ReadHeaderTimeout: progressTimeout, ErrorLog: log.New(io.Discard, "", 0),
			Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				t.Errorf("the original's peer port received %s, expected no request", request.URL)
			}),
		}}
		peer.StartTLS()
		t.Cleanup(peer.Close)
	}
	copied.addresses = copied.addresses[:2]
	copied.startMembers(t, 0, 1)
	copied.checkNotVoting(t, 0)
	requireNoError(t, member.Remove(t.Context(), nil, 0, copied.addresses, "meta-2"))
	copied.checkMembers(t, 0, 1)
}

func TestMovedMemberReplacesItsOldAddress(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t)
	cluster.stopMembers(0)
	cluster.addresses[0] = newTestCluster(t).addresses[0]
	cluster.startMembers(t, 0)
	cluster.checkMembers(t, 0, 1, 2)
	cluster.stopMembers(1) // If the old address were still a voter, two of four would remain.
	cluster.checkMembers(t, 0, 2)
}

func TestOriginalVotesOnlyAfterItsCloneHasStopped(t *testing.T) {
	t.Parallel()
	cluster, clone := startTestCluster(t), newTestCluster(t)
	cluster.stopMembers(0)
	requireNoError(t, os.CopyFS(clone.directories[0], os.DirFS(cluster.directories[0])))
	copy(clone.addresses[1:], cluster.addresses[1:])
	clone.startMembers(t, 0)
	clone.expectedEntries = cluster.expectedEntries
	clone.checkMembers(t, 0)
	cluster.expectedEntries = clone.expectedEntries
	for range 2 { // At its second start, the original's own roster says that it was replaced.
		cluster.stopMembers(0)
		cluster.startMembers(t, 0)
		cluster.checkNotVoting(t, 0)
	}
	cluster.waitUntilLogged(t, "meta-0 is running at "+clone.addresses[0])

	clone.stopMembers(0)
	cluster.checkMembers(t, 0, 1, 2)
	cluster.stopMembers(1) // If the clone were still a voter, two of four would remain.
	cluster.checkMembers(t, 0, 2)
}

func TestClustersStaySeparateAfterAddressReuse(t *testing.T) {
	t.Parallel()
	first, second := startTestCluster(t), newTestCluster(t)
	first.stopMembers(0)
	second.addresses[0] = first.addresses[0]
	second.startMembers(t, 0, 1, 2)
	second.checkMembers(t, 0, 1, 2)

	binding, err := clusterid.Open(first.directories[0], first.addresses[0])
	requireNoError(t, err)
	store, err := etcdstore.OpenBound(binding, first.addresses[:1], nil)
	requireNoError(t, err)
	defer store.Close()
	if _, err := store.Commit(nil, []meta.Write{{Key: "key/000"}}); err == nil {
		t.Error("the second cluster accepted a write from a node of the first, expected an error")
	}

	first.waitUntilAbsent(t, 0) // The second cluster's member does not count as an answer from that address.
	first.stopMembers(1)
	first.startMembers(t, 1)
	first.checkMembers(t, 1, 2)
	requireNoError(t, member.Remove(t.Context(), nil, binding.ID(), first.addresses, "meta-0"))
	first.checkMembers(t, 1, 2)
	second.checkMembers(t, 0, 1, 2)
}

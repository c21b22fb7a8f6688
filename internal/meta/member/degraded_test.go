package member_test

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta/member"
)

// If the link between members 1 and 2 is broken, member 1 never stops, so no recovery could follow a stop of member 0.
func TestVoterKeepsRunningWhileOnlyRemovedMemberWaits(t *testing.T) {
	t.Parallel()
	cluster := startWithLastMemberAbsent(t)
	address := cluster.addresses[2]
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", member.ListInternalAddresses(address)[1])
	requireNoError(t, err)
	waiting := &httptest.Server{Listener: listener, Config: &http.Server{
		ReadHeaderTimeout: progressTimeout,
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"address":%q,"cluster_id":%d,"waiting":{}}`, address, cluster.store.ClusterID())
		}),
	}}
	waiting.Start()
	defer waiting.Close()
	if cluster.members[0].NeedsRecovery(t.Context()) {
		t.Error("member 0 stops for a recovery, expected it to continue while both voters run")
	}
	cluster.stopMembers(1)
	cluster.startMembers(t, 1)
	cluster.checkMembers(t, 0, 1)
}

// blockSyncProbes replaces a member's probe file with a named pipe. Each probe then blocks until the next release.
func (cluster *testCluster) blockSyncProbes(t *testing.T, index int) (release func()) {
	t.Helper()
	directory, pipePath := cluster.findDataDirectory(t, index), filepath.Join(t.TempDir(), "pipe")
	probePath := filepath.Join(directory, "sync-probe")
	requireNoError(t, syscall.Mkfifo(pipePath, 0o600))
	requireNoError(t, os.Symlink(pipePath, probePath+".link"))
	requireNoError(t, os.Rename(probePath+".link", probePath))
	openPipe := func() *os.File {
		pipe, err := os.OpenFile(pipePath, os.O_RDWR, 0)
		requireNoError(t, err)
		return pipe
	}
	t.Cleanup(func() {
		defer openPipe().Close()
		cluster.stopMembers(index)
	})
	return func() { requireNoError(t, openPipe().Close()) }
}

func TestMemberWithStalledDiskLeavesVoters(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t)
	leaderIndex := cluster.waitForLeader(t)
	stalledIndex, otherIndex := (leaderIndex+1)%3, (leaderIndex+2)%3
	cluster.blockSyncProbes(t, stalledIndex)
	cluster.waitUntilAbsent(t, stalledIndex)
	cluster.commitEntry(t)
	cluster.stopMembers(otherIndex)
	cluster.startMembers(t, otherIndex)
	cluster.checkMembers(t, leaderIndex, otherIndex)
}

func TestLeaderWithSlowDiskTransfersLeadership(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t)
	slowIndex := cluster.waitForLeader(t)
	releaseProbe := cluster.blockSyncProbes(t, slowIndex)
	waitUntil(t, func() error {
		time.Sleep(3 * time.Second)
		if releaseProbe(); cluster.members[slowIndex].IsLeader() {
			return errors.New("the member with the slow disk still leads")
		}
		return nil
	})
	cluster.checkMembers(t, 0, 1, 2)
}

// A member behind a broken link is removed while it polls the others, and a verification may be due after that poll.
func TestVerificationAfterRemovalFailsWithoutPanic(t *testing.T) {
	t.Parallel()
	cluster := startSingleMember(t, 0)
	_, unlock := cluster.members[0].LockDatabaseFile() // The first entry leaves etcd's buffer.
	unlock()
	cluster.commitEntry(t)
	if err := cluster.members[0].VerifyAfterStop(t.Context()); err == nil {
		t.Error("verifying a closed database succeeded, expected an error")
	}
	cluster.checkMembers(t, 0)
}

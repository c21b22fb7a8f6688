package member_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/member"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// waitUntilAbsent returns once both other members have applied the marker of a member.
func (cluster *testCluster) waitUntilAbsent(t *testing.T, absentIndex int) {
	t.Helper()
	waitUntil(t, func() error {
		for index, voter := range cluster.members {
			actual, expected := voter.FindAbsentAddress(), cluster.addresses[absentIndex]
			if index != absentIndex && actual != expected {
				return fmt.Errorf("member %d has a marker for %q, expected %q", index, actual, expected)
			}
		}
		return nil
	})
}

func startWithLastMemberAbsent(t *testing.T) *testCluster {
	t.Helper()
	cluster := startTestCluster(t)
	cluster.stopMembers(2)
	cluster.waitUntilAbsent(t, 2)
	cluster.commitEntry(t)
	return cluster
}

func (cluster *testCluster) copyDirectory(t *testing.T, index int) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "copy")
	requireNoError(t, os.CopyFS(path, os.DirFS(cluster.directories[index])))
	return path
}

func TestMembersRestartWhileThirdIsDown(t *testing.T) {
	t.Parallel()
	cluster := startWithLastMemberAbsent(t)
	restartMembers := func(indexes ...int) {
		cluster.waitUntilAbsent(t, 2)
		cluster.commitEntry(t)
		cluster.stopMembers(indexes...)
		cluster.startMembers(t, indexes...)
		cluster.checkMembers(t, 0, 1)
	}
	cluster.directories[0] = cluster.copyDirectory(t, 0) // It lacks the next entry.
	restartMembers(0)
	cluster.directories[1] = t.TempDir()
	restartMembers(1)
	restartMembers(0, 1)
	if cluster.members[0].CheckRedundancy() == nil {
		t.Error("the metadata counts as redundant, expected an error while a member does not vote")
	}
	cluster.startMembers(t, 2)
	cluster.checkMembers(t, 0, 1, 2)
	waitUntil(t, cluster.members[0].CheckRedundancy)
	if cluster.checkLogged("absent/"+cluster.addresses[2]+" is joining") == nil {
		t.Error("member 2 has waited for its own marker, expected an admission at once")
	}
}

// The last entry is on members 0 and 2. Member 0 returns with a log in which member 2 is absent.
func TestMarkerOnRolledBackDiskOmitsNoMember(t *testing.T) {
	t.Parallel()
	cluster := startWithLastMemberAbsent(t)
	oldDirectory := cluster.copyDirectory(t, 0)
	cluster.startMembers(t, 2)
	cluster.checkMembers(t, 0, 1, 2)
	cluster.stopMembers(1)
	cluster.commitEntry(t)
	cluster.stopMembers(0, 2)
	cluster.directories[0] = oldDirectory
	cluster.startMembers(t, 0, 1)
	cluster.waitForRefusal(t, "a recovery needs every member: start meta-2")
	cluster.startMembers(t, 2)
	cluster.checkMembers(t, 0, 1, 2)
}

// If members 0 and 2 served, a rollback of member 0 would leave two logs in which member 2 is absent.
func TestAbsentMemberJoinsNewGenerationAfterBothVoters(t *testing.T) {
	t.Parallel()
	cluster := startWithLastMemberAbsent(t)
	cluster.directories[1] = cluster.copyDirectory(t, 1)
	cluster.commitEntry(t) // Member 0 has the highest log.
	cluster.stopMembers(0, 1)

	// Member 1 reports its log, and cannot join while its peer port is in use.
	listener := cluster.occupyPeerPort(t, 1)
	cluster.startMembers(t, 0, 1)
	cluster.members[0].WaitUntilVoter(t.Context())
	cluster.stopMembers(1)
	requireNoError(t, listener.Close())

	cluster.startMembers(t, 2)
	cluster.waitForRefusal(t, cluster.addresses[1]+" must join generation")
	cluster.startMembers(t, 1)
	cluster.checkMembers(t, 0, 1, 2)
}

// A copy of a running member's directory lacks what etcd has buffered, as after SIGKILL. No write follows the marker.
func TestMarkerSurvivesCrashOfBothVoters(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t)
	cluster.stopMembers(2)
	cluster.waitUntilAbsent(t, 2)
	for _, voter := range cluster.members[:2] {
		voter.WaitForMembershipChange()
	}
	copies := []string{cluster.copyDirectory(t, 0), cluster.copyDirectory(t, 1)}
	cluster.stopMembers(0, 1)
	copy(cluster.directories[:], copies)
	cluster.startMembers(t, 0, 1)
	cluster.checkMembers(t, 0, 1)
}

func TestRemoveReturnsAfterMemberAndMarkerAreGone(t *testing.T) {
	t.Parallel()
	for name, hasMarker := range map[string]bool{"voter": false, "marker": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startTestCluster(t)
			cluster.stopMembers(2)
			if hasMarker {
				cluster.waitUntilAbsent(t, 2)
			}
			requireNoError(t, member.Remove(t.Context(), nil, 0, cluster.addresses, "meta-2"))
			for index, voter := range cluster.members[:2] {
				if names := voter.ListEtcdMembers(); len(names) != 2 {
					t.Errorf("member %d has the etcd members %q, expected %q", index, names, cluster.addresses[:2])
				}
			}
		})
	}
}

// journal/bug-two-meta-nodes-lack-quorum.md shows why no rule allows both this and TestMembersRestartWhileThirdIsDown.
func TestReturningMemberFormsQuorumWithRemainingVoter(t *testing.T) {
	t.Parallel()
	cluster := startWithLastMemberAbsent(t)
	cluster.stopMembers(1)
	cluster.startMembers(t, 2)
	var err error
	for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(time.Second) {
		if _, _, err = cluster.store.Read(meta.SelectPrefix("key/")); err == nil {
			break
		}
		err = fmt.Errorf("two running members of three have no quorum: %w", err)
	}
	knownbug.ExpectFailure(t, err)
	cluster.startMembers(t, 1)
	cluster.checkMembers(t, 0, 1, 2)
}

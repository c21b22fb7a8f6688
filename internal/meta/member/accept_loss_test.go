package member_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/meta/member"
)

func (cluster *testCluster) recoverFromNode(t *testing.T, nodeID string, acceptDataLoss bool) (bool, error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
	defer cancel()
	return member.Recover(ctx, nil, cluster.addresses, nodeID, acceptDataLoss)
}

func TestOperatorAcceptsLossAfterTwoLogsAreDamaged(t *testing.T) {
	t.Parallel()
	cluster := stopWithStaleMember(t)
	cluster.damageLastEntry(t, 1, "wal/*.wal")
	cluster.damageLastEntry(t, 2, "snap/db")
	cluster.startMembers(t, 0, 1, 2)
	cluster.waitForRefusal(t, "--accept-data-loss --join "+strings.Join(cluster.addresses, ","))
	for nodeID, acceptDataLoss := range map[string]bool{"meta-0": false, "meta-2": true, "unknown": true} {
		if _, err := cluster.recoverFromNode(t, nodeID, acceptDataLoss); err == nil {
			t.Fatalf("recovering from %s with acceptDataLoss=%t succeeded, expected an error", nodeID, acceptDataLoss)
		}
	}
	for _, expected := range []bool{true, false} {
		if actual, err := cluster.recoverFromNode(t, "meta-0", true); err != nil || actual != expected {
			t.Fatalf("a loss was accepted: %t, with error %v, expected %t", actual, err, expected)
		}
	}
	lostRevision := cluster.expectedEntries[1].Revision
	cluster.expectedEntries = cluster.expectedEntries[:1]
	cluster.checkMembers(t, 0, 1, 2)
	if actual := cluster.expectedEntries[1].Revision; actual <= lostRevision {
		t.Errorf("the next write has revision %d, expected more than the lost revision %d", actual, lostRevision)
	}
	_, err := cluster.members[0].VerifyValues(t.Context(), nil)
	requireNoError(t, err)

	cluster.stopMembers(0, 1, 2)
	cluster.startMembers(t, 0, 1, 2)
	cluster.checkMembers(t, 0, 1, 2)
	for _, directory := range cluster.directories[1:] {
		_, err := os.Stat(filepath.Join(directory, "damaged", "member", "wal"))
		requireNoError(t, err)
	}
}

func TestSingleMemberContinuesFromDamagedLogOnRequest(t *testing.T) {
	t.Parallel()
	cluster := startSingleMember(t, 0)
	cluster.commitEntry(t)
	cluster.stopMembers(0)
	cluster.damageLastEntry(t, 0, "wal/*.wal")
	cluster.startMembers(t, 0)
	cluster.waitForRefusal(t, staleMessage)
	_, err := cluster.recoverFromNode(t, "meta-0", true)
	requireNoError(t, err)
	cluster.checkMembers(t, 0) // The database had applied the damaged entry.
}

package member_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/meta/member"
)

func startSingleMember(t *testing.T, quotaBytes int64) *testCluster {
	t.Helper()
	cluster := newTestCluster(t)
	cluster.addresses, cluster.quotaBytes = cluster.addresses[:1], quotaBytes
	// A store with the two unused addresses would report their refused connections instead of the member's error.
	requireNoError(t, cluster.store.Close())
	var err error
	cluster.store, err = etcdstore.Open(cluster.addresses, nil)
	requireNoError(t, err)
	cluster.startMembers(t, 0)
	cluster.checkMembers(t, 0)
	return cluster
}

func (cluster *testCluster) exceedQuota(t *testing.T) {
	t.Helper()
	waitUntil(t, func() error {
		if _, err := cluster.store.Commit(nil, []meta.Write{{Key: "large", Value: make([]byte, 128<<10)}}); !errors.Is(err, rpctypes.ErrGRPCNoSpace) {
			return errors.Join(errors.New("the quota is not exceeded"), err)
		}
		return nil
	})
}

func (cluster *testCluster) compactHistory(t *testing.T) {
	t.Helper()
	_, revision, err := cluster.store.Read(meta.SelectKey("large"))
	requireNoError(t, err)
	connection, err := grpc.NewClient(cluster.addresses[0], grpc.WithNoProxy(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireNoError(t, err)
	defer connection.Close()
	// The automatic compaction does the same after meta.HistoryDuration.
	_, err = etcdserverpb.NewKVClient(connection).Compact(t.Context(), &etcdserverpb.CompactionRequest{Revision: int64(revision), Physical: true})
	requireNoError(t, err)
}

func TestWritesResumeAfterHistoryExceededQuota(t *testing.T) {
	t.Parallel()
	cluster := startSingleMember(t, 4<<20)
	cluster.exceedQuota(t)
	cluster.compactHistory(t)
	cluster.checkMembers(t, 0)
}

// A reader keeps the compacted pages from counting as free, and the alarm prevents the commit that would recount them.
func TestWritesResumeAfterReadOverlappedCompaction(t *testing.T) {
	t.Parallel()
	cluster := startSingleMember(t, 4<<20)
	time.Sleep(5 * time.Second) // etcd commits its storage version within 4 s, which would recount the pages too.
	cluster.exceedQuota(t)
	endRead := cluster.members[0].BeginDatabaseRead()
	cluster.compactHistory(t)
	requireNoError(t, endRead())
	cluster.checkMembers(t, 0)
}

func TestMemberLogsRefusedWrites(t *testing.T) {
	t.Parallel()
	cluster := startSingleMember(t, 4<<20)
	var keyCount int
	waitUntil(t, func() error {
		keyCount++
		_, _ = cluster.store.Commit(nil, []meta.Write{{Key: fmt.Sprint(keyCount), Value: make([]byte, 128<<10)}})
		return cluster.checkLogged("etcd refuses writes")
	})
}

func TestMemberReportsAndReopensClosedClientPort(t *testing.T) {
	t.Parallel()
	cluster := startSingleMember(t, 0)
	cluster.members[0].CloseClientPort()
	cluster.waitUntilLogged(t, "client port has closed")
	cluster.checkMembers(t, 0)
}

// Closing a stream of 65 parts compares its record, and two records for each of the parts' two holders.
func TestLargestTransactionCommits(t *testing.T) {
	t.Parallel()
	conditions := slices.Repeat([]meta.Condition{{Key: "absent"}}, 1+65*2*2)
	_, err := startSingleMember(t, 0).store.Commit(conditions, []meta.Write{{Key: "stream", Value: []byte("closed")}})
	requireNoError(t, err)
}

func TestPeriodicVerificationReadsBoundedKeyCount(t *testing.T) {
	t.Parallel()
	cluster := startSingleMember(t, 0)
	writes := make([]meta.Write, member.VerificationKeyCount+1)
	for index := range writes {
		writes[index] = meta.Write{Key: fmt.Sprintf("catalog/%06d", index), Value: []byte{}}
	}
	for batch := range slices.Chunk(writes, meta.MaxTransactionWrites) {
		waitUntil(t, func() error {
			_, err := cluster.store.Commit(nil, batch)
			return err
		})
	}
	var nextKey []byte
	for _, expected := range []string{writes[member.VerificationKeyCount-1].Key + "\x00", ""} {
		var err error
		if nextKey, err = cluster.members[0].VerifyValues(t.Context(), nextKey); err != nil || string(nextKey) != expected {
			t.Fatalf("the next key is %q with error %v, expected %q", nextKey, err, expected)
		}
	}
}

func TestLearnerTimeoutGrowsWithDatabase(t *testing.T) {
	t.Parallel()
	cluster, learners := startSingleMember(t, 0), newTestCluster(t).addresses
	for range 40 {
		waitUntil(t, func() error {
			_, err := cluster.store.Commit(nil, []meta.Write{{Key: "large", Value: make([]byte, 1<<20)}})
			return err
		})
	}
	requireNoError(t, cluster.members[0].AdmitLearner(t.Context(), learners[0]))
	time.Sleep(11 * time.Second) // The timeout is 10 s with an empty database.
	if err := cluster.members[0].AdmitLearner(t.Context(), learners[1]); err == nil || !strings.Contains(err.Error(), "is joining") {
		t.Errorf("admitting a second learner returned %v, expected a refusal while the first may be copying", err)
	}
}

package member_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/meta/member"
)

func (cluster *testCluster) waitForLeader(t *testing.T) (index int) {
	t.Helper()
	waitUntil(t, func() error {
		if index = slices.IndexFunc(cluster.members[:], (*member.Member).IsLeader); index < 0 {
			return errors.New("no member leads")
		}
		return nil
	})
	return index
}

func (cluster *testCluster) openMemberStore(t *testing.T, index int) *etcdstore.Store {
	t.Helper()
	store, err := etcdstore.Open(cluster.addresses[index:index+1], nil)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	return store
}

// flipDatabaseBit inverts the last bit of each occurrence of pattern in the database file of a running member.
func (cluster *testCluster) flipDatabaseBit(t *testing.T, index int, pattern []byte) {
	t.Helper()
	path, unlock := cluster.members[index].LockDatabaseFile()
	defer unlock()
	contents, err := os.ReadFile(path)
	requireNoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	requireNoError(t, err)
	defer file.Close()
	if !bytes.Contains(contents, pattern) {
		t.Fatalf("%s does not contain %q", path, pattern)
	}
	for offset := bytes.Index(contents, pattern); offset >= 0; offset = bytes.Index(contents, pattern) {
		offset += len(pattern) - 1
		contents[offset] ^= 1
		_, err := file.WriteAt(contents[offset:offset+1], int64(offset))
		requireNoError(t, err)
	}
}

// encodeRecordPrefix returns a stored record's bytes up to its key, or up to its revision unless that is 0.
func encodeRecordPrefix(t *testing.T, key string, createRevision, revision int64) []byte {
	t.Helper()
	record := &mvccpb.KeyValue{Key: []byte(key), CreateRevision: createRevision, ModRevision: revision}
	encoded, err := proto.Marshal(record)
	requireNoError(t, err)
	return encoded
}

func (cluster *testCluster) flipRevisionBit(t *testing.T, index int) {
	t.Helper()
	entry := cluster.expectedEntries[0]
	createRevision, err := cluster.members[index].ReadCreateRevision(t.Context(), entry.Key)
	requireNoError(t, err)
	cluster.flipDatabaseBit(t, index, encodeRecordPrefix(t, entry.Key, createRevision, int64(entry.Revision)))
}

// flipDeletionBit turns the deletion of "key/00!" into that of "key/00 ", so the file alone is consistent.
func (cluster *testCluster) flipDeletionBit(t *testing.T, index int) {
	t.Helper()
	kept := meta.Entry{Key: "key/00 ", Value: []byte("kept")}
	waitUntil(t, func() (err error) {
		writes := []meta.Write{{Key: kept.Key, Value: kept.Value}, {Key: "key/00!", Value: kept.Value}}
		kept.Revision, err = cluster.store.Commit(nil, writes)
		return err
	})
	waitUntil(t, func() error {
		_, err := cluster.store.Commit(nil, []meta.Write{{Key: "key/00!"}})
		return err
	})
	cluster.expectedEntries = slices.Insert(cluster.expectedEntries, 0, kept)
	cluster.checkMembers(t, index)
	cluster.flipDatabaseBit(t, index, append([]byte("t"), encodeRecordPrefix(t, "key/00!", 0, 0)...))
}

func TestRecoverySkipsDatabaseWithWrongDeletion(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t)
	cluster.flipDeletionBit(t, 0)
	cluster.stopMembers(1, 2)
	cluster.stopMembers(0)
	cluster.startMembers(t, 0, 1, 2)
	cluster.checkMembers(t, 0, 1, 2)
}

func TestRejoiningMembersDoNotCopyLeadersDamage(t *testing.T) {
	t.Parallel()
	for name, damageDatabase := range map[string]func(*testCluster, *testing.T, int){
		"value": func(cluster *testCluster, t *testing.T, index int) {
			cluster.flipDatabaseBit(t, index, cluster.expectedEntries[0].Value)
		},
		"member record": func(cluster *testCluster, t *testing.T, index int) {
			cluster.flipDatabaseBit(t, index, []byte(`"name":"`+cluster.addresses[index]))
		},
		"cluster version": func(cluster *testCluster, t *testing.T, index int) {
			cluster.flipDatabaseBit(t, index, []byte("clusterVersion3."))
		},
		"deletion": (*testCluster).flipDeletionBit,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startTestCluster(t)
			cluster.stopMembers(0, 1, 2) // After a recovery, every member that joins receives the leader's file.
			cluster.startMembers(t, 0, 1, 2)
			cluster.checkMembers(t, 0, 1, 2)
			leaderIndex := cluster.waitForLeader(t)
			damageDatabase(cluster, t, leaderIndex)
			for _, index := range []int{(leaderIndex + 1) % 3, (leaderIndex + 2) % 3} {
				cluster.stopMembers(index)
				cluster.startMembers(t, index)
				cluster.checkMembers(t, index)
			}
			cluster.checkMembers(t, 0, 1, 2)
			for _, voter := range cluster.members {
				waitUntil(t, voter.CheckRedundancy)
			}
		})
	}
}

func TestDamagedRevisionIsNeverServed(t *testing.T) {
	t.Parallel()
	for name, useRevision := range map[string]func(*testing.T, *testCluster){
		"read": func(*testing.T, *testCluster) {},
		"condition through another member": func(t *testing.T, cluster *testCluster) {
			// The damaged key is deleted, and no later read includes it.
			store, damaged := cluster.openMemberStore(t, 1), cluster.expectedEntries[0]
			conditions := []meta.Condition{{Key: damaged.Key, Revision: damaged.Revision}}
			writes := []meta.Write{{Key: damaged.Key}, {Key: "key/0", Value: []byte("conditional")}}
			waitUntil(t, func() error {
				_, err := store.Commit(conditions, writes)
				if err == nil || errors.Is(err, meta.ErrConflict) {
					cluster.expectedEntries, _, err = store.Read(meta.SelectPrefix("key/"))
				}
				return err
			})
		},
		"recovery": func(t *testing.T, cluster *testCluster) {
			cluster.stopMembers(1, 2)
			cluster.stopMembers(0)
			cluster.startMembers(t, 0, 1, 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startTestCluster(t)
			cluster.flipRevisionBit(t, 0)
			useRevision(t, cluster)
			store := cluster.openMemberStore(t, 0)
			var actual []meta.Entry
			waitUntil(t, func() (err error) {
				actual, _, err = store.Read(meta.SelectKey(cluster.expectedEntries[0].Key))
				return err
			})
			if !reflect.DeepEqual(actual, cluster.expectedEntries) {
				t.Fatalf("member 0 has the entries %v, expected %v", actual, cluster.expectedEntries)
			}
			cluster.checkMembers(t, 0, 1, 2)
		})
	}
}

func TestIntactMembersPassVerificationUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	writer.Go(func() {
		var revision meta.Revision
		for round := 0; ctx.Err() == nil; round++ {
			writes := make([]meta.Write, 60)
			for index := range writes {
				if writes[index].Key = fmt.Sprint("load/", index); (round+index)%3 != 0 {
					writes[index].Value = []byte("value")
				}
			}
			var conditions []meta.Condition
			if round%4 != 0 { // The condition fails once load/0 is deleted.
				conditions = []meta.Condition{{Key: "load/0", Revision: revision}}
			}
			revision, _ = cluster.store.Commit(conditions, writes)
			time.Sleep(50 * time.Millisecond)
		}
	})
	for _, index := range []int{1, 2, 0} {
		// The last check has made all members audit this revision, as they have 2 minutes before a real compaction.
		revision := cluster.expectedEntries[len(cluster.expectedEntries)-1].Revision
		waitUntil(t, func() error { return cluster.members[index].CompactHistory(t.Context(), int64(revision)) })
		cluster.stopMembers(index)
		cluster.startMembers(t, index)
		cluster.checkMembers(t, 0, 1, 2)
	}
	if cluster.checkLogged("is damaged") == nil {
		t.Error("a member has reported damage, expected none")
	}
}

// occupyPeerPort lets a member report its log, but not join.
func (cluster *testCluster) occupyPeerPort(t *testing.T, index int) net.Listener {
	t.Helper()
	client := netip.MustParseAddrPort(cluster.addresses[index])
	peerAddress := netip.AddrPortFrom(client.Addr(), client.Port()+1).String()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", peerAddress)
	requireNoError(t, err)
	return listener
}

func TestUnservedGenerationDoesNotOutrankLaterOne(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t)
	copies := []string{cluster.copyDirectory(t, 1), cluster.copyDirectory(t, 2)}
	store := cluster.openMemberStore(t, 0)
	waitUntil(t, func() error { // Member 0 gets the highest log.
		_, err := store.Commit(nil, []meta.Write{{Key: "unchecked", Value: []byte("value")}})
		return err
	})
	cluster.stopMembers(0, 1, 2)
	copy(cluster.directories[1:], copies)
	first, second := cluster.occupyPeerPort(t, 1), cluster.occupyPeerPort(t, 2)
	for range 2 {
		cluster.startMembers(t, 0, 1, 2)
		cluster.waitForLeader(t)
		cluster.stopMembers(0, 1, 2)
	}
	requireNoError(t, errors.Join(first.Close(), second.Close()))
	for _, cluster.directories[0] = range []string{t.TempDir(), cluster.directories[0]} {
		cluster.startMembers(t, 0, 1, 2)
		cluster.checkMembers(t, 0, 1, 2)
		cluster.stopMembers(0, 1, 2)
	}
}

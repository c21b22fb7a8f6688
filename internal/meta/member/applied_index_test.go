package member_test

import (
	"encoding/binary"
	"os"
	"testing"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

func addToAppliedIndex(t *testing.T, path string, delta int64) {
	t.Helper()
	database, err := bbolt.Open(path, 0, nil)
	requireNoError(t, err)
	requireNoError(t, database.Update(func(transaction *bbolt.Tx) error {
		bucket := transaction.Bucket(schema.Meta.Name())
		index := binary.BigEndian.Uint64(bucket.Get(schema.MetaConsistentIndexKeyName)) + uint64(delta)
		return bucket.Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, index))
	}))
	requireNoError(t, database.Close())
}

// Member 0 is the recovery source. Its database trails its log, as after a crash.
func TestRecoverySkipsDatabaseWithWrongAppliedIndex(t *testing.T) {
	t.Parallel()
	for name, delta := range map[string]int64{"raised": 2, "lowered": -2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startTestCluster(t)
			cluster.checkMembers(t, 0)
			path, unlock := cluster.members[0].LockDatabaseFile()
			oldDatabase, err := os.ReadFile(path)
			unlock()
			requireNoError(t, err)
			for range 4 {
				cluster.checkMembers(t, 0)
			}
			cluster.stopMembers(1, 2)
			cluster.stopMembers(0)
			requireNoError(t, os.WriteFile(path, oldDatabase, 0o600))
			addToAppliedIndex(t, path, delta)
			cluster.startMembers(t, 0, 1, 2)
			cluster.checkMembers(t, 0, 1, 2)
		})
	}
}

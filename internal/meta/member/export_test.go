package member

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// VerificationKeyCount is the number of keys that one periodic verification reads.
const VerificationKeyCount = verificationKeyCount

// WithQuota returns options with another quota for etcd's database.
func (options Options) WithQuota(quotaBytes int64) Options {
	options.quotaBytes = quotaBytes
	return options
}

// VerifyValues runs one periodic verification from firstKey, and returns the first key of the next.
func (member *Member) VerifyValues(ctx context.Context, firstKey []byte) ([]byte, error) {
	running, _ := member.getState()
	return running.verifyValues(ctx, firstKey)
}

// AdmitLearner handles the admission request of a member at address.
func (member *Member) AdmitLearner(ctx context.Context, address string) error {
	_, err := member.wrapMembershipChange(member.admitMember)(ctx, controlRequest{Address: address, NodeID: address})
	return err
}

// BeginDatabaseRead opens a read transaction, as a slow range request or a snapshot transfer does.
func (member *Member) BeginDatabaseRead() (endRead func() error) {
	running, _ := member.getState()
	return running.Server.Backend().Snapshot().Close
}

// CloseClientPort ends the gRPC server, as a permanent error of its listener does.
func (member *Member) CloseClientPort() {
	running, _ := member.getState()
	running.clients.Stop()
}

// ListEtcdMembers returns the names of the voters and learners that the running member has applied.
func (member *Member) ListEtcdMembers() (names []string) {
	running, _ := member.getState()
	for _, other := range running.Server.Cluster().Members() {
		names = append(names, other.Name)
	}
	return names
}

// FindAbsentAddress returns the address in the absence marker that the member has applied, or "".
func (member *Member) FindAbsentAddress() string {
	if running, _ := member.getState(); running != nil {
		return parseAbsentAddress(running.findLearner())
	}
	return ""
}

// WaitForMembershipChange returns once the change that the member is making as a leader, if any, has ended.
func (member *Member) WaitForMembershipChange() {
	member.admitMutex.Lock()
	defer member.admitMutex.Unlock()
}

// IsLeader reports whether the member leads.
func (member *Member) IsLeader() bool {
	running, _ := member.getState()
	return running != nil && running.isLeader()
}

// LockDatabaseFile writes all applied entries to the database file, and prevents further writes.
func (member *Member) LockDatabaseFile() (path string, unlock func()) {
	running, _ := member.getState()
	running.commitDatabase()
	transaction := running.Server.Backend().BatchTx()
	transaction.LockOutsideApply()
	return running.Server.Cfg.BackendPath(), transaction.Unlock
}

// ReadCreateRevision returns the revision that created key, which must exist.
func (member *Member) ReadCreateRevision(ctx context.Context, key string) (int64, error) {
	running, _ := member.getState()
	result, err := running.Server.KV().Range(ctx, []byte(key), nil, mvcc.RangeOptions{})
	if err != nil {
		return 0, err
	}
	return result.KVs[0].GetCreateRevision(), nil
}

// NeedsRecovery reports whether the running member would stop if it had no leader.
func (member *Member) NeedsRecovery(ctx context.Context) bool {
	running, _ := member.getState()
	return member.needsRecovery(ctx, running)
}

// CompactHistory starts a compaction up to revision, unless that has happened.
func (member *Member) CompactHistory(ctx context.Context, revision int64) error {
	running, _ := member.getState()
	if running == nil {
		return errors.New("etcd is not running")
	}
	_, err := running.Server.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: revision})
	if errors.Is(err, mvcc.ErrCompacted) {
		return nil
	}
	return err
}

// VerifyAfterStop stops etcd, as the member's removal does, and then runs one periodic verification.
func (member *Member) VerifyAfterStop(ctx context.Context) error {
	running, _ := member.getState()
	running.Server.HardStop()
	_, err := running.verifyValues(ctx, nil)
	return err
}

// CommitDatabase commits etcd's backend, as a checkpoint does.
func (member *Member) CommitDatabase() {
	running, _ := member.getState()
	running.commitDatabase()
}

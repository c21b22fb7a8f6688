package member

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

// computeDigest reads only etcd's index, which is in memory, so later damage to the file does not affect it.
func (server *server) computeDigest(ctx context.Context, revision int64) (stateDigest, error) {
	digest := stateDigest{Revision: revision}
	options := mvcc.RangeOptions{Rev: revision, Limit: verificationPageKeyCount, FastKeysOnly: true}
	for firstKey := []byte{0}; ; {
		page, err := server.Server.KV().Range(ctx, firstKey, []byte{}, options)
		if err != nil || len(page.KVs) == 0 {
			return digest, err
		}
		for _, indexed := range page.KVs {
			digest.addKey(xxh3.Hash(indexed.GetKey()), indexed.GetModRevision())
		}
		firstKey = append(slices.Clip(page.KVs[len(page.KVs)-1].GetKey()), 0)
	}
}

// computeFileDigest verifies the records of database up to revision, which must all be committed to its file.
func computeFileDigest(ctx context.Context, database backend.Backend, revision int64) (stateDigest, error) {
	transaction := database.ConcurrentReadTx()
	defer transaction.RUnlock()
	compactedRevision, _ := mvcc.UnsafeReadScheduledCompact(transaction)
	decoder := newRevisionDecoder(compactedRevision)
	endKey := mvcc.RevToBytes(mvcc.Revision{Main: revision + 1}, mvcc.NewRevBytes())
	// The file's records are followed by those of etcd's read buffer, which may still repeat the last ones. A limit
	// would prefer the buffer's, and so skip records. The slices refer to the mapped file.
	keys, records := transaction.UnsafeRange(schema.Key, []byte{0}, endKey, 0)
	for index, key := range keys {
		if index > 0 && bytes.Compare(key, keys[index-1]) <= 0 {
			if !slices.EqualFunc(keys[max(2*index-len(keys), 0):index], keys[index:], bytes.Equal) {
				return stateDigest{}, fmt.Errorf("the record with key %x is out of order", key)
			}
			break
		}
		if _, err := decoder.decodeRecord(key, records[index]); err != nil || ctx.Err() != nil {
			return stateDigest{}, errors.Join(err, ctx.Err())
		}
	}
	return buildDigest(revision, decoder.keyRevisions), nil
}

// verifyFile checks every record of the running server's database, and that they result in the state of the index.
func (server *server) verifyFile(ctx context.Context, database backend.Backend) (stateDigest, error) {
	revision := server.Server.KV().Rev()
	server.commitDatabase()
	expected, err := server.computeDigest(ctx, revision)
	if err != nil {
		return expected, err
	}
	err = callWithoutPanic(func() error {
		actual, err := computeFileDigest(ctx, database, revision)
		if err == nil && actual != expected {
			return fmt.Errorf("the file has the digest %+v, expected %+v", actual, expected)
		}
		return err
	})
	switch {
	case err == nil || ctx.Err() != nil:
		return expected, ctx.Err()
	case server.Server.Backend() != database:
		return expected, errDatabaseReplaced
	case server.Server.KV().FirstRev() > revision:
		return expected, mvcc.ErrCompacted
	}
	return expected, fmt.Errorf("%w: the database in %s: %w", errDamaged, server.Server.Cfg.DataDir, err)
}

// verifyMemberRecords compares the database's list of members, from which a learner builds its own, with the one in
// memory. It omits the fields that can change.
func (server *server) verifyMemberRecords() error {
	transaction := server.Server.Backend().ConcurrentReadTx()
	defer transaction.RUnlock()
	return classifyReadError(transaction.UnsafeForEach(schema.Members, func(key, encoded []byte) error {
		var stored membership.Member
		decoder := json.NewDecoder(bytes.NewReader(encoded))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(&stored)
		expected := cmp.Or(server.Server.Cluster().Member(stored.ID), &stored) // It may have just been removed.
		isEqual := stored.Name == expected.Name && slices.Equal(stored.PeerURLs, expected.PeerURLs)
		if err != nil || !isEqual || stored.ID.String() != string(key) {
			return fmt.Errorf("etcd member %q has the invalid record %q", key, encoded)
		}
		return nil
	}))
}

// verifyInternalRecords checks etcd's own records. A learner parses them before it can verify its copy, in a goroutine
// whose panic ends the process.
func (server *server) verifyInternalRecords() error {
	return errors.Join(server.verifyMemberRecords(), classifyReadError(callWithoutPanic(func() error {
		return errors.Join(server.verifyClusterRecords(), parseStorageRecords(server.Server.Backend()))
	})))
}

// verifyClusterRecords compares the database's cluster version and removed members with those in memory.
// It panics if a record is malformed.
func (server *server) verifyClusterRecords() error {
	cluster, stored := server.Server.Cluster(), schema.NewMembershipBackend(zap.NewNop(), server.Server.Backend())
	expected := fmt.Sprint(cluster.Version())
	actual := fmt.Sprint(stored.ClusterVersionFromBackend())
	if isUnchanged := fmt.Sprint(cluster.Version()) == expected; isUnchanged && actual != expected {
		return fmt.Errorf("etcd's stored cluster version is %s, expected %s", actual, expected)
	}
	_, removedIDs := stored.MustReadMembersFromBackend()
	for id := range removedIDs {
		if !server.Server.IsIDRemoved(uint64(id)) {
			return fmt.Errorf("etcd member %s is stored as removed, but was never removed", id)
		}
	}
	return nil
}

// parseStorageRecords fails or panics if an alarm, the Raft configuration or a compacted revision is malformed.
func parseStorageRecords(database backend.Backend) error {
	if _, err := schema.NewAlarmBackend(zap.NewNop(), database).GetAllAlarms(); err != nil {
		return err
	}
	transaction := database.ConcurrentReadTx()
	defer transaction.RUnlock()
	schema.UnsafeConfStateFromBackend(zap.NewNop(), transaction)
	mvcc.UnsafeReadScheduledCompact(transaction)
	mvcc.UnsafeReadFinishedCompact(transaction)
	return nil
}

// verifyInitialState must succeed before the server votes or serves.
func (server *server) verifyInitialState(ctx context.Context) (verified stateDigest, err error) {
	err = server.callUnlessStopping(func() error {
		database := server.Server.Backend()
		digest, err := server.verifyFile(ctx, database)
		if err == nil {
			verified, server.audit.database, server.audit.revision = digest, database, digest.Revision
		}
		return err
	})
	return verified, err
}

// verifyAfterAdmissions runs until ctx ends. Without it, a damaged leader would send one invalid copy after another.
func (server *server) verifyAfterAdmissions(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-server.admissions:
			server.reportIfDamaged(server.callUnlessStopping(func() error {
				_, err := server.verifyFile(ctx, server.audit.database)
				return err
			}))
		}
	}
}

// reportIfDamaged makes superviseServer stop the server if err proves that its database is damaged.
func (server *server) reportIfDamaged(err error) {
	if errors.Is(err, errDamaged) {
		sendUnlessFull(server.damage, err)
	}
}

func sendUnlessFull[Value any](channel chan<- Value, value Value) {
	select {
	case channel <- value:
	default:
	}
}

// handleDigest returns the digest at request.Revision. It keeps the result, because the request may time out first.
func handleDigest(ctx context.Context, running *server, request controlRequest) (any, error) {
	if running.lastDigest.Revision != request.Revision {
		digest, err := running.computeDigest(context.WithoutCancel(ctx), request.Revision)
		if err != nil {
			return nil, err
		}
		running.lastDigest = digest
	}
	return running.lastDigest, running.auditComparisons(ctx)
}

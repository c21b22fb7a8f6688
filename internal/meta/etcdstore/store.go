// Package etcdstore implements meta.Store on an etcd cluster, embedded or external.
package etcdstore

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
)

const (
	callTimeout = 3 * time.Second
	// pageKeyCount keeps each call for a large range well within callTimeout.
	pageKeyCount = 30_000
	// minPageKeyCount is the smallest share of pageKeyCount that one of many ranges gets.
	minPageKeyCount = 500
)

// Store sends all calls to one member, and moves to the next when a call fails. etcd's own client
// balances over all members, so one paused member would fail every third call.
type Store struct {
	cluster     *clusterid.Binding
	credentials credentials.TransportCredentials
	// connections is replaced when it grows, never modified. Each connects at its first call.
	connections atomic.Pointer[[]*grpc.ClientConn]
	// failureCount selects the current member.
	failureCount atomic.Int64
	// avoidedUntil holds a time.Time for each *grpc.ClientConn that has failed without a connection.
	avoidedUntil  sync.Map
	stopDiscovery context.CancelFunc
	discovery     sync.WaitGroup
}

func (store *Store) sendTransaction(request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	connection, failureCount := store.getCurrentConnection()
	response, err := etcdserverpb.NewKVClient(connection).Txn(ctx, request)
	if err != nil {
		store.leaveMember(connection, failureCount)
		return nil, fmt.Errorf("etcd at %s: %w", connection.Target(), ClassifyError(err))
	}
	return response, nil
}

// ClassifyError maps the error of a gRPC call to meta.ErrOverloaded or meta.ErrTimeout, and returns any other unchanged.
func ClassifyError(err error) error {
	switch {
	// rpctypes.Error compares only the message. etcd sends this one with codes.Unknown, not with the code that it declares.
	case errors.Is(rpctypes.Error(err), rpctypes.ErrTooManyRequests):
		return meta.ErrOverloaded
	case status.Code(err) == codes.DeadlineExceeded:
		return fmt.Errorf("%w: %w", meta.ErrTimeout, err)
	}
	return err
}

func computeChecksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, codec.CRCTable), codec.CRCTable, value)
}

// EncodeValue appends a checksum of key and value, because etcd's database has none of its own.
func EncodeValue(key, value []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clip(value), computeChecksum(key, value))
}

// DecodeValue verifies and removes the checksum.
func DecodeValue(key, stored []byte) ([]byte, error) {
	size := len(stored) - crc32.Size
	if size < 0 || computeChecksum(key, stored[:size]) != binary.LittleEndian.Uint32(stored[size:]) {
		return nil, fmt.Errorf("the value of metadata key %q fails its checksum", key)
	}
	return stored[:size], nil
}

func buildReads(reads ...*etcdserverpb.RangeRequest) *etcdserverpb.TxnRequest {
	request := &etcdserverpb.TxnRequest{}
	for _, read := range reads {
		request.Success = append(request.Success, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: read}})
	}
	return request
}

// Read implements meta.Store.
func (store *Store) Read(ranges ...meta.Range) ([]meta.Entry, meta.Revision, error) {
	return store.readRanges(0, ranges)
}

// ReadAt implements meta.Store.
func (store *Store) ReadAt(revision meta.Revision, ranges ...meta.Range) ([]meta.Entry, error) {
	var entries []meta.Entry
	for batch := range slices.Chunk(ranges, meta.MaxTransactionWrites) { // etcd has one limit for reads and writes.
		found, _, err := store.readRanges(revision, batch)
		if err != nil {
			return nil, err
		}
		entries = append(entries, found...)
	}
	return entries, nil
}

// readRanges reads at requestedRevision, or at the current revision if that is 0.
func (store *Store) readRanges(requestedRevision meta.Revision, ranges []meta.Range) (entries []meta.Entry, revision meta.Revision, err error) {
	reads := make([]*etcdserverpb.RangeRequest, len(ranges))
	for index, keys := range ranges {
		reads[index] = &etcdserverpb.RangeRequest{Key: []byte(keys.Start), RangeEnd: []byte(keys.End), Limit: int64(max(pageKeyCount/len(ranges), minPageKeyCount)), Revision: int64(requestedRevision)}
	}
	for range store.listConnections() {
		if entries, revision, err = store.readOnce(requestedRevision, reads); err == nil {
			break
		}
	}
	return entries, revision, err
}

// readOnce reads the first page of each range in one transaction, and any further pages at its revision.
func (store *Store) readOnce(requestedRevision meta.Revision, reads []*etcdserverpb.RangeRequest) ([]meta.Entry, meta.Revision, error) {
	response, err := store.sendTransaction(buildReads(reads...))
	if err != nil {
		return nil, 0, err
	}
	var entries []meta.Entry
	revision := cmp.Or(int64(requestedRevision), response.GetHeader().GetRevision())
	for index, result := range response.GetResponses() {
		page := result.GetResponseRange()
		pairs := page.GetKvs()
		for page.GetMore() {
			nextKey := append(slices.Clip(pairs[len(pairs)-1].GetKey()), 0)
			next, err := store.sendTransaction(buildReads(&etcdserverpb.RangeRequest{
				Key: nextKey, RangeEnd: reads[index].GetRangeEnd(), Limit: pageKeyCount, Revision: revision,
			}))
			if err != nil {
				return nil, 0, err
			}
			page = next.GetResponses()[0].GetResponseRange()
			pairs = append(pairs, page.GetKvs()...)
		}
		for _, stored := range pairs {
			value, err := DecodeValue(stored.GetKey(), stored.GetValue())
			if err != nil {
				store.failureCount.Add(1)
				return nil, 0, err
			}
			entries = append(entries, meta.Entry{Key: string(stored.GetKey()), Value: value, Revision: meta.Revision(stored.GetModRevision())})
		}
	}
	return entries, meta.Revision(revision), nil
}

// CountKeys implements meta.Store.
func (store *Store) CountKeys(keys meta.Range) (int, error) {
	response, err := store.sendTransaction(buildReads(&etcdserverpb.RangeRequest{Key: []byte(keys.Start), RangeEnd: []byte(keys.End), CountOnly: true}))
	if err != nil {
		return 0, err
	}
	return int(response.GetResponses()[0].GetResponseRange().GetCount()), nil
}

func buildWrite(write meta.Write) *etcdserverpb.RequestOp {
	key := []byte(write.Key)
	if write.Value == nil {
		return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestDeleteRange{RequestDeleteRange: &etcdserverpb.DeleteRangeRequest{Key: key}}}
	}
	return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: key, Value: EncodeValue(key, write.Value)}}}
}

// Commit implements meta.Store. It never retries: a conflict after an uncertain attempt would not
// mean that nothing was written.
func (store *Store) Commit(conditions []meta.Condition, writes []meta.Write) (meta.Revision, error) {
	request := &etcdserverpb.TxnRequest{}
	for _, condition := range conditions {
		request.Compare = append(request.Compare, &etcdserverpb.Compare{
			Key: []byte(condition.Key), Result: etcdserverpb.Compare_EQUAL, Target: etcdserverpb.Compare_MOD,
			TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: int64(condition.Revision)},
		})
	}
	for _, write := range writes {
		request.Success = append(request.Success, buildWrite(write))
	}
	response, err := store.sendTransaction(request)
	if err == nil && !response.GetSucceeded() {
		return 0, meta.ErrConflict
	}
	return meta.Revision(response.GetHeader().GetRevision()), err
}

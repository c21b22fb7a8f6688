package member

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/meta/etcdstore"
)

const (
	// comparisonKey holds the outcome, a random ID for verifyAppliedIndex, and the conditions of the last transaction.
	// Each member evaluates the conditions on its own file's revisions, which have no checksum, so outcomes can differ.
	comparisonKey                   = "member/v1/last-comparison"
	outcomeFailed, outcomeSucceeded = byte(0), byte(1)
	// comparisonHeaderBytes is the size of the outcome and the ID.
	comparisonHeaderBytes = 1 + 8
	// comparisonAllowanceBytes is added to etcd's limit on a request, for the two values of comparisonKey.
	comparisonAllowanceBytes = 512 << 10
)

var errDatabaseReplaced = errors.New("a snapshot from the leader has replaced the verified database")

// audit records how far a server's state is known to be right.
type audit struct {
	// database is the one that verifyInitialState has verified.
	database backend.Backend
	mutex    sync.Mutex
	// Every transaction up to revision had the right outcome. mutex protects it.
	revision int64
}

// interceptTransaction withholds every response that a damaged revision in the database file has affected.
func (server *server) interceptTransaction(
	ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
) (any, error) {
	transaction, isTransaction := request.(*etcdserverpb.TxnRequest)
	if !isTransaction {
		return handle(ctx, request)
	}
	// Above its quota etcd accepts only deletions, and those must remain possible.
	if len(server.listQuotaAlarms()) == 0 {
		if err := addComparisonWrites(transaction); err != nil {
			return nil, err
		}
	}
	response, err := handle(ctx, request)
	if err != nil {
		return nil, err
	}
	err = server.auditComparisons(ctx)
	if result, isResult := response.(*etcdserverpb.TxnResponse); isResult && txn.IsTxnReadonly(transaction) {
		err = errors.Join(err, server.verifyReads(ctx, transaction, result))
	}
	if err != nil {
		server.reportIfDamaged(err)
		return nil, err
	}
	return response, nil
}

// addComparisonWrites adds a write of comparisonKey to both branches, if the conditions are those of a meta.Store.
func addComparisonWrites(transaction *etcdserverpb.TxnRequest) error {
	conditions := transaction.GetCompare()
	isRead := len(conditions) == 0 && txn.IsTxnReadonly(transaction)
	if isRead || slices.ContainsFunc(conditions, func(condition *etcdserverpb.Compare) bool {
		return condition.GetTarget() != etcdserverpb.Compare_MOD || len(condition.GetRangeEnd()) > 0 ||
			condition.GetResult() != etcdserverpb.Compare_EQUAL
	}) {
		return nil
	}
	encoded, err := proto.Marshal(&etcdserverpb.TxnRequest{Compare: conditions})
	transactionID := rand.Uint64()
	buildWrite := func(outcome byte) *etcdserverpb.RequestOp {
		key, header := []byte(comparisonKey), binary.LittleEndian.AppendUint64([]byte{outcome}, transactionID)
		put := &etcdserverpb.PutRequest{Key: key, Value: etcdstore.EncodeValue(key, append(header, encoded...))}
		return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: put}}
	}
	transaction.Success = append(transaction.Success, buildWrite(outcomeSucceeded))
	transaction.Failure = append(transaction.Failure, buildWrite(outcomeFailed))
	return err
}

// auditComparisons evaluates the conditions of all transactions since its last call again, on etcd's index.
// That includes the transactions that other members proposed.
func (server *server) auditComparisons(ctx context.Context) error {
	if server.Server.Backend() != server.audit.database {
		return errDatabaseReplaced
	}
	return server.readState(func(view mvcc.ReadView) error {
		server.audit.mutex.Lock()
		defer server.audit.mutex.Unlock()
		for ; server.audit.revision < view.Rev(); server.audit.revision++ {
			if err := auditComparison(ctx, view, server.audit.revision+1); err != nil {
				return fmt.Errorf("audit the transaction of revision %d: %w", server.audit.revision+1, err)
			}
		}
		return nil
	})
}

// readState calls read with the current state of the local database.
func (server *server) readState(read func(mvcc.ReadView) error) error {
	return server.callUnlessStopping(func() (err error) {
		trace := traceutil.TODO()
		view := server.Server.KV().Read(mvcc.ConcurrentReadTxMode, trace)
		defer view.End()
		trace.StepWithFunction(func() { err = read(view) }, "") // Otherwise each lookup adds a step to trace.
		return err
	})
}

func auditComparison(ctx context.Context, view mvcc.ReadView, revision int64) error {
	key := []byte(comparisonKey)
	if lastRevision, err := findIndexedRevision(ctx, view, key, revision); err != nil || lastRevision != revision {
		return err
	}
	stored, err := view.Range(ctx, key, nil, mvcc.RangeOptions{Rev: revision})
	if err != nil {
		return err
	}
	encoded, err := etcdstore.DecodeValue(key, stored.KVs[0].GetValue())
	if err != nil || len(encoded) < comparisonHeaderBytes {
		return classifyReadError(err)
	}
	var transaction etcdserverpb.TxnRequest
	if err := proto.Unmarshal(encoded[comparisonHeaderBytes:], &transaction); err != nil {
		return classifyReadError(err)
	}
	expectedOutcome := outcomeSucceeded
	for _, condition := range transaction.GetCompare() {
		keyRevision, err := findIndexedRevision(ctx, view, condition.GetKey(), revision-1)
		if err != nil {
			return err
		}
		if keyRevision != condition.GetModRevision() {
			expectedOutcome = outcomeFailed
		}
	}
	if encoded[0] != expectedOutcome {
		return fmt.Errorf("%w: the conditions had outcome=%d, expected %d", errDamaged, encoded[0], expectedOutcome)
	}
	return nil
}

// findIndexedRevision returns the revision that key had at revision, or 0 if it was absent. It does not read the file.
func findIndexedRevision(ctx context.Context, view mvcc.ReadView, key []byte, revision int64) (int64, error) {
	indexed, err := view.Range(ctx, key, nil, mvcc.RangeOptions{Rev: revision, FastKeysOnly: true})
	if err != nil || len(indexed.KVs) == 0 {
		return 0, err
	}
	return indexed.KVs[0].GetModRevision(), nil
}

// verifyReads checks the revisions in the response to a read-only transaction. The client checks the values.
func (server *server) verifyReads(
	ctx context.Context, transaction *etcdserverpb.TxnRequest, response *etcdserverpb.TxnResponse,
) error {
	if !response.GetSucceeded() {
		return nil
	}
	for index, result := range response.GetResponses() {
		requestedRevision := max(transaction.GetSuccess()[index].GetRequestRange().GetRevision(), 0)
		revision := cmp.Or(requestedRevision, response.GetHeader().GetRevision())
		if err := server.verifyRevisions(ctx, result.GetResponseRange().GetKvs(), revision); err != nil {
			return err
		}
	}
	return nil
}

// verifyRevisions compares records, which were read from the file at revision, with etcd's index.
func (server *server) verifyRevisions(ctx context.Context, records []*mvccpb.KeyValue, revision int64) error {
	return server.readState(func(view mvcc.ReadView) error {
		for _, stored := range records {
			expected, err := findIndexedRevision(ctx, view, stored.GetKey(), revision)
			if err != nil {
				return err
			}
			if err := checkRevision(stored, expected); err != nil {
				return classifyReadError(err)
			}
		}
		return nil
	})
}

package etcdstore

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/spanfold/spanfold/internal/meta"
)

// limitRecorder is an empty etcd that sums the limits of the requested ranges.
type limitRecorder struct {
	etcdserverpb.UnimplementedKVServer
	keyCount atomic.Int64
}

func (recorder *limitRecorder) Txn(_ context.Context, request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	for _, operation := range request.GetSuccess() {
		recorder.keyCount.Add(operation.GetRequestRange().GetLimit())
	}
	return &etcdserverpb.TxnResponse{}, nil
}

func TestRangesOfOneCallShareThePageSize(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server, recorder := grpc.NewServer(), &limitRecorder{}
	etcdserverpb.RegisterKVServer(server, recorder)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	store, err := Open([]string{listener.Addr().String()}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	_, err = store.ReadAt(1, slices.Repeat([]meta.Range{meta.SelectPrefix("key/")}, meta.MaxTransactionWrites)...)
	if actual := recorder.keyCount.Load(); err != nil || actual == 0 || actual > 3*pageKeyCount {
		t.Errorf("one call may return %d keys, with error %v, expected 1 to %d", actual, err, 3*pageKeyCount)
	}
}

package etcdstore

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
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

// startServer returns the address of service. It closes each connection if service is nil.
func startServer(t *testing.T, service etcdserverpb.KVServer) string {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	t.Cleanup(server.Stop)
	if service == nil {
		t.Cleanup(func() { _ = listener.Close() })
		go func() {
			for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
				_ = socket.Close()
			}
		}()
	} else {
		etcdserverpb.RegisterKVServer(server, service)
		go func() { _ = server.Serve(listener) }()
	}
	return listener.Addr().String()
}

func TestFailedCallsSkipAMemberWithoutConnection(t *testing.T) {
	failing := etcdserverpb.UnimplementedKVServer{}
	addresses := []string{startServer(t, nil), startServer(t, failing), startServer(t, failing)}
	store, err := Open(addresses, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	for _, index := range []int{0, 1, 2, 1, 2} {
		if _, err := store.Commit(nil, nil); err == nil || !strings.Contains(err.Error(), addresses[index]+":") {
			t.Errorf("Commit returns %v, expected an error of member %d at %s", err, index, addresses[index])
		}
	}
}

func TestRangesOfOneCallShareThePageSize(t *testing.T) {
	recorder := &limitRecorder{}
	store, err := Open([]string{startServer(t, recorder)}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	_, err = store.ReadAt(1, slices.Repeat([]meta.Range{meta.SelectPrefix("key/")}, meta.MaxTransactionWrites)...)
	if actual := recorder.keyCount.Load(); err != nil || actual == 0 || actual > 3*pageKeyCount {
		t.Errorf("one call may return %d keys, with error %v, expected 1 to %d", actual, err, 3*pageKeyCount)
	}
}

// failingServer is an etcd that fails each transaction with err.
type failingServer struct {
	etcdserverpb.UnimplementedKVServer
	err error
}

func (server failingServer) Txn(context.Context, *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	return nil, server.err
}

func TestCommitClassifiesErrors(t *testing.T) {
	for _, test := range []struct{ sent, expected error }{
		// etcd's handler returns this value. It has no gRPC status, so it arrives with codes.Unknown.
		{rpctypes.ErrTooManyRequests, meta.ErrOverloaded},
		{rpctypes.ErrGRPCRequestTooManyRequests, meta.ErrOverloaded},
		{context.DeadlineExceeded, meta.ErrTimeout},
		{rpctypes.ErrGRPCNoSpace, rpctypes.ErrGRPCNoSpace},
	} {
		store, err := Open([]string{startServer(t, failingServer{err: test.sent})}, nil)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := store.Commit(nil, nil); !errors.Is(err, test.expected) {
			t.Errorf("Commit returns %q after the server's %q, expected %q", err, test.sent, test.expected)
		}
		_ = store.Close()
	}
}

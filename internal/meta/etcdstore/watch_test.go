package etcdstore

import (
	"context"
	"net"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/spanfold/spanfold/internal/meta"
)

// stubMember has an idle watch. Without a revision it answers no read, like a member without a leader.
type stubMember struct {
	etcdserverpb.UnimplementedKVServer
	etcdserverpb.UnimplementedWatchServer
	revision int64
}

func (member *stubMember) Txn(ctx context.Context, _ *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	if member.revision == 0 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &etcdserverpb.TxnResponse{Header: &etcdserverpb.ResponseHeader{Revision: member.revision}}, nil
}

func (*stubMember) Watch(stream etcdserverpb.Watch_WatchServer) error {
	<-stream.Context().Done()
	return nil
}

func startStubMember(t *testing.T, revision int64) string {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server, member := grpc.NewServer(), &stubMember{revision: revision}
	etcdserverpb.RegisterKVServer(server, member)
	etcdserverpb.RegisterWatchServer(server, member)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestWatchLeavesSilentMember(t *testing.T) {
	const expected = 7
	store, err := Open([]string{startStubMember(t, 0), startStubMember(t, expected)}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	watch, err := store.Watch(meta.SelectPrefix("key/"), expected)
	if err != nil {
		t.Fatal(err)
	}
	_, probeErr := watch.ReadRevision()
	if _, _, err := watch.Receive(); err == nil || probeErr == nil {
		t.Fatalf("the silent member gave the errors %v and %v, expected two", probeErr, err)
	}
	if watch, err = store.Watch(meta.SelectPrefix("key/"), expected); err != nil {
		t.Fatal(err)
	}
	if actual, err := watch.ReadRevision(); actual != expected {
		t.Errorf("the second watch read revision %d with error %v, expected %d", actual, err, expected)
	}
}

package etcdstore

import (
	"context"
	"strconv"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/spanfold/spanfold/internal/meta/clusterid"
)

const (
	// clusterIDHeader holds the caller's cluster ID in hexadecimal. An external etcd ignores it.
	clusterIDHeader = "spanfold-cluster-id"
	// previousIDHeader holds the ID that the caller discarded, while it has no other.
	previousIDHeader = "spanfold-previous-cluster-id"
)

type responseWithHeader interface {
	GetHeader() *etcdserverpb.ResponseHeader
}

// ClusterID returns the ID of the only cluster that the store uses. It may be 0 until a call has succeeded.
func (store *Store) ClusterID() clusterid.ID { return store.cluster.ID() }

// interceptCall sends the cluster ID, and adopts or checks the one in the response.
func (store *Store) interceptCall(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	ctx = metadata.AppendToOutgoingContext(ctx, clusterIDHeader, strconv.FormatUint(uint64(store.ClusterID()), 16))
	if previousID := store.cluster.PreviousID(); previousID != 0 && store.ClusterID() == 0 {
		ctx = metadata.AppendToOutgoingContext(ctx, previousIDHeader, strconv.FormatUint(uint64(previousID), 16))
	}
	err := invoke(ctx, method, request, response, connection, options...)
	if typed, hasHeader := response.(responseWithHeader); err == nil && hasHeader {
		return store.cluster.AdoptID(clusterid.ID(typed.GetHeader().GetClusterId()))
	}
	return err
}

func checkHeader(ctx context.Context, header string, check func(clusterid.ID) error) error {
	for _, text := range metadata.ValueFromIncomingContext(ctx, header) {
		callerID, err := strconv.ParseUint(text, 16, 64)
		if err == nil {
			err = check(clusterid.ID(callerID))
		}
		if err != nil {
			return status.Error(codes.FailedPrecondition, err.Error())
		}
	}
	return nil
}

// NewServerInterceptor makes an embedded member refuse the nodes of other clusters. Its responses
// carry the ID of cluster instead of etcd's own cluster ID, which changes at each recovery.
func NewServerInterceptor(cluster *clusterid.Binding) grpc.UnaryServerInterceptor {
	id := cluster.ID()
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if err := checkHeader(ctx, clusterIDHeader, id.CheckPeer); err != nil {
			return nil, err
		}
		if err := checkHeader(ctx, previousIDHeader, cluster.CheckOrigin); err != nil {
			return nil, err
		}
		response, err := handle(ctx, request)
		if typed, hasHeader := response.(responseWithHeader); hasHeader && typed.GetHeader() != nil {
			typed.GetHeader().ClusterId = uint64(id)
		}
		return response, err
	}
}

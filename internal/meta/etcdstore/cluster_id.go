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

// clusterIDHeader holds the caller's cluster ID in hexadecimal. An external etcd ignores it.
const clusterIDHeader = "spanfold-cluster-id"

type responseWithHeader interface {
	GetHeader() *etcdserverpb.ResponseHeader
}

// ClusterID returns the ID of the only cluster that the store uses. It may be 0 until a call has succeeded.
func (store *Store) ClusterID() clusterid.ID { return store.cluster.ID() }

// interceptCall sends the cluster ID, and adopts or checks the one in the response.
func (store *Store) interceptCall(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	ctx = metadata.AppendToOutgoingContext(ctx, clusterIDHeader, strconv.FormatUint(uint64(store.ClusterID()), 16))
	err := invoke(ctx, method, request, response, connection, options...)
	if typed, hasHeader := response.(responseWithHeader); err == nil && hasHeader {
		return store.cluster.AdoptID(clusterid.ID(typed.GetHeader().GetClusterId()))
	}
	return err
}

// NewServerInterceptor makes an embedded member refuse the nodes of other clusters. Its responses
// carry id instead of etcd's own cluster ID, which changes at each recovery.
func NewServerInterceptor(id clusterid.ID) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		for _, text := range metadata.ValueFromIncomingContext(ctx, clusterIDHeader) {
			callerID, err := strconv.ParseUint(text, 16, 64)
			if err == nil {
				err = id.CheckPeer(clusterid.ID(callerID))
			}
			if err != nil {
				return nil, status.Error(codes.FailedPrecondition, err.Error())
			}
		}
		response, err := handle(ctx, request)
		if typed, hasHeader := response.(responseWithHeader); hasHeader && typed.GetHeader() != nil {
			typed.GetHeader().ClusterId = uint64(id)
		}
		return response, err
	}
}

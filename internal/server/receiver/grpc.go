package receiver

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/otlpgrpc"
)

const (
	// Static flow-control windows disable bandwidth estimation, which costs a
	// PING round trip per request on a connection that is otherwise idle.
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 4 << 20

	maxStreamsPerConnection = 1024
	// streamWorkerCount goroutines are reused between calls, which avoids stack
	// growth. Further concurrent calls get a goroutine each.
	streamWorkerCount = 128
)

func (r *Receiver) newGRPCServer(maxConnectionAge time.Duration) *grpc.Server {
	options := []grpc.ServerOption{
		grpc.ForceServerCodecV2(otlpgrpc.RawCodec{}),
		grpc.MaxRecvMsgSize(otlp.MaxRequestBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.NumStreamWorkers(streamWorkerCount),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 2 * time.Minute, MaxConnectionAge: maxConnectionAge}),
		// The default policy disconnects clients that ping more than once in 5 minutes.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true}),
	}
	if r.guard.Tokens != nil {
		options = append(options, grpc.InTapHandle(r.authorizeCall))
	}
	server := grpc.NewServer(options...)
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: otlpgrpc.ServiceName,
		Methods:     []grpc.MethodDesc{{MethodName: otlpgrpc.MethodName, Handler: r.handleGRPCExport}},
	}, nil)
	return server
}

//nolint:revive // grpc.MethodHandler sets the order of the parameters.
func (r *Receiver) handleGRPCExport(_ any, ctx context.Context, _ func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	outcome, err := r.exportMessage(grpc.ServerTransportStreamFromContext(ctx).(transportStream))
	if r.finishRequest(err) {
		requestCallGoAway(ctx)
	}
	if err != nil {
		rpcStatus, _ := classifyError(err)
		return nil, rpcStatus.Err()
	}
	return &mem.BufferSlice{mem.SliceBuffer(otlp.EncodeResponse(outcome, otlp.ContentTypeProtobuf))}, nil
}

package exporter

import (
	"context"
	"crypto/tls"
	"errors"
	"net/url"
	"strings"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/otlpgrpc"
)

// connectParameters reconnect within about a second of a server restart. The
// default backoff grows to two minutes.
var connectParameters = grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second},
	MinConnectTimeout: 20 * time.Second,
}

type grpcTransport struct {
	*grpc.ClientConn
}

func newGRPCTransport(endpoint *url.URL, tlsConfig *tls.Config, dialer Dialer) (grpcTransport, error) {
	target, options := endpoint.Host, []grpc.DialOption(nil)
	if dialer != nil {
		target, options = "passthrough:///"+endpoint.Host, append(options, grpc.WithContextDialer(dialer))
	}
	security := insecure.NewCredentials()
	if endpoint.Scheme == "grpcs" {
		security = credentials.NewTLS(tlsConfig)
	}
	connection, err := grpc.NewClient(target, append(options,
		grpc.WithTransportCredentials(security),
		grpc.WithConnectParams(connectParameters),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingInterval, Timeout: pingTimeout}),
		grpc.WithDisableServiceConfig(),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(otlpgrpc.RawCodec{})))...)
	return grpcTransport{connection}, err
}

func (t grpcTransport) sendRequest(ctx context.Context, request []byte, options Options) (response []byte, contentType string, err error) {
	if options.JSON {
		return nil, "", errors.New("OTLP/JSON requires an http:// endpoint")
	}
	for name, values := range options.Headers {
		for _, value := range values {
			ctx = metadata.AppendToOutgoingContext(ctx, name, value)
		}
	}
	var reply mem.BufferSlice
	message := &mem.BufferSlice{mem.SliceBuffer(request)}
	if err := t.Invoke(ctx, otlpgrpc.FullMethodName, message, &reply, grpc.UseCompressor(options.Compression)); err != nil {
		return nil, "", ClassifyGRPCError(err)
	}
	defer reply.Free()
	return reply.Materialize(), otlp.ContentTypeProtobuf, nil
}

// ClassifyGRPCError converts the error of a call to one like those of Export.
func ClassifyGRPCError(err error) error {
	rpcStatus := status.Convert(err)
	attempt := &attemptError{error: err, grpcCode: rpcStatus.Code()}
	hasRetryInfo := false
	for _, detail := range rpcStatus.Details() {
		if retryInfo, ok := detail.(*errdetails.RetryInfo); ok {
			attempt.retryDelay, hasRetryInfo = retryInfo.GetRetryDelay().AsDuration(), true
		}
	}
	switch rpcStatus.Code() {
	case codes.Canceled, codes.DeadlineExceeded, codes.Aborted, codes.OutOfRange, codes.Unavailable, codes.DataLoss:
		attempt.isRetryable = true
	case codes.ResourceExhausted:
		attempt.isRetryable = hasRetryInfo
		// Rate limits use this code too, so only the text identifies the message size limit of grpc-go or grpc-java.
		attempt.isTooLarge = strings.Contains(rpcStatus.Message(), "larger than max") || strings.Contains(rpcStatus.Message(), "message exceeds maximum size")
	default:
		attempt.isRejected = rpcStatus.Code() == codes.InvalidArgument
	}
	return attempt
}

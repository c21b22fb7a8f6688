package e2e

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	_ "google.golang.org/grpc/encoding/gzip" // The gRPC proxy accepts compressed requests.
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/spanfold/spanfold/internal/testkit/verify"
)

const maxRequestBytes = 64 << 20

// recorder adds OTLP calls to a history. It classifies replies by the OTLP specification, without product code.
type recorder struct{ history *verify.History }

// RoundTrip records an OTLP/HTTP call with a protobuf body that is plain or gzip.
func (recorder recorder) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	body, err := bufferBody(&request.Body)
	if err == nil && request.Header.Get("Content-Encoding") == "gzip" {
		body, err = decompressGzip(body)
	}
	if err != nil {
		return nil, fmt.Errorf("read request body: %w", err)
	}
	attempt := verify.Attempt{Request: body, SentAt: time.Now()}
	defer recorder.finishAttempt(&attempt)
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if body, err = bufferBody(&response.Body); err != nil {
		return nil, fmt.Errorf("read response body: %w", err)
	}
	switch response.StatusCode {
	case http.StatusOK:
		var reply collectorpb.ExportTraceServiceResponse
		err = proto.Unmarshal(body, &reply)
		setSuccess(&attempt, &reply)
	case http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
	default:
		var failure statuspb.Status
		err = proto.Unmarshal(body, &failure)
		attempt.Outcome, attempt.Message = verify.OutcomeRejected, failure.GetMessage()
	}
	if err != nil {
		return nil, fmt.Errorf("decode response with status %d: %w", response.StatusCode, err)
	}
	return response, nil
}

// bufferBody reads and closes *body, and replaces it with a reader of the same content.
func bufferBody(body *io.ReadCloser) ([]byte, error) {
	defer (*body).Close()
	content, err := io.ReadAll(*body)
	*body = io.NopCloser(bytes.NewReader(content))
	return content, err
}

func decompressGzip(compressed []byte) ([]byte, error) {
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

// interceptCall is a grpc.UnaryClientInterceptor that records an OTLP/gRPC call.
func (recorder recorder) interceptCall(ctx context.Context, method string, request, reply any,
	connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	encoded, err := proto.Marshal(request.(proto.Message))
	if err != nil {
		return err
	}
	attempt := verify.Attempt{Request: encoded, SentAt: time.Now()}
	defer recorder.finishAttempt(&attempt)
	err = invoke(ctx, method, request, reply, connection, options...)
	switch status.Code(err) {
	case codes.OK:
		setSuccess(&attempt, reply.(*collectorpb.ExportTraceServiceResponse))
	case codes.Canceled, codes.DeadlineExceeded, codes.Aborted, codes.OutOfRange, codes.Unavailable, codes.DataLoss:
	default:
		attempt.Outcome, attempt.Message = verify.OutcomeRejected, err.Error()
	}
	return err
}

func setSuccess(attempt *verify.Attempt, reply *collectorpb.ExportTraceServiceResponse) {
	attempt.Outcome = verify.OutcomeAcknowledged
	if partial := reply.GetPartialSuccess(); partial.GetRejectedSpans() > 0 {
		attempt.Outcome, attempt.RejectedSpanCount, attempt.Message = verify.OutcomePartialSuccess, partial.GetRejectedSpans(), partial.GetErrorMessage()
	}
}

func (recorder recorder) finishAttempt(attempt *verify.Attempt) {
	attempt.RepliedAt = time.Now()
	recorder.history.RecordAttempt(*attempt)
}

func (test *environment) makeHTTPClient() *http.Client {
	return &http.Client{Transport: recorder{test.history}}
}

func (test *environment) dialGRPC(t *testing.T, target collector) *grpc.ClientConn {
	t.Helper()
	connection, err := grpc.NewClient(target.GRPCAddress,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(recorder{test.history}.interceptCall))
	requireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// startProxies starts a recording proxy for each transport of each collector, and returns their --endpoint flags.
func (test *environment) startProxies(t *testing.T) []string {
	t.Helper()
	var flags []string
	for _, target := range test.collectors {
		flags = append(flags, "--endpoint="+test.startHTTPProxy(t, target), "--endpoint="+test.startGRPCProxy(t, target))
	}
	return flags
}

func (test *environment) startHTTPProxy(t *testing.T, target collector) string {
	t.Helper()
	targetURL, err := url.Parse(target.HTTPURL)
	requireNoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(targetURL)
	proxy.Transport = recorder{test.history}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

func (test *environment) startGRPCProxy(t *testing.T, target collector) string {
	t.Helper()
	connection := test.dialGRPC(t, target)
	server := grpc.NewServer(grpc.MaxRecvMsgSize(maxRequestBytes), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		var request emptypb.Empty // Retains the request's bytes as unknown fields.
		if err := stream.RecvMsg(&request); err != nil {
			return err
		}
		var reply collectorpb.ExportTraceServiceResponse
		method, _ := grpc.MethodFromServerStream(stream)
		if err := connection.Invoke(stream.Context(), method, &request, &reply); err != nil {
			return err
		}
		return stream.SendMsg(&reply)
	}))
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireNoError(t, err)
	go func() { _ = server.Serve(listener) }() // A failure appears as failed exports.
	t.Cleanup(server.Stop)
	return "grpc://" + listener.Addr().String()
}

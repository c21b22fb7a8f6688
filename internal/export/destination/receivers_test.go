package destination

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func describeError(err error) string {
	switch rejection, isRejected := errors.AsType[*export.RejectedError](err); {
	case err == nil:
		return "accepted"
	case !isRejected:
		return "retried"
	case rejection.IsCauseUnknown:
		return "unknown"
	case rejection.PartialCount > 0:
		return "partial"
	case rejection.IsHistogramUnsupported:
		return "no histograms"
	case rejection.IsTooOld:
		return "too old"
	case rejection.StoresValidData:
		return "limited"
	case rejection.IsDuplicate:
		return "duplicate"
	case rejection.IsOutOfOrder:
		return "out of order"
	default:
		return "invalid"
	}
}

func TestResponsesOfRemoteWriteReceiversAreClassified(t *testing.T) {
	// Mimir's error ID follows the ingester's name, the tenant and a description.
	description := strings.Repeat("description ", 25)
	for _, test := range []struct {
		status         int
		body, expected string
	}{
		{400, description + "(err-mimir-sample-timestamp-too-old). Series a", "too old"},
		{400, description + "(err-mimir-sample-duplicate-timestamp). Series a", "duplicate"},
		{400, "description (err-mimir-too-far-in-past)", "too old"},
		{400, "out of bounds: timestamp is too far in the future", "retried"},
		{400, "description (err-mimir-max-series-per-user)", "limited"},
		{400, "description (err-mimir-too-far-in-future)", "retried"},
		{400, "value: 'index out of bounds' (err-mimir-label-value-too-long)", "invalid"},
		{400, `series limit exceeded for {message="token too old"}`, "invalid"},
		{400, `series limit exceeded for {message="duplicate sample"}`, "invalid"},
		{409, "add 1 samples: duplicate sample for timestamp", "duplicate"},
		{409, "add 1 samples: out of order sample", "out of order"},
		{409, "add 1 exemplars: out of order exemplar", "out of order"},
		{409, "endpoint {receive-0:10901 zone-a}: add 1 samples: out of bounds", "too old"},
		{409, "store locally for endpoint 127.0.0.1:10901: add 1 samples: too old sample", "partial"},
		{400, "this sample is beyond the out-of-order time window of 5m (err-mimir-sample-timestamp-too-old)", "partial"},
		{409, "conflict", "invalid"},
		{422, "unprocessable", "invalid"},
		{401, "expired", "unknown"},
		{403, "blocked by a firewall", "unknown"},
		{429, "too many requests", "retried"},
		{500, "too old sample", "out of order"},
		{400, "too old sample", "out of order"},
		{500, "native histograms are disabled", "no histograms"},
		{503, "native histograms are disabled", "retried"},
		{500, `cannot append {message="native histograms are disabled"}`, "retried"},
		{500, "index out of bounds", "retried"},
		{500, `cannot append {message="too old sample"}`, "retried"},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { http.Error(writer, test.body, test.status) }))
		t.Cleanup(server.Close)
		if actual := describeError(openDestinations(t, Config{RemoteWriteURL: server.URL}).Results(nil)); actual != test.expected {
			t.Errorf("status %d with %q is %s, expected %s", test.status, test.body, actual, test.expected)
		}
	}
}

func TestErrorsOmitTheURLQuery(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer server.Close()
	address := server.URL + "/write?token=" + secret
	destinations := openDestinations(t, Config{ForwardEndpoint: address, RemoteWriteURL: address})
	for _, err := range []error{destinations.Traces(nil), destinations.Results(nil)} {
		if actual := fmt.Sprint(err); !strings.Contains(actual, "/write") || strings.Contains(actual, secret) {
			t.Errorf("error is %q, expected the URL without its query", actual)
		}
	}
}

// functionService decodes requests with the generated protobuf code, as most backends do.
type functionService struct {
	collectorpb.UnimplementedTraceServiceServer
	handleRequest func(*collectorpb.ExportTraceServiceRequest) error
}

func (service functionService) Export(_ context.Context, request *collectorpb.ExportTraceServiceRequest) (*collectorpb.ExportTraceServiceResponse, error) {
	return &collectorpb.ExportTraceServiceResponse{}, service.handleRequest(request)
}

func startGRPCBackend(t *testing.T, service collectorpb.TraceServiceServer) (endpoint string) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	otlptest.CheckNoError(t, err)
	server := grpc.NewServer()
	collectorpb.RegisterTraceServiceServer(server, service)
	go func() { _ = server.Serve(listener) }() // A failure shows in the request.
	t.Cleanup(server.Stop)
	return "grpc://" + listener.Addr().String()
}

func TestInvalidUTF8IsReplacedForTheBackend(t *testing.T) {
	buildRequest := func(text string, data []byte) *collectorpb.ExportTraceServiceRequest {
		span := &tracepb.Span{Name: text, Kind: tracepb.Span_SPAN_KIND_SERVER, EndTimeUnixNano: 1, Attributes: []*commonpb.KeyValue{
			{Key: "text", Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: text}}},
			{Key: "data", Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_BytesValue{BytesValue: data}}},
		}}
		span.ProtoReflect().SetUnknown([]byte("\xf2\x01\x01\xfe"))
		return &collectorpb.ExportTraceServiceRequest{ResourceSpans: []*tracepb.ResourceSpans{{ScopeSpans: []*tracepb.ScopeSpans{{Spans: []*tracepb.Span{{Name: "é"}, span, {Name: "last"}}}}}}}
	}
	encoded, err := proto.Marshal(buildRequest("text?", []byte("text?")))
	otlptest.CheckNoError(t, err)
	endpoint := startGRPCBackend(t, functionService{handleRequest: func(actual *collectorpb.ExportTraceServiceRequest) error {
		if expected := buildRequest("text\uFFFD", []byte("text\xff")); !proto.Equal(actual, expected) {
			t.Errorf("request is %v, expected %v", actual, expected)
		}
		return nil
	}})
	otlptest.CheckNoError(t, openDestinations(t, Config{ForwardEndpoint: endpoint}).Traces(bytes.ReplaceAll(encoded, []byte("text?"), []byte("text\xff"))))
}

func TestGRPCStatusesAreClassified(t *testing.T) {
	for _, test := range []struct {
		code              codes.Code
		message, expected string
	}{
		{codes.ResourceExhausted, "grpc: received message larger than max (2 vs. 1)", "invalid"},
		{codes.ResourceExhausted, "gRPC message exceeds maximum size 1: 2", "invalid"},
		{codes.ResourceExhausted, "rate limit exceeded", "retried"},
		{codes.FailedPrecondition, "LIVE_TRACES_EXCEEDED: max live traces exceeded for tenant a", "retried"},
		{codes.FailedPrecondition, "trace too large", "invalid"},
		{codes.Unauthenticated, "expired", "unknown"},
		{codes.Internal, "failed", "unknown"},
		{codes.Unavailable, "starting", "retried"},
	} {
		endpoint := startGRPCBackend(t, functionService{handleRequest: func(*collectorpb.ExportTraceServiceRequest) error {
			return status.Error(test.code, test.message)
		}})
		if actual := describeError(openDestinations(t, Config{ForwardEndpoint: endpoint}).Traces(nil)); actual != test.expected {
			t.Errorf("%s with %q is %s, expected %s", test.code, test.message, actual, test.expected)
		}
	}
}

// A limit on bytes per second accepts a probe while it refuses a trace, so the probe cannot show that the trace is invalid.
func TestResourceExhaustedIsRetriedUnlessTheRequestIsLarge(t *testing.T) {
	endpoint := startGRPCBackend(t, functionService{handleRequest: func(*collectorpb.ExportTraceServiceRequest) error {
		return status.Error(codes.ResourceExhausted, "limit exceeded")
	}})
	send := openDestinations(t, Config{ForwardEndpoint: endpoint}).Traces
	for byteCount, expected := range map[int]string{300_000: "retried", 500_000: "unknown"} {
		encoded, err := proto.Marshal(&collectorpb.ExportTraceServiceRequest{ResourceSpans: []*tracepb.ResourceSpans{{SchemaUrl: strings.Repeat("x", byteCount)}}})
		otlptest.CheckNoError(t, err)
		if actual := describeError(send(encoded)); actual != expected {
			t.Errorf("a request of %d bytes is %s, expected %s", byteCount, actual, expected)
		}
	}
}

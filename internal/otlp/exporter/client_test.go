package exporter

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestDialRejectsInvalidEndpoint(t *testing.T) {
	for _, endpoint := range []string{"", "localhost:4317", "127.0.0.1:4317", "grpc://localhost", "tcp://localhost:4317"} {
		if _, err := Dial(endpoint); err == nil || !strings.Contains(err.Error(), "expected grpc://HOST:PORT") {
			t.Errorf("Dial(%q) returned %v, expected an error with the URL forms", endpoint, err)
		}
	}
}

func TestHTTPStatusDeterminesRetry(t *testing.T) {
	for statusCode, expected := range map[int]bool{302: false, 400: false, 408: true, 413: false, 429: true, 500: false, 502: true, 503: true, 504: true} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Retry-After", "7")
			writer.Header().Set("Location", "/login")
			http.Error(writer, "proxy error page", statusCode)
		}))
		client, err := Dial(server.URL)
		otlptest.CheckNoError(t, err)
		_, err = client.Export(t.Context(), nil, Options{})
		server.Close()
		if IsRetryable(err) != expected || GetRetryDelay(err) != 7*time.Second || !strings.Contains(err.Error(), "proxy error page") {
			t.Errorf("status %d: error is %v with retryable=%t and delay %s, expected retryable=%t and 7s",
				statusCode, err, IsRetryable(err), GetRetryDelay(err), expected)
		}
	}
}

func TestGRPCStatusDeterminesRetry(t *testing.T) {
	throttled, err := status.New(codes.ResourceExhausted, "throttled").WithDetails(&errdetails.RetryInfo{})
	otlptest.CheckNoError(t, err)
	for rpcStatus, expected := range map[*status.Status]bool{
		throttled:                               true,
		status.New(codes.ResourceExhausted, ""): false,
		status.New(codes.DeadlineExceeded, ""):  true,
		status.New(codes.Internal, ""):          false,
	} {
		if actual := IsRetryable(ClassifyGRPCError(rpcStatus.Err())); actual != expected {
			t.Errorf("%v: retryable is %t, expected %t", rpcStatus, actual, expected)
		}
	}
}

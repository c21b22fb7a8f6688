package destination

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/grpc/metadata"

	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const secret = "c2VjcmV0LXRva2Vu"

func writeHeaders(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "headers")
	otlptest.CheckNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func openDestinations(t *testing.T, config Config) export.Destinations {
	destinations, closeSenders, err := config.Open(state.Settings{}, state.WorkerSettings{})
	otlptest.CheckNoError(t, err)
	t.Cleanup(func() { otlptest.CheckNoError(t, closeSenders()) })
	return destinations
}

func TestHTTPResponsesAreClassifiedAndRedacted(t *testing.T) {
	for _, test := range []struct {
		status                              int
		body, expectedTrace, expectedResult string
	}{
		{400, "invalid label", "invalid", "invalid"}, {413, "too large", "invalid", "invalid"}, {409, "conflict", "invalid", "invalid"},
		{400, "out of bounds", "invalid", "too old"}, {400, "too far in the future", "invalid", "retried"},
		{401, "expired", "unknown", "unknown"}, {404, "disabled", "unknown", "unknown"}, {302, "moved", "unknown", "unknown"},
		{429, "slow down", "retried", "retried"}, {503, "starting", "retried", "retried"}, {500, "failed", "unknown", "retried"},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if actual := request.Header.Get("Authorization"); actual != "Bearer "+secret {
				t.Errorf("Authorization is %q, expected the value in the file", actual)
			}
			http.Error(writer, test.body+" "+secret[:12], test.status)
		}))
		t.Cleanup(server.Close)
		path := writeHeaders(t, "Authorization: Bearer old")
		destinations := openDestinations(t, Config{ForwardEndpoint: server.URL, ForwardHeadersFile: path, RemoteWriteURL: server.URL, RemoteWriteHeadersFile: path})
		otlptest.CheckNoError(t, os.WriteFile(path, []byte("# Rotated.\r\nAuthorization: Bearer "+secret+"\r\n"), 0o600))
		for err, expected := range map[error]string{destinations.Traces(nil): test.expectedTrace, destinations.Results(nil): test.expectedResult} {
			actual := describeError(err)
			if actual != expected || !strings.Contains(fmt.Sprint(err), test.body+" ************") {
				t.Errorf("status %d: error is %v and %s, expected a redacted body and %s", test.status, err, actual, expected)
			}
		}
	}
}

// echoService rejects one span, with the request's credential as the message.
type echoService struct {
	collectorpb.UnimplementedTraceServiceServer
}

func (echoService) Export(ctx context.Context, _ *collectorpb.ExportTraceServiceRequest) (*collectorpb.ExportTraceServiceResponse, error) {
	message := fmt.Sprint(metadata.ValueFromIncomingContext(ctx, "x-api-key"))
	return &collectorpb.ExportTraceServiceResponse{PartialSuccess: &collectorpb.ExportTracePartialSuccess{RejectedSpans: 1, ErrorMessage: message}}, nil
}

func TestHeadersBecomeGRPCMetadata(t *testing.T) {
	err := openDestinations(t, Config{ForwardEndpoint: startGRPCBackend(t, echoService{}), ForwardHeadersFile: writeHeaders(t, "X-API-Key: "+secret)}).Traces(nil)
	expected := export.RejectedError{Message: "[" + strings.Repeat("*", len(secret)) + "]", PartialCount: 1}
	if actual, _ := errors.AsType[*export.RejectedError](err); actual == nil || *actual != expected {
		t.Errorf("error is %#v, expected %#v", err, expected)
	}
}

func TestUntrustedCertificateIsRefused(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	destinations := openDestinations(t, Config{ForwardEndpoint: "grpcs://" + server.Listener.Addr().String(), RemoteWriteURL: server.URL})
	for _, err := range []error{destinations.Traces(nil), destinations.Results(nil)} {
		if !strings.Contains(fmt.Sprint(err), "failed to verify certificate") {
			t.Errorf("error is %v, expected a failed verification", err)
		}
	}
}

func TestInvalidConfigIsRefusedWithoutItsCredential(t *testing.T) {
	const address = "http://127.0.0.1:1" // Open does not connect.
	for expected, config := range map[string]Config{
		"--remote-write-url holds credentials": {RemoteWriteURL: "http://user:" + secret + "@127.0.0.1:1"},
		"--forward-endpoint: expected a URL":   {ForwardEndpoint: "user:" + secret + "@127.0.0.1:1"},
		"--remote-write-url is not set":        {RemoteWritePartial: true},
		"headers:2: expected a header":         {ForwardEndpoint: address, ForwardHeadersFile: writeHeaders(t, "\n"+secret)},
		`"region": expected NAME=VALUE`:        {ExternalLabel: []string{"region"}},
		`"a.b=c": expected NAME=VALUE`:         {ExternalLabel: []string{"a.b=c"}},
		`"le=1": the names`:                    {ExternalLabel: []string{"le=1"}},
		`"__name__=a": the names`:              {ExternalLabel: []string{"__name__=a"}},
		`"a" is given twice`:                   {ExternalLabel: []string{"a=1", "a=2"}},
		"has no header":                        {ForwardEndpoint: address, ForwardHeadersFile: writeHeaders(t, "")},
		"no such file":                         {RemoteWriteURL: address, RemoteWriteHeadersFile: filepath.Join(t.TempDir(), "absent")},
		"--lateness=1h0m0s exceeds 45m0s":      {RemoteWriteURL: address, RemoteWritePartial: true},
		"expected 0 or at least 1h6m0s":        {RemoteWriteURL: address, RemoteWriteMaxAge: time.Hour},
	} {
		_, _, err := config.Open(state.Settings{Window: time.Minute, Lateness: time.Hour, Hold: state.DefaultHold}, state.WorkerSettings{})
		if actual := fmt.Sprint(err); !strings.Contains(actual, expected) || strings.Contains(actual, secret) {
			t.Errorf("error is %q, expected %q and no credential", actual, expected)
		}
	}
}

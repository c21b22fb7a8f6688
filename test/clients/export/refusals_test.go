package export_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const (
	maxBackendRequestBytes = 500_000
	// The backend refuses the spans of these customers with FAILED_PRECONDITION and with PERMISSION_DENIED.
	preconditionCustomer, blockedCustomer = "precondition", "blocked"
)

// refusingBackend takes traces and remote write. It refuses the samples at refusedEnd with status 409.
type refusingBackend struct {
	ptraceotlp.UnimplementedGRPCServer
	mutex      sync.Mutex
	refusedEnd int64
	traceIDs   map[string]bool
	lastEnd    int64 // Of the rule calls.
}

func (backend *refusingBackend) Export(_ context.Context, request ptraceotlp.ExportRequest) (ptraceotlp.ExportResponse, error) {
	response := ptraceotlp.NewExportResponse()
	if new(ptrace.ProtoMarshaler).TracesSize(request.Traces()) > maxBackendRequestBytes {
		return response, status.Error(codes.ResourceExhausted, "the batch is too big")
	}
	var traceIDs []string
	for _, resource := range request.Traces().ResourceSpans().All() {
		for _, span := range resource.ScopeSpans().At(0).Spans().All() {
			switch customer, hasCustomer := span.Attributes().Get("customer"); {
			case !hasCustomer: // A probe.
			case customer.Str() == preconditionCustomer:
				return response, status.Error(codes.FailedPrecondition, "the trace is too long")
			case customer.Str() == blockedCustomer:
				return response, status.Error(codes.PermissionDenied, "blocked by a firewall")
			default:
				traceIDs = append(traceIDs, span.TraceID().String())
			}
		}
	}
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	for _, id := range traceIDs {
		backend.traceIDs[id] = true
	}
	return response, nil
}

func (backend *refusingBackend) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var decoded prompb.WriteRequest
	body, _ := io.ReadAll(request.Body) // A truncated body fails to decode.
	if body, err := snappy.Decode(nil, body); err != nil || decoded.Unmarshal(body) != nil {
		writer.WriteHeader(http.StatusInternalServerError)
		return
	}
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	for _, series := range decoded.Timeseries {
		if end := series.Samples[0].Timestamp / 1000; end == backend.refusedEnd {
			writer.WriteHeader(http.StatusConflict)
			return
		} else if series.Labels[0].Value == "calls" {
			backend.lastEnd = end
		}
	}
}

func TestNoRefusalBlocksAnExport(t *testing.T) {
	t.Parallel()
	const traceCount = 600
	backend := &refusingBackend{traceIDs: map[string]bool{}}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	otlptest.CheckNoError(t, err)
	grpcServer, httpServer := grpc.NewServer(), httptest.NewServer(backend)
	ptraceotlp.RegisterGRPCServer(grpcServer, backend)
	go func() { _ = grpcServer.Serve(listener) }() // A failure shows in the requests.
	t.Cleanup(grpcServer.Stop)
	t.Cleanup(httpServer.Close)
	environment, client := startCounterCluster(t, "--partitions=1", "--lateness=10s", "--rules="+writeFile(t, statusRuleFile),
		"--forward-endpoint=grpc://"+listener.Addr().String(), "--remote-write-url="+httpServer.URL)

	refusedEnd := time.Now().Unix()/windowSeconds*windowSeconds + 2*windowSeconds
	backend.mutex.Lock()
	backend.refusedEnd = refusedEnd
	backend.mutex.Unlock()
	var spans []testSpan
	customers := slices.Repeat([]string{strings.Repeat("x", 2000)}, traceCount)
	for index, customer := range append(customers, preconditionCustomer, blockedCustomer) {
		spans = append(spans, testSpan{trace: uint64(index + 1), end: refusedEnd - int64(index%2), customer: customer, isError: true})
	}
	sendSpans(t, client, spans)
	waitUntil(t, func() error {
		backend.mutex.Lock()
		defer backend.mutex.Unlock()
		if len(backend.traceIDs) != traceCount || backend.lastEnd <= refusedEnd {
			return fmt.Errorf("the backend has %d traces and the window end %d, expected %d and one after %d",
				len(backend.traceIDs), backend.lastEnd, traceCount, refusedEnd)
		}
		return nil
	})
	environment.waitForStatus(t, func(status api.Status) bool {
		return hasProblem(status, "trace forwarding partition 0: the destination has rejected 2 spans") && hasProblem(status, "409")
	})
}

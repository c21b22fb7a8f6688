package receiver_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/status"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/server/receiver"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

var compressionNames = []string{"none", "gzip", "zstd", "snappy"}

func dialEndpoint(t testing.TB, endpoint string) *exporter.Client {
	t.Helper()
	client, err := exporter.Dial(endpoint)
	otlptest.CheckNoError(t, err)
	t.Cleanup(func() { otlptest.CheckNoError(t, client.Close()) })
	return client
}

func dialTransports(t testing.TB, server otlptest.Server) map[string]*exporter.Client {
	t.Helper()
	return map[string]*exporter.Client{"grpc": dialEndpoint(t, server.GRPCURL), "http": dialEndpoint(t, server.HTTPURL)}
}

func acceptRequest([]byte) (otlp.Outcome, error) { return otlp.Outcome{}, nil }

func TestEveryEncodingDeliversRequest(t *testing.T) {
	const spanCount = 800 // Exceeds the initial buffer and one HTTP/2 frame.
	expected := otlptest.EncodeTraces(t, otlptest.BuildTraces(spanCount))
	received := make(chan ptrace.Traces, 1)
	server := otlptest.StartServer(t, receiver.Options{}, func(request []byte) (otlp.Outcome, error) {
		traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
		received <- traces
		return otlp.Outcome{RejectedSpanCount: 3, Message: "cause \xff"}, err
	})
	expectedOutcome := otlp.Outcome{AcceptedSpanCount: spanCount - 3, RejectedSpanCount: 3, Message: "cause \uFFFD"}
	clients := dialTransports(t, server)
	clients["json"] = clients["http"]
	for name, client := range clients {
		for _, compression := range compressionNames {
			actual, err := client.Export(t.Context(), expected, exporter.Options{Compression: compression, JSON: name == "json"})
			if err != nil || actual != expectedOutcome {
				t.Fatalf("%s %s: outcome is %+v with error %v, expected %+v", name, compression, actual, err, expectedOutcome)
			}
			if !bytes.Equal(otlptest.EncodeTraces(t, <-received), expected) {
				t.Errorf("%s %s: the sink received different spans", name, compression)
			}
		}
	}
}

func TestCollectorGRPCClientReceivesPartialSuccess(t *testing.T) {
	server := otlptest.StartServer(t, receiver.Options{}, func(request []byte) (otlp.Outcome, error) {
		return otlp.Outcome{RejectedSpanCount: otlp.CountSpans(request) - 1, Message: "cause"}, nil
	})
	connection, err := grpc.NewClient(strings.TrimPrefix(server.GRPCURL, "grpc://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	otlptest.CheckNoError(t, err)
	defer connection.Close()
	request := ptraceotlp.NewExportRequestFromTraces(otlptest.BuildTraces(5))
	response, err := ptraceotlp.NewGRPCClient(connection).Export(t.Context(), request, grpc.UseCompressor("gzip"))
	otlptest.CheckNoError(t, err)
	if actual := response.PartialSuccess(); actual.RejectedSpans() != 4 || actual.ErrorMessage() != "cause" {
		t.Fatalf(`partial_success is %d, %q, expected 4, "cause"`, actual.RejectedSpans(), actual.ErrorMessage())
	}
}

func TestPooledGzipReplacesGRPCDefault(t *testing.T) {
	if actual, expected := fmt.Sprintf("%T", encoding.GetCompressor("gzip")), "otlpgrpc.compressor"; actual != expected {
		t.Fatalf("gzip compressor is %s, expected %s", actual, expected)
	}
}

func TestSinkErrorDeterminesRetry(t *testing.T) {
	for sinkErr, expectedDelay := range map[error]time.Duration{
		otlp.ErrMalformed: 0, otlp.ErrRejected: 0, errors.New("no replica"): 2 * time.Second,
	} {
		server := otlptest.StartServer(t, receiver.Options{}, func([]byte) (otlp.Outcome, error) {
			return otlp.Outcome{}, fmt.Errorf("invalid UTF-8 \xff: %w", sinkErr)
		})
		for name, client := range dialTransports(t, server) {
			_, err := client.Export(t.Context(), nil, exporter.Options{})
			if err == nil || !strings.Contains(err.Error(), sinkErr.Error()) || exporter.GetRetryDelay(err) != expectedDelay ||
				exporter.IsRetryable(err) != (expectedDelay > 0) || errors.Is(err, otlp.ErrRejected) != (expectedDelay == 0) {
				t.Errorf("%s: error is %v with delay %s, expected %v with delay %s", name, err, exporter.GetRetryDelay(err), sinkErr, expectedDelay)
			}
		}
	}
}

func TestSizeLimitAppliesAfterDecompression(t *testing.T) {
	// The only request in flight is admitted, however small MaxInFlightBytes is.
	server := otlptest.StartServer(t, receiver.Options{MaxInFlightBytes: 1}, acceptRequest)
	request := make([]byte, otlp.MaxRequestBytes+1)
	for name, client := range dialTransports(t, server) {
		if _, err := client.Export(t.Context(), request[1:], exporter.Options{Compression: "gzip"}); err != nil {
			t.Errorf("%s: a request of exactly the limit failed: %v", name, err)
		}
		for _, compression := range compressionNames {
			if name == "http" && compression == "none" {
				continue // The response races with the upload; see TestDeclaredLengthOverLimit.
			}
			_, err := client.Export(t.Context(), request, exporter.Options{Compression: compression})
			if exporter.IsRetryable(err) || (status.Code(err) != codes.ResourceExhausted && !strings.Contains(fmt.Sprint(err), "HTTP 413")) {
				t.Errorf("%s %s: error is %v, expected 413 or a non-retryable RESOURCE_EXHAUSTED", name, compression, err)
			}
		}
	}
}

// blockedExport is a server whose sink is blocked in one request of 8 KiB.
type blockedExport struct {
	server  otlptest.Server
	clients map[string]*exporter.Client
	release chan struct{} // Closing it unblocks the sink.
	result  chan error
}

func startBlockedExport(t *testing.T, transportName string) blockedExport {
	t.Helper()
	entered := make(chan struct{})
	export := blockedExport{release: make(chan struct{}), result: make(chan error, 1)}
	export.server = otlptest.StartServer(t, receiver.Options{MaxInFlightBytes: 8 << 10}, func(request []byte) (otlp.Outcome, error) {
		if len(request) > 0 {
			close(entered)
			<-export.release
		}
		return otlp.Outcome{}, nil
	})
	export.clients = dialTransports(t, export.server)
	go func() {
		_, err := export.clients[transportName].Export(t.Context(), make([]byte, 8<<10), exporter.Options{Compression: "gzip"})
		export.result <- err
	}()
	select {
	case <-entered:
	case err := <-export.result:
		t.Fatalf("export returned %v, expected it to block", err)
	}
	return export
}

func TestInFlightLimitIsSharedAndReleased(t *testing.T) {
	for _, transportName := range []string{"grpc", "http"} {
		export := startBlockedExport(t, transportName)
		for name, client := range export.clients {
			_, err := client.Export(t.Context(), nil, exporter.Options{})
			if exporter.GetRetryDelay(err) != 2*time.Second {
				t.Errorf("%s: error is %v, expected a retryable overload", name, err)
			}
		}
		close(export.release)
		otlptest.CheckNoError(t, <-export.result)
		for _, client := range export.clients {
			_, err := client.Export(t.Context(), nil, exporter.Options{})
			otlptest.CheckNoError(t, err)
		}
	}
}

func TestShutdownCompletesRequestInFlight(t *testing.T) {
	for _, transportName := range []string{"grpc", "http"} {
		export := startBlockedExport(t, transportName)
		time.AfterFunc(20*time.Millisecond, func() { close(export.release) })
		otlptest.CheckNoError(t, export.server.Shutdown(t.Context()))
		otlptest.CheckNoError(t, <-export.result)
	}
}

func TestShutdownTimeoutDoesNotWaitForSink(t *testing.T) {
	for _, transportName := range []string{"grpc", "http"} {
		export := startBlockedExport(t, transportName)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		if err := export.server.Shutdown(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s: Shutdown returned %v, expected %v", transportName, err, context.DeadlineExceeded)
		}
		cancel()
		if err := <-export.result; !exporter.IsRetryable(err) {
			t.Errorf("%s: error is %v, expected a retryable error", transportName, err)
		}
		close(export.release)
	}
}

// BenchmarkExport measures client and server together, with 50 spans per request.
func BenchmarkExport(b *testing.B) {
	request := otlptest.EncodeTraces(b, otlptest.BuildTraces(50))
	clients := dialTransports(b, otlptest.StartServer(b, receiver.Options{}, acceptRequest))
	for _, name := range []string{"grpc", "http"} {
		for _, compression := range []string{"none", "gzip"} {
			b.Run(name+"/"+compression, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					_, err := clients[name].Export(b.Context(), request, exporter.Options{Compression: compression})
					otlptest.CheckNoError(b, err)
				}
			})
		}
	}
}

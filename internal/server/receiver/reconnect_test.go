package receiver_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.opentelemetry.io/otel/exporters/otlp/otlptrace"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/server/receiver"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const reconnectTimeout = 30 * time.Second

func getAddress(server otlptest.Server, protocol string) string {
	if protocol == "grpc" {
		return strings.TrimPrefix(server.GRPCURL, "grpc://")
	}
	return strings.TrimPrefix(server.HTTPURL, "http://")
}

func startSDKExporter(t *testing.T, protocol, address string) *otlptrace.Exporter {
	t.Helper()
	retry := otlptracegrpc.RetryConfig{
		Enabled: true, InitialInterval: time.Millisecond, MaxInterval: time.Second, MaxElapsedTime: reconnectTimeout,
	}
	client := otlptracegrpc.NewClient(otlptracegrpc.WithEndpoint(address), otlptracegrpc.WithInsecure(),
		otlptracegrpc.WithRetry(retry), otlptracegrpc.WithTimeout(reconnectTimeout))
	if protocol != "grpc" {
		var protocols http.Protocols
		protocols.SetHTTP1(protocol == "http1")
		protocols.SetUnencryptedHTTP2(protocol == "http2")
		client = otlptracehttp.NewClient(otlptracehttp.WithEndpoint(address), otlptracehttp.WithInsecure(),
			otlptracehttp.WithRetry(otlptracehttp.RetryConfig(retry)),
			otlptracehttp.WithHTTPClient(&http.Client{Transport: &http.Transport{Protocols: &protocols}}))
	}
	sdkExporter, err := otlptrace.New(t.Context(), client)
	otlptest.CheckNoError(t, err)
	t.Cleanup(func() { otlptest.CheckNoError(t, sdkExporter.Shutdown(context.Background())) })
	return sdkExporter
}

func TestRefusedSDKMovesToAnotherNode(t *testing.T) {
	for _, protocol := range []string{"grpc", "http1", "http2"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			var firstRequestCount, secondSpanCount atomic.Int64
			first := otlptest.StartServer(t, receiver.Options{}, func([]byte) (otlp.Outcome, error) {
				if firstRequestCount.Add(1) > 1 {
					return otlp.Outcome{}, errors.New("the disk is full")
				}
				return otlp.Outcome{}, nil
			})
			second := otlptest.StartServer(t, receiver.Options{}, func(request []byte) (otlp.Outcome, error) {
				secondSpanCount.Add(otlp.CountSpans(request))
				return otlp.Outcome{}, nil
			})
			balancer := otlptest.StartBalancer(t, getAddress(first, protocol))
			sdkExporter, spans := startSDKExporter(t, protocol, balancer.Address), tracetest.SpanStubs{{}}.Snapshots()
			otlptest.CheckNoError(t, sdkExporter.ExportSpans(t.Context(), spans))

			// The first reconnection reaches the refusing node again, as it can before the readiness probe fails.
			balancer.SetBackends(getAddress(first, protocol), getAddress(second, protocol))
			otlptest.CheckNoError(t, sdkExporter.ExportSpans(t.Context(), spans))
			if actual := secondSpanCount.Load(); actual != 1 {
				t.Errorf("the second node received %d spans, expected 1", actual)
			}
		})
	}
}

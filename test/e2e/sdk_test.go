package e2e

import (
	"errors"
	"testing"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
)

func TestGoSDKExportsOverBothTransports(t *testing.T) {
	t.Parallel()
	test := startEnvironment(t, makeSmallClusterOptions(t))
	grpcExporter, err := otlptracegrpc.New(t.Context(), otlptracegrpc.WithGRPCConn(test.dialGRPC(t, test.collectors[0])))
	requireNoError(t, err)
	httpExporter, err := otlptracehttp.New(t.Context(), otlptracehttp.WithEndpointURL(test.collectors[1].HTTPURL+"/v1/traces"),
		otlptracehttp.WithHTTPClient(test.makeHTTPClient()), otlptracehttp.WithCompression(otlptracehttp.GzipCompression))
	requireNoError(t, err)
	grpcProvider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(grpcExporter))
	httpProvider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(httpExporter))

	// Each trace has one span on each transport and collector.
	const traceCount, errorTraceCount = 600, 60
	for index := range traceCount {
		ctx, root := grpcProvider.Tracer("frontend").Start(t.Context(), "POST /quote", trace.WithSpanKind(trace.SpanKindServer))
		_, child := httpProvider.Tracer("backend", trace.WithInstrumentationVersion("1.0")).Start(ctx, "price",
			trace.WithLinks(trace.LinkFromContext(ctx, attribute.Bool("cached", false))),
			trace.WithAttributes(attribute.Int("http.status_code", 200), attribute.Float64Slice("prices", []float64{0.1, 2})))
		if index < errorTraceCount {
			child.SetAttributes(attribute.String("http.status_code", "504"))
			child.RecordError(errors.New("timeout"), trace.WithStackTrace(true))
			child.SetStatus(codes.Error, "timeout")
		}
		child.End()
		root.End()
	}
	requireNoError(t, grpcProvider.Shutdown(t.Context()))
	requireNoError(t, httpProvider.Shutdown(t.Context()))

	report := test.checkPromises(t)
	checkEqual(t, "acknowledged span count", report.AcknowledgedSpanCount, 2*traceCount)
	checkEqual(t, "whole error trace count", report.WholeErrorTraceCount, errorTraceCount)
}

// Package ingest_test sends spans to a multi-process cluster through a load balancer, and checks what it forwards.
package ingest_test

import (
	"bytes"
	"compress/zlib"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/server/receiver"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const progressTimeout = 3 * time.Minute

var waiter = clustertest.Waiter{Timeout: progressTimeout}

// traceBackend records the latest forwarded span of each name.
type traceBackend struct{ spans sync.Map }

func (backend *traceBackend) recordRequest(request []byte) (otlp.Outcome, error) {
	traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
	if err != nil {
		return otlp.Outcome{}, err
	}
	for _, resource := range traces.ResourceSpans().All() {
		for _, scope := range resource.ScopeSpans().All() {
			for _, span := range scope.Spans().All() {
				backend.spans.Store(span.Name(), span)
			}
		}
	}
	return otlp.Outcome{}, nil
}

func (backend *traceBackend) waitForSpan(t *testing.T, name string) (span ptrace.Span) {
	t.Helper()
	waiter.WaitUntilTrue(t, fmt.Sprintf("span %q was forwarded", name), func() (isPresent bool) {
		stored, _ := backend.spans.Load(name)
		span, isPresent = stored.(ptrace.Span)
		return isPresent
	})
	return span
}

// postSpans sends one span for each element of members as deflated OTLP/JSON.
func postSpans(t *testing.T, node *localcluster.Node, members ...string) (statusCode int, responseBody string) {
	t.Helper()
	var spans []string
	for index, member := range members {
		spans = append(spans, fmt.Sprintf(
			`{"traceId":"%016[1]xffffffffffffffff","spanId":"%016[1]x","endTimeUnixNano":%d,%s}`,
			index+1, time.Now().UnixNano(), member))
	}
	var body bytes.Buffer
	writer := zlib.NewWriter(&body)
	_, err := fmt.Fprintf(writer, `{"resourceSpans":[{"scopeSpans":[{"spans":[%s]}]}]}`, strings.Join(spans, ","))
	otlptest.CheckNoError(t, errors.Join(err, writer.Close()))
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, node.OTLPHTTP+otlp.HTTPTracesPath, &body)
	otlptest.CheckNoError(t, err)
	request.Header = http.Header{"Content-Type": {otlp.ContentTypeJSON}, "Content-Encoding": {"deflate"}}
	response, err := http.DefaultClient.Do(request)
	otlptest.CheckNoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	otlptest.CheckNoError(t, err)
	return response.StatusCode, string(text)
}

func sendUnusualSpans(t *testing.T, node *localcluster.Node) {
	members := []string{
		`"name":"invalid","kind":"unknown"`,
		`"name":"error","status":{"code":2},"traceState":"ot=th:8","attributes":[{"key":"a","value":{"intValue":1e+21}}]`,
	}
	for range 300 {
		members = append(members, `"name":"healthy","traceState":"ot=th:8,vendor=1"`)
	}
	var statusCode int
	var response string
	waiter.WaitUntilTrue(t, "the response was final", func() bool {
		statusCode, response = postSpans(t, node, members...)
		return statusCode != http.StatusServiceUnavailable
	})
	for _, expected := range []string{`"rejectedSpans":"1"`, `spans[0].kind: value is \"unknown\"`} {
		if statusCode != http.StatusOK || !strings.Contains(response, expected) {
			t.Errorf("response is %d %s, expected 200 with %s", statusCode, response, expected)
		}
	}
}

// sendDuringDrain connects an SDK to drained over each transport, and sends a span before and after its drain.
func sendDuringDrain(t *testing.T, client *api.Client, drained, remaining *localcluster.Node) {
	drainedHTTP := strings.TrimPrefix(drained.OTLPHTTP, "http://")
	remainingHTTP := strings.TrimPrefix(remaining.OTLPHTTP, "http://")
	grpcBalancer, httpBalancer := otlptest.StartBalancer(t, drained.OTLPGRPC), otlptest.StartBalancer(t, drainedHTTP)
	grpcExporter, grpcErr := otlptracegrpc.New(t.Context(), otlptracegrpc.WithEndpoint(grpcBalancer.Address),
		otlptracegrpc.WithInsecure(), otlptracegrpc.WithTimeout(progressTimeout))
	httpExporter, httpErr := otlptracehttp.New(t.Context(), otlptracehttp.WithEndpoint(httpBalancer.Address),
		otlptracehttp.WithInsecure(), otlptracehttp.WithTimeout(progressTimeout))
	otlptest.CheckNoError(t, errors.Join(grpcErr, httpErr))
	sendErrorSpans := func(suffix string) {
		var group sync.WaitGroup
		for name, sdkExporter := range map[string]sdktrace.SpanExporter{"grpc": grpcExporter, "http": httpExporter} {
			group.Go(func() {
				provider := sdktrace.NewTracerProvider(sdktrace.WithSyncer(sdkExporter))
				_, span := provider.Tracer("test").Start(t.Context(), name+suffix)
				span.SetStatus(codes.Error, "")
				span.End()
			})
		}
		group.Wait()
	}
	sendErrorSpans(" before")
	// The first reconnection reaches the drained node again, as it can before the readiness probe fails.
	grpcBalancer.SetBackends(drained.OTLPGRPC, remaining.OTLPGRPC)
	httpBalancer.SetBackends(drainedHTTP, remainingHTTP)
	waiter.WaitUntil(t, func() error {
		_, err := client.DrainNode(t.Context(), drained.ID)
		return err
	})
	waiter.WaitUntilTrue(t, "the drained node refused requests", func() bool {
		status, err := client.GetStatus(t.Context())
		isRefusing := func(node api.Node) bool { return node.ID == drained.ID && node.Live && !node.Accepting }
		return err == nil && slices.ContainsFunc(status.Nodes, isRefusing)
	})
	sendErrorSpans(" after")
	otlptest.CheckNoError(t, errors.Join(grpcExporter.Shutdown(t.Context()), httpExporter.Shutdown(t.Context())))
}

func TestSpansSurviveDrainAndInvalidValues(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("the test waits for the hold")
	}
	var backend traceBackend
	endpoint := otlptest.StartServer(t, receiver.Options{}, backend.recordRequest).GRPCURL
	cluster := clustertest.StartCluster(t, clustertest.ShortenHold(t, localcluster.Options{
		CollectorCount: 2, RulesPath: "testdata/rules.yaml",
		NodeArguments: []string{"--partitions=3", "--flush-interval=2s", "--forward-endpoint=" + endpoint},
	}))
	nodes := cluster.Description.Nodes
	sendUnusualSpans(t, &nodes[1])
	sendDuringDrain(t, api.NewClient(cluster.Description.API), &nodes[0], &nodes[1])

	for _, name := range []string{"grpc before", "http before", "grpc after", "http after"} {
		backend.waitForSpan(t, name)
	}
	for name, expected := range map[string]string{"error": "ot=th:8", "healthy": "vendor=1"} {
		if actual := backend.waitForSpan(t, name).TraceState().AsRaw(); actual != expected {
			t.Errorf("trace state of span %q is %q, expected %q", name, actual, expected)
		}
	}
	if actual := backend.waitForSpan(t, "error").Attributes().AsRaw()["a"]; actual != 1e21 {
		t.Errorf("attribute is %#v, expected the double 1e21", actual)
	}
}

// Package otlptest provides fixtures for the tests of the OTLP packages.
package otlptest

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/server/receiver"
)

// SinkFunc adapts a function to otlp.Sink.
type SinkFunc func(request []byte) (otlp.Outcome, error)

// Submit calls f on a new goroutine, so f may block.
func (f SinkFunc) Submit(request []byte, complete otlp.Completion) {
	go func() { complete(f(request)) }()
}

// Flush does nothing.
func (SinkFunc) Flush() {}

// Server is a receiver on two loopback ports.
type Server struct {
	*receiver.Receiver
	GRPCURL, HTTPURL string
}

// StartServer serves sink until the test ends.
func StartServer(t testing.TB, options receiver.Options, sink SinkFunc) Server {
	t.Helper()
	server := Server{Receiver: receiver.New(sink, options)}
	var group sync.WaitGroup
	startListener := func(serve func(net.Listener) error) string {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		CheckNoError(t, err)
		group.Go(func() {
			if err := serve(listener); err != nil {
				t.Errorf("serve %s: %v", listener.Addr(), err)
			}
		})
		return listener.Addr().String()
	}
	server.GRPCURL = "grpc://" + startListener(server.ServeGRPC)
	server.HTTPURL = "http://" + startListener(server.ServeOTLPHTTP)
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = server.Shutdown(ctx) // After a timeout the connections are closed too.
		group.Wait()
	})
	return server
}

// CheckNoError ends the test if err is not nil.
func CheckNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// FindSample returns the path of a third-party trace capture, and skips the test
// if it is absent. The captures are not part of the repository.
func FindSample(t testing.TB, repositoryRoot, name string) string {
	t.Helper()
	path := filepath.Join(repositoryRoot, "..", "shared", "samples", name)
	if _, err := os.Stat(path); err != nil {
		t.Skipf("trace sample is not available: %v", err)
	}
	return path
}

// EncodeTraces encodes traces as the Collector does, with fields in reverse order.
func EncodeTraces(t testing.TB, traces ptrace.Traces) []byte {
	t.Helper()
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	CheckNoError(t, err)
	return request
}

// BuildTraces returns spanCount spans that use every field and value type. They
// end 50 ms apart; each scope has 2 of them and each resource has 4.
func BuildTraces(spanCount int) ptrace.Traces {
	traces := ptrace.NewTraces()
	var resourceSpans ptrace.ResourceSpans
	var scopeSpans ptrace.ScopeSpans
	for index := range spanCount {
		if index%4 == 0 {
			resourceSpans = traces.ResourceSpans().AppendEmpty()
			resourceSpans.SetSchemaUrl("https://example.com/resource")
			resourceSpans.Resource().SetDroppedAttributesCount(1)
			resourceSpans.Resource().Attributes().PutStr("service.name", fmt.Sprint("service-", index/4))
		}
		if index%2 == 0 {
			scopeSpans = resourceSpans.ScopeSpans().AppendEmpty()
			scopeSpans.SetSchemaUrl("https://example.com/scope")
			scopeSpans.Scope().SetName(fmt.Sprint("scope-", index%4))
			scopeSpans.Scope().SetVersion("1.0")
			scopeSpans.Scope().SetDroppedAttributesCount(2)
			scopeSpans.Scope().Attributes().PutBool("scoped", true)
		}
		fillSpan(scopeSpans.Spans().AppendEmpty(), index)
	}
	return traces
}

func fillSpan(span ptrace.Span, index int) {
	span.SetTraceID(pcommon.TraceID{0: 0xab, 15: byte(index / 3)})
	span.SetSpanID(pcommon.SpanID(binary.BigEndian.AppendUint64(nil, uint64(index)+1)))
	span.SetParentSpanID(pcommon.SpanID(binary.BigEndian.AppendUint64(nil, uint64(index))))
	span.TraceState().FromRaw("ot=th:c")
	span.SetName(fmt.Sprintf("GET \"/é\"\n%d", index))
	span.SetKind(ptrace.SpanKind(index % 6))
	span.SetFlags(0x301)
	span.SetStartTimestamp(pcommon.Timestamp(1_700_000_000_000_000_001 + uint64(index)*50_000_000))
	span.SetEndTimestamp(span.StartTimestamp() + 1000)
	span.SetDroppedAttributesCount(3)
	span.SetDroppedEventsCount(4)
	span.SetDroppedLinksCount(math.MaxUint32)
	span.Status().SetCode(ptrace.StatusCode(index % 3))
	span.Status().SetMessage("message"[:index%3])

	attributes := span.Attributes()
	attributes.PutStr("string", fmt.Sprintf("%0*d", 120+index%16, index)) // Crosses the one-byte length limit.
	attributes.PutStr("", "")
	attributes.PutInt("int", math.MinInt64+int64(index))
	attributes.PutInt("zero", 0)
	attributes.PutDouble("float", 0.1)
	attributes.PutDouble("infinity", math.Inf(-1))
	attributes.PutBool("bool", index%2 == 0)
	attributes.PutEmpty("empty")
	attributes.PutEmptyBytes("bytes").FromRaw([]byte{0xff, 0xfe, 0, 1})
	array := attributes.PutEmptySlice("array")
	array.AppendEmpty().SetStr("element")
	array.AppendEmpty().SetEmptyMap().PutInt("nested", 1)

	event := span.Events().AppendEmpty()
	event.SetName("exception")
	event.SetTimestamp(span.StartTimestamp() + 10)
	event.SetDroppedAttributesCount(5)
	event.Attributes().PutEmptyMap("map").PutStr("key", "value")

	link := span.Links().AppendEmpty()
	link.SetTraceID(pcommon.TraceID{1})
	link.SetSpanID(pcommon.SpanID{2})
	link.TraceState().FromRaw("vendor=1")
	link.SetFlags(1)
	link.SetDroppedAttributesCount(6)
	link.Attributes().PutInt("hop", 1)
}

package receiver_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/server/receiver"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// overloadedSink admits no request. It sends to events the sender of each, and then "recorded".
type overloadedSink struct {
	otlptest.SinkFunc
	events chan string
}

func (sink overloadedSink) AdmitRequest(offer otlp.Offer) bool {
	sink.events <- offer.Request.FindSender()
	return false
}

func (sink overloadedSink) RecordOverload()               { sink.events <- "recorded" }
func (overloadedSink) RecordConnectionLimit(int)          {}
func (overloadedSink) GetAvailability() otlp.Availability { return otlp.Accepting }

// encodeSDKRequest returns a request of the service "checkout", with the resource before the spans.
func encodeSDKRequest(t testing.TB) []byte {
	service := &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: "checkout"}}
	resource := &resourcepb.Resource{Attributes: []*commonpb.KeyValue{{Key: "service.name", Value: service}}}
	scope := &tracepb.ScopeSpans{}
	for range 500 {
		scope.Spans = append(scope.Spans, &tracepb.Span{Name: fmt.Sprint(rand.Uint64())})
	}
	resourceSpans := &tracepb.ResourceSpans{Resource: resource, ScopeSpans: []*tracepb.ScopeSpans{scope}}
	request, err := proto.Marshal(&tracepb.TracesData{ResourceSpans: []*tracepb.ResourceSpans{resourceSpans}})
	otlptest.CheckNoError(t, err)
	return request
}

func TestOverloadIsRetryableAndNamesTheSender(t *testing.T) {
	sink := overloadedSink{SinkFunc: acceptRequest, events: make(chan string, 2)}
	server := receiver.New(sink, receiver.Options{})
	defer func() { otlptest.CheckNoError(t, server.Shutdown(t.Context())) }()
	for _, transport := range []struct {
		scheme string
		serve  func(net.Listener) error
		isJSON bool
	}{{"grpc", server.ServeGRPC, false}, {"http", server.ServeOTLPHTTP, false}, {"http", server.ServeOTLPHTTP, true}} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		otlptest.CheckNoError(t, err)
		go func() { _ = transport.serve(listener) }()
		client := dialEndpoint(t, transport.scheme+"://"+listener.Addr().String())
		senders := map[string]string{"none": "checkout", "gzip": "checkout", "zstd": "client 127.0.0.1"}
		for name, expected := range senders {
			options := exporter.Options{Compression: name, JSON: transport.isJSON}
			_, err := client.Export(t.Context(), encodeSDKRequest(t), options)
			if exporter.GetRetryDelay(err) != 2*time.Second {
				t.Fatalf("%s %+v: error is %v, expected a retryable overload", transport.scheme, options, err)
			}
			if actual := <-sink.events; actual != expected || <-sink.events != "recorded" {
				t.Errorf("%s %+v: sender is %q, expected %q", transport.scheme, options, actual, expected)
			}
		}
	}
}

// A proxy sends the requests of many services on one connection.
func TestRareSenderOnASharedConnectionIsNotTakenForTheFlood(t *testing.T) {
	const requestCount, rareSenderInterval = 300, 50
	sink := overloadedSink{SinkFunc: acceptRequest, events: make(chan string, 2)}
	server := receiver.New(sink, receiver.Options{})
	defer func() { otlptest.CheckNoError(t, server.Shutdown(t.Context())) }()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	otlptest.CheckNoError(t, err)
	go func() { _ = server.ServeGRPC(listener) }()
	client, floodRequest := dialEndpoint(t, "grpc://"+listener.Addr().String()), encodeSDKRequest(t)
	for index := range requestCount {
		expected := "checkout"
		if index%rareSenderInterval == rareSenderInterval-1 {
			expected = "payments"
		}
		request := bytes.Replace(floodRequest, []byte("checkout"), []byte(expected), 1)
		if _, err := client.Export(t.Context(), request, exporter.Options{Compression: "gzip"}); !exporter.IsRetryable(err) {
			t.Fatalf("the error is %v, expected a retryable overload", err)
		}
		if actual, _ := <-sink.events, <-sink.events; actual != expected {
			t.Errorf("the sender of request %d is %q, expected %q", index, actual, expected)
		}
	}
}

func FuzzServiceOfPrefix(f *testing.F) {
	f.Add(encodeSDKRequest(f)[:100])
	f.Fuzz(func(t *testing.T, prefix []byte) {
		if actual := otlp.FindFirstServiceName(prefix); !bytes.Contains(prefix, actual) {
			t.Fatalf("service is %q, expected a part of the input", actual)
		}
	})
}

package receiver_test

import (
	"bytes"
	"fmt"
	"net"
	"testing"

	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/server/receiver"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestKnownBugServicesBehindAProxyShareALimit(t *testing.T) {
	sink := overloadedSink{SinkFunc: acceptRequest, events: make(chan string, 2)}
	server := receiver.New(sink, receiver.Options{})
	defer func() { otlptest.CheckNoError(t, server.Shutdown(t.Context())) }()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	otlptest.CheckNoError(t, err)
	go func() { _ = server.ServeGRPC(listener) }()
	client := dialEndpoint(t, "grpc://"+listener.Addr().String())
	findSender := func(service string) string {
		request := bytes.Replace(encodeSDKRequest(t), []byte("checkout"), []byte(service), 1)
		if _, err := client.Export(t.Context(), request, exporter.Options{Compression: "zstd"}); !exporter.IsRetryable(err) {
			t.Fatalf("the error is %v, expected a retryable overload", err)
		}
		sender := <-sink.events
		<-sink.events
		return sender
	}
	var violation error
	if sender := findSender("checkout"); sender == findSender("payments") {
		violation = fmt.Errorf("two services share the limit of the sender %q", sender)
	}
	knownbug.ExpectFailure(t, violation)
}

package receiver_test

import (
	"net"
	"net/http"
	"testing"

	"github.com/spanfold/spanfold/internal/server/receiver"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestConnectionsAboveTheKeepAliveLimitAreClosed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	server := receiver.New(otlptest.SinkFunc(acceptRequest), receiver.Options{MaxKeepAliveConnections: 2})
	go func() { _ = server.ServeOTLPHTTP(listener) }()
	for index, expectedClose := range []bool{false, false, true} {
		client := http.Client{Transport: &http.Transport{}}
		t.Cleanup(client.CloseIdleConnections)
		response, err := client.Head("http://" + listener.Addr().String())
		if err != nil || response.Body.Close() != nil || response.Close != expectedClose {
			t.Fatalf("connection %d: response is %+v with error %v, expected Close=%t", index, response, err, expectedClose)
		}
	}
}

package transport

import (
	"bytes"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta/clusterid"
)

func startServer(t *testing.T, address string, handler Handler) (*TCP, string) {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	server := NewTCP(nil)
	server.GetClusterID = func() clusterid.ID { return 1 }
	server.Handle(MethodPoll, handler)
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		server.Close()
		if err := <-served; err != nil {
			t.Errorf("Serve returned %v, expected nil", err)
		}
	})
	return server, listener.Addr().String()
}

func newClient(t *testing.T) *TCP {
	t.Helper()
	client := NewTCP(nil)
	client.GetClusterID = func() clusterid.ID { return 1 }
	t.Cleanup(client.Close)
	return client
}

func echoRequest(request []byte) ([]byte, error) { return request, nil }

func TestCallSurvivesServerRestart(t *testing.T) {
	client, address, part := newClient(t), "127.0.0.1:0", bytes.Repeat([]byte("span"), 1<<20)
	for range 2 {
		var server *TCP
		server, address = startServer(t, address, echoRequest)
		actual, err := client.Call(address, MethodPoll, time.Minute, []byte("header"), part)
		if expected := append([]byte("header"), part...); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("response has %d bytes and error %v, expected the request's %d bytes", len(actual), err, len(expected))
		}
		server.Close()
	}
}

func TestCallFromAnotherClusterReachesNoHandler(t *testing.T) {
	_, address := startServer(t, "127.0.0.1:0", func([]byte) ([]byte, error) {
		t.Error("the handler has run, expected a refusal")
		return nil, nil
	})
	client := newClient(t)
	client.GetClusterID = func() clusterid.ID { return 2 }
	_, err := client.Call(address, MethodPoll, time.Minute)
	if _, isRemote := errors.AsType[*RemoteError](err); err == nil || isRemote {
		t.Errorf("error is %v, expected that of an unreachable node", err)
	}
}

func TestCallDistinguishesRefusalFromTimeout(t *testing.T) {
	_, address := startServer(t, "127.0.0.1:0", func(request []byte) ([]byte, error) {
		if string(request) == "block" {
			<-t.Context().Done()
		}
		return nil, errors.New("refused " + string(request))
	})
	client := newClient(t)
	if _, err := client.Call(address, MethodPoll, 50*time.Millisecond, []byte("block")); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("error is %v, expected a timeout", err)
	}
	for method, expected := range map[Method]string{MethodPoll: "refused next", 200: "method 200 is not served"} {
		_, err := client.Call(address, method, time.Minute, []byte("next"))
		if actual, isRemote := errors.AsType[*RemoteError](err); !isRemote || actual.Message != expected {
			t.Errorf("error is %v, expected the remote error %q", err, expected)
		}
	}
}

func TestCallToAnotherNodeReachesNoHandlerAndClosesConnection(t *testing.T) {
	server, address := startServer(t, "127.0.0.1:0", func(request []byte) ([]byte, error) {
		if len(request) > 0 {
			t.Errorf("the handler has run for %q, expected a refusal", request)
		}
		return nil, nil
	})
	server.SetNodeID("spare@a")
	client := newClient(t)
	if _, err := client.Call(FormatTarget("spare@a", address), MethodPoll, time.Minute); err != nil {
		t.Fatal(err)
	}
	for _, target := range []string{FormatTarget("worker", address), address} {
		_, err := client.Call(target, MethodPoll, time.Minute, []byte(target))
		if _, isRemote := errors.AsType[*RemoteError](err); err == nil || isRemote {
			t.Errorf("target %q: error is %v, expected that of an unreachable node", target, err)
		}
		if actual := len(client.open); actual != 1 {
			t.Errorf("target %q: %d connections are open, expected only the one of the first call", target, actual)
		}
	}
}

package destination

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// emptyResourceSpans is a request that is not empty, in both protocols.
var emptyResourceSpans = []byte{0x0a, 0}

// protocolTests holds, by protocol, the URL scheme and the constructor of its client.
var protocolTests = map[string]struct {
	scheme    string
	newClient func(string, exporter.Dialer) (client, error)
}{"gRPC": {"grpc", newForwarder}, "HTTP": {"http", newForwarder}, "remote write": {"http", newRemoteWriter}}

// startBackend serves all protocols at address. It refuses a request as unauthenticated unless isAccepted.
func startBackend(t *testing.T, address string, isAccepted func(*http.Request) bool) (port string) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
	if err != nil {
		t.Skipf("listen on %s: %v", address, err) // Only Linux has all of 127.0.0.0/8 by default.
	}
	server := &httptest.Server{Listener: listener, Config: &http.Server{Protocols: &http.Protocols{}}}
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isAccepted(request) {
			writer.WriteHeader(http.StatusUnauthorized)
		} else if request.ProtoMajor == 2 {
			writer.Header().Set("Content-Type", "application/grpc")
			writer.Header().Set(http.TrailerPrefix+"Grpc-Status", "0")
			_, _ = writer.Write(make([]byte, 5)) // An empty message. A failure shows in the request.
		}
	})
	server.Start()
	t.Cleanup(server.Close)
	return fmt.Sprint(listener.Addr().(*net.TCPAddr).Port)
}

func openTestSender(t *testing.T, protocol, port string, addresses ...string) export.Sender {
	test := protocolTests[protocol]
	pool, err := newClientPool(test.scheme+"://localhost:"+port, test.newClient)
	otlptest.CheckNoError(t, err)
	t.Cleanup(func() { otlptest.CheckNoError(t, pool.Close()) })
	pool.lookupHost = func(context.Context, string) ([]string, error) { return addresses, nil }
	return newSender(credentials{}, pool)
}

func TestRefusedConnectionIsReplaced(t *testing.T) {
	for protocol := range protocolTests {
		var firstAddress string
		var once sync.Once
		send := openTestSender(t, protocol, startBackend(t, "127.0.0.1:0", func(request *http.Request) bool {
			once.Do(func() { firstAddress = request.RemoteAddr })
			return request.RemoteAddr != firstAddress
		}), "127.0.0.1")
		if first, second := send(emptyResourceSpans), send(emptyResourceSpans); first == nil || second != nil {
			t.Errorf("%s: the requests returned %v and %v, expected a refusal and then success", protocol, first, second)
		}
	}
}

func TestAllAddressesOfANameAreUsed(t *testing.T) {
	const requestCount = 240
	for protocol := range protocolTests {
		var mutex sync.Mutex
		var actual [2]int
		countRequest := func(index int) func(*http.Request) bool {
			return func(*http.Request) bool {
				mutex.Lock()
				defer mutex.Unlock()
				actual[index]++
				return true
			}
		}
		port := startBackend(t, "127.0.0.1:0", countRequest(0))
		startBackend(t, "127.0.0.2:"+port, countRequest(1))
		send := openTestSender(t, protocol, port, "127.0.0.1", "127.0.0.2")
		for range requestCount {
			otlptest.CheckNoError(t, send(emptyResourceSpans))
		}
		if expected := [2]int{requestCount / 2, requestCount / 2}; actual != expected {
			t.Errorf("%s: the servers got %v requests, expected %v", protocol, actual, expected)
		}
	}
}

func TestFailingAddressIsAvoided(t *testing.T) {
	for protocol := range protocolTests {
		port := startBackend(t, "127.0.0.1:0", func(*http.Request) bool { return true })
		send := openTestSender(t, protocol, port, "127.0.0.1", "127.0.0.2")
		if err := errors.Join(send(emptyResourceSpans), send(emptyResourceSpans)); err != nil {
			t.Errorf("%s: a request returned %v while one address has no server, expected success", protocol, err)
		}
		startBackend(t, "127.0.0.2:"+port, func(*http.Request) bool { return false })
		send = openTestSender(t, protocol, port, "127.0.0.1", "127.0.0.2")
		failureCount := 0
		for range 10 {
			if send(emptyResourceSpans) != nil {
				failureCount++
			}
		}
		if failureCount != 1 {
			t.Errorf("%s: %d requests failed while one address refuses all, expected 1", protocol, failureCount)
		}
	}
}

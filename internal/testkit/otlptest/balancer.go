package otlptest

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
)

// Balancer is a TCP proxy that behaves like a Kubernetes Service: it chooses a backend once per connection,
// tries no other if that fails, and leaves open connections in place when the backends change.
type Balancer struct {
	Address string // HOST:PORT.

	mutex    sync.Mutex
	backends []string
}

// StartBalancer forwards connections to backend, which is HOST:PORT, until the test ends.
func StartBalancer(t testing.TB, backend string) *Balancer {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	CheckNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	balancer := &Balancer{Address: listener.Addr().String(), backends: []string{backend}}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go forwardConnection(t.Context(), client, balancer.selectBackend())
		}
	}()
	return balancer
}

// SetBackends gives the next connections to backends in order, and all further ones to the last.
func (balancer *Balancer) SetBackends(backends ...string) {
	balancer.mutex.Lock()
	defer balancer.mutex.Unlock()
	balancer.backends = backends
}

func (balancer *Balancer) selectBackend() string {
	balancer.mutex.Lock()
	defer balancer.mutex.Unlock()
	backend := balancer.backends[0]
	if len(balancer.backends) > 1 {
		balancer.backends = balancer.backends[1:]
	}
	return backend
}

func forwardConnection(ctx context.Context, client net.Conn, backend string) {
	defer client.Close()
	server, err := new(net.Dialer).DialContext(ctx, "tcp", backend)
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, client) // Either end sees a failure as a closed connection.
	}()
	_, _ = io.Copy(client, server)
}

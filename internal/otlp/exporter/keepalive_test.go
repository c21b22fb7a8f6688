package exporter

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/emptypb"
)

// droppingNetwork silently drops the writes of the connections that were dialed before generation was raised.
type droppingNetwork struct {
	*bufconn.Listener
	generation atomic.Int64
}

type droppingConnection struct {
	net.Conn
	network    *droppingNetwork
	generation int64
}

func (network *droppingNetwork) dialConnection(ctx context.Context, _ string) (net.Conn, error) {
	connection, err := network.DialContext(ctx)
	return droppingConnection{connection, network, network.generation.Load()}, err
}

func (connection droppingConnection) Write(data []byte) (int, error) {
	if connection.generation != connection.network.generation.Load() {
		return len(data), nil
	}
	return connection.Conn.Write(data)
}

func connectOverGRPC(t *testing.T, network *droppingNetwork) transport {
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		return stream.SendMsg(&emptypb.Empty{})
	}))
	go func() { _ = server.Serve(network) }() // A failure shows in the request.
	t.Cleanup(server.Stop)
	client, err := newGRPCTransport(&url.URL{Host: "127.0.0.1:1"}, nil, network.dialConnection)
	if err != nil {
		t.Fatal(err)
	}
	return client
}

func connectOverHTTP2(t *testing.T, network *droppingNetwork) transport {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{Protocols: &protocols, Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
	go func() { _ = server.Serve(network) }() // A failure shows in the request.
	t.Cleanup(func() { _ = server.Close() })
	client := newHTTPTransport(url.URL{Scheme: "http", Host: "127.0.0.1:1"}, nil, network.dialConnection)
	client.client.Transport.(*http.Transport).Protocols = &protocols
	return client
}

func TestDeadConnectionIsReplaced(t *testing.T) {
	for name, connect := range map[string]func(*testing.T, *droppingNetwork) transport{
		"gRPC": connectOverGRPC, "HTTP2": connectOverHTTP2,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := &droppingNetwork{Listener: bufconn.Listen(1 << 16)}
				client := connect(t, network)
				defer client.Close()
				sendRequest := func() error {
					ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
					defer cancel()
					_, _, err := client.sendRequest(ctx, nil, Options{})
					return err
				}
				if err := sendRequest(); err != nil {
					t.Fatal(err)
				}
				network.generation.Add(1)
				if sendRequest() == nil {
					t.Fatal("a request on the dead connection succeeded")
				}
				time.Sleep(15 * time.Second)
				if err := sendRequest(); err != nil {
					t.Errorf("the retry returned %v, expected success on a new connection", err)
				}
			})
		})
	}
}

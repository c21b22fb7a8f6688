package receiver

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"
)

func TestConnectionAgeIsLimitedOnlyByTheOption(t *testing.T) {
	for maxAge, expected := range map[time.Duration]connectivity.State{0: connectivity.Ready, 10 * time.Minute: connectivity.Idle} {
		synctest.Test(t, func(t *testing.T) {
			server, listener := New(nil, Options{MaxConnectionAge: maxAge}), bufconn.Listen(1<<16)
			go func() { _ = server.ServeGRPC(listener) }() // A failure shows in the connection's state.
			defer server.grpcServer.Stop()
			connection, err := grpc.NewClient("passthrough:///receiver", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithIdleTimeout(0),
				grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
			if err != nil {
				t.Fatal(err)
			}
			defer connection.Close()
			connection.Connect()
			time.Sleep(time.Hour)
			if actual := connection.GetState(); actual != expected {
				t.Errorf("max_connection_age=%s: state is %s after an hour, expected %s", maxAge, actual, expected)
			}
		})
	}
}

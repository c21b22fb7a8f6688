package receiver

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/otlpgrpc"
)

// mockSink has availability for duration from startTime, and fails every request with err.
type mockSink struct {
	err          error
	availability otlp.Availability
	startTime    time.Time
	duration     time.Duration
}

func (sink mockSink) Submit(_ []byte, complete otlp.Completion) { complete(otlp.Outcome{}, sink.err) }

func (mockSink) Flush() {}

func (mockSink) RecordConnectionLimit(int) {}

func (mockSink) AdmitRequest(otlp.Offer) bool { return true }

func (mockSink) RecordOverload() {}

func (sink mockSink) GetAvailability() otlp.Availability {
	if elapsed := time.Since(sink.startTime); elapsed >= 0 && elapsed < sink.duration {
		return sink.availability
	}
	return otlp.Accepting
}

// connectInMemory returns a connection to a receiver of sink, whose startTime is in one second.
func connectInMemory(t *testing.T, sink mockSink, options Options, dialOptions ...grpc.DialOption) *grpc.ClientConn {
	t.Helper()
	sink.startTime = time.Now().Add(time.Second)
	server, listener := New(sink, options), bufconn.Listen(1<<16)
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- server.ServeGRPC(listener) }()
	dialOptions = append(dialOptions, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithIdleTimeout(0), grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			return listener.DialContext(ctx)
		}))
	connection, err := grpc.NewClient("passthrough:///receiver", dialOptions...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if len(serveErrors) > 0 {
			t.Error("ServeGRPC returned before Shutdown, which stops the node")
		}
		if err := errors.Join(connection.Close(), server.Shutdown(context.Background()), <-serveErrors); err != nil {
			t.Error(err)
		}
	})
	connection.Connect()
	synctest.Wait()
	return connection
}

func checkState(t *testing.T, connection *grpc.ClientConn, expected connectivity.State) {
	t.Helper()
	synctest.Wait()
	if actual := connection.GetState(); actual != expected {
		t.Errorf("connection state is %s, expected %s", actual, expected)
	}
}

func TestLastingRefusalEndsConnectionsButNotTheirCalls(t *testing.T) {
	for name, test := range map[string]struct {
		availability                     otlp.Availability
		duration                         time.Duration
		expected, expectedAfterReconnect connectivity.State
	}{
		"cluster refusal": {otlp.ClusterRefusing, time.Hour, connectivity.Ready, connectivity.Ready},
		"brief refusal":   {otlp.NodeRefusing, 2 * time.Second, connectivity.Ready, connectivity.Ready},
		"lasting refusal": {otlp.NodeRefusing, time.Hour, connectivity.Idle, connectivity.Ready},
		"draining":        {otlp.Draining, time.Hour, connectivity.Idle, connectivity.Ready},
		"drain":           {otlp.Drained, time.Hour, connectivity.Idle, connectivity.TransientFailure},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				sink := mockSink{availability: test.availability, duration: test.duration}
				connection := connectInMemory(t, sink, Options{})
				call, err := connection.NewStream(t.Context(), &grpc.StreamDesc{}, otlpgrpc.FullMethodName)
				if err != nil {
					t.Fatal(err)
				}
				time.Sleep(10 * time.Second)
				checkState(t, connection, test.expected)
				err = errors.Join(call.SendMsg(wrapperspb.Bytes(make([]byte, 6<<20))), call.RecvMsg(&emptypb.Empty{}))
				if err != nil {
					t.Errorf("the call in flight failed: %v", err)
				}
				connection.Connect()
				checkState(t, connection, test.expectedAfterReconnect)
			})
		})
	}
}

func TestOnlyNodeRefusalEndsConnectionOfCall(t *testing.T) {
	for name, test := range map[string]struct {
		sinkErr      error
		availability otlp.Availability
		expected     connectivity.State
	}{
		"malformed":       {otlp.ErrMalformed, otlp.Accepting, connectivity.Ready},
		"rejected":        {otlp.ErrRejected, otlp.Accepting, connectivity.Ready},
		"quota":           {otlp.ErrQuotaExceeded, otlp.Accepting, connectivity.Ready},
		"cluster refusal": {errors.New("the workers are full"), otlp.ClusterRefusing, connectivity.Ready},
		"append timeout":  {errors.New("timeout"), otlp.Accepting, connectivity.Idle},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				sink := mockSink{err: test.sinkErr, availability: test.availability, duration: time.Hour}
				connection := connectInMemory(t, sink, Options{})
				time.Sleep(2 * time.Second)
				err := connection.Invoke(t.Context(), otlpgrpc.FullMethodName, &emptypb.Empty{}, &emptypb.Empty{})
				if err == nil {
					t.Errorf("the call succeeded, expected %v", test.sinkErr)
				}
				checkState(t, connection, test.expected)
			})
		})
	}
}

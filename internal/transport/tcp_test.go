package transport

import (
	"bytes"
	"errors"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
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

func TestConcurrentCallsReuseTheirConnections(t *testing.T) {
	const callCount = 24
	var arrivals sync.WaitGroup
	arrivals.Add(callCount) // Before the server starts, because the race detector sees no order through a socket.
	_, address := startServer(t, "127.0.0.1:0", func([]byte) ([]byte, error) {
		arrivals.Done()
		arrivals.Wait()
		return nil, nil
	})
	client := newClient(t)
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() {
			if _, err := client.Call(address, MethodPoll, time.Minute); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	if actual := len(client.idle[poolKey{target: address}]); actual != callCount {
		t.Errorf("%d connections are idle, expected %d", actual, callCount)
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

func TestCanceledCallEndsWhileHeartbeatsAreAnswered(t *testing.T) {
	received, cause := make(chan struct{}), errors.New("the partition has moved")
	server, address := startServer(t, "127.0.0.1:0", func([]byte) ([]byte, error) {
		close(received)
		<-t.Context().Done()
		return nil, nil
	})
	client, cancellation := newClient(t), new(Cancellation)
	go func() {
		<-received
		if _, err := client.Call(address, MethodHeartbeat, time.Minute); err != nil {
			t.Errorf("the heartbeat fails with %v, expected an answer", err)
		}
		cancellation.Cancel(cause)
	}()
	for range 2 { // The second call is canceled before it starts.
		if _, err := client.CallCancelable(cancellation, address, MethodPoll, time.Hour); !errors.Is(err, cause) {
			t.Errorf("error is %v, expected %v", err, cause)
		}
	}
	server.Close()
	if _, err := client.Call(address, MethodHeartbeat, time.Hour); err == nil {
		t.Error("a closed server has answered a heartbeat, expected a refusal")
	}
}

func TestTimeoutLimitsOnlyTheTimeWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunkCount, timeout = 10, time.Second
		for delay, expected := range map[time.Duration]error{timeout / 2: nil, 2 * timeout: os.ErrDeadlineExceeded} {
			clientEnd, serverEnd := net.Pipe()
			network := NewTCP(nil)
			network.Handle(MethodPoll, echoRequest)
			go network.serveConnection(&slowConn{Conn: serverEnd, delayPerChunk: delay})
			connection := network.trackConnection(clientEnd, nil)
			connection.calleeHash, connection.progressTimeout = hashNodeID(""), timeout
			request := [][]byte{[]byte("header"), make([]byte, chunkCount*progressBytes)}
			_, response, err := exchangeFrames(connection, MethodPoll, time.Now().Add(timeout), request)
			if !errors.Is(err, expected) || err == nil && len(response) != sumLengths(request) {
				t.Errorf("delay=%s: the response has %d bytes and the error %v, expected %v", delay, len(response), err, expected)
			}
			network.Close()
			time.Sleep(time.Hour)
		}
	})
}

// slowConn takes delayPerChunk for each progressBytes.
type slowConn struct {
	net.Conn
	delayPerChunk time.Duration
}

func (conn *slowConn) Read(data []byte) (int, error) {
	byteCount, err := conn.Conn.Read(data)
	time.Sleep(conn.delayPerChunk * time.Duration(byteCount) / progressBytes)
	return byteCount, err
}

func (conn *slowConn) Write(data []byte) (int, error) {
	byteCount, err := conn.Conn.Write(data)
	time.Sleep(conn.delayPerChunk * time.Duration(byteCount) / progressBytes)
	return byteCount, err
}

package receiver

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/test/bufconn"

	"github.com/spanfold/spanfold/internal/otlp"
)

// limitSink records the limit of connections that the receiver reports. It completes requests like heldSink.
type limitSink struct {
	mockSink
	held          heldSink
	reportedLimit *atomic.Int64
}

func (sink limitSink) RecordConnectionLimit(maxCount int) { sink.reportedLimit.Store(int64(maxCount)) }

func (sink limitSink) Submit(request []byte, complete otlp.Completion) {
	if sink.held != nil {
		sink.held.Submit(request, complete)
	} else {
		sink.mockSink.Submit(request, complete)
	}
}

// serveTwoConnections starts a server with a limit of 2, and returns a function that connects to it after a second.
func serveTwoConnections(t *testing.T, serve func(*Receiver, net.Listener) error, sink limitSink) func() net.Conn {
	server, listener := New(sink, Options{MaxConnections: 2}), bufconn.Listen(1<<20)
	go func() { _ = serve(server, listener) }()
	t.Cleanup(func() { _ = server.Shutdown(context.Background()) })
	return func() net.Conn {
		time.Sleep(time.Second)
		client, err := listener.Dial()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = client.Close() })
		return client
	}
}

func checkHTTP1Success(t *testing.T, client net.Conn) {
	t.Helper()
	_, _ = io.WriteString(client, jsonRequestHead+"Content-Length: 2\r\n\r\n{}")
	_ = client.SetReadDeadline(time.Now().Add(time.Second))
	defer func() { _ = client.SetReadDeadline(time.Time{}) }()
	reply, err := http.ReadResponse(bufio.NewReader(client), nil)
	if err != nil || reply.Body.Close() != nil || reply.StatusCode != http.StatusOK {
		t.Fatalf("response is %+v with the error %v, expected success", reply, err)
	}
}

func TestConnectionBeyondTheLimitEvictsTheLeastRecentlyUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sink := limitSink{reportedLimit: new(atomic.Int64)}
		dial := serveTwoConnections(t, (*Receiver).ServeOTLPHTTP, sink)
		first, second := dial(), dial()
		checkHTTP1Success(t, second)
		time.Sleep(time.Second)
		checkHTTP1Success(t, first)
		if actual := sink.reportedLimit.Load(); actual != 0 {
			t.Errorf("the limit of %d was reported before it was exceeded", actual)
		}
		go func() { // A client closes its connection after the server's last response.
			_, _ = second.Read(make([]byte, 1))
			_ = second.Close()
		}()
		checkHTTP1Success(t, dial())
		checkHTTP1Success(t, first)
		if actual := sink.reportedLimit.Load(); actual != 2 {
			t.Errorf("the reported limit is %d, expected 2", actual)
		}
	})
}

func TestEvictionEndsASilentClientButNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sink := limitSink{held: make(heldSink, 2), reportedLimit: new(atomic.Int64)}
		dial := serveTwoConnections(t, (*Receiver).ServeGRPC, sink)
		startCall := func(client net.Conn) {
			script := newFrameScript(http2.Setting{ID: http2.SettingInitialWindowSize, Val: initialWindowBytes})
			script.addExport(1)
			checkFrames(t, client, script, time.Millisecond)
		}
		busy := dial()
		startCall(busy)
		checkFrames(t, dial(), newFrameScript(), time.Millisecond) // It will acknowledge no PING.
		waiting := dial()
		startCall(waiting)
		time.Sleep(evictionTimeout + 4*maintenanceInterval)
		if actual := len(sink.held); actual != 2 {
			t.Fatalf("the sink has %d calls, expected also that of the third connection", actual)
		}
		for range 2 {
			(<-sink.held)(otlp.Outcome{}, nil)
		}
		checkFrames(t, busy, &frameScript{}, time.Millisecond, "GOAWAY NO_ERROR", "PING", "HEADERS", "DATA 5", "HEADERS")
	})
}

func TestConnectionsInUseAreEvictedOnlyAfterAWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(minIdleDuration) }) // The clients end after their connections.
		dial := serveTwoConnections(t, (*Receiver).ServeOTLPHTTP, limitSink{reportedLimit: new(atomic.Int64)})
		for range 2 {
			go func(client net.Conn) {
				defer client.Close()
				for reader := bufio.NewReader(client); ; time.Sleep(minIdleDuration / 10) {
					_, _ = io.WriteString(client, jsonRequestHead+"Content-Length: 0\r\n\r\n")
					if reply, err := http.ReadResponse(reader, nil); err != nil || reply.Body.Close() != nil || reply.Close {
						return
					}
				}
			}(dial())
		}
		waiting, start := dial(), time.Now()
		_, _ = io.WriteString(waiting, jsonRequestHead+"Content-Length: 0\r\n\r\n")
		_, err := waiting.Read(make([]byte, 1))
		if actual := time.Since(start); err != nil || actual < minIdleDuration || actual > 2*minIdleDuration {
			t.Errorf("the response took %s with the error %v, expected 1 to 2 times %s", actual, err, minIdleDuration)
		}
		_ = waiting.Close()
	})
}

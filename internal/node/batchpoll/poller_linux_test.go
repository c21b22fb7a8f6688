package batchpoll

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/net/nettest"
	"golang.org/x/sys/unix"
)

func connectPair(t *testing.T, poller *Poller) (server, client net.Conn) {
	t.Helper()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	client, dialErr := net.Dial("tcp", inner.Addr().String())
	server, err = poller.WrapListener(inner).Accept()
	if _, isAdopted := server.(*connection); !isAdopted || dialErr != nil {
		t.Fatalf("accepted a %T, expected a *connection: %v", server, errors.Join(dialErr, err))
	}
	t.Cleanup(func() { _, _ = server.Close(), client.Close() })
	return server, client
}

func createPoller(t *testing.T) *Poller {
	t.Helper()
	poller, err := NewPoller(time.Millisecond, func() {})
	if err != nil {
		t.Fatal(err)
	}
	return poller
}

func startPoller(t *testing.T, poller *Poller) {
	stopped := make(chan error, 1)
	go func() { stopped <- poller.Run(t.Context(), func() bool { return false }) }()
	t.Cleanup(func() {
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	})
}

func TestConnectionImplementsNetConn(t *testing.T) {
	poller := createPoller(t)
	startPoller(t, poller)
	for _, isServerFirst := range []bool{true, false} {
		nettest.TestConn(t, func() (first, second net.Conn, stop func(), err error) {
			if first, second = connectPair(t, poller); !isServerFirst {
				first, second = second, first
			}
			return first, second, func() { _, _ = first.Close(), second.Close() }, nil
		})
	}
}

func TestWaitingReaderIsWokenOnlyByThePoller(t *testing.T) {
	poller := createPoller(t)
	server, client := connectPair(t, poller)
	reader := server.(*connection).reader
	if _, err := client.Write([]byte("request")); errors.Join(err, client.Close()) != nil {
		t.Fatal(err)
	}
	select {
	case <-reader.wake:
		t.Fatal("the reader was woken before the poller ran")
	case <-time.After(50 * time.Millisecond):
	}
	startPoller(t, poller)
	<-reader.wake
	if actual, err := io.ReadAll(server); string(actual) != "request" || err != nil {
		t.Fatalf("read %q with error %v, expected the request and the end of the stream", actual, err)
	}
}

func TestWriteToClientThatDoesNotReadEndsAtTheDeadline(t *testing.T) {
	server, _ := connectPair(t, createPoller(t))
	if err := server.SetWriteDeadline(time.Now().Add(200 * time.Millisecond)); err != nil {
		t.Fatal(err)
	}
	if count, err := server.Write(make([]byte, 64<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("wrote %d bytes with error %v, expected %v", count, err, os.ErrDeadlineExceeded)
	}
}

func TestBatchEndsWithItsLastReaderAndDatesItsInput(t *testing.T) {
	poller, finished := createPoller(t), make(chan struct{}, 10)
	poller.batch.finishBatch = func() { finished <- struct{}{} }
	var servers []*connection
	for range 2 {
		server, client := connectPair(t, poller)
		servers = append(servers, server.(*connection))
		_, _ = client.Write([]byte("request"))
		descriptors := []unix.PollFd{{Fd: int32(server.(*connection).descriptor), Events: unix.POLLIN}}
		for descriptors[0].Revents == 0 {
			_, _ = unix.Poll(descriptors, -1) // A signal can interrupt it.
		}
	}
	poller.beginBatch(make([]unix.EpollEvent, maxEventsPerCall), time.Now().Add(-time.Hour))
	for _, server := range servers {
		if _, err := server.Read(make([]byte, 100)); err != nil || server.MeasureQueueAge() < time.Hour {
			t.Fatalf("queue age is %s with error %v, expected an hour", server.MeasureQueueAge(), err)
		}
		select {
		case <-finished:
			t.Fatal("the batch ended before a reader had processed its input")
		case <-time.After(20 * time.Millisecond):
		}
		go func() { _, _ = server.Read(make([]byte, 100)) }()
	}
	<-finished
}

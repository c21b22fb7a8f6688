package receiver

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/test/bufconn"

	"github.com/spanfold/spanfold/internal/otlp"
)

// A client whose request crosses the close reads whatever precedes it as that request's response.
func TestClosedIdleConnectionEndsWithRetryableResponse(t *testing.T) {
	for name, availability := range map[string]otlp.Availability{"drain": otlp.Drained, "shutdown": otlp.Accepting} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				sink := mockSink{availability: availability, startTime: time.Now().Add(time.Second), duration: time.Hour}
				server, listener := New(sink, Options{}), bufconn.Listen(1<<16)
				serverErrors := make(chan error, 2)
				go func() { serverErrors <- server.ServeOTLPHTTP(listener) }()
				time.AfterFunc(time.Minute, func() { serverErrors <- server.Shutdown(t.Context()) })
				client, err := listener.Dial()
				if err == nil {
					_, err = io.WriteString(client, "POST /v1/traces HTTP/1.1\r\nHost: localhost\r\n"+
						"Content-Type: application/json\r\nContent-Length: 2\r\n\r\n{}")
				}
				if err != nil {
					t.Fatal(err)
				}
				input := bufio.NewReader(client)
				for _, expected := range []int{http.StatusOK, http.StatusServiceUnavailable} {
					reply, err := http.ReadResponse(input, nil)
					if err != nil {
						t.Errorf("the connection ended with %v, expected status %d", err, expected)
						break
					}
					if err := reply.Body.Close(); err != nil || reply.StatusCode != expected || reply.Close != (expected != http.StatusOK) {
						t.Errorf("status=%d close=%t error=%v, expected status %d", reply.StatusCode, reply.Close, err, expected)
					}
				}
				if err := errors.Join(client.Close(), <-serverErrors, <-serverErrors); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

// connectBeforeShutdown calls useClient during Shutdown, with an accepted connection that has sent nothing.
func connectBeforeShutdown(t *testing.T, useClient func(client io.ReadWriter) error) {
	synctest.Test(t, func(t *testing.T) {
		server, listener := New(mockSink{}, Options{}), bufconn.Listen(1<<16)
		serverErrors := make(chan error, 2)
		go func() { serverErrors <- server.ServeOTLPHTTP(listener) }()
		client, err := listener.Dial()
		if err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		go func() { serverErrors <- server.Shutdown(t.Context()) }()
		synctest.Wait()
		if err := errors.Join(useClient(client), client.Close(), <-serverErrors, <-serverErrors); err != nil {
			t.Error(err)
		}
	})
}

func checkLastResponse(client io.Reader, expectedStatus int) error {
	reply, err := http.ReadResponse(bufio.NewReader(client), nil)
	if err != nil {
		return err
	}
	if reply.StatusCode != expectedStatus || !reply.Close {
		err = fmt.Errorf("status=%d close=%t, expected status=%d close=true", reply.StatusCode, reply.Close, expectedStatus)
	}
	return errors.Join(err, reply.Body.Close())
}

func TestShutdownAnswersFirstRequest(t *testing.T) {
	connectBeforeShutdown(t, func(client io.ReadWriter) error {
		_, headerErr := io.WriteString(client, "POST /v1/traces HTTP/1.1\r\nHost: localhost\r\n"+
			"Content-Type: application/json\r\nContent-Length: 2\r\n\r\n")
		time.Sleep(10 * time.Second) // firstRequestTimeout must not interrupt the upload.
		_, bodyErr := io.WriteString(client, "{}")
		return errors.Join(headerErr, bodyErr, checkLastResponse(client, http.StatusOK))
	})
}

func TestShutdownWithoutFirstRequestSendsRetryableResponse(t *testing.T) {
	connectBeforeShutdown(t, func(client io.ReadWriter) error { return checkLastResponse(client, http.StatusServiceUnavailable) })
}

func TestShutdownBeforePrefaceSendsGoAway(t *testing.T) {
	connectBeforeShutdown(t, func(client io.ReadWriter) error {
		_, err := io.WriteString(client, http2.ClientPreface)
		for framer := http2.NewFramer(client, client); err == nil; {
			var frame http2.Frame
			if frame, err = framer.ReadFrame(); err == nil && frame.Header().Type == http2.FrameGoAway {
				break
			}
		}
		return err
	})
}

// Closing a listener resets the connections in its accept queue.
func TestShutdownAnswersUnacceptedConnection(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	server := New(mockSink{}, Options{})
	if err := errors.Join(err, server.Shutdown(t.Context()), server.ServeOTLPHTTP(listener)); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(checkLastResponse(client, http.StatusServiceUnavailable), client.Close()); err != nil {
		t.Error(err)
	}
}

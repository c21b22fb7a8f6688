package receiver

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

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

package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// pipeListener accepts connections in memory, so that virtual time advances while they block.
type pipeListener chan net.Conn

func (listener pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-listener; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (listener pipeListener) Close() error { close(listener); return nil }
func (pipeListener) Addr() net.Addr        { return &net.UnixAddr{} }

// openPipeBucket returns a bucket whose server passes the request of each part to receivePart.
func openPipeBucket(t *testing.T, config Config, receivePart func(*http.Request)) (bucket *Bucket, lastEncryption *atomic.Value) {
	listener, lastEncryption := make(pipeListener), &atomic.Value{}
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if value := request.Header.Get("X-Amz-Server-Side-Encryption"); value != "" {
			lastEncryption.Store(value + " " + request.Header.Get("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id"))
		}
		if request.Method == http.MethodPut {
			receivePart(request)
		}
		writer.Header().Set("ETag", "tag")
		_, _ = fmt.Fprint(writer, "<Result><Bucket>traces</Bucket><UploadId>1</UploadId></Result>")
	})}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { otlptest.CheckNoError(t, server.Close()) })
	config.URL, config.Region, config.CredentialsFile = "http://s3.test/traces", "test", t.TempDir()+"/credentials"
	writeCredentials(t, config.CredentialsFile, "")
	bucket, err := config.OpenWithDialer(func() (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		listener <- serverEnd
		return clientEnd, nil
	})
	otlptest.CheckNoError(t, err)
	return bucket, lastEncryption
}

func TestLargeBlockUploadsAtHalfMebibytePerSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var partCount atomic.Int64
		bucket, _ := openPipeBucket(t, Config{}, func(request *http.Request) {
			partCount.Add(1)
			for err := error(nil); err == nil; _, err = io.CopyN(io.Discard, request.Body, 512<<10) {
				time.Sleep(time.Second)
			}
		})
		startTime := time.Now()
		otlptest.CheckNoError(t, bucket.Put("block", make([]byte, 32<<20)))
		if duration := time.Since(startTime); duration < 64*time.Second || partCount.Load() != 7 {
			t.Errorf("the upload took %s and %d parts, expected at least 64 s and 7", duration, partCount.Load())
		}
	})
}

func TestStalledUploadTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) }) // The server waits before it closes a connection with an unread request.
		bucket, _ := openPipeBucket(t, Config{}, func(*http.Request) { <-t.Context().Done() })
		startTime := time.Now()
		if err := bucket.Put("block", make([]byte, 32<<20)); !errors.Is(err, context.DeadlineExceeded) || time.Since(startTime) > time.Minute {
			t.Errorf("the error is %v after %s, expected a timeout within a minute", err, time.Since(startTime))
		}
	})
}

func TestUploadsOfEverySizeRequestEncryption(t *testing.T) {
	for expected, config := range map[string]Config{"AES256 ": {Encryption: "AES256"}, "aws:kms key": {Encryption: "aws:kms", KMSKeyID: "key"}} {
		for _, size := range []int{1, partBytes + 1} {
			bucket, actual := openPipeBucket(t, config, func(request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) })
			if err := bucket.Put("block", make([]byte, size)); err != nil || actual.Load() != expected {
				t.Errorf("size=%d: the encryption is %q with error %v, expected %q", size, actual.Load(), err, expected)
			}
		}
	}
}

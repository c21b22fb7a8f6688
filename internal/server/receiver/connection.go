package receiver

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"
)

const (
	// transferTimeout bounds a handshake, an upload, and the time for which a client does not accept a response.
	// It is twice the OpenTelemetry Collector's timeout per attempt.
	transferTimeout = time.Minute
	// idleTimeout exceeds that of the common proxies, of which Envoy's is the longest, at 1 hour. A server that closes
	// an idle connection first races with the proxy's next request.
	idleTimeout = 65 * time.Minute
	// lingerTimeout is how long input is discarded after the last response. Closing a socket with unread input
	// resets the connection, which can destroy a response that the client has not read yet.
	lingerTimeout = 500 * time.Millisecond
	// firstRequestTimeout is how long closeWhenIdle waits for the first request of an HTTP connection.
	firstRequestTimeout = 500 * time.Millisecond

	maxHeaderBytes = 64 << 10
	// A connection ends once more than maxOutputBytes wait for its writer.
	maxOutputBytes = 4 << 20
	// An output buffer that has grown above maxRetainedOutputBytes is not reused.
	maxRetainedOutputBytes = 16 << 10
)

// batchedSocket is a socket of package batchpoll, whose poller flushes the sink at the end of each batch.
type batchedSocket interface {
	// SetExpectsInput says whether the following reads continue a message, and so should not wait for the next batch.
	SetExpectsInput(bool)
	// MeasureQueueAge returns for how long the reader has been behind its input.
	MeasureQueueAge() time.Duration
	// RecordRequest, RecordFullBatch and RecordSender let the poller find the clients whose rate a long interval would lower.
	RecordRequest()
	RecordFullBatch()
	RecordSender(senderHash uint64)
}

// connection is the part of a client's connection that HTTP/1 and HTTP/2 share. It has two goroutines. The reader
// parses requests and submits them to the sink, without waiting for the result. Any goroutine appends to output,
// and the writer sends that. So a client that does not read blocks only its own writer.
type connection struct {
	receiver *Receiver
	isGRPC   bool
	// plaintext is socket, or the TLS connection above it.
	socket, plaintext net.Conn
	// After expiryTime, unless it is zero, the next response ends the connection. mutex protects it.
	expiryTime time.Time
	wakeWriter chan struct{}

	// Only the reader uses these fields.
	source socketReader
	limit  io.LimitedReader // Reads source. It limits the header of an HTTP/1 request.
	input  *bufio.Reader    // Reads limit.
	// inlineBytes were decoded by the reader since inlineStart.
	inlineBytes int
	inlineStart time.Time

	// mutex also protects the session. It is never held during I/O or otlp.Sink.Submit.
	mutex   sync.Mutex
	output  bytes.Buffer
	session *http2Session // Nil with HTTP/1.
	// enforceTimeouts applies the deadlines, which is cheaper than a timer per request. Only writeDeadline may be zero.
	readDeadline, writeDeadline time.Time
	// lastUseTime is when the connection or its latest request began. evictionTime is zero unless it was evicted.
	lastUseTime, evictionTime time.Time
	// hasRequest is set from the first byte of an HTTP/1 request to its response.
	hasRequest, usesHTTP1 bool
	// isEnding means that the current requests are the last, and isClosing that the current output is the last.
	isEnding, isClosing bool
	// isGRPCJS is set by the first call whose user agent has grpcJSProduct.
	isGRPCJS bool
}

// socketReader makes sure that no submitted request waits in the sink while the reader waits for input.
type socketReader struct {
	plaintext    io.Reader
	batched      batchedSocket // Nil unless the socket is one.
	sink         interface{ Flush() }
	expectsInput bool
	hasFailed    bool
}

func (reader *socketReader) Read(destination []byte) (int, error) {
	if reader.batched != nil {
		reader.batched.SetExpectsInput(reader.expectsInput)
	} else {
		reader.sink.Flush()
	}
	byteCount, err := reader.plaintext.Read(destination)
	reader.hasFailed = err != nil
	return byteCount, err
}

func newConnection(r *Receiver, accepted net.Conn, isGRPC bool) *connection {
	now := time.Now()
	c := &connection{
		receiver: r, isGRPC: isGRPC, socket: accepted, plaintext: accepted,
		wakeWriter: make(chan struct{}, 1), readDeadline: now.Add(transferTimeout), lastUseTime: now,
	}
	if encrypted, isTLS := accepted.(*tls.Conn); isTLS {
		c.socket = encrypted.NetConn()
	}
	if maxAge := r.options.MaxConnectionAge; maxAge > 0 {
		c.expiryTime = now.Add(maxAge - rand.N(maxAge)/4) // Clients that connected together reconnect apart.
	}
	c.source = socketReader{plaintext: accepted, sink: r.sink, expectsInput: true}
	c.source.batched, _ = c.socket.(batchedSocket)
	c.limit = io.LimitedReader{R: &c.source, N: math.MaxInt64}
	c.input = bufio.NewReader(&c.limit)
	return c
}

// serve is the reader. It returns once the connection is closed.
func (c *connection) serve() {
	if !c.isGRPC {
		c.receiver.httpConnectionCount.Add(1)
		defer c.receiver.httpConnectionCount.Add(-1)
	}
	var writer sync.WaitGroup
	writer.Go(c.writeOutput)
	method, err := c.input.Peek(len(http2Method))
	recordErr, _ := errors.AsType[tls.RecordHeaderError](err)
	switch {
	case string(method) == http2Method:
		serveHTTP2(c)
	case c.isGRPC:
	case err == nil:
		serveHTTP1(c)
	case recordErr.Conn != nil: // Nothing has been written yet, so this does not block.
		_, _ = io.WriteString(c.socket, "HTTP/1.0 400 Bad Request\r\n\r\nthe request uses HTTP, expected HTTPS\n")
	}
	c.mutex.Lock()
	if c.isEnding && os.IsTimeout(err) {
		c.writeIdleRefusal()
	}
	c.isClosing = true
	c.unlockAndFlush()
	_, _ = io.Copy(io.Discard, c.socket) // It ends at the deadline that the writer sets.
	writer.Wait()
	c.abort()
}

// unlockAndFlush releases mutex, and wakes the writer if it has work.
func (c *connection) unlockAndFlush() {
	hasWork := c.output.Len() > 0 || c.isClosing
	c.mutex.Unlock()
	if hasWork {
		select {
		case c.wakeWriter <- struct{}{}:
		default:
		}
	}
}

// writeOutput is the writer. It returns after the last output, or after an error.
func (c *connection) writeOutput() {
	var pending bytes.Buffer
	for isLast := false; !isLast; {
		<-c.wakeWriter
		c.mutex.Lock()
		pending, c.output = c.output, pending
		isLast, c.writeDeadline = c.isClosing, time.Now().Add(transferTimeout)
		c.mutex.Unlock()
		if _, err := pending.WriteTo(c.plaintext); err != nil {
			c.abort()
			return
		}
		if pending.Cap() > maxRetainedOutputBytes {
			pending = bytes.Buffer{}
		}
		if !isLast { // CloseWrite of TLS writes too.
			c.mutex.Lock()
			c.writeDeadline = time.Time{}
			c.mutex.Unlock()
		}
	}
	if halfCloser, canHalfClose := c.plaintext.(interface{ CloseWrite() error }); canHalfClose {
		_ = halfCloser.CloseWrite() // The socket is closed in any case.
	}
	_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout)) // It fails only if the socket is closed.
}

// abort closes the socket, which ends the reader and the writer. It does not block, unlike closing a TLS connection.
func (c *connection) abort() { _ = c.socket.Close() }

// shouldEnd reports whether reply must ask the client to reconnect. An age limit takes effect only here: a client that
// is waiting for a response is rarely starting a request. grpcJSProduct has the client that would lose one.
func (c *connection) shouldEnd(reply *response) bool {
	maxCount := int64(c.receiver.options.MaxKeepAliveConnections)
	isExcess := !c.isGRPC && maxCount > 0 && c.receiver.httpConnectionCount.Load() > maxCount
	isExpired := !c.expiryTime.IsZero() && time.Now().After(c.expiryTime)
	return reply.endsConnection || isExcess || isExpired
}

// The remaining methods require mutex.

func (c *connection) enforceTimeouts(now time.Time) {
	switch {
	case !c.writeDeadline.IsZero() && now.After(c.writeDeadline):
		c.abort()
	case c.isClosing:
	case now.After(c.readDeadline), c.hasIgnoredEviction(now):
		_ = c.socket.SetReadDeadline(now) // It fails only if the socket is closed.
	case c.session != nil:
		c.session.expireStreams(now)
	}
}

// requestReconnect asks an HTTP/2 client to make its next request on a new connection.
func (c *connection) requestReconnect() {
	switch {
	case c.session == nil || c.isEnding:
	case c.session.mayBeGRPCJS():
		_ = c.session.framer.WritePing(false, reconnectPing)
	default:
		c.session.sendGoAway()
	}
}

// closeWhenIdle closes the connection once the requests that the client has begun are answered.
func (c *connection) closeWhenIdle() {
	switch {
	case c.session != nil:
		c.session.beginShutdown()
	case c.hasRequest:
		c.isEnding = true
	case c.isGRPC || c.isClosing:
		c.isClosing = true
	case c.usesHTTP1:
		c.writeIdleRefusal()
	default: // The protocol is unknown, and Go's client fails if a response precedes its first request.
		c.isEnding = true
		_ = c.socket.SetReadDeadline(time.Now().Add(firstRequestTimeout)) // It fails only if the socket is closed.
	}
}

func (c *connection) cancelFirstRequestTimeout() {
	_ = c.socket.SetReadDeadline(time.Time{}) // It fails only if the socket is closed.
}

package batchpoll

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// readBufferBytes lets one system call read almost any request of an SDK.
	readBufferBytes = 128 << 10
	// The rest of an incomplete message is probably in transit, or was stopped by a full receive window.
	// So the connection reads again after retryDelay, without waiting for the next batch.
	retryDelay = time.Millisecond
	noTimeout  = time.Duration(math.MaxInt64)
)

var errThrottled = fmt.Errorf("the batch is full: %w", unix.EAGAIN)

// readBuffers holds *[readBufferBytes]byte. A connection has one only while it has unread data, so the
// connections of a batch reuse a buffer that is in the processor's cache.
var readBuffers = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// waiter blocks one direction of a connection.
type waiter struct {
	// mutex serializes the calls in this direction.
	mutex    sync.Mutex
	wake     chan struct{}
	deadline atomic.Pointer[time.Time]
	// isQueued is set while a reader is in the throttle's queue.
	isQueued atomic.Bool
	// isHungUp is set once the poller has seen the end of a reader's input, after which no further event comes.
	isHungUp atomic.Bool
	// dueTime is that of the first batch that has woken a reader since its latest read, or nil.
	dueTime atomic.Pointer[time.Time]
	// batchNumber is that of the batch which waits for this reader, or 0. batchTracker.mutex protects it.
	batchNumber uint64
}

func newWaiter() *waiter {
	created := &waiter{wake: make(chan struct{}, 1)}
	created.deadline.Store(new(time.Time))
	return created
}

func (waiter *waiter) notify() {
	select {
	case waiter.wake <- struct{}{}:
	default:
	}
}

func (waiter *waiter) setDeadline(deadline time.Time) error {
	waiter.deadline.Store(&deadline)
	waiter.notify()
	return nil
}

func (waiter *waiter) measureRemainingTime() time.Duration {
	if deadline := waiter.deadline.Load(); !deadline.IsZero() {
		return time.Until(*deadline)
	}
	return noTimeout
}

// wait returns after a notification, timeout or the deadline. The caller then repeats its system call.
func (waiter *waiter) wait(timeout time.Duration) {
	if timeout = min(timeout, waiter.measureRemainingTime()); timeout == noTimeout {
		<-waiter.wake
		return
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-waiter.wake:
	case <-timer.C:
	}
}

// connection is a net.Conn on a non-blocking socket.
type connection struct {
	poller                      *Poller
	localAddress, remoteAddress net.Addr
	reader, writer              *waiter

	// reader.mutex protects these fields.
	readBuffer *[readBufferBytes]byte
	unread     []byte // In readBuffer.
	// isDrained means that the socket had no more data, so that a read before the next event would fail.
	isDrained bool
	// hasProgress means that the latest system call returned data.
	hasProgress  bool
	expectsInput bool
	// backlogStart is the time since which the reader has been due to read without draining the socket.
	backlogStart time.Time
	hasBacklog   bool
	// unusedArrival describes the input of the latest long interval until RecordRequest uses it, if hasArrival is set.
	unusedArrival arrival
	hasArrival    bool
	detector      replyWaitDetector

	// closeMutex is held for reading during a system call, so the descriptor's number is not reused meanwhile.
	closeMutex sync.RWMutex
	descriptor int
	isClosed   bool
}

func (connection *connection) callSystem(direction *waiter, call func(int, []byte) (int, error), buffer []byte) (int, error) {
	connection.closeMutex.RLock()
	defer connection.closeMutex.RUnlock()
	switch {
	case connection.isClosed:
		return 0, net.ErrClosed
	case direction.measureRemainingTime() <= 0:
		return 0, os.ErrDeadlineExceeded
	case direction == connection.reader && !connection.poller.throttle.admitReader(direction):
		return 0, errThrottled
	}
	count, err := call(connection.descriptor, buffer)
	return max(count, 0), err
}

func (connection *connection) wrapError(operation string, err error) error {
	if err == nil {
		return nil
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: connection.localAddress, Addr: connection.remoteAddress, Err: err}
}

// SetExpectsInput says whether the following reads continue a message.
func (connection *connection) SetExpectsInput(expectsInput bool) {
	connection.reader.mutex.Lock()
	defer connection.reader.mutex.Unlock()
	connection.expectsInput = expectsInput
}

// MeasureQueueAge returns for how long the reader has been behind its input.
func (connection *connection) MeasureQueueAge() time.Duration {
	connection.reader.mutex.Lock()
	defer connection.reader.mutex.Unlock()
	return time.Since(connection.backlogStart)
}

// RecordRequest says that the input has completed a request, as opposed to a frame such as a PING.
func (connection *connection) RecordRequest() {
	connection.reader.mutex.Lock()
	defer connection.reader.mutex.Unlock()
	limit, now := connection.poller.limit, time.Now()
	if connection.hasArrival {
		connection.hasArrival = false
		connection.detector.addArrival(connection.unusedArrival, limit.shortInterval, now)
	}
	if connection.detector.isWaiting(now) {
		limit.extend(minHold)
	}
}

// RecordFullBatch says that a request has left its sender because a batch was full, so that the next may be due soon.
// Unlike the times of RecordRequest, that also reveals a client behind a proxy. Any goroutine may call it.
func (connection *connection) RecordFullBatch() {
	connection.poller.limit.extend(2 * connection.poller.interval)
}

// RecordSender says that a request is from the process that senderHash identifies. Any goroutine may call it.
func (connection *connection) RecordSender(senderHash uint64) {
	if poller := connection.poller; poller.senders.addRequest(senderHash, poller.interval, time.Now()) {
		poller.limit.extend(2 * poller.interval)
	}
}

// trackBacklog follows a read of the socket that returned byteCount bytes.
func (connection *connection) trackBacklog(byteCount int) {
	dueTime := connection.reader.dueTime.Swap(nil)
	switch {
	case connection.hasBacklog:
	case dueTime != nil:
		connection.backlogStart = *dueTime
	default:
		connection.backlogStart = time.Now()
	}
	connection.hasBacklog = byteCount == readBufferBytes
}

func (connection *connection) Read(destination []byte) (int, error) {
	connection.reader.mutex.Lock()
	defer connection.reader.mutex.Unlock()
	for len(connection.unread) == 0 {
		if connection.isDrained {
			connection.waitForInput()
		}
		if err := connection.readSocket(); err != nil {
			connection.poller.batch.removeReader(connection.reader)
			return 0, err
		}
	}
	count := copy(destination, connection.unread)
	connection.setUnread(connection.unread[count:])
	return count, nil
}

func (connection *connection) waitForInput() {
	connection.poller.batch.removeReader(connection.reader)
	if connection.expectsInput && connection.hasProgress {
		connection.reader.wait(retryDelay)
		return
	}
	if connection.expectsInput {
		connection.poller.limit.extend(0) // A handshake or an upload may need several round trips.
	}
	connection.reader.wait(noTimeout)
	if connection.hasArrival = connection.poller.limit.isAfterLongDelay.Load(); connection.hasArrival {
		connection.closeMutex.RLock()
		defer connection.closeMutex.RUnlock()
		if !connection.isClosed {
			connection.unusedArrival = measureArrival(connection.descriptor)
		}
	}
}

// readSocket makes at most one system call. It leaves unread empty if no data is available.
func (connection *connection) readSocket() error {
	connection.readBuffer, _ = readBuffers.Get().(*[readBufferBytes]byte)
	count, err := connection.callSystem(connection.reader, unix.Read, connection.readBuffer[:])
	connection.setUnread(connection.readBuffer[:count])
	connection.poller.throttle.batchBytes.Add(int64(count))
	if !errors.Is(err, errThrottled) {
		connection.trackBacklog(count)
	}
	isShort := count > 0 && count < readBufferBytes && !connection.reader.isHungUp.Load()
	connection.hasProgress, connection.isDrained = count > 0, isShort || errors.Is(err, unix.EAGAIN)
	switch {
	case count > 0 || connection.isDrained:
		return nil
	case err == nil:
		return io.EOF
	default:
		return connection.wrapError("read", err)
	}
}

func (connection *connection) setUnread(unread []byte) {
	connection.unread = unread
	if len(unread) == 0 {
		readBuffers.Put(connection.readBuffer)
		connection.readBuffer, connection.unread = nil, nil
	}
}

// Write polls a full send buffer. Responses are small, so that occurs only if the client has stopped reading.
func (connection *connection) Write(buffer []byte) (writtenBytes int, err error) {
	connection.writer.mutex.Lock()
	defer connection.writer.mutex.Unlock()
	for delay := retryDelay; ; delay = min(2*delay, time.Second) {
		count, err := connection.callSystem(connection.writer, unix.Write, buffer[writtenBytes:])
		switch writtenBytes += count; {
		case errors.Is(err, unix.EAGAIN):
			connection.writer.wait(delay)
		case err != nil || writtenBytes == len(buffer):
			return writtenBytes, connection.wrapError("write", err)
		default:
			delay = retryDelay
		}
	}
}

// CloseWrite lets a server deliver an error response before it closes a connection with unread input.
func (connection *connection) CloseWrite() error {
	_, err := connection.callSystem(connection.writer, func(descriptor int, _ []byte) (int, error) { return 0, unix.Shutdown(descriptor, unix.SHUT_WR) }, nil)
	return connection.wrapError("close", err)
}

func (connection *connection) Close() error {
	connection.closeMutex.Lock()
	defer connection.closeMutex.Unlock()
	if connection.isClosed {
		return connection.wrapError("close", net.ErrClosed)
	}
	connection.isClosed = true
	connection.reader.notify()
	connection.writer.notify()
	return connection.wrapError("close", connection.poller.closeSocket(connection.descriptor))
}

func (connection *connection) LocalAddr() net.Addr  { return connection.localAddress }
func (connection *connection) RemoteAddr() net.Addr { return connection.remoteAddress }

func (connection *connection) SetDeadline(deadline time.Time) error {
	return errors.Join(connection.reader.setDeadline(deadline), connection.writer.setDeadline(deadline))
}

func (connection *connection) SetReadDeadline(deadline time.Time) error {
	return connection.reader.setDeadline(deadline)
}

func (connection *connection) SetWriteDeadline(deadline time.Time) error {
	return connection.writer.setDeadline(deadline)
}

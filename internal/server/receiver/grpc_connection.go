package receiver

import (
	"context"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/peer"
)

const (
	// frameHeaderBytes is the size of an HTTP/2 frame header, which begins with the 24-bit payload length.
	frameHeaderBytes = 9
	// goAwayTimeout is the time from a GOAWAY until the server closes a connection that the client has kept.
	// It exceeds the duration of any call that began before the GOAWAY.
	goAwayTimeout = readTimeout + 30*time.Second
)

// frameTracker follows the frame boundaries of one direction of an HTTP/2 connection.
type frameTracker struct {
	header                [frameHeaderBytes]byte // Of the current or the latest frame.
	headerLength          int                    // Of a header that is incomplete.
	remainingPayloadBytes int
	hasFrame              bool
}

func (tracker *frameTracker) addBytes(data []byte) {
	for len(data) > tracker.remainingPayloadBytes {
		data, tracker.remainingPayloadBytes = data[tracker.remainingPayloadBytes:], 0
		copiedBytes := copy(tracker.header[tracker.headerLength:], data)
		data = data[copiedBytes:]
		tracker.headerLength += copiedBytes
		if header := &tracker.header; tracker.headerLength == frameHeaderBytes {
			tracker.remainingPayloadBytes = int(header[0])<<16 | int(header[1])<<8 | int(header[2])
			tracker.headerLength, tracker.hasFrame = 0, true
		}
	}
	tracker.remainingPayloadBytes -= len(data)
}

// canInsertFrame reports whether HTTP/2 allows any frame next. The first frame must be SETTINGS,
// and the frames of a header block must be contiguous.
func (tracker *frameTracker) canInsertFrame() bool {
	frameType, flags := http2.FrameType(tracker.header[3]), http2.Flags(tracker.header[4])
	hasHeaders := frameType == http2.FrameHeaders || frameType == http2.FrameContinuation
	isInHeaderBlock := hasHeaders && !flags.Has(http2.FlagHeadersEndHeaders)
	return tracker.hasFrame && tracker.headerLength == 0 && tracker.remainingPayloadBytes == 0 && !isInHeaderBlock
}

// grpcConnection can insert one GOAWAY between the frames that gRPC writes.
//
// gRPC has no API for that. Its GracefulStop ends the whole server, and sends nothing while any connection is
// in its handshake. The inserted frame has the highest last-stream ID (RFC 9113, section 6.8), so it refuses no
// call and gRPC need not know of it: the client finishes its calls, and makes the next on a new connection.
type grpcConnection struct {
	net.Conn
	set               *connectionSet
	isGoAwayRequested atomic.Bool
	// closeTimer is set, under writeMutex, when the GOAWAY is written.
	closeTimer atomic.Pointer[time.Timer]

	writeMutex sync.Mutex
	written    frameTracker
}

func (connection *grpcConnection) Write(data []byte) (int, error) {
	connection.writeMutex.Lock()
	defer connection.writeMutex.Unlock()
	connection.writeRequestedGoAway() // It precedes a refusal, so that even an immediate retry reconnects.
	writtenBytes, err := connection.Conn.Write(data)
	connection.written.addBytes(data[:writtenBytes])
	connection.writeRequestedGoAway()
	return writtenBytes, err
}

// requestGoAway sends a GOAWAY at the next frame boundary. It does not block, and is idempotent.
func (connection *grpcConnection) requestGoAway() {
	wasRequested := connection.isGoAwayRequested.Swap(true)
	if wasRequested {
		return
	}
	go func() {
		connection.writeMutex.Lock()
		defer connection.writeMutex.Unlock()
		connection.writeRequestedGoAway()
	}()
}

// writeRequestedGoAway requires writeMutex.
func (connection *grpcConnection) writeRequestedGoAway() {
	isPending := connection.isGoAwayRequested.Load() && connection.closeTimer.Load() == nil
	if !isPending || !connection.written.canInsertFrame() {
		return
	}
	connection.closeTimer.Store(time.AfterFunc(goAwayTimeout, func() { _ = connection.Conn.Close() }))
	// After an error, gRPC's own next read or write fails too.
	_ = http2.NewFramer(connection.Conn, nil).WriteGoAway(math.MaxInt32, http2.ErrCodeNo, []byte("collector_unavailable"))
}

func (connection *grpcConnection) Close() error {
	if timer := connection.closeTimer.Load(); timer != nil {
		timer.Stop()
	}
	connection.set.removeConnection(connection)
	return connection.Conn.Close()
}

// connectionAddress leads from a call to its connection, of which gRPC shows a handler only the addresses.
type connectionAddress struct {
	net.Addr
	connection *grpcConnection
}

func (connection *grpcConnection) LocalAddr() net.Addr {
	return connectionAddress{Addr: connection.Conn.LocalAddr(), connection: connection}
}

// requestCallGoAway sends a GOAWAY on the connection of the call that has ctx.
func requestCallGoAway(ctx context.Context) {
	if client, ok := peer.FromContext(ctx); ok {
		if address, ok := client.LocalAddr.(connectionAddress); ok {
			address.connection.requestGoAway()
		}
	}
}

// connectionSet is a listener that knows its open connections.
type connectionSet struct {
	net.Listener
	mutex       sync.Mutex
	connections map[*grpcConnection]struct{}
}

func (set *connectionSet) Accept() (net.Conn, error) {
	socket, err := set.Listener.Accept()
	if err != nil {
		return nil, err
	}
	connection := &grpcConnection{Conn: socket, set: set}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.connections[connection] = struct{}{}
	return connection, nil
}

func (set *connectionSet) removeConnection(connection *grpcConnection) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	delete(set.connections, connection)
}

func (set *connectionSet) requestGoAways() {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for connection := range set.connections {
		connection.requestGoAway()
	}
}

package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
)

const (
	// maxIdleConnectionsPerAddress exceeds the calls that the partitions of a worker make at once. A call beyond it pays
	// for a TLS handshake (journal/peer-connections.md).
	maxIdleConnectionsPerAddress = 64
	acceptRetryDelay             = 100 * time.Millisecond
	// idleTimeout closes the connections that a burst opened, and those to nodes that have left.
	idleTimeout = 30 * time.Second
	// handshakeTimeout bounds how long a client without a certificate holds a file descriptor.
	handshakeTimeout = 10 * time.Second
)

// poolKey identifies connections that can replace each other.
type poolKey struct {
	target      string
	isHeartbeat bool
}

// TCP is the Network of a real process.
type TCP struct {
	// GetClusterID returns the ID that both ends of a call must have. It may be replaced before the first use.
	GetClusterID func() clusterid.ID
	// Zone is the zone of this node, for GetByteCounts. It may be set before the first use.
	Zone string

	traffic   trafficCounts
	tlsConfig *tls.Config
	nodeID    atomic.Pointer[string]

	mutex     sync.Mutex
	handlers  [methodCount]Handler
	idle      map[poolKey][]*connection
	open      map[*connection]struct{}
	listeners []net.Listener
	closed    bool
	// isSweepPending is true while a timer will call closeExpiredConnections, which holds whenever idle has a connection.
	isSweepPending bool
}

// NewTCP returns a network that can make calls at once, and receives calls after Serve. Unless tlsConfig
// is nil, both ends of every connection use it.
func NewTCP(tlsConfig *tls.Config) *TCP {
	network := &TCP{GetClusterID: new(clusterid.Binding).ID, tlsConfig: tlsConfig, idle: map[poolKey][]*connection{}, open: map[*connection]struct{}{}}
	network.SetNodeID("")
	return network
}

// SetNodeID makes the network serve only the calls whose target has nodeID.
func (network *TCP) SetNodeID(nodeID string) { network.nodeID.Store(&nodeID) }

// Handle implements Network.
func (network *TCP) Handle(method Method, handler Handler) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	network.handlers[method] = handler
}

// Call implements Network.
func (network *TCP) Call(target string, method Method, timeout time.Duration, requestParts ...[]byte) ([]byte, error) {
	return network.CallCancelable(nil, target, method, timeout, requestParts...)
}

// CallCancelable implements Network.
func (network *TCP) CallCancelable(
	cancellation *Cancellation, target string, method Method, timeout time.Duration, requestParts ...[]byte,
) ([]byte, error) {
	_, address := ParseTarget(target)
	pool, startTime := poolKey{target: target, isHeartbeat: method == MethodHeartbeat}, time.Now()
	deadline := startTime.Add(timeout)
	for {
		if cause := cancellation.GetCause(); cause != nil {
			return nil, fmt.Errorf("call %s: %w", address, cause)
		}
		connection := network.takeIdleConnection(pool)
		reused := connection != nil
		if !reused {
			var err error
			if connection, err = network.dialConnection(cancellation, pool, deadline); err != nil {
				return nil, cmp.Or(cancellation.GetCause(), err)
			}
		}
		if connection.progressTimeout = timeout; method == MethodAppendStream {
			connection.progressTimeout = 0 // The bound of a loss relies on that of an append's duration.
		}
		removeCallback := cancellation.AddCallback(func(error) { _ = connection.Close() })
		status, response, err := exchangeFrames(connection, method, deadline, requestParts)
		removeCallback()
		if err == nil {
			network.countCall(connection, target, method, sumLengths(requestParts)+len(response))
		}
		cause := cancellation.GetCause()
		if err != nil || cause != nil || !network.storeIdleConnection(pool, connection) {
			network.closeConnection(connection)
		}
		isSilent := pool.isHeartbeat && time.Since(startTime) >= SilenceTimeout/2
		switch {
		case err == nil && status == statusSuccess:
			return response, nil
		case err == nil:
			return nil, &RemoteError{Address: address, Message: string(response)}
		case !reused && cause == nil:
			return nil, fmt.Errorf("call %s: %w", address, network.explainClosedConnection(cancellation, pool, deadline, err))
		case cause != nil || isSilent || errors.Is(err, os.ErrDeadlineExceeded):
			return nil, fmt.Errorf("call %s: %w", address, cmp.Or(cause, err))
		}
		// The other end may have restarted while the connection was idle.
	}
}

func (network *TCP) dialConnection(cancellation *Cancellation, pool poolKey, deadline time.Time) (*connection, error) {
	nodeID, address := ParseTarget(pool.target)
	dialer := net.Dialer{Deadline: deadline}
	if pool.isHeartbeat { // The probes show whether the host is still there while its process does not answer.
		dialer.Control = limitSilence
		dialer.KeepAliveConfig = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 2}
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	defer cancellation.AddCallback(cancel)()
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	connection := network.trackConnection(socket, func(config *tls.Config) *tls.Conn {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address)
		return tls.Client(socket, config)
	})
	connection.calleeHash = hashNodeID(nodeID)
	return connection, nil
}

func exchangeFrames(connection *connection, method Method, deadline time.Time, requestParts [][]byte) (uint8, []byte, error) {
	if err := connection.SetDeadline(deadline); err != nil {
		return 0, nil, err
	}
	if err := connection.writeFrame(uint8(method), requestParts...); err != nil {
		return 0, nil, err
	}
	status, response, err := connection.readFrame(func(size int) []byte { return make([]byte, size) })
	// An answer from another cluster or node is no RemoteError: the intended node is unreachable.
	// Call closes the connection, so the next call resolves the host name again.
	if err == nil {
		err = connection.getClusterID().CheckPeer(connection.peerClusterID)
	}
	if err == nil && connection.peerCalleeHash != connection.calleeHash {
		err = errors.New(string(response))
	}
	return status, response, err
}

func (network *TCP) takeIdleConnection(pool poolKey) *connection {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	idle := network.idle[pool]
	if len(idle) == 0 {
		return nil
	}
	network.idle[pool] = idle[:len(idle)-1]
	return idle[len(idle)-1]
}

func (network *TCP) storeIdleConnection(pool poolKey, connection *connection) bool {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	connection.idleSince = time.Now()
	if !network.isSweepPending {
		network.isSweepPending = true
		time.AfterFunc(idleTimeout, network.closeExpiredConnections)
	}
	if len(network.idle[pool]) >= maxIdleConnectionsPerAddress {
		return false
	}
	network.idle[pool] = append(network.idle[pool], connection)
	return true
}

func (network *TCP) closeExpiredConnections() {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	for pool, idle := range network.idle {
		for len(idle) > 0 && time.Since(idle[0].idleSince) >= idleTimeout {
			_ = idle[0].Close()
			delete(network.open, idle[0])
			idle = slices.Delete(idle, 0, 1)
		}
		if network.idle[pool] = idle; len(idle) == 0 {
			delete(network.idle, pool)
		}
	}
	if network.isSweepPending = len(network.idle) > 0; network.isSweepPending {
		time.AfterFunc(idleTimeout, network.closeExpiredConnections)
	}
}

func (network *TCP) trackConnection(socket net.Conn, startTLS func(*tls.Config) *tls.Conn) *connection {
	connection := &connection{Conn: socket, socket: socket, getClusterID: network.GetClusterID}
	connection.zoneHash = crc32.Checksum([]byte(network.Zone), codec.CRCTable)
	if network.tlsConfig != nil {
		connection.Conn = startTLS(network.tlsConfig)
	}
	connection.reader = bufio.NewReaderSize(connection.Conn, 2048)
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if network.closed {
		_ = socket.Close() // The first use of the connection reports the error.
	}
	network.open[connection] = struct{}{}
	return connection
}

func (network *TCP) closeConnection(connection *connection) {
	_ = connection.Close()
	network.mutex.Lock()
	defer network.mutex.Unlock()
	delete(network.open, connection)
}

// Serve accepts calls on listener, and returns nil after Close.
func (network *TCP) Serve(listener net.Listener) error {
	network.mutex.Lock()
	network.listeners = append(network.listeners, listener)
	closed := network.closed
	network.mutex.Unlock()
	if closed {
		return listener.Close()
	}
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			time.Sleep(acceptRetryDelay) // For example, the process is out of file descriptors.
			continue
		}
		go network.serveConnection(socket)
	}
}

func (network *TCP) serveConnection(socket net.Conn) {
	connection := network.trackConnection(socket, func(config *tls.Config) *tls.Conn { return tls.Server(socket, config) })
	defer network.closeConnection(connection)
	var err error
	if secured, isTLS := connection.Conn.(*tls.Conn); isTLS {
		ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
		err = secured.HandshakeContext(ctx)
		cancel()
	}
	for err == nil {
		err = network.serveCall(connection)
	}
}

func (network *TCP) serveCall(connection *connection) error {
	// An idle connection holds no request buffer.
	if version, err := connection.reader.Peek(1); err != nil {
		return err
	} else if version[0] != wireVersion {
		return connection.refuseWireVersion(version[0])
	}
	var buffer requestBuffer
	defer buffer.releaseBytes()
	method, request, err := connection.readFrame(buffer.allocateBytes)
	if err != nil {
		return err
	}
	nodeID := *network.nodeID.Load()
	connection.calleeHash = hashNodeID(nodeID)
	if id := network.GetClusterID(); connection.peerClusterID != id {
		return connection.writeFrame(statusFailure, fmt.Appendf(nil, "the call is for cluster %x, received by cluster %x", connection.peerClusterID, id))
	}
	if connection.peerCalleeHash != connection.calleeHash {
		return connection.writeFrame(statusFailure, fmt.Appendf(nil, "the call is for another node, received by node %q", nodeID))
	}
	if Method(method) == MethodHeartbeat {
		return connection.writeFrame(statusSuccess)
	}
	response, err := network.findHandler(Method(method))(request)
	if err != nil {
		return connection.writeFrame(statusFailure, []byte(err.Error()))
	}
	return connection.writeFrame(statusSuccess, response)
}

func (network *TCP) findHandler(method Method) Handler {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if method < methodCount && network.handlers[method] != nil {
		return network.handlers[method]
	}
	return func([]byte) ([]byte, error) { return nil, fmt.Errorf("method %d is not served", method) }
}

// Close closes all listeners and connections.
func (network *TCP) Close() {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	network.closed = true
	for _, listener := range network.listeners {
		_ = listener.Close()
	}
	for connection := range network.open {
		_ = connection.Close()
	}
}

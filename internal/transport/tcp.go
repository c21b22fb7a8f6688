package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/meta/clusterid"
)

const (
	maxIdleConnectionsPerAddress = 4
	acceptRetryDelay             = 100 * time.Millisecond
	// idleTimeout closes the connections that a burst opened, and those to nodes that have left.
	idleTimeout = 30 * time.Second
	// handshakeTimeout bounds how long a client without a certificate holds a file descriptor.
	handshakeTimeout = 10 * time.Second
)

var requestBuffers = sync.Pool{New: func() any { return new([]byte) }}

// TCP is the Network of a real process.
type TCP struct {
	// GetClusterID returns the ID that both ends of a call must have. It may be replaced before the first use.
	GetClusterID func() clusterid.ID

	tlsConfig *tls.Config
	nodeID    atomic.Pointer[string]

	mutex     sync.Mutex
	handlers  [methodCount]Handler
	idle      map[string][]*connection // By target.
	open      map[*connection]struct{}
	listeners []net.Listener
	closed    bool
	// sweptAt is when closeExpiredConnections last ran.
	sweptAt time.Time
}

// NewTCP returns a network that can make calls at once, and receives calls after Serve. Unless tlsConfig
// is nil, both ends of every connection use it.
func NewTCP(tlsConfig *tls.Config) *TCP {
	network := &TCP{GetClusterID: new(clusterid.Binding).ID, tlsConfig: tlsConfig, idle: map[string][]*connection{}, open: map[*connection]struct{}{}}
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
	nodeID, address := ParseTarget(target)
	deadline := time.Now().Add(timeout)
	for {
		connection := network.takeIdleConnection(target)
		reused := connection != nil
		if !reused {
			socket, err := (&net.Dialer{Deadline: deadline}).Dial("tcp", address)
			if err != nil {
				return nil, err
			}
			connection = network.trackConnection(socket, func(config *tls.Config) *tls.Conn {
				config = config.Clone()
				config.ServerName, _, _ = net.SplitHostPort(address)
				return tls.Client(socket, config)
			})
			connection.calleeHash = hashNodeID(nodeID)
		}
		status, response, err := exchangeFrames(connection, method, deadline, requestParts)
		if err != nil {
			network.closeConnection(connection)
			if reused && !errors.Is(err, os.ErrDeadlineExceeded) {
				continue // The other end may have restarted while the connection was idle.
			}
			return nil, fmt.Errorf("call %s: %w", address, err)
		}
		if !network.storeIdleConnection(target, connection) {
			network.closeConnection(connection)
		}
		if status != statusSuccess {
			return nil, &RemoteError{Address: address, Message: string(response)}
		}
		return response, nil
	}
}

func exchangeFrames(connection *connection, method Method, deadline time.Time, requestParts [][]byte) (uint8, []byte, error) {
	if err := connection.SetDeadline(deadline); err != nil {
		return 0, nil, err
	}
	if err := connection.writeFrame(uint8(method), requestParts...); err != nil {
		return 0, nil, err
	}
	status, response, err := connection.readFrame(nil)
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

func (network *TCP) takeIdleConnection(target string) *connection {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	idle := network.idle[target]
	if len(idle) == 0 {
		return nil
	}
	network.idle[target] = idle[:len(idle)-1]
	return idle[len(idle)-1]
}

func (network *TCP) storeIdleConnection(target string, connection *connection) bool {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	connection.idleSince = time.Now()
	if connection.idleSince.Sub(network.sweptAt) > idleTimeout {
		network.closeExpiredConnections()
	}
	if len(network.idle[target]) >= maxIdleConnectionsPerAddress {
		return false
	}
	network.idle[target] = append(network.idle[target], connection)
	return true
}

// closeExpiredConnections requires the mutex.
func (network *TCP) closeExpiredConnections() {
	network.sweptAt = time.Now()
	for target, idle := range network.idle {
		for len(idle) > 0 && network.sweptAt.Sub(idle[0].idleSince) > idleTimeout {
			_ = idle[0].Close()
			delete(network.open, idle[0])
			idle = slices.Delete(idle, 0, 1)
		}
		if network.idle[target] = idle; len(idle) == 0 {
			delete(network.idle, target)
		}
	}
}

func (network *TCP) trackConnection(socket net.Conn, startTLS func(*tls.Config) *tls.Conn) *connection {
	connection := &connection{Conn: socket, socket: socket, getClusterID: network.GetClusterID}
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
	if _, err := connection.reader.Peek(1); err != nil {
		return err
	}
	buffer, _ := requestBuffers.Get().(*[]byte)
	defer requestBuffers.Put(buffer)
	method, request, err := connection.readFrame(*buffer)
	if err != nil {
		return err
	}
	*buffer = request
	nodeID := *network.nodeID.Load()
	connection.calleeHash = hashNodeID(nodeID)
	if id := network.GetClusterID(); connection.peerClusterID != id {
		return connection.writeFrame(statusFailure, fmt.Appendf(nil, "the call is for cluster %x, received by cluster %x", connection.peerClusterID, id))
	}
	if connection.peerCalleeHash != connection.calleeHash {
		return connection.writeFrame(statusFailure, fmt.Appendf(nil, "the call is for another node, received by node %q", nodeID))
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

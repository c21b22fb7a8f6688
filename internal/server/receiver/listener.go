package receiver

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// tcpHandshakeTimeout is how long a closing listener waits for the handshakes that have begun. It exceeds the
	// round-trip time of most clients.
	tcpHandshakeTimeout     = 250 * time.Millisecond
	acceptQueuePollInterval = 5 * time.Millisecond
)

// waitForAcceptQueue stops new handshakes of listener, and returns once another goroutine has accepted the remaining
// connections or ctx has ended. Closing a listener resets the connections in its accept queue. Their clients have
// sent a request, so neither they nor a load balancer try another address, as they do if the connection is refused.
func waitForAcceptQueue(ctx context.Context, listener net.Listener) {
	socket, isSocket := listener.(syscall.Conn)
	if !isSocket {
		return
	}
	raw, err := socket.SyscallConn()
	if err != nil || raw.Control(dropHandshakes) != nil {
		return
	}
	for delay, isQueued := tcpHandshakeTimeout, true; isQueued; delay = acceptQueuePollInterval {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if raw.Control(func(descriptor uintptr) { isQueued = hasQueuedConnection(descriptor) }) != nil {
			return
		}
	}
}

func hasQueuedConnection(descriptor uintptr) bool {
	readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
	return readyCount > 0 || errors.Is(err, unix.EINTR)
}

package receiver

import (
	"context"
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// No connection may enter the accept queue between its last check and the close.
func TestClosingListenerCompletesNoHandshake(t *testing.T) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	raw, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	acceptAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: ^uint32(0)}}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &acceptAll)
	})
	if err := errors.Join(controlErr, err); err != nil {
		t.Skipf("the kernel does not allow a socket filter: %v", err)
	}
	waitForAcceptQueue(t.Context(), listener)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	client, err := new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	if err == nil {
		defer client.Close()
	}
	if !os.IsTimeout(err) {
		t.Errorf("the error of the handshake is %v, expected a timeout", err)
	}
}

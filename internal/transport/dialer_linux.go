package transport

import (
	"cmp"
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitSilence makes the kernel abort the connection, or its establishment, after SilenceTimeout without an acknowledgment.
func limitSilence(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(SilenceTimeout.Milliseconds()))
	})
	if errors.Is(optionErr, unix.ENOPROTOOPT) { // A sandbox may lack the option. StallTimeout then applies.
		optionErr = nil
	}
	return cmp.Or(err, optionErr)
}

//go:build !linux

package transport

import "syscall"

// limitSilence does nothing without TCP_USER_TIMEOUT, so a silent host is dead only after StallTimeout.
func limitSilence(_, _ string, _ syscall.RawConn) error { return nil }

//go:build !linux

package batchpoll

import (
	"context"
	"net"
	"time"
)

// Poller does nothing, because only Linux has epoll. Requests are read as they arrive.
type Poller struct{}

// NewPoller returns a poller.
func NewPoller(time.Duration, func()) (*Poller, error) { return &Poller{}, nil }

// Run returns at once.
func (*Poller) Run(context.Context, func() bool) error { return nil }

// WrapListener returns inner.
func (*Poller) WrapListener(inner net.Listener) net.Listener { return inner }

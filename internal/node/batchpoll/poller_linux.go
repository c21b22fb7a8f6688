package batchpoll

import (
	"context"
	"errors"
	"net"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxEventsPerCall is the size of the buffer of epoll_wait. A batch with more events takes several calls.
	maxEventsPerCall = 512
	// After maxEmptyBatches in a row the poller waits for an event. The batch of that event is not aligned with
	// those of other nodes, so a short gap in the traffic must not cause it.
	maxEmptyBatches = 4
)

// Poller wakes the readers of its connections together, once per interval. The sockets are
// not registered with Go's poller, which would wake a thread for every packet.
type Poller struct {
	interval   time.Duration
	descriptor int
	limit      *intervalLimit
	throttle   throttle
	batch      batchTracker
	senders    frequentSenderDetector

	mutex   sync.Mutex
	readers map[int32]*waiter // By socket descriptor.
}

// NewPoller returns a poller whose connections are readable while Run runs. It calls finishBatch, from any
// goroutine, whenever the readers have processed all that they have read.
func NewPoller(interval time.Duration, finishBatch func()) (*Poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		err = unix.SetNonblock(descriptor, true) // os.NewFile registers only a non-blocking descriptor with Go's poller.
	}
	poller := &Poller{interval: interval, descriptor: descriptor, readers: map[int32]*waiter{}}
	poller.batch.finishBatch, poller.limit = finishBatch, newIntervalLimit(computeShortInterval(interval))
	return poller, os.NewSyscallError("epoll_create1", err)
}

// Run polls until ctx ends or a system call fails. It begins no batch while isSaturated returns true,
// which must not depend on further reads.
func (poller *Poller) Run(ctx context.Context, isSaturated func() bool) error {
	events := make([]unix.EpollEvent, maxEventsPerCall)
	pacer, emptyCount, dueTime := newPacer(poller.interval), 0, time.Now()
	for batchStart := time.Now(); ctx.Err() == nil; {
		if isSaturated() {
			time.Sleep(retryDelay)
			continue
		}
		elapsed := time.Since(batchStart)
		delay := pacer.selectDelay(poller.throttle.batchBytes.Swap(0), elapsed, poller.limit.isActive())
		batchStart = batchStart.Add(elapsed)
		hasBacklog, hasEvents := poller.beginBatch(events, dueTime)
		emptyCount++
		if hasBacklog || hasEvents {
			emptyCount = 0
		}
		if hasBacklog {
			delay = probeDelay
		} else if emptyCount >= maxEmptyBatches {
			if err := poller.waitForEvents(ctx, events); err != nil && ctx.Err() == nil {
				return err
			}
			delay = min(delay, pacer.shortInterval)
		}
		dueTime = poller.limit.sleepUntilBatch(delay)
	}
	return nil
}

// beginBatch reports whether the previous batch has left input, and whether there is new input.
func (poller *Poller) beginBatch(events []unix.EpollEvent, dueTime time.Time) (hasBacklog, hasEvents bool) {
	poller.throttle.extraProcessorCount.Store(int64(runtime.GOMAXPROCS(0) - 1))
	poller.batch.beginBatch(dueTime)
	defer poller.batch.finishWaking()
	return poller.throttle.resumeReaders(poller.batch.wakeReader), poller.wakeReaders(events)
}

// wakeReaders wakes the connections that received data since the previous call, and reports whether there were any.
func (poller *Poller) wakeReaders(events []unix.EpollEvent) (hasEvents bool) {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	for count := len(events); count == len(events); {
		count, _ = unix.EpollWait(poller.descriptor, events, 0) // With a timeout of 0 it fails only for invalid arguments.
		for _, event := range events[:max(count, 0)] {
			if reader := poller.readers[event.Fd]; reader != nil {
				if event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
					reader.isHungUp.Store(true)
				}
				poller.batch.wakeReader(reader)
				hasEvents = true
			}
		}
	}
	return hasEvents
}

// waitForEvents registers the epoll instance with Go's poller until wakeReaders finds an event. So
// an idle process has no periodic wakeup, and reads its next request without delay.
func (poller *Poller) waitForEvents(ctx context.Context, events []unix.EpollEvent) error {
	if !poller.throttle.setSuspended(true) {
		return nil
	}
	defer poller.throttle.setSuspended(false)
	duplicate, err := unix.FcntlInt(uintptr(poller.descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil // The process is out of descriptors, so Run polls after each interval.
	}
	file := os.NewFile(uintptr(duplicate), "epoll")
	defer file.Close()
	defer context.AfterFunc(ctx, func() { _ = file.Close() })()
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Read(func(uintptr) bool {
		_, hasEvents := poller.beginBatch(events, time.Now())
		return hasEvents
	})
}

// adoptSocket returns a connection with a duplicate of socket's descriptor.
func (poller *Poller) adoptSocket(socket *net.TCPConn) (*connection, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	var descriptor int
	if controlErr := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) }); controlErr != nil || err != nil {
		return nil, errors.Join(controlErr, err)
	}
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)}
	if err := unix.EpollCtl(poller.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	adopted := &connection{poller: poller, descriptor: descriptor, localAddress: socket.LocalAddr(), remoteAddress: socket.RemoteAddr(), reader: newWaiter(), writer: newWaiter()}
	poller.readers[int32(descriptor)] = adopted.reader
	return adopted, nil
}

// closeSocket closes descriptor, which also removes it from the epoll instance.
func (poller *Poller) closeSocket(descriptor int) error {
	poller.mutex.Lock()
	delete(poller.readers, int32(descriptor))
	poller.mutex.Unlock()
	return unix.Close(descriptor)
}

type listener struct {
	net.Listener
	poller *Poller
}

// WrapListener returns a listener whose TCP connections the poller reads.
func (poller *Poller) WrapListener(inner net.Listener) net.Listener {
	return listener{Listener: inner, poller: poller}
}

func (listener listener) Accept() (net.Conn, error) {
	accepted, err := listener.Listener.Accept()
	if socket, isTCP := accepted.(*net.TCPConn); isTCP {
		// An error would stop the server, so at a descriptor limit the socket stays with Go's poller.
		if adopted, err := listener.poller.adoptSocket(socket); err == nil {
			return adopted, socket.Close()
		}
	}
	return accepted, err
}

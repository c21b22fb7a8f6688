// Package receiver serves OTLP trace exports over gRPC and HTTP. It passes each
// request to an otlp.Sink as uncompressed protobuf, and translates the result
// into the status codes and retry hints of the protocol.
//
// It is built on the framing libraries instead of the servers of grpc-go and net/http, so that a request needs no
// goroutine, timer or context of its own. journal/unary-server.md has the measurements.
package receiver

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/security"
)

const (
	// DefaultMaxInFlightBytes applies if Options.MaxInFlightBytes is zero.
	DefaultMaxInFlightBytes = 256 << 20

	// maxSubmittedBytesPerCore holds what a core ingests in about 300 ms, so a slower commit than that limits the rate.
	maxSubmittedBytesPerCore = 32 << 20
	// A request counts as at most maxCountedBytes, so that the slow commit of a large one does not delay the others.
	maxCountedBytes = 512 << 10

	// maintenanceInterval is the resolution of all timeouts, and the time in which a change of availability is seen.
	maintenanceInterval = 500 * time.Millisecond
	acceptRetryDelay    = 100 * time.Millisecond
)

// Options configures a Receiver.
type Options struct {
	// MaxInFlightBytes limits the buffers of all unanswered requests, over both
	// transports. A request that would exceed it is refused with a retryable
	// status, unless it is the only one in flight.
	MaxInFlightBytes int64
	// MaxConnections limits the connections of each listener. A further one evicts the least recently used.
	// 0 means no limit.
	MaxConnections int
	// MaxKeepAliveConnections is the number of HTTP connections above which each is closed after its
	// response, so that idle ones do not fill MaxConnections. 0 means no limit.
	MaxKeepAliveConnections int
	// MaxConnectionAge is the age by which a connection's next response asks the client to reconnect. 0 means no limit.
	MaxConnectionAge time.Duration
	// Guard authenticates HTTP requests, and GRPCGuard gRPC calls. Both need security.ScopeIngest.
	Guard, GRPCGuard security.Guard
	// AllowedOrigins may send spans from a browser.
	AllowedOrigins AllowedOrigins
	// WrapListener, unless nil, adds layers such as TLS. The receiver needs the socket below them to close it.
	WrapListener func(listener net.Listener, isGRPC bool) net.Listener
}

// Receiver is an OTLP server. It is safe for concurrent use.
type Receiver struct {
	sink     otlp.Sink
	reporter otlp.AvailabilityReporter // Nil unless the sink is one.
	options  Options
	budget   memoryBudget
	failures failureCounts

	isDraining          atomic.Bool
	submittedBytes      atomic.Int64 // Of the requests in the sink, each with at most maxCountedBytes.
	decoderCount        atomic.Int64
	httpConnectionCount atomic.Int64

	// running ends with Shutdown, and serving with its timeout. acceptingGRPC also ends once the node is drained.
	serving, running, acceptingGRPC             context.Context
	stopServing, stopRunning, stopAcceptingGRPC context.CancelFunc
	maintenanceOnce                             sync.Once

	mutex       sync.Mutex
	connections map[*connection]struct{} // None is added after serving has ended.
	// listenerGroup counts each listener until its connections have closed. None is added after running has ended.
	listenerGroup sync.WaitGroup
}

// New returns a Receiver that exports to sink.
func New(sink otlp.Sink, options Options) *Receiver {
	r := &Receiver{sink: sink, options: options, connections: map[*connection]struct{}{}}
	r.budget.maxBytes = cmp.Or(options.MaxInFlightBytes, DefaultMaxInFlightBytes)
	r.reporter, _ = sink.(otlp.AvailabilityReporter)
	r.serving, r.stopServing = context.WithCancel(context.Background())
	r.running, r.stopRunning = context.WithCancel(r.serving)
	r.acceptingGRPC, r.stopAcceptingGRPC = context.WithCancel(r.running)
	return r
}

// IsSaturated reports whether so many requests wait for the sink that reading more would gain nothing.
func (r *Receiver) IsSaturated() bool {
	return r.submittedBytes.Load() >= min(int64(platform.CoreCount)*maxSubmittedBytesPerCore, r.budget.maxBytes/2)
}

// ServeGRPC serves OTLP/gRPC and grpc.health.v1 on listener. It returns nil after Shutdown.
func (r *Receiver) ServeGRPC(listener net.Listener) error {
	return r.serveListener(r.acceptingGRPC, listener, true)
}

// ServeOTLPHTTP serves OTLP/HTTP on listener, over HTTP/1.1 and HTTP/2 with prior knowledge.
// It returns nil after Shutdown.
func (r *Receiver) ServeOTLPHTTP(listener net.Listener) error {
	return r.serveListener(r.running, listener, false)
}

// serveListener accepts connections until ctx ends. For HTTP it then accepts those whose handshake has begun, because
// their clients do not wait for the server before they send a request.
func (r *Receiver) serveListener(ctx context.Context, socket net.Listener, isGRPC bool) error {
	r.maintenanceOnce.Do(func() { go r.runMaintenance() })
	listener := socket
	if r.options.WrapListener != nil {
		listener = r.options.WrapListener(socket, isGRPC)
	}
	var connectionGroup sync.WaitGroup
	accepting, stopAccepting := context.WithCancel(context.WithoutCancel(ctx))
	defer stopAccepting()
	connectionGroup.Add(1) // The accept loop.
	r.registerListener(&connectionGroup)
	context.AfterFunc(ctx, func() {
		if !isGRPC {
			waitForAcceptQueue(r.serving, socket)
		}
		_ = listener.Close()
		stopAccepting()
	})
	err := r.acceptConnections(accepting, listener, isGRPC, &connectionGroup)
	connectionGroup.Done()
	if ctx.Err() == nil {
		return err
	}
	<-r.running.Done()
	return nil
}

// registerListener makes a later Shutdown wait for connectionGroup.
func (r *Receiver) registerListener(connectionGroup *sync.WaitGroup) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.running.Err() == nil {
		r.listenerGroup.Go(connectionGroup.Wait)
	}
}

// acceptConnections returns once listener fails or is closed, or ctx ends.
func (r *Receiver) acceptConnections(ctx context.Context, listener net.Listener, isGRPC bool, group *sync.WaitGroup) error {
	slots := semaphore.NewWeighted(cmp.Or(int64(r.options.MaxConnections), math.MaxInt64))
	acquirer := slotAcquirer{receiver: r, isGRPC: isGRPC, slots: slots}
	for ctx.Err() == nil {
		socket, err := listener.Accept()
		if err == nil {
			releaseSlot := acquirer.acquireSlot(ctx)
			r.startConnection(newConnection(r, socket, isGRPC), group, releaseSlot)
			continue
		}
		if number, isErrno := errors.AsType[syscall.Errno](err); !isErrno || !number.Temporary() {
			return err
		}
		time.Sleep(acceptRetryDelay) // For example, the process is out of descriptors.
	}
	return ctx.Err()
}

func (r *Receiver) startConnection(started *connection, group *sync.WaitGroup, releaseSlot func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.serving.Err() != nil {
		started.abort()
		return
	}
	if r.running.Err() != nil {
		started.mutex.Lock()
		started.closeWhenIdle()
		started.unlockAndFlush()
	}
	r.connections[started] = struct{}{}
	group.Go(func() {
		defer releaseSlot()
		started.serve()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.connections, started)
	})
}

// visitConnections calls visit for each connection, with that connection's mutex held.
func (r *Receiver) visitConnections(visit func(*connection)) {
	r.mutex.Lock()
	connections := slices.Collect(maps.Keys(r.connections))
	r.mutex.Unlock()
	for _, visited := range connections {
		visited.mutex.Lock()
		visit(visited)
		visited.unlockAndFlush()
	}
}

// runMaintenance enforces the timeouts and follows the sink's availability, until Shutdown.
func (r *Receiver) runMaintenance() {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	watcher := availabilityWatcher{receiver: r}
	for {
		select {
		case <-r.running.Done():
			return
		case now := <-ticker.C:
			r.visitConnections(func(visited *connection) { visited.enforceTimeouts(now) })
			watcher.applyAvailability()
		}
	}
}

// Shutdown closes the listeners and waits for the requests in flight. If ctx
// ends first, it closes their connections and returns an error without waiting
// for the sink.
func (r *Receiver) Shutdown(ctx context.Context) error {
	r.stopRunning()
	r.visitConnections((*connection).closeWhenIdle)
	closed := make(chan struct{})
	go func() {
		r.listenerGroup.Wait()
		close(closed)
	}()
	select {
	case <-closed:
		return nil
	case <-ctx.Done():
		r.stopServing()
		r.visitConnections((*connection).abort)
		return ctx.Err()
	}
}

// Package receiver serves OTLP trace exports over gRPC and HTTP. It passes each
// request to an otlp.Sink as uncompressed protobuf, and translates the result
// into the status codes and retry hints of the protocol.
package receiver

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/security"
)

// DefaultMaxInFlightBytes applies if Options.MaxInFlightBytes is zero.
const DefaultMaxInFlightBytes = 256 << 20

// Options configures a Receiver.
type Options struct {
	// MaxInFlightBytes limits the buffers of all unanswered requests, over both
	// transports. A request that would exceed it is refused with a retryable
	// status, unless it is the only one in flight.
	MaxInFlightBytes int64
	// MaxKeepAliveConnections is the number of HTTP connections above which each is closed after its
	// response, so that idle ones do not fill the listener's limit. 0 means no limit.
	MaxKeepAliveConnections int
	// MaxConnectionAge is the age at which a gRPC client is asked to reconnect. Its calls finish first. 0 means no limit.
	MaxConnectionAge time.Duration
	// Guard authenticates HTTP requests, and its Tokens also gRPC calls. Both need security.ScopeIngest.
	Guard security.Guard
}

// Receiver is an OTLP server. It is safe for concurrent use.
type Receiver struct {
	sink       otlp.Sink
	guard      security.Guard
	budget     memoryBudget
	failures   failureCounts
	grpcServer *grpc.Server
	httpServer *http.Server

	reporter        otlp.AvailabilityReporter // Nil unless the sink is one.
	isDraining      atomic.Bool
	isDrained       atomic.Bool // Set before the gRPC listener of a drained node is closed.
	shutdownStarted chan struct{}
	shutdownOnce    sync.Once

	exportCount             atomic.Int64 // Requests in the sink.
	httpConnectionCount     atomic.Int64
	maxKeepAliveConnections int64
}

// New returns a Receiver that exports to sink.
func New(sink otlp.Sink, options Options) *Receiver {
	r := &Receiver{sink: sink, guard: options.Guard, maxKeepAliveConnections: cmp.Or(int64(options.MaxKeepAliveConnections), math.MaxInt64)}
	r.budget.maxBytes = cmp.Or(options.MaxInFlightBytes, DefaultMaxInFlightBytes)
	r.shutdownStarted = make(chan struct{})
	r.reporter, _ = sink.(otlp.AvailabilityReporter)
	r.grpcServer = r.newGRPCServer(options.MaxConnectionAge)
	r.httpServer = r.newHTTPServer()
	return r
}

// exportRequest passes the protobuf in body to the sink. If it is malformed, the spans that are not are passed again.
func (r *Receiver) exportRequest(body *buffer) (otlp.Outcome, error) {
	r.exportCount.Add(1)
	defer r.exportCount.Add(-1)
	outcome, err := r.sink.Export(body.data)
	if errors.Is(err, otlp.ErrMalformed) {
		if err := body.convertData(otlp.RejectInvalidSpans); err != nil {
			return otlp.Outcome{}, err
		}
		outcome, err = r.sink.Export(body.data)
	}
	return outcome, r.markNodeRefusal(err)
}

// IsSaturated reports whether so many requests wait for the sink that reading more would gain nothing.
func (r *Receiver) IsSaturated() bool {
	const maxExportCount = 512
	return r.exportCount.Load() >= maxExportCount
}

// ServeGRPC serves OTLP/gRPC on listener. It returns nil after Shutdown.
func (r *Receiver) ServeGRPC(listener net.Listener) error {
	connections := &connectionSet{Listener: listener, connections: map[*grpcConnection]struct{}{}}
	if r.reporter != nil {
		go r.watchAvailability(connections)
	}
	err := r.grpcServer.Serve(connections)
	if r.isDrained.Load() {
		<-r.shutdownStarted
	} else if !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

// ServeOTLPHTTP serves OTLP/HTTP on listener, over HTTP/1.1 and unencrypted
// HTTP/2. It returns nil after Shutdown.
func (r *Receiver) ServeOTLPHTTP(listener net.Listener) error {
	if err := r.httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Shutdown closes the listeners and waits for the requests in flight. If ctx
// ends first, it closes their connections and returns an error without waiting
// for the sink.
func (r *Receiver) Shutdown(ctx context.Context) error {
	r.shutdownOnce.Do(func() { close(r.shutdownStarted) })
	grpcStopped := make(chan struct{})
	go func() {
		r.grpcServer.GracefulStop()
		close(grpcStopped)
	}()
	err := r.httpServer.Shutdown(ctx)
	if err != nil {
		err = errors.Join(err, r.httpServer.Close())
	}
	select {
	case <-grpcStopped:
		return err
	case <-ctx.Done():
		// Stop can block on a mutex that GracefulStop holds until every handler returns.
		go r.grpcServer.Stop()
		return ctx.Err()
	}
}

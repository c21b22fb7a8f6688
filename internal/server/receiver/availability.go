package receiver

import (
	"errors"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
)

// A TCP load balancer chooses a node once per connection, so a client leaves a refusing node only by reconnecting.
// Each refusal that is particular to this node therefore ends its connection. That is enough for a client that
// retries. The .NET and Node.js gRPC exporters do not, so gRPC connections are also ended before their next call.
// Closing an idle HTTP connection races with the client's next request. A draining node therefore accepts one more
// request on each connection, and ends the connection with that response.

// lastingRefusalDuration exceeds the time in which a node replaces a stream. A shorter refusal leaves the idle
// connections in place, because clients that have moved return only slowly.
const lastingRefusalDuration = 3 * time.Second

// nodeRefusalError marks a retryable failure of the sink that another node may not have.
type nodeRefusalError struct{ error }

func (e nodeRefusalError) Unwrap() error { return e.error }

// finishRequest records the result of a request of either transport, and reports whether its
// connection must end.
func (r *Receiver) finishRequest(err error) (endsConnection bool) {
	if err == nil {
		return r.isDraining.Load()
	}
	if errors.Is(r.failures.countError(err), errOverloaded) && r.reporter != nil {
		r.reporter.RecordOverload() // The sink has recorded the refusals that it returned itself.
	}
	return errors.As(err, new(nodeRefusalError)) || r.isDraining.Load()
}

// markNodeRefusal wraps sinkErr in nodeRefusalError if its client should reconnect. That includes failures
// while the node is otlp.Accepting, such as append timeouts, because an SDK makes only two or three attempts.
func (r *Receiver) markNodeRefusal(sinkErr error) error {
	isFinal := sinkErr == nil || errors.Is(sinkErr, otlp.ErrMalformed) || errors.Is(sinkErr, otlp.ErrRejected)
	if isFinal || errors.Is(sinkErr, otlp.ErrQuotaExceeded) || r.getAvailability() == otlp.ClusterRefusing {
		return sinkErr
	}
	return nodeRefusalError{sinkErr}
}

func (r *Receiver) getAvailability() otlp.Availability {
	if r.reporter == nil {
		return otlp.Accepting
	}
	return r.reporter.GetAvailability()
}

// availabilityWatcher tells the clients about changes of the sink's availability.
type availabilityWatcher struct {
	receiver        *Receiver
	refusalDuration time.Duration
}

// applyAvailability runs once per maintenanceInterval. It sends a GOAWAY to all connections once per lasting refusal.
// On a drained node it also closes the gRPC listener. Otherwise a client with a list of addresses would reconnect to
// this one, and a load balancer with a TCP health check would keep it.
func (watcher *availabilityWatcher) applyAvailability() {
	r := watcher.receiver
	availability := r.getAvailability()
	r.visitConnections(func(visited *connection) { visited.reportHealth(convertAvailability(availability)) })
	watcher.refusalDuration += maintenanceInterval
	if availability != otlp.NodeRefusing {
		watcher.refusalDuration = 0
	}
	startsDrain := (availability == otlp.Draining || availability == otlp.Drained) && !r.isDraining.Swap(true)
	if startsDrain || watcher.refusalDuration == lastingRefusalDuration {
		r.visitConnections((*connection).requestReconnect)
	}
	if availability == otlp.Drained && r.acceptingGRPC.Err() == nil {
		r.stopAcceptingGRPC()
		r.visitConnections(func(visited *connection) {
			if !visited.isGRPC {
				visited.closeWhenIdle()
			}
		})
	}
}

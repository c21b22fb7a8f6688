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

const (
	availabilityInterval = 100 * time.Millisecond
	// lastingRefusalDuration exceeds the time in which a node replaces a stream. A shorter refusal leaves the idle
	// connections in place, because clients that have moved do not return.
	lastingRefusalDuration = 3 * time.Second
)

// nodeRefusalError marks a retryable failure of the sink that another node may not have.
type nodeRefusalError struct{ error }

func (e nodeRefusalError) Unwrap() error { return e.error }

// finishRequest records the result of an authorized request of either transport, and reports whether its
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
	if isFinal || (r.reporter != nil && r.reporter.GetAvailability() == otlp.ClusterRefusing) {
		return sinkErr
	}
	return nodeRefusalError{sinkErr}
}

// watchAvailability sends a GOAWAY to all connections once per lasting refusal, until Shutdown. On a drained
// node it also closes the listener. Otherwise a client with a list of addresses would reconnect to this
// one, and a load balancer with a TCP health check would keep it.
func (r *Receiver) watchAvailability(connections *connectionSet) {
	ticker := time.NewTicker(availabilityInterval)
	defer ticker.Stop()
	var refusalDuration time.Duration
	for {
		select {
		case <-r.shutdownStarted:
			return
		case <-ticker.C:
		}
		switch r.reporter.GetAvailability() {
		case otlp.Draining:
			if !r.isDraining.Swap(true) {
				connections.requestGoAways()
			}
		case otlp.Drained:
			r.isDrained.Store(true)
			_ = connections.Close() // It fails only if Shutdown has closed it.
			connections.requestGoAways()
			r.httpServer.SetKeepAlivesEnabled(false) // It closes the connections that have been idle throughout.
			return
		case otlp.NodeRefusing:
			refusalDuration += availabilityInterval
		default:
			refusalDuration = 0
		}
		if refusalDuration == lastingRefusalDuration {
			connections.requestGoAways()
		}
	}
}

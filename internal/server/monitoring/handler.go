// Package monitoring serves a node's metrics, health checks and profiles, and configures its log.
// Metrics are computed from the node's state at each scrape.
package monitoring

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	_ "net/http/pprof" // It registers on http.DefaultServeMux, which only this package serves.
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/roles"
	"github.com/spanfold/spanfold/internal/security"
	"github.com/spanfold/spanfold/internal/server/receiver"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const maxConcurrentScrapes = 8

// Handler serves /metrics, /healthz, /readyz and /debug/pprof/.
type Handler struct {
	http.ServeMux
	roleNames []string
	node      atomic.Pointer[roles.Node]
	receiver  atomic.Pointer[receiver.Receiver]
	network   atomic.Pointer[transport.TCP]
	identity  *security.Identity // Nil if TLS is off.
	// hasRejoined stays true, so a later failure of another node does not make this one unready.
	hasRejoined atomic.Bool
}

// NewHandler returns the handler of a node that is live but not ready.
func NewHandler(roleNames []string, embedsEtcd bool, identity *security.Identity) *Handler {
	handler := &Handler{roleNames: slices.Compact(slices.Sorted(slices.Values(roleNames))), identity: identity}
	registry := prometheus.NewRegistry()
	registry.MustRegister(nodeCollector{handler: handler})
	gatherers := prometheus.Gatherers{registry}
	// The default registry has the metrics of Go, the process and etcd. Those of etcd exist even if no member runs.
	if embedsEtcd {
		gatherers = append(gatherers, prometheus.DefaultGatherer)
	} else {
		registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	}
	handler.Handle("GET /metrics", promhttp.HandlerFor(gatherers, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes}))
	handler.Handle("/debug/pprof/", http.DefaultServeMux)
	handler.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "live") })
	handler.HandleFunc("GET /readyz", handler.serveReadiness)
	return handler
}

// AttachNode provides the node's pipeline, once it exists.
func (handler *Handler) AttachNode(node *roles.Node) { handler.node.Store(node) }

// AttachNetwork provides the node's connections to other nodes.
func (handler *Handler) AttachNetwork(network *transport.TCP) { handler.network.Store(network) }

// AttachReceiver provides a collector's OTLP server, once it exists.
func (handler *Handler) AttachReceiver(server *receiver.Receiver) { handler.receiver.Store(server) }

func (handler *Handler) checkReady(role string) error {
	if node := handler.node.Load(); node != nil {
		return node.CheckReady(role)
	}
	return roles.ErrNotJoined
}

// isNeededForQueries reports whether this node can serve queries, and every other one that could is refusing spans.
func (handler *Handler) isNeededForQueries(ctx context.Context) bool {
	if !slices.Contains(handler.roleNames, state.RoleQuery) || handler.checkReady(state.RoleQuery) != nil {
		return false
	}
	status, err := handler.node.Load().Query().GetStatus(ctx)
	return err != nil || !slices.ContainsFunc(status.Nodes, func(other api.Node) bool {
		isReady := other.Live && (other.Accepting || !slices.Contains(other.Roles, state.RoleCollector))
		return isReady && slices.Contains(other.Roles, state.RoleQuery)
	})
}

// checkRejoined needs a node that has joined.
func (handler *Handler) checkRejoined() error {
	if handler.hasRejoined.Load() {
		return nil
	}
	err := handler.node.Load().Query().CheckRejoined()
	handler.hasRejoined.CompareAndSwap(false, err == nil)
	return err
}

// serveReadiness checks the roles in the parameter role, or else all roles of the node. The parameter
// keep_api is for a load balancer that uses one check for all ports: it must not remove the last query nodes.
// The parameter rejoined is for a rolling restart.
func (handler *Handler) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	roleNames := request.URL.Query()["role"]
	if len(roleNames) == 0 {
		roleNames = handler.roleNames
	}
	var failure error
	for _, role := range slices.Compact(slices.Sorted(slices.Values(roleNames))) {
		if !slices.Contains(handler.roleNames, role) {
			http.Error(writer, fmt.Sprintf("parameter role is %q, expected one of %q", role, handler.roleNames), http.StatusBadRequest)
			return
		}
		if err := handler.checkReady(role); err != nil {
			failure = errors.Join(failure, fmt.Errorf("%s: %w", role, err))
		}
	}
	if failure != nil && request.URL.Query().Has("keep_api") && handler.isNeededForQueries(request.Context()) {
		failure = nil
	}
	if failure == nil && request.URL.Query().Has("rejoined") {
		failure = handler.checkRejoined()
	}
	if failure != nil {
		http.Error(writer, failure.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ready")
}

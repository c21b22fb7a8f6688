package query

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// statusProbeTimeout equals the timeout of the coordinator's poll, so a node that is live also passes the probe.
	statusProbeTimeout     = 1500 * time.Millisecond
	statusProbeConcurrency = 256
)

// confirmRedundancy clears status.Redundant unless the registered process of each of nodes replies now. The
// coordinator's reports are from its previous poll, so they still list a node that failed before the request.
func confirmRedundancy(environment *state.Environment, status *api.Status, nodes []*state.Node) {
	network := environment.Network
	// A probe must not start or end a broken link, or status requests would affect which node the coordinator excludes.
	if monitor, isMonitored := network.(*transport.Monitor); isMonitored {
		network = monitor.Network
	}
	var hasFailed atomic.Bool // One failure decides the result, so the timeouts of many nodes do not add up.
	err := platform.RunParallel(environment.Scheduler, len(nodes), statusProbeConcurrency, func(index int) error {
		if hasFailed.Load() {
			return nil
		}
		err := probeProcess(network, nodes[index])
		if err != nil {
			hasFailed.Store(true)
		}
		return err
	})
	if err != nil {
		status.Redundant = false
		addProblem(status, err.Error(), "if this lasts, check that the node runs, and that "+environment.Self.ID+" can reach it")
	}
}

// probeProcess fails unless the process at the address of node is the registered one.
func probeProcess(network transport.Network, node *state.Node) error {
	running, err := transport.CallJSON[state.Process](network, node.FormatTarget(), transport.MethodGetProcess, statusProbeTimeout, struct{}{})
	if err != nil {
		return fmt.Errorf("%s: failed the probe of this status request: %w", node.ID, err)
	}
	if running.ID != node.ID || running.Incarnation != node.Incarnation {
		return fmt.Errorf("%s: incarnation %d of %s runs at %s, expected incarnation %d",
			node.ID, running.Incarnation, running.ID, node.Address, node.Incarnation)
	}
	return nil
}

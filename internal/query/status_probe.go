package query

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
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
	// From minDelegatedNodeCount nodes on, the coordinator probes them. Only it has a connection to each, and opening
	// those of 3,000 nodes takes 2 s.
	minDelegatedNodeCount = 32
	// Its rounds of probes start probeIntervalPerNode times the number of nodes apart, which bounds their CPU time.
	probeIntervalPerNode = 100 * time.Microsecond
	// delegatedProbeTimeout covers the round in progress and the caller's own.
	delegatedProbeTimeout = 3 * statusProbeTimeout
)

// confirmRedundancy clears status.Redundant unless the registered process of each node replies now. The
// coordinator's reports are from its previous poll, so they still list a node that failed before the request.
func confirmRedundancy(environment *state.Environment, status *api.Status, snapshot *state.Snapshot) {
	if len(snapshot.Nodes) >= minDelegatedNodeCount {
		method := transport.MethodConfirmNodes
		if environment.RelaysPolls(snapshot) { // No node has a connection to each, so the next polls are the probes.
			method = transport.MethodAwaitAnswers
		}
		hash, err := transport.CallJSON[uint64](getProbeNetwork(environment), snapshot.Coordinator.Leader.FormatTarget(), method, delegatedProbeTimeout, struct{}{})
		if err == nil && hash == state.HashProcesses(snapshot.Nodes) {
			return
		}
		if _, hasProbed := errors.AsType[*transport.RemoteError](err); hasProbed || method == transport.MethodAwaitAnswers {
			err = cmp.Or(err, errors.New("a node has just joined, restarted or left"))
			status.Redundant = false
			addProblem(status, err.Error(), "if this lasts, check that the node runs, and that "+snapshot.Coordinator.Leader.ID+" can reach it")
			return
		}
	}
	if err := probeNodes(environment, snapshot.Nodes); err != nil {
		status.Redundant = false
		addProblem(status, err.Error(), "if this lasts, check that the node runs, and that "+environment.Self.ID+" can reach it")
	}
}

// getProbeNetwork omits the monitor. A probe must not start or end a broken link, or status requests would affect which node
// the coordinator excludes.
func getProbeNetwork(environment *state.Environment) transport.Network {
	if monitor, isMonitored := environment.Network.(*transport.Monitor); isMonitored {
		return monitor.Network
	}
	return environment.Network
}

func probeNodes(environment *state.Environment, nodes []*state.Node) error {
	var hasFailed atomic.Bool // One failure decides the result, so the timeouts of many nodes do not add up.
	return platform.RunParallel(environment.Scheduler, len(nodes), statusProbeConcurrency, func(index int) error {
		if hasFailed.Load() {
			return nil
		}
		err := probeProcess(getProbeNetwork(environment), nodes[index])
		if err != nil {
			hasFailed.Store(true)
		}
		return err
	})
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

// nodeProber serves transport.MethodConfirmNodes. A round of probes serves all calls that arrived before it began.
type nodeProber struct {
	environment *state.Environment
	// roundLock is held during a round. It protects nextStartTime and the fields of each probeRound.
	roundLock     platform.Lock
	nextStartTime time.Duration

	mutex     sync.Mutex
	nextRound *probeRound
}

type probeRound struct {
	isFinished bool
	hash       uint64
	err        error
}

// confirmNodes returns the state.HashProcesses of the nodes, if they have all replied. It returns 0 before the first snapshot.
func (prober *nodeProber) confirmNodes(struct{}) (uint64, error) {
	prober.mutex.Lock()
	if prober.nextRound == nil {
		prober.nextRound = &probeRound{}
	}
	round, scheduler := prober.nextRound, prober.environment.Scheduler
	prober.mutex.Unlock()
	prober.roundLock.Acquire()
	defer prober.roundLock.Release()
	if !round.isFinished {
		platform.Sleep(scheduler, prober.nextStartTime-scheduler.Uptime())
		prober.mutex.Lock()
		prober.nextRound, round.isFinished = nil, true
		prober.mutex.Unlock()
		if snapshot, _ := prober.environment.Follower.GetLatest(); snapshot != nil {
			prober.nextStartTime = scheduler.Uptime() + time.Duration(len(snapshot.Nodes))*probeIntervalPerNode
			round.hash, round.err = state.HashProcesses(snapshot.Nodes), probeNodes(prober.environment, snapshot.Nodes)
		}
	}
	return round.hash, round.err
}

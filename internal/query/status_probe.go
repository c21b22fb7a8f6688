package query

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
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
	// relayedProbeTimeout lets a relay name the collector that has timed out.
	relayedProbeTimeout = statusProbeTimeout + 500*time.Millisecond
)

// confirmRedundancy clears status.Redundant unless the registered process of each node replies now. The
// coordinator's reports are from its previous poll, so they still list a node that failed before the request.
func confirmRedundancy(environment *state.Environment, status *api.Status, snapshot *state.Snapshot) {
	if len(snapshot.Nodes) >= minDelegatedNodeCount {
		hash, err := transport.CallJSON[uint64](getProbeNetwork(environment), snapshot.Coordinator.Leader.FormatTarget(), transport.MethodConfirmNodes, delegatedProbeTimeout, struct{}{})
		if err == nil && hash == state.HashProcesses(snapshot.Nodes) {
			return
		}
		if _, hasProbed := errors.AsType[*transport.RemoteError](err); hasProbed || environment.RelaysPolls(snapshot) {
			err = cmp.Or(err, errors.New("a node has just joined, restarted or left"))
			status.Redundant = false
			addProblem(status, err.Error(), "if this lasts, check that the node runs, and that "+snapshot.Coordinator.Leader.ID+" can reach it")
			return
		}
	}
	if err := probeNodes(environment, listProbes(snapshot.Nodes)); err != nil {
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

// nodeProbe confirms a process, and through it the Relayed ones.
type nodeProbe struct {
	Process state.Process `json:"process"`
	Relayed []nodeProbe   `json:"relayed,omitempty"`
}

func listProbes(nodes []*state.Node) []nodeProbe {
	probes := make([]nodeProbe, len(nodes))
	for index, node := range nodes {
		probes[index].Process = node.Process
	}
	return probes
}

// planProbes lets the workers probe the collectors if the coordinator has no connections to those. A collector's combiner
// has one, because it fetches the digests.
func planProbes(environment *state.Environment, snapshot *state.Snapshot) []nodeProbe {
	probes := listProbes(slices.DeleteFunc(slices.Clone(snapshot.Nodes), (*state.Node).IsOnlyCollector))
	var workerIDs []string
	relays := map[string]*nodeProbe{}
	for index := range probes {
		if id := probes[index].Process.ID; snapshot.FindNode(id).HasRole(state.RoleWorker) {
			workerIDs, relays[id] = append(workerIDs, id), &probes[index]
		}
	}
	if !environment.RelaysPolls(snapshot) || len(workerIDs) == 0 {
		return listProbes(snapshot.Nodes)
	}
	combiners := snapshot.AssignCombiners()
	for index, node := range snapshot.Nodes {
		if node.IsOnlyCollector() {
			relay := relays[cmp.Or(combiners[node.ID], workerIDs[index%len(workerIDs)])]
			relay.Relayed = append(relay.Relayed, nodeProbe{Process: node.Process})
		}
	}
	return probes
}

func probeNodes(environment *state.Environment, probes []nodeProbe) error {
	var hasFailed atomic.Bool // One failure decides the result, so the timeouts of many nodes do not add up.
	return platform.RunParallel(environment.Scheduler, len(probes), statusProbeConcurrency, func(index int) error {
		if hasFailed.Load() {
			return nil
		}
		err := probeProcess(getProbeNetwork(environment), probes[index])
		if err != nil {
			hasFailed.Store(true)
		}
		return err
	})
}

// probeProcess fails unless the process at each address of probe is the registered one.
func probeProcess(network transport.Network, probe nodeProbe) error {
	node, method, timeout, request := probe.Process, transport.MethodGetProcess, statusProbeTimeout, any(struct{}{})
	if len(probe.Relayed) > 0 {
		method, timeout, request = transport.MethodRelayProbes, relayedProbeTimeout, probe.Relayed
	}
	running, err := transport.CallJSON[state.Process](network, node.FormatTarget(), method, timeout, request)
	if _, hasProbed := errors.AsType[*transport.RemoteError](err); hasProbed && len(probe.Relayed) > 0 {
		return fmt.Errorf("through %s: %w", node.ID, err)
	}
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

// relayProbes serves transport.MethodRelayProbes. It returns this node's process if all probes succeed.
func (prober *nodeProber) relayProbes(probes []nodeProbe) (state.Process, error) {
	return prober.environment.Self.Process, probeNodes(prober.environment, probes)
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
			round.hash, round.err = state.HashProcesses(snapshot.Nodes), probeNodes(prober.environment, planProbes(prober.environment, snapshot))
		}
	}
	return round.hash, round.err
}

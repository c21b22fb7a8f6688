package placement

import (
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// A coordinator that loses several nodes at once may itself be on the wrong side of a partial network partition. A
// change of coordinator doubles the time to detect a failure, so it first asks other workers whether they do better.
const (
	maxWitnessCount = 3
	maxSuspectCount = 16
	witnessTimeout  = 500 * time.Millisecond
	probeTimeout    = 2 * witnessTimeout
	// A worker that reaches no other commits soleTickCount ticks in each term, because the others may all be down.
	soleTickCount = 2
)

// ServeProbes makes this worker a witness for the coordinator.
func ServeProbes(environment *state.Environment) {
	transport.HandleJSON(environment.Network, transport.MethodProbeNodes, func(targets []string) (bool, error) {
		return probeNodes(environment, targets), nil
	})
}

// probeNodes reports whether any of targets answers this worker.
func probeNodes(environment *state.Environment, targets []string) bool {
	hasAnswered := make([]bool, len(targets))
	_ = platform.RunParallel(environment.Scheduler, len(targets), maxSuspectCount, func(index int) error {
		_, err := environment.Network.Call(targets[index], transport.MethodGetProcess, witnessTimeout, []byte("{}"))
		hasAnswered[index] = err == nil
		return nil
	})
	return slices.Contains(hasAnswered, true)
}

func isUnreachable(poll *polling.Result, id string) bool {
	_, isFound := slices.BinarySearch(poll.Unreachable, id)
	return isFound
}

// listSuspects returns the nodes that have stopped answering during this term, if without them some data has no
// reachable copy: two or more workers, or both replicas of a stream. Each failure is listed once.
func (reachability *Reachability) listSuspects(snapshot *state.Snapshot, poll *polling.Result, silentWorkers []*state.Node) (targets []string) {
	var suspects []*state.Node
	addGroup := func(nodes ...*state.Node) {
		if slices.ContainsFunc(nodes, func(node *state.Node) bool { return reachability.hasAnswered[node.ID] }) {
			suspects = append(suspects, nodes...)
		}
	}
	if len(silentWorkers) > 1 {
		addGroup(silentWorkers...)
	}
	// The silence of a collector with a relay is no evidence about this worker's links.
	isRelayed := func(node *state.Node) bool {
		return reachability.environment.RelaysPolls(snapshot) && node.IsOnlyCollector()
	}
	for _, stream := range snapshot.Streams {
		if !stream.IsClosed() && isUnreachable(poll, stream.Owner.ID) && isUnreachable(poll, stream.Peer.ID) {
			addGroup(slices.DeleteFunc([]*state.Node{snapshot.FindNode(stream.Owner.ID), snapshot.FindNode(stream.Peer.ID)}, isRelayed)...)
		}
	}
	for _, node := range suspects {
		delete(reachability.hasAnswered, node.ID)
		targets = append(targets, node.FormatTarget())
	}
	return targets[:min(len(targets), maxSuspectCount)]
}

// IsIsolated reports whether another worker may reach more nodes than this one: none answers, or one reaches a suspect.
func (reachability *Reachability) IsIsolated(snapshot *state.Snapshot, poll *polling.Result) bool {
	environment := reachability.environment
	var witnesses, silentWorkers []*state.Node
	for _, node := range snapshot.Nodes {
		switch {
		case !node.HasRole(state.RoleWorker) || node.ID == environment.Self.ID:
		case isUnreachable(poll, node.ID):
			silentWorkers = append(silentWorkers, node)
		default:
			witnesses = append(witnesses, node)
		}
	}
	if reachability.tickCount++; len(witnesses) == 0 {
		return len(silentWorkers) > 0 && reachability.tickCount > soleTickCount
	}
	targets := reachability.listSuspects(snapshot, poll, silentWorkers)
	if len(targets) == 0 {
		return false
	}
	if len(silentWorkers) > len(witnesses)+1 {
		return true // The witnesses may be on the same side, and it is the smaller one.
	}
	slices.SortStableFunc(witnesses, func(left, right *state.Node) int { return poll.SilentTicks[left.ID] - poll.SilentTicks[right.ID] })
	reachesSuspect := make([]bool, min(len(witnesses), maxWitnessCount))
	// A witness that fails shows nothing.
	_ = platform.RunParallel(environment.Scheduler, len(reachesSuspect), maxWitnessCount, func(index int) (err error) {
		reachesSuspect[index], err = transport.CallJSON[bool](
			environment.Network, witnesses[index].FormatTarget(), transport.MethodProbeNodes, probeTimeout, targets)
		return err
	})
	hasReturned := func(target string) bool { return reachability.heartbeats.Watch(target) == transport.LivenessAlive }
	return slices.Contains(reachesSuspect, true) && !slices.ContainsFunc(targets, hasReturned)
}

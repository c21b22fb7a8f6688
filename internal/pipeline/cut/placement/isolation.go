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
	probeTimeout    = 1500 * time.Millisecond
)

// ServeProbes makes this worker a witness for the coordinator.
func ServeProbes(environment *state.Environment) {
	transport.HandleJSON(environment.Network, transport.MethodProbeNodes, func(targets []string) (bool, error) {
		return probeNodes(environment, targets, witnessTimeout), nil
	})
}

// probeNodes reports whether any of targets answers this worker.
func probeNodes(environment *state.Environment, targets []string, timeout time.Duration) bool {
	hasAnswered := make([]bool, len(targets))
	_ = platform.RunParallel(environment.Scheduler, len(targets), maxSuspectCount, func(index int) error {
		_, err := environment.Network.Call(targets[index], transport.MethodGetProcess, timeout, []byte("{}"))
		hasAnswered[index] = err == nil
		return nil
	})
	return slices.Contains(hasAnswered, true)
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
	for _, stream := range snapshot.Streams {
		if !stream.Closed &&
			min(poll.MissedPolls[stream.Owner.ID], poll.MissedPolls[stream.Peer.ID]) > polling.MaxMissedPolls {
			addGroup(snapshot.FindNode(stream.Owner.ID), snapshot.FindNode(stream.Peer.ID))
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
		case poll.MissedPolls[node.ID] >= polling.MaxMissedPolls:
			silentWorkers = append(silentWorkers, node)
		default:
			witnesses = append(witnesses, node)
		}
	}
	if len(witnesses) == 0 {
		return len(silentWorkers) > 0
	}
	targets := reachability.listSuspects(snapshot, poll, silentWorkers)
	if len(targets) == 0 {
		return false
	}
	if len(silentWorkers) > len(witnesses)+1 {
		return true // The witnesses may be on the same side, and it is the smaller one.
	}
	reachesSuspect := make([]bool, min(len(witnesses), maxWitnessCount))
	err := platform.RunParallel(environment.Scheduler, len(reachesSuspect), maxWitnessCount, func(index int) (err error) {
		reachesSuspect[index], err = transport.CallJSON[bool](
			environment.Network, witnesses[index].FormatTarget(), transport.MethodProbeNodes, probeTimeout, targets)
		return err
	})
	// An overloaded node misses polls, and answers whoever asks at a better moment.
	return (err != nil || slices.Contains(reachesSuspect, true)) && !probeNodes(environment, targets, probeTimeout)
}

package cut

import (
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// A coordinator that loses several nodes at once may itself be on the wrong side of a partial network partition. A
// change of coordinator doubles the time to detect a failure, so it first asks other workers whether they do better.
const (
	maxWitnessCount = 3
	maxSuspectCount = 16
	witnessTimeout  = 500 * time.Millisecond
)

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

func (term *term) isUnreachable(node *state.Node) bool {
	return term.missedPolls[node.ID] >= maxMissedPolls
}

// listSuspects returns the nodes that have stopped answering during this term, if without them some data has no
// reachable copy: two or more workers, or both replicas of a stream. Each failure is listed once.
func (term *term) listSuspects(snapshot *state.Snapshot, silentWorkers []*state.Node) (targets []string) {
	var suspects []*state.Node
	addGroup := func(nodes ...*state.Node) {
		if slices.ContainsFunc(nodes, func(node *state.Node) bool { return term.hasAnswered[node.ID] }) {
			suspects = append(suspects, nodes...)
		}
	}
	if len(silentWorkers) > 1 {
		addGroup(silentWorkers...)
	}
	for _, stream := range snapshot.Streams {
		if !stream.Closed &&
			min(term.missedPolls[stream.Owner.ID], term.missedPolls[stream.Peer.ID]) > maxMissedPolls {
			addGroup(snapshot.FindNode(stream.Owner.ID), snapshot.FindNode(stream.Peer.ID))
		}
	}
	for _, node := range suspects {
		delete(term.hasAnswered, node.ID)
		targets = append(targets, node.FormatTarget())
	}
	return targets[:min(len(targets), maxSuspectCount)]
}

// isIsolated reports whether another worker may reach more nodes than this one: none answers, or one reaches a suspect.
func (term *term) isIsolated(snapshot *state.Snapshot) bool {
	environment := term.environment
	var witnesses, silentWorkers []*state.Node
	for _, node := range snapshot.Nodes {
		switch {
		case !node.HasRole(state.RoleWorker) || node.ID == environment.Self.ID:
		case term.isUnreachable(node):
			silentWorkers = append(silentWorkers, node)
		default:
			witnesses = append(witnesses, node)
		}
	}
	if len(witnesses) == 0 {
		return len(silentWorkers) > 0
	}
	targets := term.listSuspects(snapshot, silentWorkers)
	if len(targets) == 0 {
		return false
	}
	if len(silentWorkers) > len(witnesses)+1 {
		return true // The witnesses may be on the same side, and it is the smaller one.
	}
	reachesSuspect := make([]bool, min(len(witnesses), maxWitnessCount))
	err := platform.RunParallel(environment.Scheduler, len(reachesSuspect), maxWitnessCount, func(index int) (err error) {
		reachesSuspect[index], err = transport.CallJSON[bool](
			environment.Network, witnesses[index].FormatTarget(), transport.MethodProbeNodes, pollTimeout, targets)
		return err
	})
	// An overloaded node misses polls, and answers whoever asks at a better moment.
	return (err != nil || slices.Contains(reachesSuspect, true)) && !probeNodes(environment, targets, pollTimeout)
}

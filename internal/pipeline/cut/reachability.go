package cut

import (
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// exclusionDuration is how long a worker with broken links gets no partitions.
const exclusionDuration = 2 * time.Minute

// updateExclusion selects the worker, if any, that has the most broken links to nodes that answer polls.
func (term *term) updateExclusion(snapshot *state.Snapshot, poll *pollResult) {
	now, healthyIDs, brokenCounts := poll.endUptime, map[string]string{}, map[string]int{}
	for _, node := range snapshot.Nodes {
		if poll.reports[node.ID] == nil {
			delete(term.answeringSince, node.ID)
		} else if since, exists := term.answeringSince[node.ID]; !exists {
			term.answeringSince[node.ID], term.hasAnswered[node.ID] = now, true
		} else if now-since > transport.LinkMemory {
			healthyIDs[node.Address] = node.ID
		}
	}
	for _, id := range healthyIDs {
		for _, address := range poll.reports[id].BrokenLinks {
			if target, isHealthy := healthyIDs[address]; isHealthy {
				brokenCounts[id]++
				brokenCounts[target]++
			}
		}
	}
	if now >= term.excludedUntil {
		term.excludedWorker = ""
	}
	for _, node := range snapshot.Nodes {
		if node.HasRole(state.RoleWorker) && brokenCounts[node.ID] > brokenCounts[term.excludedWorker] {
			term.excludedWorker, term.excludedUntil = node.ID, now+exclusionDuration
		}
	}
	poll.excludedWorker = term.excludedWorker
}

// isIsolated reports whether another worker may reach more nodes than this one: no other worker
// answers, or both replicas of a stream have stopped answering during this term.
func (term *term) isIsolated(snapshot *state.Snapshot) bool {
	others := slices.DeleteFunc(slices.Clone(snapshot.Nodes), func(node *state.Node) bool {
		return !node.HasRole(state.RoleWorker) || node.ID == term.environment.Self.ID
	})
	isReachable := func(node *state.Node) bool { return term.missedPolls[node.ID] < maxMissedPolls }
	hasLostBothReplicas := func(stream *state.Stream) bool {
		owner, peer := stream.Owner.ID, stream.Peer.ID
		return !stream.Closed && min(term.missedPolls[owner], term.missedPolls[peer]) > maxMissedPolls && (term.hasAnswered[owner] || term.hasAnswered[peer])
	}
	return (len(others) > 0 && !slices.ContainsFunc(others, isReachable)) || slices.ContainsFunc(snapshot.Streams, hasLostBothReplicas)
}

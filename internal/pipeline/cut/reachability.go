package cut

import (
	"maps"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// faultMemory is how long a reported broken link counts against its two ends.
const faultMemory = time.Minute

// A node is excluded only if it ends at least 1 of maxLinksPerExcludedLink broken links. Timeouts all over the cluster
// come from overload, and moving a partition would add to that.
const maxLinksPerExcludedLink = 4

// link holds two node IDs in ascending order. The ID "" stands for whatever makes a collector's reduce fail.
type link [2]string

// updateExclusion selects the one node, if any, with the most broken links to nodes that answer polls.
// It gets no partitions, and with two links no streams. Of two equal nodes it is the worker, whose work moves without refusals.
func (term *term) updateExclusion(snapshot *state.Snapshot, poll *pollResult) {
	now, healthyIDs := poll.endUptime, map[string]string{}
	for _, node := range snapshot.Nodes {
		if poll.reports[node.ID] == nil {
			delete(term.answeringSince, node.ID)
		} else if since, exists := term.answeringSince[node.ID]; !exists {
			term.answeringSince[node.ID], term.hasAnswered[node.ID] = now, true
		} else if now-since > transport.LinkMemory {
			healthyIDs[node.FormatTarget()] = node.ID
		}
	}
	var failingIDs []string
	for _, id := range healthyIDs {
		for _, target := range poll.reports[id].BrokenLinks {
			if peerID, isHealthy := healthyIDs[target]; isHealthy {
				term.brokenAt[link{min(id, peerID), max(id, peerID)}] = now
			}
		}
		if poll.reports[id].ReduceIsFailing {
			failingIDs = append(failingIDs, id)
		}
	}
	if len(failingIDs) == 1 {
		term.brokenAt[link{"", failingIDs[0]}] = now
	}
	maps.DeleteFunc(term.brokenAt, func(_ link, reportedAt time.Duration) bool { return now-reportedAt > faultMemory })
	var linkCount int
	poll.excludedNode, linkCount = selectExcludedNode(snapshot, poll, term.brokenAt)
	if term.excludedNode = ""; linkCount > 1 {
		term.excludedNode = poll.excludedNode
	}
}

func selectExcludedNode(snapshot *state.Snapshot, poll *pollResult, links map[link]time.Duration) (id string, linkCount int) {
	scores := map[string]int{}
	for ends := range links {
		scores[ends[0]] += 2
		scores[ends[1]] += 2
	}
	excluded, maxScore := "", 2 // A collector needs two links.
	for _, node := range snapshot.Nodes {
		score := scores[node.ID]
		if node.HasRole(state.RoleWorker) {
			score++
		}
		// Ingest matters more than sealing, so the last collector that accepts spans stays.
		isOtherAccepting := func(other *state.Node) bool {
			return other != node && poll.reports[other.ID] != nil && poll.reports[other.ID].Accepting
		}
		if score > maxScore && (!node.HasRole(state.RoleCollector) || slices.ContainsFunc(snapshot.Nodes, isOtherAccepting)) {
			excluded, maxScore = node.ID, score
		}
	}
	if maxScore/2*maxLinksPerExcludedLink < len(links) {
		return "", 0
	}
	return excluded, maxScore / 2
}

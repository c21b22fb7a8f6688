package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// faultMemory is how long a reported broken link counts against its two ends.
	faultMemory = time.Minute
	// settleDelay exceeds the time in which all heartbeats to a node that has returned succeed again.
	settleDelay = 3 * transport.SilenceTimeout
	// A node is excluded only if it ends at least 1 of maxLinksPerExcludedLink broken links. Otherwise, as when two
	// zones cannot reach each other, moving its work repairs nothing.
	maxLinksPerExcludedLink = 4
	// A link counts once it has been broken for minBrokenTimePerNode times the number of nodes. A large cluster nearly
	// always has one that fails briefly, and each exclusion stops all evaluation while partitions load (journal/large-size.md).
	minBrokenTimePerNode = 10 * time.Millisecond
	// A link that no node has reported for maxReportGap has worked meanwhile.
	maxReportGap = 5 * time.Second
)

// link holds two node IDs in ascending order.
type link [2]string

// Reachability is what one term of a coordinator remembers of the links between nodes.
type Reachability struct {
	environment *state.Environment
	heartbeats  polling.Heartbeats
	tickCount   int
	// answeringSince holds the coordinator uptime since which a node has been reachable.
	answeringSince map[string]time.Duration
	hasAnswered    map[string]bool
	// failures holds the links that are reported as broken, and brokenAt the latest report of each that has counted.
	failures map[link]linkFailure
	brokenAt map[link]time.Duration
}

// linkFailure holds the coordinator uptimes of the first and the latest of consecutive reports.
type linkFailure struct{ firstReportedAt, lastReportedAt time.Duration }

// NewReachability returns a Reachability that knows no link.
func NewReachability(environment *state.Environment, heartbeats polling.Heartbeats) *Reachability {
	return &Reachability{
		environment: environment, heartbeats: heartbeats,
		answeringSince: map[string]time.Duration{}, hasAnswered: map[string]bool{},
		failures: map[link]linkFailure{}, brokenAt: map[link]time.Duration{},
	}
}

// UpdateExclusion selects the one node, if any, with the most broken links to reachable nodes.
// It gets no partitions, and with two links no streams. Of two equal nodes it is the worker, whose work moves without refusals.
func (reachability *Reachability) UpdateExclusion(snapshot *state.Snapshot, poll *polling.Result) {
	now, healthyIDs := poll.EndUptime, map[string]string{}
	for _, node := range snapshot.Nodes {
		if poll.LastReports[node.ID] == nil {
			delete(reachability.answeringSince, node.ID)
		} else if since, exists := reachability.answeringSince[node.ID]; !exists {
			reachability.answeringSince[node.ID], reachability.hasAnswered[node.ID] = now, true
		} else if now-since > settleDelay {
			healthyIDs[node.FormatTarget()] = node.ID
		}
	}
	minBrokenTime := (time.Duration(len(snapshot.Nodes)) * minBrokenTimePerNode).Truncate(state.Tick)
	for _, id := range healthyIDs {
		for _, target := range poll.LastReports[id].BrokenLinks {
			if peerID, isHealthy := healthyIDs[target]; isHealthy {
				reachability.addReport(link{min(id, peerID), max(id, peerID)}, now, minBrokenTime)
			}
		}
	}
	// This follows the reports, so that a tick that takes longer than maxReportGap does not reset a lasting failure.
	maps.DeleteFunc(reachability.failures, func(_ link, failure linkFailure) bool { return now-failure.lastReportedAt > maxReportGap })
	maps.DeleteFunc(reachability.brokenAt, func(_ link, reportedAt time.Duration) bool { return now-reportedAt > faultMemory })
	var linkCount int
	poll.ExcludedNode, linkCount = selectExcludedNode(snapshot, poll, reachability.brokenAt)
	poll.ExcludesStreams = linkCount > 1
}

func (reachability *Reachability) addReport(reported link, now, minBrokenTime time.Duration) {
	failure, exists := reachability.failures[reported]
	if !exists {
		failure.firstReportedAt = now
	}
	failure.lastReportedAt = now
	if reachability.failures[reported] = failure; now-failure.firstReportedAt >= minBrokenTime {
		reachability.brokenAt[reported] = now
	}
}

func selectExcludedNode(snapshot *state.Snapshot, poll *polling.Result, links map[link]time.Duration) (id string, linkCount int) {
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
			return other != node && poll.LastReports[other.ID] != nil && poll.LastReports[other.ID].Accepting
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

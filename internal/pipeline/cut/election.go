package cut

import (
	"cmp"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// takeoverTimeout is how long the coordinator's record may stay unchanged before any other worker writes it.
	takeoverTimeout = 5 * time.Second
	// If the coordinator's heartbeats fail, the first successor needs only fastTakeoverTimeout, and each further one
	// successorDelay more. It exceeds a tick, so one broken link replaces no coordinator that still commits.
	fastTakeoverTimeout = 1500 * time.Millisecond
	successorDelay      = 750 * time.Millisecond
	// The first watchingSuccessorCount successors send heartbeats to all workers, so they know at once which of
	// them have failed together with the coordinator.
	watchingSuccessorCount = 2
	// resignationDelay is how long a coordinator that was isolated stays out of the election.
	resignationDelay = 3 * takeoverTimeout
)

// election decides when a worker tries to become the coordinator.
type election struct {
	self       *state.Node
	heartbeats polling.Heartbeats
	// observedRevision of the coordinator's record was first seen at observedAt, and still current at confirmedAt.
	observedRevision        meta.Revision
	observedAt, confirmedAt time.Duration
	resignedUntil           time.Duration
	// successors is listSuccessors for observedRevision.
	successors []*state.Node
}

// listSuccessors returns the reachable workers but the coordinator: first those of other zones, and of those first
// the ones without a partition.
func listSuccessors(snapshot *state.Snapshot, leader *state.Node) []*state.Node {
	computeRank := func(node *state.Node) (rank int) {
		if node.Zone == leader.Zone {
			rank += 2
		}
		if slices.Contains(snapshot.Coordinator.Assignments, node.ID) {
			rank++
		}
		return rank
	}
	successors := slices.DeleteFunc(slices.Clone(snapshot.Nodes), func(node *state.Node) bool {
		return !node.HasRole(state.RoleWorker) || node.ID == leader.ID || !snapshot.IsReachable(node.ID)
	})
	slices.SortStableFunc(successors, func(left, right *state.Node) int { return cmp.Compare(computeRank(left), computeRank(right)) })
	return successors
}

// shouldTakeOver takes a snapshot that was current at the uptime readAt.
func (election *election) shouldTakeOver(snapshot *state.Snapshot, readAt, now time.Duration) bool {
	record := &snapshot.Coordinator
	// After a gap in the reads, the coordinator may have been unable to reach the metadata store too.
	if record.Revision != election.observedRevision || readAt-election.confirmedAt > takeoverTimeout {
		election.observedRevision, election.observedAt, election.successors = record.Revision, now, nil
	}
	election.confirmedAt = readAt
	if now < election.resignedUntil {
		return false
	}
	if record.Leader == election.self.Process || !snapshot.IsCurrent(record.Leader) {
		return true
	}
	return readAt-election.observedAt >= election.findTimeout(snapshot)
}

func (election *election) findTimeout(snapshot *state.Snapshot) time.Duration {
	leader := snapshot.FindNode(snapshot.Coordinator.Leader.ID)
	if election.successors == nil {
		election.successors = listSuccessors(snapshot, leader)
	}
	index := slices.IndexFunc(election.successors, func(node *state.Node) bool { return node.ID == election.self.ID })
	timeout := fastTakeoverTimeout + time.Duration(index)*successorDelay
	if index < 0 || timeout >= takeoverTimeout {
		return takeoverTimeout
	}
	if index < watchingSuccessorCount {
		for _, other := range election.successors {
			election.heartbeats.Watch(other.FormatTarget())
		}
	}
	if election.heartbeats.Watch(leader.FormatTarget()) != transport.LivenessDead {
		return takeoverTimeout
	}
	return timeout
}

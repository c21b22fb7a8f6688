package cut

import (
	"cmp"
	"errors"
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
	// timeoutPerNode extends it, because a first tick opens two connections to each node, and a takeover must not
	// interrupt that or answer an overload with it (journal/coordinator-claim.md).
	timeoutPerNode = 3 * time.Millisecond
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
	// claimRevision is that of the latest claim that this worker has seen, first at claimObservedAt.
	claimRevision   meta.Revision
	claimObservedAt time.Duration
}

func computeTakeoverTimeout(snapshot *state.Snapshot) time.Duration {
	return takeoverTimeout + time.Duration(len(snapshot.Nodes))*timeoutPerNode
}

// listSuccessors returns the reachable workers but the coordinator: first those that are not slow, of those first
// the ones of other zones, and then the ones without a partition.
func listSuccessors(snapshot *state.Snapshot, leader *state.Node) []*state.Node {
	computeRank := func(node *state.Node) (rank int) {
		if slices.Contains(snapshot.Coordinator.SlowWorkers, node.ID) {
			rank += 4
		}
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
		return computeTakeoverTimeout(snapshot)
	}
	if index < watchingSuccessorCount {
		for _, other := range election.successors {
			election.heartbeats.Watch(other.FormatTarget())
		}
	}
	if election.heartbeats.Watch(leader.FormatTarget()) != transport.LivenessDead {
		return computeTakeoverTimeout(snapshot)
	}
	return timeout
}

// claimRole reports whether this worker may poll the nodes, after shouldTakeOver. All workers time out together, and
// their connections to all nodes would delay every tick, so only the one that commits a claim may.
func (election *election) claimRole(environment *state.Environment, snapshot *state.Snapshot) (bool, error) {
	record := &snapshot.Coordinator
	if record.Leader == election.self.Process {
		return true, nil
	}
	claim, err := state.ReadCoordinatorClaim(environment.Meta)
	if err != nil {
		return false, err
	}
	now := environment.Scheduler.Uptime()
	if claim.Revision != election.claimRevision {
		election.claimRevision, election.claimObservedAt = claim.Revision, now
	}
	if claim.RecordRevision == record.Revision && snapshot.IsCurrent(claim.Candidate) {
		if claim.Candidate == election.self.Process {
			return true, nil
		}
		if now-election.claimObservedAt < computeTakeoverTimeout(snapshot) &&
			election.heartbeats.Watch(claim.Candidate.FormatTarget()) != transport.LivenessDead {
			return false, nil
		}
	}
	claim.Candidate, claim.RecordRevision = election.self.Process, record.Revision
	if err = claim.Commit(environment.Meta); errors.Is(err, meta.ErrConflict) {
		return false, nil
	}
	election.claimRevision = claim.Revision
	return err == nil, err
}

// resignRole keeps this worker out of the election, and ends its claim if it has one.
func (election *election) resignRole(environment *state.Environment, snapshot *state.Snapshot) {
	election.resignedUntil = environment.Scheduler.Uptime() + resignationDelay
	if snapshot.Coordinator.Leader != election.self.Process {
		claim := state.CoordinatorClaim{Revision: election.claimRevision, RecordRevision: snapshot.Coordinator.Revision}
		_ = claim.Commit(environment.Meta) // Otherwise the claim times out.
	}
}

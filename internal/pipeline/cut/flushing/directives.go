package flushing

import (
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// A reachable owner gets maxSilentPolls to close a stream before the peer does the same work.
	maxSilentPolls = 8
	// A draining collector keeps its streams for drainPolls, because some clients never retry. By then it has ended
	// their connections, and three readiness probes at intervals of 5 s have removed it from its load balancer.
	drainPolls = 20
	// Beyond maxCopiesPerWorker streams with a failed replica, as after the loss of a zone, copying their backlogs
	// would compete with the recovery of the partitions. Their reducers normally finish before a copy is overdue.
	maxCopiesPerWorker = 4
)

// Director decides what happens to each stream, for one term of a coordinator.
type Director struct {
	// previous is the result of the previous poll.
	previous polling.Result
	// drainingPolls counts consecutive polls, by node ID.
	drainingPolls map[string]int
	// silentPolls counts the consecutive polls for which a stream was silent.
	silentPolls map[state.StreamID]int
}

// NewDirector returns a director. previous holds what the term knows of the nodes before its first poll.
func NewDirector(previous *polling.Result) *Director {
	return &Director{previous: *previous}
}

// ObservePoll notes the result of the polls that BuildPolls has returned for snapshot.
func (director *Director) ObservePoll(snapshot *state.Snapshot, poll *polling.Result) {
	drainingPolls := map[string]int{}
	for _, id := range snapshot.Draining {
		drainingPolls[id] = director.drainingPolls[id] + 1
	}
	silentPolls := map[state.StreamID]int{}
	for _, stream := range snapshot.Streams {
		if poll.IsSilent(stream) {
			silentPolls[stream.ID] = director.silentPolls[stream.ID] + 1
		}
	}
	director.previous, director.drainingPolls, director.silentPolls = *poll, drainingPolls, silentPolls
}

// BuildPolls returns the poll of each of snapshot.Nodes, without its Incarnation and View.
func (director *Director) BuildPolls(snapshot *state.Snapshot) []state.Poll {
	directives, flushes := director.buildDirectives(snapshot), snapshot.ListFlushes()
	backlogAges, defersCopies := measureBacklogAges(snapshot), director.hasTooManyCopies(snapshot)
	storedRevision, combiners := snapshot.FindStoredRevision(), snapshot.AssignCombiners()
	offers := director.buildPeerOffers(snapshot)
	polls := make([]state.Poll, len(snapshot.Nodes))
	for index, node := range snapshot.Nodes {
		poll := state.Poll{Streams: directives[node.ID], DrainIsPermanent: snapshot.IsDraining(node.ID), PeerOffer: offers[index]}
		poll.Draining = poll.DrainIsPermanent || director.previous.IsExcluded(node.ID)
		poll.Flushes, poll.BacklogAge, poll.Combiner = flushes[node.ID], backlogAges[node.ID], combiners[node.ID]
		poll.DefersCopies, poll.StoredRevision = defersCopies && !poll.Draining, storedRevision
		polls[index] = poll
	}
	return polls
}

// hasTooManyCopies returns the value of state.Poll.DefersCopies.
func (director *Director) hasTooManyCopies(snapshot *state.Snapshot) bool {
	var streamCount, workerCount int
	for _, stream := range snapshot.Streams {
		// A paused owner's streams are closed before it is unreachable.
		mayHaveFailed := director.silentPolls[stream.ID] > 1 || snapshot.CountAvailableReplicas(stream) < 2
		if !stream.IsClosed() && snapshot.HasBacklog(stream) && (stream.HasFinalPosition() || mayHaveFailed) {
			streamCount++
		}
	}
	for _, node := range snapshot.Nodes {
		// A paused worker takes no copies either.
		if node.HasRole(state.RoleWorker) && snapshot.IsReachable(node.ID) && director.previous.SilentTicks[node.ID] <= 1 {
			workerCount++
		}
	}
	return streamCount > max(workerCount, 1)*maxCopiesPerWorker
}

// mustPeerClose reports whether the peer must close a stream without waiting for its owner.
func (director *Director) mustPeerClose(snapshot *state.Snapshot, stream *state.Stream) bool {
	owner := stream.Owner
	isOwnerGone := !snapshot.IsCurrent(owner) || !snapshot.IsReachable(owner.ID) || director.previous.IsExcluded(owner.ID)
	isAbandoned := director.silentPolls[stream.ID] >= maxSilentPolls
	awaitsSalvage := snapshot.MayLackWritesAfter(stream.Revision)
	return stream.HasFinalPosition() || isOwnerGone || isAbandoned || awaitsSalvage
}

// mustOwnerClose reports whether the owner must close a stream for a reason that mustPeerClose does not have.
func (director *Director) mustOwnerClose(snapshot *state.Snapshot, stream *state.Stream) bool {
	isPeerGone := !snapshot.IsCurrent(stream.Peer) || !snapshot.IsReachable(stream.Peer.ID)
	isDraining := snapshot.IsDraining(stream.Peer.ID) || director.drainingPolls[stream.Owner.ID] >= drainPolls
	return isPeerGone || isDraining
}

// buildDirectives returns each node's open streams, by node ID.
func (director *Director) buildDirectives(snapshot *state.Snapshot) map[string][]state.StreamDirective {
	directives := make(map[string][]state.StreamDirective, len(snapshot.Nodes))
	for _, stream := range snapshot.Streams {
		if stream.IsClosed() {
			continue
		}
		peer := state.StreamDirective{
			ID: stream.ID, ReducedPosition: stream.ReducedPosition, CutPosition: snapshot.Coordinator.Latest.Positions[stream.ID],
			Close: director.mustPeerClose(snapshot, stream), IsFinalized: stream.HasFinalPosition() && !stream.Unrecoverable,
			HasOwnerEnded: !snapshot.IsCurrent(stream.Owner), RetainedBytes: stream.RetainedBytes,
		}
		owner := peer
		owner.IsOwner, owner.Close = true, peer.Close || director.mustOwnerClose(snapshot, stream)
		addDirective := func(id string, directive state.StreamDirective) {
			if directive.Close && !stream.HasFinalPosition() && snapshot.IsReachable(id) && !snapshot.MayLackWritesAfter(stream.Revision) {
				directive.Record, directive.RecordRevision = stream, stream.Revision
			}
			directives[id] = append(directives[id], directive)
		}
		addDirective(stream.Peer.ID, peer)
		addDirective(stream.Owner.ID, owner)
	}
	return directives
}

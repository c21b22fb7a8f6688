package flushing

import (
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// A reachable owner gets maxUnansweredPolls to close a stream before the peer does the same work.
	maxUnansweredPolls = 8
	// A draining collector keeps its streams for drainPolls, because some clients never retry. By then it has ended
	// their connections, and three readiness probes at intervals of 5 s have removed it from its load balancer.
	drainPolls = 20
)

// Director decides what happens to each stream, for one term of a coordinator.
type Director struct {
	// previous is the result of the previous poll.
	previous polling.Result
	// drainingPolls counts consecutive polls, by node ID.
	drainingPolls map[string]int
	// reduceFailureCuts holds, by node ID, the latest cut when a failing reduce was first reported.
	reduceFailureCuts map[string]int64
	// storageIsFull is true if the previous poll had a findStorageRefusal.
	storageIsFull bool
}

// NewDirector continues from record. previous holds what the term knows of the nodes before its first poll.
func NewDirector(record *state.Coordinator, previous *polling.Result) *Director {
	return &Director{previous: *previous, storageIsFull: record.Refusal != ""}
}

// ObservePoll notes the result of the polls that BuildPolls has returned for snapshot.
func (director *Director) ObservePoll(snapshot *state.Snapshot, poll *polling.Result) {
	drainingPolls := map[string]int{}
	for _, id := range snapshot.Draining {
		drainingPolls[id] = director.drainingPolls[id] + 1
	}
	director.previous, director.drainingPolls = *poll, drainingPolls
	director.storageIsFull = findStorageRefusal(snapshot, poll) != ""
}

// BuildPolls returns the poll of each of snapshot.Nodes, without its Incarnation and View.
func (director *Director) BuildPolls(snapshot *state.Snapshot) []state.Poll {
	directives, keepsBacklog := director.buildDirectives(snapshot), director.hasTooManyBacklogs(snapshot)
	polls := make([]state.Poll, len(snapshot.Nodes))
	for index, node := range snapshot.Nodes {
		poll := state.Poll{Streams: directives[node.ID], DrainIsPermanent: snapshot.IsDraining(node.ID)}
		poll.Draining = poll.DrainIsPermanent || director.isExcluded(node.ID)
		poll.KeepsBacklog = keepsBacklog && !poll.Draining
		polls[index] = poll
	}
	return polls
}

func (director *Director) isExcluded(id string) bool {
	return director.previous.ExcludesStreams && id == director.previous.ExcludedNode
}

// mustPeerClose reports whether the peer must close a stream without waiting for its owner, apart from takeovers.
func (director *Director) mustPeerClose(snapshot *state.Snapshot, stream *state.Stream) bool {
	owner := stream.Owner
	isOwnerGone := !snapshot.IsCurrent(owner) || !snapshot.IsReachable(owner.ID) || director.isExcluded(owner.ID)
	isAbandoned := director.previous.UnansweredPolls[stream.ID] >= maxUnansweredPolls
	// A forgotten reduce may have deleted records, which only a close detects.
	mayLackRecords := snapshot.MayLackWritesAfter(stream.Revision)
	return stream.Finalized || isOwnerGone || isAbandoned || mayLackRecords
}

// mustOwnerClose reports whether the owner must close a stream for a reason that mustPeerClose does not have.
func (director *Director) mustOwnerClose(snapshot *state.Snapshot, stream *state.Stream) bool {
	isPeerGone := !snapshot.IsCurrent(stream.Peer) || !snapshot.IsReachable(stream.Peer.ID)
	isDraining := snapshot.IsDraining(stream.Peer.ID) || director.drainingPolls[stream.Owner.ID] >= drainPolls
	return isPeerGone || isDraining
}

// buildDirectives returns each node's open streams, by node ID.
func (director *Director) buildDirectives(snapshot *state.Snapshot) map[string][]state.StreamDirective {
	flushed, released := snapshot.FindFlushCut(), snapshot.FindReleasedCut()
	needsTakeover := director.selectTakeovers(snapshot)
	directives := make(map[string][]state.StreamDirective, len(snapshot.Nodes))
	for _, stream := range snapshot.Streams {
		if stream.Closed {
			continue
		}
		owner := stream.BuildDirective(flushed, released)
		peer := state.StreamDirective{ID: stream.ID, ReducedPosition: stream.ReducedPosition}
		switch snapshot.FindReducingCollector(stream) {
		case stream.Owner.ID:
			owner.IsReducer = true
		case stream.Peer.ID:
			peer = owner
			peer.IsReducer = true
		}
		peer.Close = needsTakeover[stream.ID] || director.mustPeerClose(snapshot, stream)
		owner.IsOwner, owner.Close = true, peer.Close || director.mustOwnerClose(snapshot, stream)
		directives[stream.Peer.ID] = append(directives[stream.Peer.ID], peer)
		directives[stream.Owner.ID] = append(directives[stream.Owner.ID], owner)
	}
	return directives
}

package cut

import (
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	pollTimeout = 1500 * time.Millisecond
	// An unreachable node gets probeTimeout instead, so it does not slow the ticks, except at every fullProbeInterval-th poll.
	probeTimeout      = 200 * time.Millisecond
	fullProbeInterval = 8
	// A node that has missed maxMissedPolls consecutive polls is unreachable.
	maxMissedPolls = 3
	// A worker that answers, but cannot run tasks, keeps its partitions for maxUnreadyPolls.
	maxUnreadyPolls = 5
	// A reachable owner gets maxUnansweredPolls to close a stream before the peer does the same work.
	maxUnansweredPolls = 8
	// A node that has missed absentPolls no longer counts toward the majority of clocks.
	absentPolls = 300
	// A draining collector keeps its streams for drainPolls, because some clients never retry. By then it has ended
	// their connections, and three readiness probes at intervals of 5 s have removed it from its load balancer.
	drainPolls = 20
)

// term is the memory of one worker while it is the coordinator.
type term struct {
	environment *state.Environment
	// uptimeOffset converts process uptime to coordinator uptime. A term continues from the last
	// committed cut, so coordinator uptime never runs faster than real time.
	uptimeOffset time.Duration
	// startRevision is that of the coordinator's record from which the term continues.
	startRevision meta.Revision
	// The maps count consecutive polls.
	missedPolls     map[string]int
	unansweredPolls map[state.StreamID]int
	unreadyPolls    map[string]int
	drainingPolls   map[string]int
	lastReports     map[string]*state.Report
	answers         map[state.StreamID]streamAnswer
	// unlistedAnswer holds for each stream that the previous poll did not list: it had no append yet, and read that floor.
	unlistedAnswer streamAnswer
	// answeringSince holds the coordinator uptime since which a node has answered every poll.
	answeringSince map[string]time.Duration
	hasAnswered    map[string]bool
	brokenAt       map[link]time.Duration
	excludedNode   string
	// reduceFailureCuts holds, by node ID, the latest cut when a failing reduce was first reported.
	reduceFailureCuts map[string]int64
	// storageIsFull is true if the previous poll had a findStorageRefusal.
	storageIsFull bool
}

// streamAnswer is the latest report of a stream. Its poll began at the coordinator uptime startUptime,
// after the cluster time coveredTime. The zero value means that nothing is known.
type streamAnswer struct {
	state.StreamReport
	startUptime time.Duration
	coveredTime int64
}

// pollResult is what one tick learned from the nodes.
type pollResult struct {
	leader state.Process
	// startUptime and endUptime are in coordinator uptime.
	startUptime, endUptime time.Duration
	wallTime               int64
	// startsTerm is true unless this term has committed the previous cut, so uptime may have been lost since.
	startsTerm bool
	// reports holds this poll's answers, and lastReports the latest answer of each reachable node.
	reports, lastReports map[string]*state.Report
	streams              map[state.StreamID]streamAnswer
	unreadyPolls         map[string]int
	unreachable          []string
	absentCount          int
	excludedNode         string
}

// newTerm continues from the snapshot's latest cut, which had ended by the process uptime observedAt.
func newTerm(environment *state.Environment, snapshot *state.Snapshot, observedAt time.Duration) *term {
	record := &snapshot.Coordinator
	missedPolls := map[string]int{record.Leader.ID: maxMissedPolls - 1}
	for _, id := range record.Unreachable {
		missedPolls[id] = maxMissedPolls
	}
	return &term{
		environment: environment, uptimeOffset: record.Latest.Uptime - observedAt, missedPolls: missedPolls,
		startRevision: record.Revision, storageIsFull: record.Refusal != "",
		answeringSince: map[string]time.Duration{}, hasAnswered: map[string]bool{}, brokenAt: map[link]time.Duration{},
	}
}

// mustPeerClose reports whether the peer must close a stream without waiting for its owner, apart from takeovers.
func (term *term) mustPeerClose(snapshot *state.Snapshot, stream *state.Stream) bool {
	owner := stream.Owner
	isOwnerGone := !snapshot.IsCurrent(owner) || !snapshot.IsReachable(owner.ID) || owner.ID == term.excludedNode
	isAbandoned := term.unansweredPolls[stream.ID] >= maxUnansweredPolls
	// A forgotten reduce may have deleted records, which only a close detects.
	mayLackRecords := snapshot.MayLackWritesAfter(stream.Revision)
	return stream.Finalized || isOwnerGone || isAbandoned || mayLackRecords
}

// mustOwnerClose reports whether the owner must close a stream for a reason that mustPeerClose does not have.
func (term *term) mustOwnerClose(snapshot *state.Snapshot, stream *state.Stream) bool {
	isPeerGone := !snapshot.IsCurrent(stream.Peer) || !snapshot.IsReachable(stream.Peer.ID)
	isDraining := snapshot.IsDraining(stream.Peer.ID) || term.drainingPolls[stream.Owner.ID] >= drainPolls
	return isPeerGone || isDraining
}

// buildDirectives returns each node's open streams, by node ID.
func (term *term) buildDirectives(snapshot *state.Snapshot) map[string][]state.StreamDirective {
	flushed, released := snapshot.FindFlushCut(), snapshot.FindReleasedCut()
	needsTakeover := term.selectTakeovers(snapshot)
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
		peer.Close = needsTakeover[stream.ID] || term.mustPeerClose(snapshot, stream)
		owner.IsOwner, owner.Close = true, peer.Close || term.mustOwnerClose(snapshot, stream)
		directives[stream.Peer.ID] = append(directives[stream.Peer.ID], peer)
		directives[stream.Owner.ID] = append(directives[stream.Owner.ID], owner)
	}
	return directives
}

func (term *term) pollNodes(snapshot *state.Snapshot, startTime time.Duration) *pollResult {
	environment := term.environment
	view, directives := ruleset.BuildPollView(snapshot), term.buildDirectives(snapshot)
	keepsBacklog := term.hasTooManyBacklogs(snapshot)
	answers := make([]*state.Report, len(snapshot.Nodes))
	// A failed poll only leaves its answer empty.
	_ = platform.RunParallel(environment.Scheduler, len(answers), len(answers), func(index int) (err error) {
		node := snapshot.Nodes[index]
		poll := state.Poll{Incarnation: node.Incarnation, View: view, Streams: directives[node.ID], Draining: snapshot.IsDraining(node.ID) || node.ID == term.excludedNode}
		poll.DrainIsPermanent = snapshot.IsDraining(node.ID)
		poll.KeepsBacklog = keepsBacklog && !poll.Draining
		timeout := pollTimeout
		if missedCount := term.missedPolls[node.ID]; missedCount >= maxMissedPolls && missedCount%fullProbeInterval != 0 {
			timeout = probeTimeout
		}
		answers[index], err = transport.CallJSON[*state.Report](environment.Network, node.FormatTarget(), transport.MethodPoll, timeout, poll)
		return err
	})
	result := &pollResult{
		leader: environment.Self.Process, wallTime: environment.Scheduler.Now().Unix(),
		startsTerm:  snapshot.Coordinator.Revision == term.startRevision,
		startUptime: startTime + term.uptimeOffset, endUptime: environment.Scheduler.Uptime() + term.uptimeOffset,
		reports: map[string]*state.Report{}, lastReports: map[string]*state.Report{}, streams: map[state.StreamID]streamAnswer{},
	}
	missedPolls, unansweredPolls := map[string]int{}, map[state.StreamID]int{}
	for index, report := range answers {
		id := snapshot.Nodes[index].ID
		if report != nil {
			result.reports[id], result.lastReports[id] = report, report
			for _, stream := range report.Streams {
				result.streams[stream.ID] = streamAnswer{StreamReport: stream, startUptime: result.startUptime, coveredTime: snapshot.Coordinator.ClusterTime}
			}
		} else if missedPolls[id] = term.missedPolls[id] + 1; missedPolls[id] >= maxMissedPolls {
			result.unreachable = append(result.unreachable, id)
			if missedPolls[id] >= absentPolls {
				result.absentCount++
			}
		} else if previous := term.lastReports[id]; previous != nil {
			result.lastReports[id] = previous
		}
	}
	for _, stream := range snapshot.Streams {
		if _, isAnswered := result.streams[stream.ID]; !isAnswered {
			unansweredPolls[stream.ID] = term.unansweredPolls[stream.ID] + 1
			answer, wasListed := term.answers[stream.ID]
			if !wasListed {
				answer = term.unlistedAnswer
			}
			result.streams[stream.ID] = answer
		}
	}
	term.missedPolls, term.unansweredPolls, term.lastReports = missedPolls, unansweredPolls, result.lastReports
	drainingPolls := map[string]int{}
	for _, id := range snapshot.Draining {
		drainingPolls[id] = term.drainingPolls[id] + 1
	}
	term.answers, term.drainingPolls = result.streams, drainingPolls
	term.unlistedAnswer = streamAnswer{StreamReport: state.StreamReport{ConfirmedFloor: snapshot.Coordinator.Floor}, startUptime: result.startUptime, coveredTime: snapshot.Coordinator.ClusterTime}
	result.unreadyPolls = map[string]int{}
	for id, report := range result.lastReports {
		if view.FindWorker(id) != nil && !report.CanRunTasks {
			result.unreadyPolls[id] = term.unreadyPolls[id] + 1
		}
	}
	term.unreadyPolls, term.storageIsFull = result.unreadyPolls, findStorageRefusal(snapshot, result) != ""
	term.updateExclusion(snapshot, result)
	return result
}

package flushing

import (
	"cmp"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

// Each stream has one reducer: its owner, else its other replica, else an idle collector, and last a worker. The
// workers have a fraction of the collectors' CPU time, and every stream depends on their partitions. A move neither
// closes nor copies the stream. journal/reducer-assignment.md has the reasons for the constants.
const (
	// evaluationAllowance exceeds the normal time from a cut until its evaluation.
	evaluationAllowance = 5 * time.Second
	// consumptionAllowance exceeds the normal time from a cut until store has consumed it, beyond one flush interval.
	consumptionAllowance = 20 * time.Second
	// A live reducer loses a stream that has been behind the median of the others for maxLag, or has had no commit for
	// maxStall. Each such move doubles both, up to maxBackoffCount times, so that a long flush finishes somewhere.
	maxLag          = 8 * time.Second
	maxStall        = time.Minute
	maxBackoffCount = 5
	// returnDelay is how long after a move a current, open stream returns to its owner.
	returnDelay = 5 * time.Minute
)

// reducerLoad counts the streams with a backlog that one node reduces.
type reducerLoad struct {
	streamCount, behindCount int
	// hasLostStream is true for the owner of an open stream that another node reduces.
	hasLostStream bool
	// hasEndedBacklog is true if one of the streams that are behind has a final position.
	hasEndedBacklog bool
}

// reducerCandidate holds what the selection needs of a node, because the loss of a zone moves thousands of streams in
// one tick.
type reducerCandidate struct {
	*state.Node
	load                    *reducerLoad
	isCollector, isDraining bool
}

// reducerPlanner computes one tick's value of state.Coordinator.Reducers.
type reducerPlanner struct {
	snapshot *state.Snapshot
	poll     *polling.Result
	// A stream is behind unless it has reached these two cuts.
	dueFlush, dueRelease *state.Cut
	loads                map[string]*reducerLoad
	// candidates holds the nodes that can take a stream, by ID.
	candidates []reducerCandidate
	total      reducerLoad
	// areWorkersCurrent is true if no step of the workers explains why a stream is behind.
	areWorkersCurrent bool
}

// findDueCut returns the newest recorded cut up to maxCut that is not after maxUptime, or an empty cut.
func findDueCut(snapshot *state.Snapshot, maxCut int64, maxUptime time.Duration) *state.Cut {
	for _, cut := range slices.Backward(snapshot.Cuts) {
		if cut.Cut <= maxCut && cut.Uptime <= maxUptime {
			return cut
		}
	}
	return &state.Cut{}
}

func newReducerPlanner(snapshot *state.Snapshot, poll *polling.Result) *reducerPlanner {
	record, dueUptime := &snapshot.Coordinator, poll.EndUptime-evaluationAllowance
	planner := &reducerPlanner{
		snapshot: snapshot, poll: poll, loads: map[string]*reducerLoad{},
		dueFlush:   findDueCut(snapshot, record.FlushCut, dueUptime),
		dueRelease: &state.Cut{},
	}
	if !slices.ContainsFunc(snapshot.Streams, func(stream *state.Stream) bool { return record.IsMissing(stream.ID) }) {
		// Otherwise a release may wait for the missing stream.
		planner.dueRelease = findDueCut(snapshot, record.ReleasedCut, dueUptime-snapshot.Settings.Hold)
	}
	pending := record.Flow.Pending
	isConsuming := len(pending) == 0 ||
		poll.EndUptime-pending[0].Evaluated.Uptime <= snapshot.Settings.FlushInterval+consumptionAllowance
	planner.areWorkersCurrent = isConsuming && poll.IsDecideServing(snapshot) &&
		snapshot.FindProgress(state.KindDecide).Cut >= planner.dueFlush.Cut
	for _, stream := range snapshot.Streams {
		id := snapshot.FindReducer(stream)
		if id != stream.Owner.ID && !stream.HasFinalPosition() {
			planner.getLoad(stream.Owner.ID).hasLostStream = true
		}
		if snapshot.IsReducible(stream) && planner.canKeep(id, stream) {
			planner.addLoad(id, stream)
			planner.total.add(planner.isBehind(stream))
		}
	}
	for _, node := range snapshot.Nodes {
		if report := poll.LastReports[node.ID]; report != nil && report.CanReduce && isAlive(snapshot, poll, node.ID) {
			planner.candidates = append(planner.candidates, reducerCandidate{
				Node: node, load: planner.getLoad(node.ID), isCollector: node.HasRole(state.RoleCollector), isDraining: snapshot.IsDraining(node.ID),
			})
		}
	}
	return planner
}

func (planner *reducerPlanner) getLoad(id string) *reducerLoad {
	if planner.loads[id] == nil {
		planner.loads[id] = &reducerLoad{}
	}
	return planner.loads[id]
}

func (load *reducerLoad) add(isBehind bool) {
	load.streamCount++
	if isBehind {
		load.behindCount++
	}
}

func (planner *reducerPlanner) addLoad(id string, stream *state.Stream) {
	load, isBehind := planner.getLoad(id), planner.isBehind(stream)
	load.add(isBehind)
	load.hasEndedBacklog = load.hasEndedBacklog || isBehind && stream.HasFinalPosition()
}

func (planner *reducerPlanner) isBehind(stream *state.Stream) bool {
	return stream.BuildDirective(planner.dueFlush, planner.dueRelease).NeedsFlush()
}

// canKeep reports whether the node id may remain the reducer of stream.
func (planner *reducerPlanner) canKeep(id string, stream *state.Stream) bool {
	snapshot, report := planner.snapshot, planner.poll.LastReports[id]
	isDraining := snapshot.IsDraining(id) && (id != stream.Owner.ID || stream.HasFinalPosition())
	return isAlive(snapshot, planner.poll, id) && !isDraining && (report == nil || report.CanReduce)
}

// computeRank is 0 only for a collector with a replica of stream. A lower rank is better.
func (candidate *reducerCandidate) computeRank(stream *state.Stream) (rank int) {
	hasReplica := func(replica *state.Process) bool { return replica.ID == candidate.ID && candidate.HasDiskOf(*replica) }
	if !candidate.isCollector {
		rank += 4
	}
	if candidate.load.hasLostStream && candidate.ID != stream.Owner.ID {
		rank += 2
	}
	if stream.IsClosed() || !hasReplica(&stream.Owner) && !hasReplica(&stream.Peer) {
		rank++
	}
	return rank
}

// findCandidate returns the index of the node id in candidates, or that of its successor.
func findCandidate(candidates []reducerCandidate, id string) (index int, isFound bool) {
	return slices.BinarySearchFunc(candidates, id, func(candidate reducerCandidate, id string) int { return cmp.Compare(candidate.ID, id) })
}

// selectReducer returns the best node for stream among those that isAllowed accepts, or "".
func (planner *reducerPlanner) selectReducer(stream *state.Stream, isAllowed func(*reducerCandidate) bool) string {
	var replicas []reducerCandidate
	for _, id := range []string{min(stream.Owner.ID, stream.Peer.ID), max(stream.Owner.ID, stream.Peer.ID)} {
		if index, isFound := findCandidate(planner.candidates, id); isFound {
			replicas = append(replicas, planner.candidates[index])
		}
	}
	id, rank := planner.selectCandidate(replicas, stream, isAllowed)
	if id == "" || rank > 0 {
		id, _ = planner.selectCandidate(planner.candidates, stream, isAllowed)
	}
	return id
}

// selectCandidate is selectReducer among candidates. It starts after the stream's reducer, which keeps a stream from
// alternating between two slow nodes.
func (planner *reducerPlanner) selectCandidate(
	candidates []reducerCandidate, stream *state.Stream, isAllowed func(*reducerCandidate) bool,
) (id string, rank int) {
	start, isFound := findCandidate(candidates, planner.snapshot.FindReducer(stream))
	if isFound {
		start++
	}
	var load *reducerLoad
	for offset := range candidates {
		candidate := &candidates[(start+offset)%len(candidates)]
		if candidate.isDraining && (candidate.ID != stream.Owner.ID || stream.HasFinalPosition()) || !isAllowed(candidate) {
			continue
		}
		if candidateRank := candidate.computeRank(stream); id == "" ||
			cmp.Or(candidateRank-rank, candidate.load.behindCount-load.behindCount, candidate.load.streamCount-load.streamCount) < 0 {
			id, rank, load = candidate.ID, candidateRank, candidate.load
		}
	}
	return id, rank
}

// countOtherStreams returns the load of all reducers but id.
func (planner *reducerPlanner) countOtherStreams(id string) (currentCount, behindCount int) {
	own := planner.getLoad(id)
	behindCount = max(planner.total.behindCount-own.behindCount, 0)
	return max(planner.total.streamCount-own.streamCount-behindCount, 0), behindCount
}

// measureDelay charges a stream that is behind with this tick, unless the workers are behind too.
func (planner *reducerPlanner) measureDelay(stream *state.Stream, assignment *state.ReducerAssignment) {
	if assignment.StallRevision != stream.Revision {
		assignment.Stall, assignment.StallRevision = 0, 0
	}
	if !planner.areWorkersCurrent {
		return
	}
	elapsed := measureTick(planner.snapshot, planner.poll)
	id := planner.snapshot.FindReducer(stream)
	currentCount, behindCount := planner.countOtherStreams(id)
	// The ended stream moves instead. That backlog is finite, but a move of an open stream lasts for returnDelay.
	waitsForEndedStream := !stream.HasFinalPosition() && planner.getLoad(id).hasEndedBacklog
	if currentCount > behindCount && !waitsForEndedStream {
		assignment.Lag += elapsed
	}
	assignment.Stall, assignment.StallRevision = assignment.Stall+elapsed, stream.Revision
}

// replaceSlowReducer returns the node that takes stream from its live reducer, or "".
func (planner *reducerPlanner) replaceSlowReducer(stream *state.Stream, assignment state.ReducerAssignment) string {
	id, backoff := planner.snapshot.FindReducer(stream), min(assignment.SlowMoveCount, maxBackoffCount)
	currentCount, behindCount := planner.countOtherStreams(id)
	isLagging := assignment.Lag >= maxLag<<backoff && currentCount > behindCount
	isStalled := assignment.Stall >= maxStall<<backoff
	if !isLagging && !isStalled || !planner.areWorkersCurrent || failpoint.HasDefect(failpoint.NoTakeover) {
		return ""
	}
	return planner.selectReducer(stream, func(candidate *reducerCandidate) bool {
		isIdle := candidate.ID != id && candidate.load.behindCount == 0 && !candidate.load.hasLostStream
		return isIdle && (candidate.isCollector || isStalled && behindCount == 0)
	})
}

func (planner *reducerPlanner) planAssignment(stream *state.Stream) state.ReducerAssignment {
	snapshot, now := planner.snapshot, planner.poll.EndUptime
	assignment, target := snapshot.Coordinator.Reducers[stream.ID], ""
	switch {
	case !planner.canKeep(snapshot.FindReducer(stream), stream):
		if snapshot.IsReducible(stream) {
			target = planner.selectReducer(stream, func(*reducerCandidate) bool { return true })
		}
	case snapshot.IsReducible(stream) && planner.isBehind(stream):
		planner.measureDelay(stream, &assignment)
		if target = planner.replaceSlowReducer(stream, assignment); target != "" {
			assignment.SlowMoveCount++
		}
	case !stream.HasFinalPosition() && now-assignment.AssignedAt >= returnDelay && planner.canKeep(stream.Owner.ID, stream):
		return state.ReducerAssignment{}
	default:
		assignment.Lag, assignment.Stall, assignment.StallRevision = 0, 0, 0
	}
	if target == "" {
		return assignment
	}
	planner.addLoad(target, stream)
	planner.total.add(planner.isBehind(stream))
	return state.ReducerAssignment{NodeID: target, AssignedAt: now, SlowMoveCount: assignment.SlowMoveCount}
}

// assignReducers returns the next value of state.Coordinator.Reducers.
func assignReducers(snapshot *state.Snapshot, poll *polling.Result) map[state.StreamID]state.ReducerAssignment {
	planner, assignments := newReducerPlanner(snapshot, poll), map[state.StreamID]state.ReducerAssignment{}
	for _, stream := range snapshot.Streams {
		if assignment := planner.planAssignment(stream); assignment != (state.ReducerAssignment{}) {
			assignments[stream.ID] = assignment
		}
	}
	return assignments
}

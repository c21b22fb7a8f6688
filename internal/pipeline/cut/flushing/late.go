package flushing

import (
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

// A stream is late while it keeps the windows of all other streams from settling, for one of two reasons:
//
//	silent      It is open, and its owner has not answered the latest poll for it.
//	unreadable  It has unevaluated records, and no replica is reachable, or decide has failed to fetch their digests.
//
// The coordinator's record accumulates that time, so a change of coordinator does not restart it. At
// state.MissingTimeout the stream is missing, unless a live replica can serve it: timeouts may only show that the caller
// is overloaded. It stays missing until it has caught up with the others. A slow reduce makes no stream missing.
const (
	// maxTickDuration keeps an outage of the metadata store from counting against a stream.
	maxTickDuration = 8 * state.Tick
	// A replica that has not finalized a silent stream within finalizationTimeout counts as unable to do so.
	finalizationTimeout = time.Minute
)

func measureTick(snapshot *state.Snapshot, poll *polling.Result) time.Duration {
	return min(poll.EndUptime-snapshot.Coordinator.Latest.Uptime, maxTickDuration)
}

// isAlive reports whether a node is registered, reachable, and not excluded for its broken links. It ignores
// poll.Failed, because a stalled partition says nothing about the streams of a node with both roles.
func isAlive(snapshot *state.Snapshot, poll *polling.Result, id string) bool {
	_, isUnreachable := slices.BinarySearch(poll.Unreachable, id)
	return snapshot.FindNode(id) != nil && !isUnreachable && !poll.IsExcluded(id)
}

// countFailedFetches returns the number of decide's partitions that list a stream as unreadable.
func countFailedFetches(snapshot *state.Snapshot, stream *state.Stream) (partitionCount int) {
	for index := range snapshot.Cursors.Decide {
		if _, isListed := slices.BinarySearch(snapshot.Cursors.Decide[index].UnreadableStreams, stream.ID); isListed {
			partitionCount++
		}
	}
	return partitionCount
}

// hidesErrors reports whether decide may lack acknowledged spans of a stream.
func hidesErrors(snapshot *state.Snapshot, poll *polling.Result, stream *state.Stream) bool {
	return poll.IsSilent(stream) || countFailedFetches(snapshot, stream) > 0
}

// isUnavailable reports whether no live node can serve all of a stream's unreduced records.
func isUnavailable(snapshot *state.Snapshot, poll *polling.Result, stream *state.Stream) bool {
	if !snapshot.IsReadable(stream) {
		return poll.IsSilent(stream) || snapshot.HasBacklog(stream)
	}
	canFinalize := func(replica state.Process) bool {
		return snapshot.IsCurrent(replica) && isAlive(snapshot, poll, replica.ID) &&
			poll.StartUptime-poll.Streams[stream.ID].StartUptime < finalizationTimeout
	}
	// The only reachable copy may be damaged.
	isDamaged := !stream.IsClosed() && snapshot.CountAvailableReplicas(stream) == 1 &&
		countFailedFetches(snapshot, stream) == len(snapshot.Cursors.Decide)
	return isDamaged || poll.IsSilent(stream) && !canFinalize(stream.Owner) && !canFinalize(stream.Peer)
}

// findLateStreams returns the next value of Coordinator.LateStreams.
func findLateStreams(snapshot *state.Snapshot, poll *polling.Result) map[state.StreamID]time.Duration {
	previous, evaluated := &snapshot.Coordinator, snapshot.FindEvaluatedCut()
	late, hasResponsiveStream := map[state.StreamID]time.Duration{}, false
	var charged []*state.Stream
	for _, stream := range snapshot.Streams {
		isUnreadable := !snapshot.IsReadable(stream) && stream.EvaluatedPosition < previous.Latest.Positions[stream.ID]
		switch {
		case isUnreadable || hidesErrors(snapshot, poll, stream):
			late[stream.ID], charged = previous.LateStreams[stream.ID], append(charged, stream)
		case previous.IsMissing(stream.ID) && stream.EvaluatedPosition < evaluated.Positions[stream.ID]:
			late[stream.ID] = state.MissingTimeout
		case !stream.HasFinalPosition():
			hasResponsiveStream = true
		}
	}
	if !hasResponsiveStream {
		return late // All collectors have failed. Their windows must stall, because alert rules would take them for empty.
	}
	for _, stream := range charged {
		lateness := late[stream.ID] + measureTick(snapshot, poll)
		if !isUnavailable(snapshot, poll, stream) {
			lateness = min(lateness, state.MissingTimeout-state.Tick)
		}
		late[stream.ID] = max(late[stream.ID], lateness)
	}
	return late
}

// RecordMissingCollectors names the owners of the missing streams, in the commit that first lets windows settle without
// them. All share one entry, because the copy of a span that counts may be on another stream than its first one.
func RecordMissingCollectors(record *state.Coordinator, snapshot *state.Snapshot) {
	for _, stream := range snapshot.Streams {
		if !record.IsMissing(stream.ID) || failpoint.HasDefect(failpoint.SettleWithoutNames) {
			continue
		}
		entry := state.Interruption{
			Cause: state.CauseMissing, Collectors: []string{stream.Owner.ID}, End: record.ClusterTime,
		}
		if existing := record.FindMissingEntry(); existing != nil {
			entry.Start = existing.Start
		} else {
			entry.Start = min(snapshot.FindSettledBoundary(), entry.End)
		}
		record.Interruptions.Add(entry)
	}
}

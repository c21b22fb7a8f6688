package flushing

import (
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

// A stream is late while it keeps the windows of all other streams from settling, for one of three reasons:
//
//	silent      It is open, and its owner has not answered the latest poll for it.
//	unreadable  Neither replica serves decide its digests.
//	slow        Its reduce has not evaluated a cut that another stream's has.
//
// The coordinator's record accumulates that time, so a change of coordinator does not restart it. At takeoverDelay the
// peer closes the stream, and a worker reduces it. At state.MissingTimeout the stream is missing. It stays so until it
// has caught up with the others.
const (
	// evaluationAllowance exceeds the normal time from a cut until its evaluation.
	evaluationAllowance = 5 * time.Second
	takeoverDelay       = state.MissingTimeout / 2
	// maxLatenessStep keeps an outage of the metadata store from counting against a stream.
	maxLatenessStep = 8 * state.Tick
)

func isUnreadable(snapshot *state.Snapshot, stream *state.Stream) bool {
	cursors := snapshot.Cursors.Decide
	for index := range cursors {
		if slices.Contains(cursors[index].UnreadableStreams, stream.ID) {
			return true
		}
	}
	return false
}

// findDueCut returns the cut that a stream must have evaluated not to be slow: the newest that is old enough and in
// which some stream has evaluated new records. So no stream is slow because the workers have failed.
func findDueCut(snapshot *state.Snapshot, now time.Duration) *state.Cut {
	evaluated := snapshot.FindEvaluatedCut()
	due, previous := evaluated, evaluated
	for _, cut := range snapshot.Cuts {
		if cut.Cut <= evaluated.Cut || now-cut.Uptime < evaluationAllowance {
			continue
		}
		hasEvaluated := func(stream *state.Stream) bool {
			position := cut.Positions[stream.ID]
			return previous.Positions[stream.ID] < position && position <= stream.EvaluatedPosition
		}
		if slices.ContainsFunc(snapshot.Streams, hasEvaluated) {
			due = cut
		}
		previous = cut
	}
	return due
}

// findLateStreams returns the next value of Coordinator.LateStreams. A slow stream is charged only with the time in
// which it could have been evaluated.
func findLateStreams(snapshot *state.Snapshot, poll *polling.Result) map[state.StreamID]time.Duration {
	previous, due := &snapshot.Coordinator, findDueCut(snapshot, poll.EndUptime)
	late, hasResponsiveStream := map[state.StreamID]time.Duration{}, false
	canEvaluate := poll.IsDecideServing(snapshot)
	var chargedIDs []state.StreamID
	for _, stream := range snapshot.Streams {
		isSlow := stream.EvaluatedPosition < due.Positions[stream.ID]
		hasFailed := poll.IsSilent(stream) || isUnreadable(snapshot, stream)
		if hasFailed || isSlow && canEvaluate {
			chargedIDs = append(chargedIDs, stream.ID)
		}
		if hasFailed || isSlow {
			late[stream.ID] = previous.LateStreams[stream.ID]
		} else if !stream.HasFinalPosition() {
			hasResponsiveStream = true
		}
	}
	// Otherwise all collectors have failed. Their windows must stall, because alert rules would take them for empty.
	if hasResponsiveStream {
		for _, id := range chargedIDs {
			late[id] += min(poll.EndUptime-previous.Latest.Uptime, maxLatenessStep)
		}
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

package cut

import (
	"cmp"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// maxReleasedCuts bounds the cut records while some stream's reduce is behind.
	maxReleasedCuts = 8
	// maxUnevaluatedCuts may be recorded beyond the cuts of two holds.
	maxUnevaluatedCuts = 2
	// maxDeletedCuts keeps a tick within one transaction when the end of an outage releases all held cuts at once.
	maxDeletedCuts       = meta.MaxTransactionWrites / 2
	maxReportedStreamIDs = 8
	// firstRuleSetTimeout bounds the spans that await evaluation in a cluster that runs without rules.
	firstRuleSetTimeout = time.Hour
)

// planTick returns the writes that commit the next cut. It is a pure function of its arguments.
func planTick(snapshot *state.Snapshot, poll *pollResult) []meta.Write {
	previous := snapshot.Coordinator
	clockTime := computeClockTime(snapshot, poll)
	if previous.Revision == 0 {
		previous = createRecord(snapshot.Settings, clockTime)
	}
	next := previous
	next.LateStreams = findLateStreams(snapshot, poll)
	covered := advanceCut(&next, snapshot, poll)
	updateClusterTime(&next, &previous, snapshot, poll, clockTime)
	next.Leader, next.Unreachable = poll.leader, poll.unreachable
	next.Assignments, next.Refusal = assignPartitions(snapshot, poll), findRefusal(snapshot, poll)
	next.Interruptions = correctOutageTimes(previous.Interruptions, &previous, clockTime)
	recordInterruptions(&next, snapshot, poll, previous.ClusterTime)
	updateFloor(&next, snapshot, previous.Latest.Uptime)
	recordMissingCollectors(&next, snapshot)
	pruneInterruptions(&next, snapshot)
	next.Disks = summarizeDisks(poll)
	next.AdvanceRetentionClocks(snapshot.FindRetention())
	fixWindows(&next, snapshot)
	updateAdmissionPeak(&next, snapshot)
	writes, cuts := planCutRecords(snapshot, &next)
	planFlush(&next, snapshot, cuts, findRelease(&next, snapshot, poll, covered))
	writes = append(writes, planLosses(snapshot, poll)...)
	return append(writes, meta.Write{Key: state.CoordinatorRecord.Key(), Value: state.Encode(next)})
}

// coveredUptimes holds the coordinator uptimes before which a cut holds every span that was acknowledged on any
// stream, and on any stream that is not missing.
type coveredUptimes struct{ all, responsive time.Duration }

// advanceCut replaces the record's latest cut with the next. Each open stream counts with its latest
// answer, because among hundreds of collectors there may be no poll that all of them answer.
func advanceCut(record *state.Coordinator, snapshot *state.Snapshot, poll *pollResult) coveredUptimes {
	previous := &record.Latest
	cut := state.Cut{Uptime: poll.endUptime, Positions: map[state.StreamID]int64{}, ResponsiveTime: record.ClusterTime}
	cut.Watermark = state.Watermark{Cut: previous.Cut + 1, CoveredTime: record.ClusterTime, ClosedBefore: record.Floor}
	covered := coveredUptimes{all: poll.startUptime, responsive: poll.startUptime}
	record.UnansweredStreams = nil
	for _, stream := range snapshot.Streams {
		position, answer, isMissing := stream.FinalPosition, poll.streams[stream.ID], record.IsMissing(stream.ID)
		isIgnored := isMissing && failpoint.HasDefect(failpoint.SealWithoutMissingStream)
		if !stream.HasFinalPosition() && !isIgnored {
			position = max(previous.Positions[stream.ID], answer.Position)
			covered.all = min(covered.all, answer.startUptime)
			cut.CoveredTime = min(cut.CoveredTime, answer.coveredTime)
			cut.ClosedBefore = min(cut.ClosedBefore, answer.ConfirmedFloor)
		}
		if !stream.HasFinalPosition() && !isMissing {
			covered.responsive = min(covered.responsive, answer.startUptime)
			cut.ResponsiveTime = min(cut.ResponsiveTime, answer.coveredTime)
		}
		if poll.isSilent(stream) && len(record.UnansweredStreams) < maxReportedStreamIDs {
			record.UnansweredStreams = append(record.UnansweredStreams, stream.ID)
		}
		if position > 0 {
			cut.Positions[stream.ID] = position
		}
	}
	// The times are 0 if a stream has not answered during this term.
	cut.CoveredTime = cmp.Or(cut.CoveredTime, previous.CoveredTime)
	cut.ResponsiveTime = cmp.Or(cut.ResponsiveTime, previous.GetProgress().CoveredTime)
	cut.ClosedBefore = max(cut.ClosedBefore, previous.ClosedBefore)
	record.Latest = cut
	return covered
}

// fixWindows advances FixedBefore. The first rule set covers all earlier windows, so until it exists
// a window does not seal, for at most firstRuleSetTimeout after it has closed.
func fixWindows(next *state.Coordinator, snapshot *state.Snapshot) {
	if settings := snapshot.Settings; snapshot.Schedule.FindNewestNumber() > 0 {
		next.FixedBefore = max(next.FixedBefore, settings.AlignToWindow(next.FindConfirmedTime())+settings.WindowSeconds())
	} else if expired := settings.AlignToWindow(next.Latest.ClosedBefore - state.ToSeconds(firstRuleSetTimeout)); expired > next.FirstWindow {
		next.FixedBefore = expired
	}
}

// planCutRecords keeps one cut per flush interval for reduce, and deletes the cuts that are no longer needed.
// It also returns the cuts that then have a record. Deleting an unreduced cut is safe, because a later one covers it.
func planCutRecords(snapshot *state.Snapshot, next *state.Coordinator) (writes []meta.Write, cuts []*state.Cut) {
	settings := snapshot.Settings
	reducedCut, evaluatedCut := snapshot.FindReducedWatermark().Cut, snapshot.FindEvaluatedCut().Cut
	unreleasedCount, maxUnreleasedCount := 0, int(2*settings.Hold/settings.FlushInterval)+2
	for index, held := range snapshot.Cuts {
		isReleased := held.Cut <= next.ReleasedCut
		isSurplus := index >= maxReleasedCuts && reducedCut < held.Cut && held.Cut < next.ReleasedCut
		if !isReleased { // The evaluation continues while releases wait.
			isSurplus = unreleasedCount >= maxUnreleasedCount && held.Cut < evaluatedCut
		}
		isDeleted := (held.Cut < reducedCut || isSurplus) && held.Cut != evaluatedCut
		if isDeleted && len(writes) < maxDeletedCuts {
			writes = append(writes, meta.Write{Key: held.Name().Key()})
			continue
		}
		cuts = append(cuts, held)
		if !isReleased {
			unreleasedCount++
		}
	}
	hasRoom := unreleasedCount <= maxUnreleasedCount+maxUnevaluatedCuts
	if len(cuts) == 0 || hasRoom && isRecordDue(&next.Latest, cuts[len(cuts)-1], settings.FlushInterval) {
		writes = append(writes, meta.Write{Key: next.Latest.Name().Key(), Value: state.Encode(next.Latest)})
		cuts = append(cuts, &next.Latest)
	}
	return writes, cuts
}

// isRecordDue follows the multiples of flushInterval in cluster time, so a window settles at the earliest flush.
func isRecordDue(latest, recorded *state.Cut, flushInterval time.Duration) bool {
	seconds := state.ToSeconds(flushInterval)
	startsInterval := latest.GetProgress().CoveredTime/seconds != recorded.GetProgress().CoveredTime/seconds
	return startsInterval || latest.Uptime-recorded.Uptime >= flushInterval+2*state.Tick
}

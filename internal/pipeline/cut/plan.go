package cut

import (
	"cmp"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// holdSlack covers the difference in rate between two monotonic clocks.
	holdSlack = 100 * time.Millisecond
	// maxReleasedCuts bounds the cut records while some stream's reduce is behind.
	maxReleasedCuts = 8
	// maxDeletedCuts keeps a tick within one transaction when the end of an outage releases all held cuts at once.
	maxDeletedCuts = meta.MaxTransactionWrites / 2
	// Releases pause while store or merge has more than maxOutputsPerNode outputs per node to consume.
	// Records then accumulate in the streams, whose backlog limit makes the collectors refuse.
	maxOutputsPerNode    = 16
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
	coveredUptime := advanceCut(&next, snapshot, poll)
	updateClusterTime(&next, &previous, snapshot, poll, clockTime)
	next.Leader, next.Unreachable = poll.leader, poll.unreachable
	next.Assignments, next.Refusal = assignPartitions(snapshot, poll), findRefusal(snapshot, poll)
	recordInterruptions(&next, snapshot, poll, previous.ClusterTime)
	updateFloor(&next, snapshot, poll, previous.Latest.Uptime)
	pruneInterruptions(&next, snapshot)
	next.Disks = summarizeDisks(poll)
	next.AdvanceRetentionClocks(snapshot.FindRetention())
	fixWindows(&next, snapshot)
	updateAdmissionPeak(&next, snapshot)
	if len(snapshot.Outputs) <= maxOutputsPerNode*len(snapshot.Nodes) {
		for _, held := range snapshot.Cuts {
			isHoldOver := coveredUptime >= held.Uptime+snapshot.Settings.Hold+holdSlack
			if held.Cut > next.ReleasedCut && (isHoldOver || failpoint.HasDefect(failpoint.EarlyRelease)) {
				next.ReleasedCut, next.ReleasingCut = held.Cut, next.Latest.Cut
			}
		}
	}
	writes := append(planCutRecords(snapshot, &next), planLosses(snapshot, poll)...)
	return append(writes, meta.Write{Key: state.CoordinatorRecord.Key(), Value: state.Encode(next)})
}

// advanceCut replaces the record's latest cut with the next, which holds every span that was
// acknowledged before the returned coordinator uptime. Each open stream counts with its latest
// answer, because among hundreds of collectors there may be no poll that all of them answer.
func advanceCut(record *state.Coordinator, snapshot *state.Snapshot, poll *pollResult) (coveredUptime time.Duration) {
	cut := state.Cut{Uptime: poll.endUptime, Positions: map[state.StreamID]int64{}}
	cut.Watermark = state.Watermark{Cut: record.Latest.Cut + 1, CoveredTime: record.ClusterTime, ClosedBefore: record.Floor}
	coveredUptime, record.UnansweredStreams = poll.startUptime, nil
	for _, stream := range snapshot.Streams {
		position := stream.FinalPosition
		if answer := poll.streams[stream.ID]; !stream.HasFinalPosition() {
			position, coveredUptime = max(record.Latest.Positions[stream.ID], answer.Position), min(coveredUptime, answer.startUptime)
			cut.CoveredTime, cut.ClosedBefore = min(cut.CoveredTime, answer.coveredTime), min(cut.ClosedBefore, answer.ConfirmedFloor)
			if answer.startUptime != poll.startUptime && len(record.UnansweredStreams) < maxReportedStreamIDs {
				record.UnansweredStreams = append(record.UnansweredStreams, stream.ID)
			}
		}
		if position > 0 {
			cut.Positions[stream.ID] = position
		}
	}
	cut.CoveredTime, cut.ClosedBefore = cmp.Or(cut.CoveredTime, record.Latest.CoveredTime), max(cut.ClosedBefore, record.Latest.ClosedBefore)
	record.Latest = cut
	return coveredUptime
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
func planCutRecords(snapshot *state.Snapshot, next *state.Coordinator) []meta.Write {
	var writes []meta.Write
	reducedCut, flushInterval := snapshot.FindReducedWatermark().Cut, snapshot.Settings.FlushInterval
	for index, held := range snapshot.Cuts {
		if held.Cut < reducedCut || (index >= maxReleasedCuts && held.Cut > reducedCut && held.Cut < next.ReleasedCut) {
			writes = append(writes, meta.Write{Key: held.Name().Key()})
		}
	}
	writes = writes[:min(len(writes), maxDeletedCuts)]
	isDue := len(snapshot.Cuts) == 0
	if !isDue {
		// Flushes follow multiples of the interval in cluster time, so a window settles at the earliest flush.
		last, intervalSeconds := snapshot.Cuts[len(snapshot.Cuts)-1], state.ToSeconds(flushInterval)
		isDue = next.Latest.CoveredTime/intervalSeconds != last.CoveredTime/intervalSeconds || next.Latest.Uptime-last.Uptime >= flushInterval+2*state.Tick
	}
	unreleased := slices.DeleteFunc(slices.Clone(snapshot.Cuts), func(held *state.Cut) bool { return held.Cut <= next.ReleasedCut })
	if isDue && len(unreleased) < int(2*snapshot.Settings.Hold/flushInterval)+2 {
		writes = append(writes, meta.Write{Key: next.Latest.Name().Key(), Value: state.Encode(next.Latest)})
	}
	return writes
}

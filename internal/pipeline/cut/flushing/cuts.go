package flushing

import (
	"cmp"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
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
)

// CoveredUptimes holds the coordinator uptimes before which a cut holds every span that was acknowledged on any
// stream, and on any stream that is not missing.
type CoveredUptimes struct{ all, responsive time.Duration }

// advanceCut replaces the record's latest cut with the next. Each open stream counts with its latest
// answer, because among hundreds of collectors there may be no poll that all of them answer.
func advanceCut(record *state.Coordinator, snapshot *state.Snapshot, poll *polling.Result) CoveredUptimes {
	previous := &record.Latest
	cut := state.Cut{Uptime: poll.EndUptime, Positions: map[state.StreamID]int64{}, ResponsiveTime: record.ClusterTime}
	cut.Watermark = state.Watermark{Cut: previous.Cut + 1, CoveredTime: record.ClusterTime, ClosedBefore: record.Floor}
	covered := CoveredUptimes{all: poll.StartUptime, responsive: poll.StartUptime}
	record.UnansweredStreams = nil
	for _, stream := range snapshot.Streams {
		position, answer, isMissing := stream.FinalPosition, poll.Streams[stream.ID], record.IsMissing(stream.ID)
		isIgnored := isMissing && failpoint.HasDefect(failpoint.SealWithoutMissingStream)
		if !stream.HasFinalPosition() && !isIgnored {
			position = max(previous.Positions[stream.ID], answer.Position)
			covered.all = min(covered.all, answer.StartUptime)
			cut.CoveredTime = min(cut.CoveredTime, answer.CoveredTime)
			cut.ClosedBefore = min(cut.ClosedBefore, answer.ConfirmedFloor)
		}
		if !stream.HasFinalPosition() && !isMissing {
			covered.responsive = min(covered.responsive, answer.StartUptime)
			cut.ResponsiveTime = min(cut.ResponsiveTime, answer.CoveredTime)
		}
		if poll.IsSilent(stream) && len(record.UnansweredStreams) < maxReportedStreamIDs {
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

package flushing

import (
	"cmp"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// maxWaitingCuts bounds the records of the released cuts while some stream's reduce is behind, and likewise those
	// of the cuts that wait for a flush or a release after their hold.
	maxWaitingCuts = 8
	// maxDeletedCuts keeps a tick within one transaction when the end of an outage releases all held cuts at once.
	maxDeletedCuts       = meta.MaxTransactionWrites / 2
	maxReportedStreamIDs = 8
	// maxRecordDelay is how much later than a flush interval a cut is recorded if the covered time stands still.
	maxRecordDelay = 2 * state.Tick
	// holdLead is how long a hold-only cut precedes a flush. If the hold is a multiple of the flush interval, that of a
	// flushed cut ends just after a later flush, which would have to wait for it. See journal/flush-delay.md.
	holdLead = 3 * state.Tick
)

// advanceCut replaces the record's latest cut with the next. Each open stream counts with its latest
// answer, because among hundreds of collectors there may be no poll that all of them answer.
func advanceCut(record *state.Coordinator, snapshot *state.Snapshot, poll *polling.Result) {
	previous := &record.Latest
	cut := state.Cut{Uptime: poll.EndUptime, Positions: map[state.StreamID]int64{}, ResponsiveTime: record.ClusterTime}
	cut.Watermark = state.Watermark{Cut: previous.Cut + 1, CoveredTime: record.ClusterTime, ClosedBefore: record.Floor}
	cut.CoveredUptime, cut.ResponsiveUptime = poll.StartUptime, poll.StartUptime
	record.UnansweredStreams, cut.SpanCounts = nil, state.StreamPositions{}
	recordedCounts := findDueCut(snapshot, previous.Cut, previous.Uptime).SpanCounts // For streams without an answer in this term.
	for _, stream := range snapshot.Streams {
		position, answer, isMissing := stream.FinalPosition, poll.Streams[stream.ID], record.IsMissing(stream.ID)
		isIgnored := isMissing && failpoint.HasDefect(failpoint.SealWithoutMissingStream)
		if !stream.HasFinalPosition() && !isIgnored {
			position = max(previous.Positions[stream.ID], answer.Position)
			cut.CoveredUptime = min(cut.CoveredUptime, answer.StartUptime)
			cut.CoveredTime = min(cut.CoveredTime, answer.CoveredTime)
			cut.ClosedBefore = min(cut.ClosedBefore, answer.ConfirmedFloor)
		}
		if !stream.HasFinalPosition() && !isMissing {
			cut.ResponsiveUptime = min(cut.ResponsiveUptime, answer.StartUptime)
			cut.ResponsiveTime = min(cut.ResponsiveTime, answer.CoveredTime)
		}
		if poll.IsSilent(stream) && len(record.UnansweredStreams) < maxReportedStreamIDs {
			record.UnansweredStreams = append(record.UnansweredStreams, stream.ID)
		}
		if position > 0 {
			cut.Positions[stream.ID] = position
		}
		if spanCount := max(recordedCounts[stream.ID], answer.SpanCount); spanCount > 0 {
			cut.SpanCounts[stream.ID] = spanCount
		}
	}
	// The times are 0 if a stream has not answered during this term.
	cut.CoveredTime = cmp.Or(cut.CoveredTime, previous.CoveredTime)
	cut.ResponsiveTime = cmp.Or(cut.ResponsiveTime, previous.GetProgress().CoveredTime)
	cut.ClosedBefore = max(cut.ClosedBefore, previous.ClosedBefore)
	record.Latest = cut
}

// planCutRecords records the cuts of each flush interval, deletes the cuts that are no longer needed, and thins those that
// wait. It also returns the cuts that then have a record. Deleting an unreduced cut is safe, because a later one covers it.
func planCutRecords(snapshot *state.Snapshot, next *state.Coordinator) (writes []meta.Write, cuts []*state.Cut) {
	settings, evaluatedCut := snapshot.Settings, snapshot.FindEvaluatedCut().Cut
	reducedCut := snapshot.FindReducedWatermark().Cut
	cuts = slices.Clone(snapshot.Cuts)
	deleteCut := func(index int) {
		writes, cuts = append(writes, meta.Write{Key: cuts[index].Name().Key()}), slices.Delete(cuts, index, index+1)
	}
	for len(cuts) > 0 && cuts[0].Cut < min(reducedCut, cmp.Or(evaluatedCut, reducedCut)) && len(writes) < maxDeletedCuts {
		deleteCut(0)
	}
	// The first unevaluated cut dates the backlog. The last prompt one ends the baseline of a shortfall.
	promptCut := findPromptCut(snapshot, next.Latest.Uptime-state.MissingTimeout).Cut
	neededCuts := []int64{reducedCut, evaluatedCut, next.ReleasedCut, next.FlushCut, snapshot.FindDecideCut().Cut, promptCut}
	neededCuts = append(neededCuts, settings.GetChange().LastCut) // The sample ratio changes after it.
	if index := slices.IndexFunc(cuts, func(cut *state.Cut) bool { return cut.Cut > evaluatedCut }); index >= 0 {
		neededCuts = append(neededCuts, cuts[index].Cut)
	}
	for _, isReleased := range []bool{true, false} {
		isWaiting := func(cut *state.Cut) bool {
			return (cut.Cut <= next.ReleasedCut) == isReleased && !slices.Contains(neededCuts, cut.Cut) &&
				cut.FindHoldEnd(settings) <= next.Latest.Uptime
		}
		for index := findSurplusCut(cuts, isWaiting); index >= 0 && len(writes) < maxDeletedCuts; {
			deleteCut(index)
			index = findSurplusCut(cuts, isWaiting)
		}
	}
	if record := planNewRecord(next, cuts, settings.FlushInterval); record != nil {
		writes, cuts = append(writes, meta.Write{Key: record.Name().Key(), Value: state.Encode(record)}), append(cuts, record)
	}
	return writes, cuts
}

// findSurplusCut returns -1 unless more than maxWaitingCuts wait, and otherwise the index of the one whose neighbors
// are closest. The others so stay evenly spaced, and the window opens in small steps.
func findSurplusCut(cuts []*state.Cut, isWaiting func(*state.Cut) bool) int {
	var indexes []int
	for index := 1; index < len(cuts)-1; index++ {
		if isWaiting(cuts[index]) {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) <= maxWaitingCuts {
		return -1
	}
	return slices.MinFunc(indexes, func(left, right int) int {
		return cmp.Compare(cuts[left+1].Uptime-cuts[left-1].Uptime, cuts[right+1].Uptime-cuts[right-1].Uptime)
	})
}

// trimHoldOnlyCut omits the newest cut if it is hold-only. Any earlier one may be flushed, when the window ends there.
func trimHoldOnlyCut(cuts []*state.Cut) []*state.Cut {
	if len(cuts) > 0 && cuts[len(cuts)-1].IsHoldOnly {
		return cuts[:len(cuts)-1]
	}
	return cuts
}

// planNewRecord returns the record of the latest cut, or nil. It follows the multiples of flushInterval in cluster
// time, so a window settles at the earliest flush.
func planNewRecord(next *state.Coordinator, cuts []*state.Cut, flushInterval time.Duration) *state.Cut {
	latest, flushed := next.Latest, trimHoldOnlyCut(cuts)
	if len(flushed) == 0 {
		return &latest
	}
	previous, seconds := flushed[len(flushed)-1], state.ToSeconds(flushInterval)
	startsInterval := func(lead time.Duration) bool {
		return (latest.GetProgress().CoveredTime+state.ToSeconds(lead))/seconds != previous.GetProgress().CoveredTime/seconds
	}
	if startsInterval(0) || latest.Uptime-previous.Uptime >= flushInterval+maxRecordDelay {
		return &latest
	}
	// With a shorter interval, or while the window is closed, a release loses little by waiting for the next flush.
	isUseful := flushInterval >= 2*holdLead && previous.Cut <= next.FlushCut
	if isUseful && len(flushed) == len(cuts) && startsInterval(holdLead) {
		latest.IsHoldOnly = true
		return &latest
	}
	return nil
}

package tracestatus

import (
	"cmp"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

func markIncomplete(trace *api.Trace, reason string) {
	trace.Status = api.TraceIncomplete
	trace.Reasons = append(trace.Reasons, reason)
}

// findLowestRatio returns the lowest sample ratio up to the trace's last span. A trace within it was never folded. Any
// other sampled one may have been folded and forgotten, so it needs the same proofs as one that an error keeps.
func (evidence *Evidence) findLowestRatio(snapshot *state.Snapshot) float64 {
	if slices.ContainsFunc(snapshot.Losses, func(loss *state.Loss) bool { return loss.Cause == state.LossOfMetadata }) {
		return 0 // The lost writes may have had any ratio.
	}
	if evidence.summary == nil || evidence.summary.LastCut == 0 {
		return snapshot.FindLowestSampleRatio(math.MaxInt64)
	}
	return snapshot.FindLowestSampleRatio(evidence.summary.LastCut)
}

// compareCounts returns the status of a trace as far as decide remembers it: a complete trace may still be in the
// folded index. view says which spans may have expired.
func (evidence *Evidence) compareCounts(snapshot *state.Snapshot, view *state.View) api.Trace {
	summary, settings, hash := evidence.summary, snapshot.Settings, digest.HashTrace(&evidence.id)
	trace := api.Trace{Status: api.TracePending, Reasons: []string{}}
	lowestRatio := evidence.findLowestRatio(snapshot)
	isAlwaysSampled := hash.IsSampled(lowestRatio)
	if isAlwaysSampled { // Decide may have forgotten the trace.
		trace.SampleRatio = float32(lowestRatio)
	}
	addReason := func(applies bool, reason string) {
		if applies {
			markIncomplete(&trace, reason)
		}
	}
	addReason(evidence.IsTooLarge, api.ReasonTooLarge)
	if summary == nil {
		addReason(!evidence.IsTooLarge, api.ReasonUnverified)
		return trace
	}
	trace.AsOf, trace.SampleRatio = summary.AsOf, cmp.Or(summary.SampleRatio, trace.SampleRatio)
	if reason := cmp.Or(summary.KeepReason, evidence.reason); reason != traceblock.ReasonNone {
		trace.KeepReason = reason.String()
	}
	missingCount := summary.SpanCount - min(evidence.admittedCount, summary.SpanCount)
	storedCut := snapshot.FindStoredCut(hash.SelectPartition(settings.GetLayout()))
	isPending := summary.LastCut > storedCut && (missingCount > 0 || summary.HasOutOfWindowSpan)
	if evidence.IsTooLarge || isPending || evidence.mayAwaitMissingStream(snapshot) {
		return trace
	}
	trace.Status = api.TraceComplete
	memorySeconds := state.ToSeconds(settings.TraceMemory)
	// Decide has forgotten a trace of which more spans are stored than it counts.
	isForgotten := summary.LastCut == 0 || evidence.admittedCount > summary.SpanCount
	mayLackBlock := missingCount > 0 && slices.ContainsFunc(snapshot.BlockLosses, func(loss *state.Loss) bool {
		return loss.MayAffectTrace(summary.FirstSeen, summary.FindLastSpanCut())
	})
	// Spans that a backup lacks, or that were in a lost block, cannot be distinguished from folded or expired ones.
	isCountUsable := !summary.WasPendingInBackup && !mayLackBlock
	expiredBefore := view.ExpiredBefore
	if summary.KeepReason == traceblock.ReasonNone {
		expiredBefore = view.SpansExpiredBefore
	}
	mayHaveExpired := isAlwaysSampled || summary.FirstSeen < expiredBefore || evidence.mayLackSingleSpans(snapshot, view)
	addReason(isCountUsable && ((missingCount > 0 && mayHaveExpired) || (isAlwaysSampled && isForgotten)), api.ReasonExpired)
	isUnverified := evidence.mayLackHistory || (isCountUsable && missingCount > 0 && evidence.mayBeKeptAfterDeletion(view))
	addReason(isUnverified && len(trace.Reasons) == 0, api.ReasonUnverified)
	if isCountUsable && !isAlwaysSampled && len(trace.Reasons) == 0 {
		trace.FoldedSpanCount = missingCount
		addReason(missingCount > 0 && summary.KeepReason == traceblock.ReasonError, api.ReasonLateError)
		addReason(missingCount > 0 && summary.KeepReason == traceblock.ReasonRule, api.ReasonLateKeep)
		addReason(missingCount > 0 && summary.KeepReason == traceblock.ReasonSample, api.ReasonFoldedEarlier)
		addReason(missingCount > 0 && summary.KeepReason == traceblock.ReasonNone, api.ReasonNotKept)
		// These reasons express doubt, which a known count of folded spans makes redundant.
		isRootOld := summary.LastCut == 0 || evidence.rootStart < summary.FirstSeen-memorySeconds
		addReason(missingCount == 0 && !evidence.hasRoot, api.ReasonRootMissing)
		addReason(missingCount == 0 && evidence.hasRoot && isRootOld, api.ReasonOldRoot)
		addReason(missingCount == 0 && evidence.hasRoot && !isRootOld && isForgotten, api.ReasonFoldedEarlier)
	}
	firstTime := min(evidence.firstWindow, evidence.rootStart)
	overlapsLoss := snapshot.HasStreamLoss(firstTime-memorySeconds, evidence.lastWindow+memorySeconds)
	if overlapsLoss && isForgotten { // The loss explains why decide has not counted the stored spans.
		trace.Reasons = slices.DeleteFunc(trace.Reasons, func(reason string) bool {
			return reason == api.ReasonExpired || reason == api.ReasonOldRoot || reason == api.ReasonFoldedEarlier
		})
	}
	addReason(overlapsLoss || mayLackBlock, api.ReasonDataLoss)
	overlapsGap, asOf := evidence.compareWithGaps(snapshot)
	addReason(overlapsGap || summary.WasPendingInBackup, api.ReasonBackupGap)
	trace.AsOf, trace.PrecedesGap = asOf, asOf < summary.AsOf
	return trace
}

// mayLackSingleSpans reports whether single spans of a trace may have been deleted before it was kept.
func (evidence *Evidence) mayLackSingleSpans(snapshot *state.Snapshot, view *state.View) bool {
	retentionSeconds := snapshot.Coordinator.FindRetentionTimes().Spans - view.SpansExpiredBefore
	firstSeen, keepTime := evidence.summary.FirstSeen, evidence.firstKeptWindow+snapshot.Settings.WindowSeconds()
	return firstSeen < view.SpansDeletedBefore && keepTime-firstSeen >= retentionSeconds
}

// mayBeKeptAfterDeletion is mayLackSingleSpans for the deletions during a refusal, or under a shorter span retention.
func (evidence *Evidence) mayBeKeptAfterDeletion(view *state.View) bool {
	firstSeen := evidence.summary.FirstSeen
	return slices.ContainsFunc(view.KeepDelays[:], func(delay state.KeepDelay) bool {
		return firstSeen < delay.StoredBefore && evidence.firstKeptWindow-firstSeen >= delay.MinSeconds
	})
}

// mayAwaitMissingStream reports whether a trace with stored spans was active within a hold of the first window that
// lacks a stream. An older trace is complete as of a time that does not advance either.
func (evidence *Evidence) mayAwaitMissingStream(snapshot *state.Snapshot) bool {
	entry, settings := snapshot.Coordinator.FindMissingEntry(), snapshot.Settings
	if entry == nil || evidence.reason == traceblock.ReasonNone || evidence.summary.LastCut == 0 {
		return false
	}
	lastTime := max(evidence.summary.FirstSeen, evidence.lastWindow+settings.WindowSeconds())
	return evidence.summary.AsOf <= entry.End && lastTime+state.ToSeconds(settings.GetChange().Highest.Hold) > entry.Start
}

// compareWithGaps reports whether a trace was active within trace_memory of a gap, or on both sides of it.
// Even an idle trace may have had further spans in a gap, so asOf is at most the start of each later gap.
func (evidence *Evidence) compareWithGaps(snapshot *state.Snapshot) (overlapsGap bool, asOf int64) {
	summary := evidence.summary
	firstTime := min(summary.FirstSeen, evidence.firstWindow, evidence.rootStart)
	idleTime := evidence.lastWindow + state.ToSeconds(snapshot.Settings.Window+snapshot.Settings.TraceMemory)
	asOf = summary.AsOf
	overlapsGap = snapshot.HasGap(min(evidence.firstWindow, evidence.rootStart), evidence.lastWindow+1)
	for _, gap := range snapshot.Gaps {
		switch {
		case firstTime >= gap.End+state.ToSeconds(snapshot.Settings.TraceMemory):
		case idleTime > gap.Start || summary.LastCut > decide.RestoredCut:
			overlapsGap = true
		default:
			asOf = min(asOf, gap.Start)
		}
	}
	return overlapsGap, asOf
}

// mayLackLaterSpans reports whether a trace that overlaps no loss may have had later spans, which were lost together
// with their count. No surviving record distinguishes such a trace from one that had ended.
func (evidence *Evidence) mayLackLaterSpans(snapshot *state.Snapshot) bool {
	return snapshot.HasStreamLoss(evidence.lastWindow, state.OpenEnd)
}

// findPreviousGapEnd returns, for a complete trace, the end of the latest gap or loss within the retention before
// decide first saw it, or 0.
func findPreviousGapEnd(snapshot *state.Snapshot, summary *decide.Summary, retentionSeconds int64) (end int64) {
	for _, gap := range snapshot.Gaps {
		if summary.FirstSeen-retentionSeconds < gap.End && gap.End <= summary.FirstSeen {
			end = max(end, gap.End)
		}
	}
	for _, loss := range snapshot.Losses { // A trace with a later loss is not complete; see mayLackLaterSpans.
		if summary.FirstSeen-retentionSeconds < loss.End {
			end = max(end, loss.End)
		}
	}
	return end
}

// findVerifiedSince returns the time from which every folded span of a trace is in decide's count or in the folded
// index, or 0 if that is at least the trace retention before decide first saw the trace.
// The index lacks the traces that release 0.1.0 forgot, and those of the gap after a restored backup.
func findVerifiedSince(snapshot *state.Snapshot, summary *decide.Summary, retentionSeconds int64) int64 {
	indexedSince, nextGapEnd := summary.IndexedSince, int64(maxTime)
	previousGapEnd := findPreviousGapEnd(snapshot, summary, retentionSeconds)
	for _, gap := range snapshot.Gaps {
		// The cluster that first saw the trace is the one before the next gap.
		if summary.FirstSeen < gap.End && gap.End < nextGapEnd {
			nextGapEnd, indexedSince = gap.End, gap.IndexedSince
		}
	}
	if indexedSince == 0 || indexedSince > summary.FirstSeen {
		indexedSince = summary.FirstSeen
	}
	// At that time, decide's memory still held the spans of the preceding trace_memory.
	verifiedSince := max(indexedSince-state.ToSeconds(snapshot.Settings.TraceMemory), previousGapEnd)
	if verifiedSince <= summary.FirstSeen-retentionSeconds {
		return 0
	}
	return verifiedSince
}

package flushing

import (
	"slices"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

// releaseMode says which streams a releasing cut must cover.
type releaseMode int

const (
	// releaseConfirmed covers all streams.
	releaseConfirmed releaseMode = iota
	// releaseSuspended releases nothing, because decide could not confirm it.
	releaseSuspended
	// releaseUnconfirmed covers the streams that are not missing, and stores every span.
	releaseUnconfirmed
)

// selectReleaseMode depends on how long the errors in some stream have been out of decide's reach.
// findMemoryRefusal bounds the open spans meanwhile.
func selectReleaseMode(next *state.Coordinator, snapshot *state.Snapshot, poll *polling.Result) releaseMode {
	mode := releaseConfirmed
	for _, stream := range snapshot.Streams {
		if !next.IsMissing(stream.ID) || !hidesErrors(snapshot, poll, stream) {
			continue
		}
		if next.LateStreams[stream.ID] >= state.UnconfirmedReleaseTimeout {
			return releaseUnconfirmed
		}
		mode = releaseSuspended
	}
	return mode
}

// coversHold reports whether releasing holds every span that this mode needs from the hold of held.
func (mode releaseMode) coversHold(releasing, held *state.Cut, settings state.Settings) bool {
	if mode == releaseUnconfirmed {
		return releasing.ResponsiveUptime >= held.FindHoldEnd(settings)
	}
	return mode == releaseConfirmed && releasing.CoveredUptime >= held.FindHoldEnd(settings)
}

// planFlush advances FlushCut and ReleasedCut within cuts and the flow-control window, if possible both in one tick.
func planFlush(next *state.Coordinator, settings state.Settings, cuts []*state.Cut, mode releaseMode) {
	windowLength := settings.Hold + flowAllowance
	flushable := limitToWindow(trimHoldOnlyCut(cuts), next.Flow.Consumed.Evaluated, windowLength)
	if !isFlushDue(next, settings, flushable, mode) {
		return
	}
	next.FlushCut = max(next.FlushCut, flushable[len(flushable)-1].Cut)
	for _, held := range slices.Backward(limitToWindow(flushable, next.Flow.Consumed.Released, 2*windowLength)) {
		if held.Cut <= next.ReleasedCut || !mode.coversHold(&next.Latest, held, settings) {
			continue
		}
		// The earliest cut that covers the hold also covers those of all earlier cuts.
		candidates := append(slices.Clip(cuts), &next.Latest)
		releasing := candidates[slices.IndexFunc(candidates, func(cut *state.Cut) bool {
			return cut.Cut >= held.Cut && mode.coversHold(cut, held, settings)
		})]
		next.ReleasedCut, next.ReleasingCut = held.Cut, max(next.ReleasingCut, releasing.Cut)
		next.ConfirmingCut = min(next.ConfirmingCut, next.ReleasingCut)
		if mode == releaseUnconfirmed {
			next.ConfirmingCut = state.NoConfirmingCut
		}
		return
	}
}

// isFlushDue lets a release wait for the next cut, so that one commit serves both, unless the window withholds that.
func isFlushDue(next *state.Coordinator, settings state.Settings, cuts []*state.Cut, mode releaseMode) bool {
	return slices.ContainsFunc(cuts, func(held *state.Cut) bool {
		isOverdue := next.Latest.Uptime-held.FindHoldEnd(settings) >= settings.FlushInterval+maxRecordDelay
		return held.Cut > next.FlushCut || held.Cut > next.ReleasedCut && isOverdue && mode.coversHold(&next.Latest, held, settings)
	})
}

package flushing

import (
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// holdSlack covers the difference in rate between two monotonic clocks.
	holdSlack = 100 * time.Millisecond
	// Flushes pause while store or merge has more than maxOutputsPerNode outputs per node to consume.
	// Records then accumulate in the streams, whose backlog limit makes the collectors refuse.
	maxOutputsPerNode = 16
	// maxFlushDelay is how long a cut waits for the release of an earlier one, so that one commit serves both.
	// If the hold is a multiple of the flush interval, the two fall due at most a tick and holdSlack apart.
	maxFlushDelay = 2 * state.Tick
	// unconfirmedReleaseTimeout is how long a stream is silent or unreadable before cuts are released without it.
	// Those store every span, which is too costly for a pair of nodes that merely restarts.
	unconfirmedReleaseTimeout = 2 * state.MissingTimeout
)

// release lets a tick release the cuts whose holds end by coveredUptime.
type release struct {
	coveredUptime time.Duration
	isUnconfirmed bool
}

// findRelease returns an unconfirmed release while the errors in some stream have long been out of decide's reach.
// A stream that is missing only because its reduce is slow hides no error. findMemoryRefusal bounds the open spans.
func findRelease(next *state.Coordinator, snapshot *state.Snapshot, poll *polling.Result, covered CoveredUptimes) release {
	hidesErrors := func(stream *state.Stream) bool {
		return next.LateStreams[stream.ID] >= unconfirmedReleaseTimeout && isOutOfReach(snapshot, poll, stream)
	}
	if slices.ContainsFunc(snapshot.Streams, hidesErrors) {
		return release{coveredUptime: covered.responsive, isUnconfirmed: true}
	}
	return release{coveredUptime: covered.all}
}

// isOutOfReach reports whether a stream has been silent or unreadable for state.MissingTimeout. Its lateness alone does
// not show that: a slow stream is also silent for the few ticks of its takeover.
func isOutOfReach(snapshot *state.Snapshot, poll *polling.Result, stream *state.Stream) bool {
	if poll.IsSilent(stream) && poll.StartUptime-poll.Streams[stream.ID].StartUptime >= state.MissingTimeout {
		return true
	}
	undecidedCutCount := snapshot.Coordinator.Latest.Cut - snapshot.FindWatermark(state.KindDecide).Cut
	return isUnreadable(snapshot, stream) && undecidedCutCount >= int64(state.MissingTimeout/state.Tick)
}

func findHoldEnd(held *state.Cut, settings state.Settings) time.Duration {
	if failpoint.HasDefect(failpoint.EarlyRelease) {
		return 0
	}
	return held.Uptime + settings.Hold + holdSlack
}

// planFlush advances FlushCut and ReleasedCut within cuts, if possible both in the same tick.
func planFlush(next *state.Coordinator, snapshot *state.Snapshot, cuts []*state.Cut, allowed release) {
	isBacklogged := len(snapshot.Outputs) > maxOutputsPerNode*len(snapshot.Nodes)
	if isBacklogged || !isFlushDue(next, snapshot.Settings, cuts, allowed) {
		return
	}
	next.FlushCut = cuts[len(cuts)-1].Cut
	for _, held := range cuts {
		if held.Cut <= next.ReleasedCut || findHoldEnd(held, snapshot.Settings) > allowed.coveredUptime {
			continue
		}
		next.ReleasedCut, next.ReleasingCut = held.Cut, next.Latest.Cut
		next.ConfirmingCut = min(next.ConfirmingCut, next.Latest.Cut) // It also covers the holds of all earlier cuts.
		if allowed.isUnconfirmed {
			next.ConfirmingCut = state.NoConfirmingCut
		}
	}
}

// isFlushDue lets a new cut wait briefly for a hold that is about to end, and a release wait for the next cut.
func isFlushDue(next *state.Coordinator, settings state.Settings, cuts []*state.Cut, allowed release) bool {
	now := next.Latest.Uptime
	newIndex := slices.IndexFunc(cuts, func(held *state.Cut) bool { return held.Cut > next.FlushCut })
	var deadline time.Duration
	if newIndex >= 0 {
		deadline = cuts[newIndex].Uptime + min(maxFlushDelay, settings.FlushInterval/2)
	}
	for _, held := range cuts {
		if held.Cut <= next.ReleasedCut {
			continue
		}
		holdEnd := findHoldEnd(held, settings)
		isHoldOver := holdEnd <= allowed.coveredUptime
		if isHoldOver && now-holdEnd >= settings.FlushInterval {
			return true
		}
		if !isHoldOver && holdEnd <= deadline && now < deadline {
			return false
		}
	}
	return newIndex >= 0
}

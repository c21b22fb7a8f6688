package flushing

import (
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// One flow-control window holds all backlog in the streams, whichever step is slow. The flushed cut leads what store
// and merge have consumed by at most the hold plus flowAllowance. The released cut leads by twice that, so that it
// catches up after a missing stream, but not in one burst. Decide stops at
// state.Snapshot.FindDecideCut, and each collector throttles by the age of its backlog. See journal/flow-control.md.
const (
	flowAllowance = time.Minute
	// minReportedBacklogAge exceeds the age of a backlog after one failure.
	minReportedBacklogAge = time.Minute
)

// advanceWindow returns the next value of state.Coordinator.Flow. It follows the outputs instead of the cursors'
// progress, which a consumer advances only with the last of them, and merge not at all while no rule set exists.
func advanceWindow(snapshot *state.Snapshot) state.FlowWindow {
	window := snapshot.Coordinator.Flow
	newest := window.Consumed
	if len(window.Pending) > 0 {
		newest = window.Pending[len(window.Pending)-1]
	}
	if evaluated := snapshot.FindEvaluatedCut(); evaluated.Cut > newest.Evaluated.Cut {
		window.Pending = append(slices.Clip(window.Pending), state.FlowMark{
			Revision: snapshot.Revision, Evaluated: evaluated.GetTime(), Released: snapshot.FindReleasedCut().GetTime(),
		})
	}
	if len(window.Pending) == 0 || snapshot.FindFirstWaitingWindow() < snapshot.Coordinator.FixedBefore {
		return window // Store has only saved some of the spans that it must evaluate.
	}
	index := slices.IndexFunc(snapshot.Outputs, func(output *state.Output) bool {
		return snapshot.AwaitsOutput(state.KindStore, output) || snapshot.AwaitsOutput(state.KindMerge, output)
	})
	for len(window.Pending) > 0 && (index < 0 || window.Pending[0].Revision < snapshot.Outputs[index].Revision) {
		window.Consumed, window.Pending = window.Pending[0], window.Pending[1:]
	}
	return window
}

// limitToWindow returns the prefix of cuts that is within length of start. It includes the first cut after start,
// which after an outage of the metadata store is any time later.
func limitToWindow(cuts []*state.Cut, start state.CutTime, length time.Duration) []*state.Cut {
	for index, cut := range cuts {
		if index > 0 && cuts[index-1].Cut > start.Cut && cut.Uptime > start.Uptime+length {
			return cuts[:index]
		}
	}
	return cuts
}

// measureBacklogAges returns the values of state.Poll.BacklogAge, by node ID. Evaluated records that wait for their
// release do not count, because a missing stream delays that for all others.
func measureBacklogAges(snapshot *state.Snapshot) map[string]time.Duration {
	ages := map[string]time.Duration{}
	for _, cut := range snapshot.Cuts {
		age := (snapshot.Coordinator.Latest.Uptime - cut.Uptime).Truncate(time.Second)
		if age < minReportedBacklogAge {
			break
		}
		for _, stream := range snapshot.Streams {
			isWaiting := stream.EvaluatedPosition < cut.Positions[stream.ID] && !snapshot.Coordinator.IsMissing(stream.ID)
			if isWaiting && snapshot.IsReadable(stream) {
				ages[stream.Owner.ID] = max(ages[stream.Owner.ID], age)
			}
		}
	}
	return ages
}

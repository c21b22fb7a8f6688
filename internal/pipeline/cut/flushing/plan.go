// Package flushing advances the cuts through their states, and decides what happens to each stream.
package flushing

import (
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

// PlanCut sets next's latest cut, its late streams and their reducers. next is a copy of the previous record, with its times.
func PlanCut(next *state.Coordinator, snapshot *state.Snapshot, poll *polling.Result) {
	next.LateStreams, next.Reducers = findLateStreams(snapshot, poll), assignReducers(snapshot, poll)
	advanceCut(next, snapshot, poll)
	if snapshot.IsSalvaging() { // The salvage may add streams, so the cut covers no more time than the previous one.
		cut := snapshot.Coordinator.Latest
		cut.Cut, cut.Uptime, cut.Positions, cut.SpanCounts = next.Latest.Cut, next.Latest.Uptime, next.Latest.Positions, next.Latest.SpanCounts
		next.Latest = cut
	}
}

// PlanFlush sets next's flushed and released cuts, its shortfalls and its disks. It returns the writes of cut records.
func PlanFlush(next *state.Coordinator, snapshot *state.Snapshot, poll *polling.Result) []meta.Write {
	updateShortfalls(next, snapshot, poll)
	next.Disks, next.Flow = summarizeDisks(poll), advanceWindow(snapshot)
	writes, cuts := planCutRecords(snapshot, next)
	next.Latest.SpanCounts = nil
	planFlush(next, snapshot.Settings, cuts, selectReleaseMode(next, snapshot, poll))
	return writes
}

// Package flushing advances the cuts through their states, and decides what happens to each stream.
package flushing

import (
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

// PlanCut sets next's latest cut and its late streams. next is a copy of the previous record, with its times.
func PlanCut(next *state.Coordinator, snapshot *state.Snapshot, poll *polling.Result) CoveredUptimes {
	next.LateStreams = findLateStreams(snapshot, poll)
	return advanceCut(next, snapshot, poll)
}

// PlanFlush sets next's flushed and released cuts, and its disks. It returns the writes of cut records.
func PlanFlush(next *state.Coordinator, snapshot *state.Snapshot, poll *polling.Result, covered CoveredUptimes) []meta.Write {
	next.Disks = summarizeDisks(poll)
	writes, cuts := planCutRecords(snapshot, next)
	planFlush(next, snapshot, cuts, findRelease(next, snapshot, poll, covered))
	return writes
}

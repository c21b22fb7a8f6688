package decide

import (
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
)

// A child of a split replays its ancestors' log objects without the traces outside its hash range, first as a follower.
// The parent then forks: one commit ends the part of its log that the children inherit, and creates their cursors. So
// each copy of a span is decided once, by the parent before the fork or by one partition after it.
//
// Each partition archives its own traces of an inherited object. The ancestor deletes that after its descendants have.

// maxDividedWindowCount bounds the size of a fork's transaction during a stall.
const maxDividedWindowCount = 64

// findLayout returns the layout in which partition has the range of cursor.
func findLayout(snapshot *state.Snapshot, cursor *state.DecideCursor) state.Layout {
	return snapshot.Settings.GetNextLayout().SelectPrefix(cursor.SplitCount)
}

// commitFork applies the snapshot's latest split to a partition that this worker serves.
func (partition *Partition) commitFork(loaded *memory, snapshot *state.Snapshot) error {
	if err := partition.prepareCommit(loaded, snapshot, false); err != nil {
		return err
	}
	layout, pending, cursors, parent := snapshot.Settings.GetLayout(), partition.pending, &snapshot.Cursors, partition.index
	parentCount := layout[len(layout)-2]
	childCounts := divideCounts(pending.cursor.Counts, layout.CountPartitions()/parentCount)
	pending.cursor.SplitCount, pending.layout = layout.CountSplits(), layout
	for child := parent + parentCount; child < layout.CountPartitions(); child += parentCount {
		decided := pending.cursor.BuildChild(parent, partition.cursor.Revision, layout.CountSplits())
		decided.Counts = childCounts
		pending.attempt.Put(state.KindDecide.FormatName(child).Key(), decided)
		pending.attempt.Put(state.KindStore.FormatName(child).Key(), cursors.Store[parent].BuildChild(snapshot.Coordinator.Latest.Cut))
		pending.attempt.Put(state.KindCompact.FormatName(child).Key(), cursors.Compact[parent].BuildChild())
		if cursors.Exports[state.KindForward][parent].Revision != 0 { // A cursor that is created later skips the first blocks.
			pending.attempt.Put(state.KindForward.FormatName(child).Key(), state.ExportCursor{Export: state.ExportPosition{Sequence: 1}})
		}
	}
	failpoint.Reach(failpoint.BeforeCommit("fork"))
	defer failpoint.Reach(failpoint.AfterCommit("fork"))
	return partition.finishCommit()
}

// divideCounts returns the unique spans that each of factor-1 children takes, and subtracts them from counts. The audit
// needs only the sum, but the memory of a partition is estimated from its own.
func divideCounts(counts state.WindowCounts, factor int) state.WindowCounts {
	share, windows := state.WindowCounts{}, slices.Sorted(maps.Keys(counts))
	for _, window := range windows[max(len(windows)-maxDividedWindowCount, 0):] {
		if uniqueCount := counts[window].Unique / uint64(factor); uniqueCount > 0 {
			share.GetOrCreate(window).Unique = uniqueCount
			counts[window].Unique -= uniqueCount * uint64(factor-1)
		}
	}
	return share
}

// narrowRange removes the traces and held spans that partition lacks in layout. All of memory must be committed.
// The identities stay until their windows close, because they do not reveal their traces.
func (memory *memory) narrowRange(layout state.Layout, partition int) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	hashes := layout.GetHashRange(partition)
	isUnchanged := hashes == memory.hashes
	if memory.hashes, memory.splitCount = hashes, layout.CountSplits(); isUnchanged {
		return
	}
	// The children have inherited the last log object, so no commit may replace it.
	memory.hasOpenLog, memory.changedTraces, memory.loggedSpans, memory.lastLoggedWindow = false, nil, nil, 0
	// An earlier verdictTable shares the words and the held spans, and must not see the reuse of an index.
	memory.verdictWords = append(platform.MakeHugeSlice[uint64](0, cap(memory.verdictWords)), memory.verdictWords...)
	for index := range memory.traces {
		if trace := &memory.traces[index]; trace.lastCut != 0 && !digest.HashTrace(&trace.id).IsInRange(hashes) {
			memory.freeTrace(uint32(index))
		}
	}
	isFreed := func(index uint32) bool { return memory.traces[index].lastCut == 0 }
	for index := range memory.logs {
		memory.logs[index].traceIndexes = slices.DeleteFunc(memory.logs[index].traceIndexes, isFreed)
	}
	for _, progress := range memory.streams {
		progress.held = slices.Clone(progress.held)
		for index := range progress.held {
			held := &progress.held[index]
			held.spans = slices.DeleteFunc(slices.Clone(held.spans), func(span heldSpan) bool { return isFreed(span.traceAndDuplicate >> 1) })
		}
	}
}

// removeOtherTraces removes from task the traces outside hashes, and their spans.
func (task *logTask) removeOtherTraces(hashes state.HashRange) {
	newIndexes, ownTraces := make([]int32, len(task.traces)), task.traces[:0]
	ownPolicies := task.policies[:0]
	for index, trace := range task.traces {
		task.lastCut = max(task.lastCut, int64(trace.lastCut))
		if newIndexes[index] = -1; digest.HashTrace(&trace.id).IsInRange(hashes) {
			newIndexes[index], ownTraces = int32(len(ownTraces)), append(ownTraces, trace)
			if task.policies != nil {
				ownPolicies = append(ownPolicies, task.policies[index])
			}
		}
	}
	task.traces, task.policies = ownTraces, ownPolicies
	for index := range task.ranges {
		var ownSpans []heldSpan
		for _, span := range task.ranges[index].spans {
			if newIndex := newIndexes[span.traceAndDuplicate>>1]; newIndex >= 0 {
				ownSpans = append(ownSpans, heldSpan{recordOffset: span.recordOffset, traceAndDuplicate: uint32(newIndex)<<1 | span.traceAndDuplicate&1})
			}
		}
		task.ranges[index].spans = ownSpans
	}
}

// trimInheritedLogs returns the part of inherited that selects remaining, which is a suffix of the partition's log.
func trimInheritedLogs(inherited []state.LogRange, remaining []logObject) (trimmed []state.LogRange) {
	for _, logs := range inherited {
		if len(remaining) > 0 && state.ParseGuardRevision(remaining[0].name) <= logs.LastRevision {
			logs.FirstRevision = max(logs.FirstRevision, state.ParseGuardRevision(remaining[0].name))
			trimmed = append(trimmed, logs)
		}
	}
	return trimmed
}

// isLogRetained reports whether this partition has written the log object name, and a descendant still needs it.
func (memory *memory) isLogRetained(snapshot *state.Snapshot, name string) bool {
	return memory.splitCount > 0 && state.ParseObjectPartition(name) == memory.partition && snapshot.IsLogInherited(name)
}

// findFutureBoundary returns the end of the windows whose future objects neither the partition nor a descendant needs.
func (partition *Partition) findFutureBoundary(loaded *memory, snapshot *state.Snapshot) int64 {
	closedBefore := loaded.watermark.ClosedBefore
	for _, relative := range snapshot.Settings.GetLayout().ListRelatives(partition.index) {
		if relative > partition.index {
			closedBefore = min(closedBefore, snapshot.Cursors.Decide[relative].ClosedBefore)
		}
	}
	return closedBefore
}

// findCompactRevision returns a revision that rises whenever compact changes an archive of the partition's lineage.
func (partition *Partition) findCompactRevision(snapshot *state.Snapshot) (revision meta.Revision) {
	for _, ancestor := range partition.layout.ListLineage(partition.index) {
		if ancestor < len(snapshot.Cursors.Compact) {
			revision = max(revision, snapshot.Cursors.Compact[ancestor].Revision)
		}
	}
	return revision
}

// readLineageObjects returns the current entries of collection that may hold traces of the partition, in name order.
func (partition *Partition) readLineageObjects(collection state.Collection, selectKeys func(state.Collection) meta.Range) ([]*state.Object, error) {
	catalog, err := partition.environment.NewReader().ReadLineageObjects(collection, partition.layout, partition.index, selectKeys)
	if err != nil {
		return nil, err
	}
	return catalog.Objects, nil
}

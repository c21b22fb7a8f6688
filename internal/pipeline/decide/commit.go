package decide

import (
	"errors"
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// pendingCommit is a commit that has not been applied to memory. While it exists, memory does not change.
type pendingCommit struct {
	attempt *task.Attempt
	// cursor has a nonzero Revision once the commit is known to have succeeded.
	cursor        state.DecideCursor
	logName       string
	lastWindow    int64
	expiry        expiry
	futureObjects []futureObject
	// layout is nil unless the commit is a fork.
	layout state.Layout
}

const (
	nearFlushSeconds    = 2
	minEarlyCommitBytes = 4 << 20
)

// isFlushNear reports whether the coordinator is about to record a cut, as it does at each multiple of FlushInterval.
func isFlushNear(snapshot *state.Snapshot) bool {
	flushSeconds := state.ToSeconds(snapshot.Settings.FlushInterval)
	return snapshot.Coordinator.Latest.GetProgress().CoveredTime%flushSeconds >= flushSeconds-nearFlushSeconds
}

// isEarlyCommitDue reports whether a large log should be written now, so that verdicts wait only for a small one.
func (memory *memory) isEarlyCommitDue(snapshot *state.Snapshot) bool {
	return memory.hasUncommittedTrace && memory.estimateLogBytes() >= minEarlyCommitBytes && isFlushNear(snapshot)
}

// commitIfDue commits when verdicts wait for it, and to bound the uncommitted work. An expiry reads and writes several
// objects, so it gets its own commit between two flushes if there is time for one.
func (partition *Partition) commitIfDue(loaded *memory, snapshot *state.Snapshot) error {
	committedCut, decidedCut := partition.cursor.GetProgress().Cut, loaded.progress.Cut
	// The readable streams of a blocked cut are evaluated, so that they do not look late.
	isBlocked := findLastRecordedCut(snapshot, snapshot.FindDecideCut().Cut) > decidedCut
	hasVerdicts := findLastRecordedCut(snapshot, decidedCut) > committedCut || isBlocked && loaded.hasUncommittedTrace
	releasingCut := snapshot.Coordinator.ReleasingCut
	hasVerdicts = hasVerdicts || loaded.findReleasableCut() < releasingCut && releasingCut <= loaded.watermark.Cut
	isLarge := decidedCut >= committedCut+maxUncommittedCuts || partition.fetchedBytes.Load() >= maxFetchBytes
	isReported := slices.Equal(loaded.listUnreadableStreams(snapshot), partition.cursor.UnreadableStreams)
	hasExpiredLogs, isBetweenFlushes := loaded.countExpiredLogs(snapshot) > 0, !hasVerdicts && !isFlushNear(snapshot)
	isExpiryDue := hasExpiredLogs && isBetweenFlushes && decidedCut >= committedCut+fetchIntervalCuts
	if !hasVerdicts && !isLarge && isReported && !isExpiryDue && !loaded.isEarlyCommitDue(snapshot) {
		return nil
	}
	includesExpiry := isBetweenFlushes || partition.hasPostponedExpiry
	if err := partition.prepareCommit(loaded, snapshot, includesExpiry); err != nil {
		return err
	}
	partition.hasPostponedExpiry = hasExpiredLogs && hasVerdicts && !includesExpiry
	return partition.finishCommit()
}

func (partition *Partition) prepareCommit(loaded *memory, snapshot *state.Snapshot, includesExpiry bool) (err error) {
	// The log does not record that a trace is unchecked, so a replay would forget its archived state.
	if err := partition.checkNewTraces(loaded); err != nil {
		return err
	}
	environment := partition.environment
	attempt := task.Begin(environment, partition.objects, state.KindDecide.FormatName(partition.index), partition.cursor.Revision)
	pending := &pendingCommit{
		attempt:    attempt,
		cursor:     state.DecideCursor{StepCursor: state.StepCursor{Watermark: loaded.watermark, Counts: loaded.counts.CloneFrom(0)}, Attempt: environment.Scheduler.GenerateRandom()},
		lastWindow: loaded.lastLoggedWindow,
	}
	if includesExpiry {
		pending.expiry = loaded.planExpiry(snapshot)
	}
	pending.cursor.IndexedSince, pending.cursor.RestoreEndCut = loaded.indexedSince, loaded.restoreEndCut
	pending.cursor.SampledCut = loaded.decisions.sampledCut
	pending.cursor.SplitCount = loaded.splitCount
	pending.cursor.InheritedLogs = trimInheritedLogs(partition.cursor.InheritedLogs, loaded.logs[pending.expiry.logCount:])
	pending.cursor.Responsive = new(loaded.progress)
	pending.cursor.UnreadableStreams = loaded.listUnreadableStreams(snapshot)
	if loaded.hasUncommittedTrace {
		if loaded.hasOpenLog {
			attempt.DeleteObject(loaded.logs[len(loaded.logs)-1].name)
		}
		encoded := loaded.encodeLog(environment.GetActiveVersion())
		contents := loaded.describeLog(encoded, snapshot.Coordinator.Latest.Cut)
		pending.logName, err = attempt.AddObject(state.CollectionLog.SelectPartition(partition.index), encoded, contents)
		if err != nil {
			return err
		}
	}
	pending.futureObjects, err = loaded.future.addChanges(attempt, partition.index, partition.findFutureBoundary(loaded, snapshot))
	if err == nil {
		err = partition.addExpiry(attempt, loaded, pending.expiry, &snapshot.Coordinator)
	}
	if err != nil {
		attempt.Release()
		return err
	}
	partition.pending = pending
	return nil
}

// addExpiry makes attempt replace the log objects of plan with objects of the archive, span counts and folded index.
func (partition *Partition) addExpiry(
	attempt *task.Attempt, loaded *memory, plan expiry, coordinator *state.Coordinator,
) error {
	addObject := func(collection state.Collection, data []byte) (err error) {
		if len(data) > 0 {
			contents := BuildExpiryContents(collection, coordinator, loaded.watermark.Cut)
			contents.SplitCount = loaded.splitCount
			_, err = attempt.AddObject(collection.SelectPartition(partition.index), data, contents)
		}
		return err
	}
	plan.singleSpanTraces = partition.selectSingleSpanTraces(loaded, plan)
	if err := addObject(state.CollectionArchive, loaded.encodeArchive(plan)); err != nil {
		return err
	}
	if err := addObject(state.CollectionCounts, loaded.encodeSpanCounts(plan)); err != nil {
		return err
	}
	if err := addObject(state.CollectionFolded, loaded.encodeFoldedObject(plan)); err != nil {
		return err
	}
	for _, expired := range loaded.logs[:plan.logCount] {
		if state.ParseObjectPartition(expired.name) == partition.index {
			attempt.DeleteObject(expired.name)
		}
	}
	return nil
}

// finishCommit sends the pending commit until its outcome is known. Only a lost commit discards the memory.
func (partition *Partition) finishCommit() (err error) {
	pending, loaded := partition.pending, partition.memory.Load()
	if pending.cursor.Revision == 0 {
		pending.cursor.Revision, err = pending.attempt.Commit(pending.cursor)
	}
	if errors.Is(err, meta.ErrConflict) {
		cursors, readErr := state.ReadRecords[state.DecideCursor](partition.environment.Meta, state.KindDecide.FormatName(partition.index).Range())
		if readErr != nil {
			return readErr
		}
		if len(cursors) == 0 || cursors[0].Attempt != pending.cursor.Attempt {
			partition.pending = nil // Advance takes over again if the cursor has moved, and otherwise writes the objects again.
			pending.attempt.Release()
			return err
		}
		pending.cursor.Revision, err = cursors[0].Revision, nil
	}
	if err == nil && pending.expiry.logCount > 0 {
		err = partition.refreshArchive(loaded, partition.archiveRevision)
	}
	if err != nil {
		return err
	}
	loaded.applyCommit(pending)
	if pending.layout != nil {
		partition.layout, loaded.counts = pending.layout, pending.cursor.Counts.CloneFrom(0)
		loaded.narrowRange(pending.layout, partition.index)
	}
	partition.cursor, partition.pending, partition.status = pending.cursor, nil, memoryOwned
	partition.publishMemory(loaded)
	partition.fetchedBytes.Store(0)
	return nil
}

func (memory *memory) applyCommit(committed *pendingCommit) {
	memory.recordLog(committed)
	memory.markCommitted()
	memory.applyExpiry(committed.expiry)
	memory.future = futureIdentities{committed: committed.futureObjects}
}

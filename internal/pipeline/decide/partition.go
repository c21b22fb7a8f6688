// Package decide is step 3: each trace-ID partition deduplicates spans, remembers which traces are
// kept, and gives reduce a verdict for each span.
//
// A partition tracks each stream by itself. A range of a stream passes through these states:
//
//	decided    Its digests are applied to memory.
//	committed  A log object holds the outcome. Reduce may now ask for its verdicts.
//	reduced    Its spans have left memory. Their identities stay until their window closes.
//
// Which copy of a span counts depends on the order of the fetches, so another worker could select another copy. No
// verdict is therefore given for a range that is not committed. Flags only accumulate, so a worker that has lost its
// partition without knowing it still knows every error in the cuts up to its watermark, and may answer for those.
//
// Cuts are decided in order, so the copy that counts is in the earliest flush that has one, and no settled window lacks
// it. An unreadable stream thus blocks later cuts. The partition commits what it has of the blocked cut and lists the
// stream in its cursor. Once the coordinator calls the stream missing, the partition's progress continues without it.
// Its watermark, on which folding, sealing and forgetting depend, waits for every stream.
package decide

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/steptime"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

const (
	// Digests are fetched when a flush needs them, and every fetchIntervalCuts for trace lookups.
	fetchIntervalCuts = 3
	// Each cut with a record is committed. maxUncommittedCuts bounds the work that is lost with a long flush interval.
	maxUncommittedCuts = 15
	// maxFetchBytes bounds the digests of one commit.
	maxFetchBytes = 128 << 20
)

// Partition runs one partition on one worker. One goroutine calls Advance, Follow and Release.
type Partition struct {
	environment *state.Environment
	objects     *object.Client
	digests     *digest.Server
	index       int
	// memory is nil while the partition is released.
	memory    atomic.Pointer[memory]
	published atomic.Pointer[publication]
	phase     atomic.Uint32

	timer  state.RunTimer
	status memoryStatus
	// layout gives the range of memory. It is the next one in the follower of a split.
	layout state.Layout
	// cursor is the committed cursor that memory continues.
	cursor          state.DecideCursor
	loadedRevision  meta.Revision
	fetchedBytes    atomic.Int64 // Since the last commit.
	pending         *pendingCommit
	archiveRevision meta.Revision
	// hasPostponedExpiry is true if a commit has omitted the expiry that is due, because verdicts waited for it.
	hasPostponedExpiry bool
}

func newPartition(environment *state.Environment, objects *object.Client, digests *digest.Server, index int) *Partition {
	partition := &Partition{environment: environment, objects: objects, digests: digests, index: index, layout: environment.GetLayout()}
	partition.timer = state.RunTimer{Environment: environment, Step: steptime.Decide}
	partition.publishMemory(nil)
	return partition
}

// Release frees the memory of a partition that this worker neither serves nor follows.
func (partition *Partition) Release() {
	partition.publishMemory(nil)
	partition.setPhase(PhaseReleased)
	partition.memory.Store(nil)
	partition.status, partition.pending = memoryIncomplete, nil
}

// Advance serves the partition: it decides the snapshot's latest cut, and commits, when these are due.
func (partition *Partition) Advance(snapshot *state.Snapshot) error {
	defer partition.timer.StartRun()()
	if partition.pending != nil {
		return partition.finishCommit()
	}
	if snapshot.AwaitsFork(partition.index) {
		return partition.Follow(snapshot)
	}
	isOwned := partition.status == memoryOwned
	if isOwned && snapshot.Revision < max(partition.cursor.Revision, partition.loadedRevision) {
		return nil // The memory is newer than the snapshot, and may hold streams that the snapshot lacks.
	}
	if !isOwned || snapshot.Cursors.Decide[partition.index].Revision != partition.cursor.Revision {
		var err error
		if snapshot, err = partition.takeOver(); err != nil || snapshot == nil {
			return err
		}
	}
	loaded := partition.memory.Load()
	loaded.recordRestore(snapshot)
	if err := partition.refreshOutdatedArchive(loaded, snapshot); err != nil {
		return err
	}
	// The children copy the state of the adoption, which the salvage schedules.
	if partition.cursor.SplitCount < snapshot.Settings.GetLayout().CountSplits() && !snapshot.AwaitsSalvage(partition.index) {
		return partition.commitFork(loaded, snapshot)
	}
	decideErr := partition.decideDueCuts(loaded, snapshot)
	if partition.memory.Load() == nil {
		partition.Release()
		return decideErr
	}
	if partition.fetchedBytes.Load() >= maxFetchBytes {
		partition.setPhase(PhaseServingBehind)
		return cmp.Or(partition.commitIfDue(loaded, snapshot), decideErr)
	}
	if err := partition.commitIfDue(loaded, snapshot); err != nil {
		return err
	}
	if _, exists := loaded.findLastIncompleteWindow(); exists {
		return cmp.Or(partition.readSkippedIdentities(loaded, snapshot, 0, maxBackfillBytes), decideErr)
	}
	partition.setPhase(PhaseServingCurrent)
	return decideErr
}

// findLastRecordedCut returns the newest cut up to maxCut at which reduce may stop, or 0.
func findLastRecordedCut(snapshot *state.Snapshot, maxCut int64) int64 {
	for _, cut := range slices.Backward(snapshot.Cuts) {
		if cut.Cut <= maxCut {
			return cut.Cut
		}
	}
	return 0
}

// decideDueCuts decides each recorded cut by itself, and then the latest, as far as the flow-control window allows.
func (partition *Partition) decideDueCuts(loaded *memory, snapshot *state.Snapshot) error {
	lastCut, decidedCut := snapshot.FindDecideCut().Cut, loaded.progress.Cut
	neededCut := max(snapshot.Coordinator.ReleasingCut, findLastRecordedCut(snapshot, lastCut))
	if neededCut <= decidedCut && lastCut < decidedCut+fetchIntervalCuts && !loaded.isEarlyCommitDue(snapshot) {
		return nil
	}
	for _, cut := range append(slices.Clip(snapshot.Cuts), &snapshot.Coordinator.Latest) {
		if cut.Cut > lastCut {
			break
		}
		if err := partition.decideCut(loaded, snapshot, cut); err != nil {
			return err
		}
	}
	return nil
}

func (partition *Partition) decideCut(loaded *memory, snapshot *state.Snapshot, cut *state.Cut) error {
	if cut.Cut <= loaded.progress.Cut {
		return nil
	}
	loaded.currentCut, loaded.currentTime = uint32(cut.Cut), uint32(snapshot.Coordinator.ClusterTime)
	settings := snapshot.Settings
	loaded.currentRatio = cut.GetCutSettings(settings).SampleRatio
	loaded.decisions.beginCut(snapshot, cut)
	loaded.future.firstWindow = snapshot.Coordinator.FindConfirmedTime() + state.ToSeconds(settings.MaxClockSkew+settings.Window)
	loaded.dropConsumed(snapshot)
	requiredWindow, fetchErr := partition.decideRanges(loaded, snapshot, cut)
	for requiredWindow != noRequiredWindow && partition.memory.Load() != nil {
		if err := partition.readSkippedIdentities(loaded, snapshot, requiredWindow, math.MaxInt64); err != nil {
			return err
		}
		requiredWindow, fetchErr = partition.decideRanges(loaded, snapshot, cut)
	}
	if partition.memory.Load() == nil {
		return fetchErr
	}
	if err := loaded.mergeRestoredRows(snapshot); err != nil {
		return errors.Join(err, partition.refreshArchive(loaded, partition.archiveRevision))
	}
	defer partition.publishMemory(loaded)
	if loaded.finishCut(snapshot, cut) {
		return nil // Status reports the missing streams.
	}
	return fetchErr
}

func (memory *memory) listUndecidedRanges(snapshot *state.Snapshot, cut *state.Cut) (ranges []stream.Range) {
	for _, record := range snapshot.Streams {
		start, end := memory.streams[record.ID].decidedPosition, cut.Positions[record.ID]
		if start < end {
			ranges = append(ranges, stream.Range{ID: record.ID, Start: start, End: end})
		}
	}
	return ranges
}

// finishCut advances the progress to cut if only missing streams have undecided ranges in it, and reports whether
// it did. It advances the watermark if no stream has.
func (memory *memory) finishCut(snapshot *state.Snapshot, cut *state.Cut) bool {
	undecided := memory.listUndecidedRanges(snapshot, cut)
	isAwaited := func(positions stream.Range) bool {
		return !snapshot.Coordinator.IsMissing(positions.ID) || failpoint.HasDefect(failpoint.WaitForUnreadableStream)
	}
	if slices.ContainsFunc(undecided, isAwaited) {
		return false
	}
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	memory.progress = cut.GetProgress()
	if len(undecided) == 0 {
		memory.watermark = cut.Watermark
		memory.closeCoveredDecisions(snapshot, cut)
	}
	return true
}

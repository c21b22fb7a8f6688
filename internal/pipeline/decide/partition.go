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
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/storage/task"
)

const (
	// Digests are fetched when a flush needs them, and every fetchIntervalCuts for trace lookups.
	fetchIntervalCuts = 3
	// Each cut with a record is committed. maxUncommittedCuts bounds the work that is lost with a long flush interval.
	maxUncommittedCuts = 15
	// A missing stream is fetched again after retryFactor times the duration of its failed fetch, so its
	// timeouts delay the other streams for a small share of the time.
	retryFactor = 4
	// When a zone fails, the fetches from all its collectors time out. They must do so together.
	fetchConcurrency = 256
	// maxFetchBytes bounds the digests of one commit.
	maxFetchBytes = 128 << 20
)

// Partition runs one partition on one worker.
type Partition struct {
	environment *state.Environment
	objects     *object.Client
	digests     *digest.Server
	index       int
	// memory is nil while the partition is assigned elsewhere or is loading.
	memory atomic.Pointer[memory]

	// cursor is the committed cursor that memory continues.
	cursor          state.DecideCursor
	loadedRevision  meta.Revision
	fetchedBytes    atomic.Int64 // Since the last commit.
	pending         *pendingCommit
	archiveRevision meta.Revision
	archiveTables   map[string]*sortedtable.Reader
}

// pendingCommit is a commit that has not been applied to memory. While it exists, memory does not change.
type pendingCommit struct {
	attempt *task.Attempt
	// cursor has a nonzero Revision once the commit is known to have succeeded.
	cursor        state.DecideCursor
	logName       string
	lastWindow    int64
	expiry        expiry
	futureObjects []futureObject
}

// Release frees the memory of a partition that is no longer assigned to this worker.
func (partition *Partition) Release() {
	partition.memory.Store(nil)
	partition.pending, partition.archiveTables = nil, nil
}

// IsLoaded reports whether the partition can answer requests on this worker.
func (partition *Partition) IsLoaded() bool { return partition.memory.Load() != nil }

// Advance decides the snapshot's latest cut, and commits, when these are due.
func (partition *Partition) Advance(snapshot *state.Snapshot) error {
	if partition.pending != nil {
		return partition.finishCommit()
	}
	cursor := &snapshot.Cursors.Decide[partition.index]
	if snapshot.Revision < max(partition.cursor.Revision, partition.loadedRevision) {
		return nil // The memory is newer than the snapshot, and may hold streams that the snapshot lacks.
	}
	if partition.memory.Load() == nil || cursor.Revision != partition.cursor.Revision {
		var err error
		if snapshot, err = partition.loadMemory(); err != nil {
			return fmt.Errorf("load the log: %w", err)
		}
	}
	loaded := partition.memory.Load()
	loaded.recordRestore(snapshot)
	if revision := snapshot.Cursors.Compact[partition.index].Revision; revision != partition.archiveRevision {
		if err := partition.refreshArchive(loaded, revision); err != nil {
			return err
		}
	}
	decideErr := partition.decideDueCuts(loaded, snapshot)
	if partition.memory.Load() == nil || !partition.isCommitDue(loaded, snapshot) {
		return decideErr
	}
	if err := partition.prepareCommit(loaded, snapshot); err != nil {
		return err
	}
	return cmp.Or(partition.finishCommit(), decideErr)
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

// decideDueCuts decides each recorded cut by itself, and then the latest.
func (partition *Partition) decideDueCuts(loaded *memory, snapshot *state.Snapshot) error {
	coordinator, decidedCut := &snapshot.Coordinator, loaded.progress.Cut
	neededCut := max(coordinator.ReleasingCut, findLastRecordedCut(snapshot, coordinator.Latest.Cut))
	if neededCut <= decidedCut && coordinator.Latest.Cut < decidedCut+fetchIntervalCuts {
		return nil
	}
	for _, cut := range append(slices.Clip(snapshot.Cuts), &coordinator.Latest) {
		if err := partition.decideCut(loaded, snapshot, cut); err != nil {
			return err
		}
	}
	return nil
}

func (partition *Partition) isCommitDue(loaded *memory, snapshot *state.Snapshot) bool {
	committedCut, decidedCut := partition.cursor.GetProgress().Cut, loaded.progress.Cut
	// The readable streams of a blocked cut are evaluated, so that they do not look late.
	isBlocked := findLastRecordedCut(snapshot, snapshot.Coordinator.Latest.Cut) > decidedCut
	hasVerdicts := findLastRecordedCut(snapshot, decidedCut) > committedCut || isBlocked && loaded.hasUncommittedTrace
	isLarge := decidedCut >= committedCut+maxUncommittedCuts || partition.fetchedBytes.Load() >= maxFetchBytes
	isReported := slices.Equal(loaded.listUnreadableStreams(snapshot), partition.cursor.UnreadableStreams)
	return hasVerdicts || isLarge || !isReported
}

// loadMemory replays the committed log, and returns the snapshot that listed it.
func (partition *Partition) loadMemory() (*state.Snapshot, error) {
	partition.Release()
	logs := state.CollectionLog.SelectPartition(partition.index)
	futures := state.CollectionFuture.SelectPartition(partition.index)
	snapshot, err := partition.environment.NewReader().ReadAll(logs.Range(), futures.Range())
	if err != nil {
		return nil, err
	}
	partition.cursor, partition.loadedRevision = snapshot.Cursors.Decide[partition.index], snapshot.Revision
	loaded := newMemory(&partition.cursor)
	loaded.indexedSince = findIndexedSince(&partition.cursor, snapshot.Coordinator.ClusterTime)
	if err := loaded.loadFutureObjects(partition.objects, snapshot.ListObjects(futures)); err != nil {
		return nil, err
	}
	for _, entry := range snapshot.ListObjects(logs) {
		encoded, err := partition.objects.Read(entry, 0, entry.Size)
		if err != nil {
			return nil, err
		}
		if err := loaded.replayLog(entry, encoded); err != nil {
			return nil, fmt.Errorf("decode object %s: %w", entry.Name, err)
		}
		loaded.dropConsumed(snapshot)
	}
	if err := partition.refreshArchive(loaded, partition.archiveRevision); err != nil {
		return nil, err
	}
	loaded.markCommitted()
	partition.fetchedBytes.Store(0)
	loaded.recordRestore(snapshot)
	partition.memory.Store(loaded)
	return snapshot, nil
}

func (partition *Partition) decideCut(loaded *memory, snapshot *state.Snapshot, cut *state.Cut) error {
	if cut.Cut <= loaded.progress.Cut {
		return nil
	}
	loaded.currentCut, loaded.currentTime = uint32(cut.Cut), uint32(snapshot.Coordinator.ClusterTime)
	settings := snapshot.Settings
	loaded.future.firstWindow = snapshot.Coordinator.FindConfirmedTime() + state.ToSeconds(settings.MaxClockSkew+settings.Window)
	loaded.dropConsumed(snapshot)
	scheduler := partition.environment.Scheduler
	ranges := slices.DeleteFunc(loaded.listUndecidedRanges(snapshot, cut), func(positions stream.Range) bool {
		isRetryDue := scheduler.Uptime() >= loaded.streams[positions.ID].retryUptime
		return snapshot.Coordinator.IsMissing(positions.ID) && !isRetryDue
	})
	fetchErr := platform.RunParallel(scheduler, len(ranges), fetchConcurrency, func(index int) error {
		progress, startTime := loaded.streams[ranges[index].ID], scheduler.Uptime()
		err := partition.decideRange(loaded, snapshot, ranges[index])
		progress.retryUptime = 0
		if err != nil {
			progress.retryUptime = scheduler.Uptime() + retryFactor*(scheduler.Uptime()-startTime)
		}
		return err
	})
	if partition.memory.Load() == nil {
		return fetchErr
	}
	if err := partition.checkNewTraces(loaded); err != nil {
		return err
	}
	if err := loaded.mergeRestoredRows(snapshot); err != nil {
		return errors.Join(err, partition.refreshArchive(loaded, partition.archiveRevision))
	}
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
	}
	return true
}

func (partition *Partition) checkNewTraces(loaded *memory) error {
	if err := loaded.checkNewTraces(); err != nil {
		// An archive object may have moved.
		return errors.Join(err, partition.refreshArchive(loaded, partition.archiveRevision))
	}
	return nil
}

func (partition *Partition) decideRange(loaded *memory, snapshot *state.Snapshot, positions stream.Range) error {
	record := snapshot.FindStream(positions.ID)
	targets := partition.digests.ListSources(snapshot, record)
	for positions.Start < positions.End && partition.fetchedBytes.Load() < maxFetchBytes {
		batches, err := partition.digests.Fetch(targets, positions, partition.index)
		if err != nil {
			return fmt.Errorf("read stream %d of %s and %s: %w", record.ID, record.Owner.ID, record.Peer.ID, err)
		}
		for _, batch := range batches {
			if err := loaded.applyBatch(batch, snapshot.Settings.WindowSeconds()); err != nil {
				partition.memory.Store(nil) // It holds a part of the batch.
				return err
			}
			positions.Start = batch.End
			partition.fetchedBytes.Add(int64(len(batch.Encoded)))
		}
	}
	return nil
}

func (partition *Partition) prepareCommit(loaded *memory, snapshot *state.Snapshot) (err error) {
	// The log does not record that a search of the archive has failed, so a replay would forget the archived state.
	if err := partition.checkNewTraces(loaded); err != nil {
		return err
	}
	environment := partition.environment
	attempt := task.Begin(environment, partition.objects, state.KindDecide.FormatName(partition.index), partition.cursor.Revision)
	pending := &pendingCommit{
		attempt: attempt, expiry: loaded.planExpiry(snapshot),
		cursor:     state.DecideCursor{StepCursor: state.StepCursor{Watermark: loaded.watermark, Counts: loaded.counts.CloneFrom(0)}, Attempt: environment.Scheduler.GenerateRandom()},
		lastWindow: loaded.lastLoggedWindow,
	}
	pending.cursor.IndexedSince, pending.cursor.RestoreEndCut = loaded.indexedSince, loaded.restoreEndCut
	pending.cursor.Responsive = new(loaded.progress)
	pending.cursor.UnreadableStreams = loaded.listUnreadableStreams(snapshot)
	if loaded.hasUncommittedTrace {
		if loaded.hasOpenLog {
			attempt.DeleteObject(loaded.logs[len(loaded.logs)-1].name)
		}
		pending.logName, err = attempt.AddObject(state.CollectionLog.SelectPartition(partition.index), loaded.encodeLog(), state.Contents{MaxTime: pending.lastWindow})
		if err != nil {
			return err
		}
	}
	pending.futureObjects, err = loaded.future.addChanges(attempt, partition.index, loaded.watermark.ClosedBefore)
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
			_, err = attempt.AddObject(collection.SelectPartition(partition.index), data, contents)
		}
		return err
	}
	plan.singleSpanTraces = partition.selectSingleSpanTraces(loaded, plan)
	sampleRatio := partition.environment.Settings.SampleRatio
	if err := addObject(state.CollectionArchive, loaded.encodeArchive(plan, sampleRatio)); err != nil {
		return err
	}
	if err := addObject(state.CollectionCounts, loaded.encodeSpanCounts(plan)); err != nil {
		return err
	}
	if err := addObject(state.CollectionFolded, loaded.encodeFoldedObject(plan, sampleRatio)); err != nil {
		return err
	}
	for _, expired := range loaded.logs[:plan.logCount] {
		attempt.DeleteObject(expired.name)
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
			partition.pending = nil // Advance reloads if the cursor has moved, and otherwise writes the objects again.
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
	loaded.recordLog(pending)
	loaded.markCommitted()
	loaded.applyExpiry(pending.expiry)
	loaded.future = futureIdentities{committed: pending.futureObjects}
	partition.cursor, partition.pending = pending.cursor, nil
	partition.fetchedBytes.Store(0)
	return nil
}

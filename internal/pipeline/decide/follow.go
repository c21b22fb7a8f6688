package decide

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// maxCurrentLogCount is the most log objects that a current follower replays at once: a flush's and an expiry's.
	maxCurrentLogCount = 2
	// maxTakeoverAttemptCount allows for one last commit of the previous owner.
	maxTakeoverAttemptCount = 2
)

// memoryStatus relates a partition's memory to its cursor.
type memoryStatus uint8

const (
	// memoryIncomplete holds a prefix of the cursor's log, which may be empty, and identities from any of its objects.
	memoryIncomplete memoryStatus = iota
	// memoryReplayed equals a replay of the cursor's log.
	memoryReplayed
	// memoryOwned may have uncommitted changes, so it cannot continue another worker's commit.
	memoryOwned
)

// Follow replays the commits of the worker that serves the partition, so that a later Advance needs no load.
func (partition *Partition) Follow(snapshot *state.Snapshot) error {
	partition.stopServing()
	loaded := partition.memory.Load()
	cursor := snapshot.FindDecideCursor(partition.index)
	if cursor == nil {
		partition.Release()
		return nil
	}
	if partition.status == memoryReplayed && cursor.Revision <= partition.cursor.Revision && slices.Equal(findLayout(snapshot, cursor), partition.layout) {
		partition.setPhase(PhaseFollowingCurrent)
		return partition.refreshOutdatedArchive(loaded, snapshot)
	}
	_, err := partition.replayCommits(false)
	return err
}

// stopServing also discards a memory that cannot follow the log.
func (partition *Partition) stopServing() {
	if partition.status == memoryOwned || partition.pending != nil {
		partition.Release()
	}
	partition.publishMemory(nil)
}

// takeOver replays the log and fences the previous owner with an empty commit. Until that succeeds, no digest is
// applied, so a last commit of the previous owner costs only its own replay. It returns a current snapshot that
// memory continues, or nil if the partition has been reassigned meanwhile.
func (partition *Partition) takeOver() (snapshot *state.Snapshot, err error) {
	for range maxTakeoverAttemptCount {
		if snapshot, err = partition.attemptTakeover(); !errors.Is(err, meta.ErrConflict) {
			break
		}
	}
	return snapshot, err
}

func (partition *Partition) attemptTakeover() (*state.Snapshot, error) {
	partition.stopServing()
	snapshot, err := partition.replayCommits(true)
	if err != nil {
		return nil, err
	}
	environment, loaded := partition.environment, partition.memory.Load()
	assignments := snapshot.Coordinator.Assignments
	if view := environment.View.Get(); view.Revision > snapshot.Revision {
		assignments = view.Assignments
	}
	if partition.index >= len(assignments) || assignments[partition.index] != environment.Self.ID || partition.cursor.IsDerived {
		return nil, nil
	}
	partition.publishMemory(loaded)
	partition.setPhase(PhaseServingBehind)
	if err := partition.prepareCommit(loaded, snapshot, false); err != nil {
		return nil, err
	}
	if err := partition.finishCommit(); err != nil {
		return nil, err
	}
	snapshot, err = environment.ReadCurrentSnapshot()
	if err != nil || snapshot.Cursors.Decide[partition.index].Revision != partition.cursor.Revision {
		return nil, err
	}
	return snapshot, nil
}

// replayCommits makes memory equal a replay of the committed log, and returns the snapshot that listed that. It reads
// only the objects that memory lacks, also after a failure. A takeover skips the identities of earlier windows.
func (partition *Partition) replayCommits(isTakeover bool) (*state.Snapshot, error) {
	environment := partition.environment
	if partition.memory.Load() == nil {
		partition.setPhase(PhaseLoading)
	}

	startTime := environment.Scheduler.Uptime()
	snapshot, cursor, err := partition.readLogCatalog()
	if err != nil {
		partition.leaveCurrentPhase()
		return nil, err
	}
	layout, entries := findLayout(snapshot, cursor), snapshot.ListLogs(partition.index, cursor)
	loaded := partition.memory.Load()
	if loaded == nil || !isContinuation(&partition.cursor, cursor) || !loaded.canContinueWith(entries) ||
		!loaded.hashes.ContainsRange(layout.GetHashRange(partition.index)) {
		partition.Release()
		partition.setPhase(PhaseLoading)
		loaded = newMemory(cursor)
		loaded.indexedSince = findIndexedSince(cursor, snapshot.Coordinator.ClusterTime)
		loaded.initialRatio, loaded.partition = environment.Settings.SampleRatio, partition.index
		partition.memory.Store(loaded)
	}
	partition.layout = layout
	loaded.narrowRange(layout, partition.index)
	partition.cursor, partition.loadedRevision, partition.status = *cursor, snapshot.Revision, memoryIncomplete
	newLogCount := len(loaded.selectNewLogs(entries))
	if newLogCount > maxCurrentLogCount {
		partition.leaveCurrentPhase()
	}
	replay := newLogReplay(loaded, environment.Scheduler, partition.objects.Read, snapshot, cursor)
	if isTakeover {
		replay.firstWindow = max(replay.firstWindow, findFirstRecentWindow(snapshot))
	}
	steps := []func() error{
		func() error { return replay.replayObjects(entries, snapshot.ListObjects(state.CollectionFuture)) },
		func() error {
			return partition.refreshArchive(loaded, partition.findCompactRevision(snapshot))
		},
	}
	if err := platform.RunParallel(environment.Scheduler, len(steps), len(steps), func(index int) error { return steps[index]() }); err != nil {
		partition.leaveCurrentPhase()
		return nil, fmt.Errorf("load the log: %w", err)
	}
	if partition.GetPhase() == PhaseLoading && newLogCount > 0 {
		environment.Logger.Info("loaded a partition", "partition", partition.index, "log_objects", newLogCount,
			"read_bytes", replay.readBytes, "traces", loaded.traceIndex.count, "duration", environment.Scheduler.Uptime()-startTime)
	}
	partition.status = memoryReplayed
	if partition.setPhase(PhaseFollowingBehind); newLogCount <= maxCurrentLogCount {
		partition.setPhase(PhaseFollowingCurrent)
	}
	return snapshot, nil
}

// readLogCatalog returns a current snapshot with the log and future objects of the partition's lineage, and its cursor.
func (partition *Partition) readLogCatalog() (*state.Snapshot, *state.DecideCursor, error) {
	snapshot, err := partition.environment.ReadCurrentSnapshot()
	if err != nil {
		return nil, nil, err
	}
	cursor := snapshot.FindDecideCursor(partition.index)
	if cursor == nil {
		return nil, nil, fmt.Errorf("%w: the split that adds partition %d is canceled", platform.ErrWaiting, partition.index)
	}
	lineage := findLayout(snapshot, cursor).ListLineage(partition.index)
	snapshot, err = snapshot.ReadObjects(partition.environment.Meta, slices.Concat(
		state.CollectionLog.SelectRanges(lineage, state.Collection.Range), state.CollectionFuture.SelectRanges(lineage, state.Collection.Range))...)
	return snapshot, cursor, err
}

func (partition *Partition) leaveCurrentPhase() {
	if partition.GetPhase() != PhaseLoading {
		partition.setPhase(PhaseFollowingBehind)
	}
}

// isContinuation reports whether only decide's own commits lie between two cursors. Discarding lost objects resets
// IndexedSince, and may delete any suffix of the log.
func isContinuation(earlier, later *state.DecideCursor) bool {
	isSameHistory := earlier.IndexedSince != 0 && earlier.IndexedSince == later.IndexedSince
	return earlier.Revision == later.Revision || isSameHistory && earlier.ClosedBefore <= later.ClosedBefore
}

// canContinueWith reports whether entries can result from memory's log by expiry, which deletes a prefix, and by commits,
// which may replace the last object with a superset.
func (memory *memory) canContinueWith(entries []*state.Object) bool {
	if len(memory.logs) == 0 || len(entries) == 0 {
		return len(memory.logs) == 0
	}
	firstIndex := slices.IndexFunc(memory.logs, func(log logObject) bool { return log.name == entries[0].Name })
	if firstIndex < 0 || len(memory.logs)-firstIndex > len(entries) {
		return false
	}
	for index, log := range memory.logs[firstIndex : len(memory.logs)-1] {
		if log.name != entries[index].Name {
			return false
		}
	}
	return true
}

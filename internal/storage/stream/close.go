package stream

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

const (
	partBytes = 32 << 20
	// maxStreamBacklogBytes is the largest backlog with which a stream still closes in one transaction.
	maxStreamBacklogBytes = task.MaxDeletedObjects * partBytes
	// MaxBacklogBytes is what the open streams of a collector can hold together.
	MaxBacklogBytes  = state.StreamsPerCollector * maxStreamBacklogBytes
	closeConcurrency = 8
	// CopyAll makes CloseFrozenStreams copy a backlog of any size.
	CopyAll = math.MaxInt64
	// CopyOverdue makes it copy a backlog only once that is overdue. Many streams have then failed together, so each
	// gets a random extension of up to maxFinalizedDuration.
	CopyOverdue = -1
	// maxFinalizedDuration is how long records may have only one reachable copy. Reduce normally consumes them sooner.
	maxFinalizedDuration = 90 * time.Second
	// maxCloseAttempts allows for the commits of reduce, of the other replica, and of this node's own earlier close.
	maxCloseAttempts = 8
)

// FreezeAll stops all appends to this node's replicas.
func (store *Store) FreezeAll() {
	for _, local := range store.listReplicas() {
		local.freeze()
	}
}

// CloseListedStreams closes the streams ids, which were open on this node at revision, also if no poll has announced them.
func (store *Store) CloseListedStreams(ids []state.StreamID, revision meta.Revision) error {
	for _, id := range ids {
		store.getOrCreateReplica(id, revision).freeze()
	}
	return store.CloseFrozenStreams(CopyAll)
}

// CloseFrozenStreams closes each open stream whose replica on this node accepts no more appends. It
// only finalizes a stream whose backlog exceeds maxCopyBytes (journal/stream-finalization.md).
func (store *Store) CloseFrozenStreams(maxCopyBytes int64) error {
	frozen := slices.DeleteFunc(store.listReplicas(), func(local *replica) bool {
		return !local.getStatus().frozen || local.isUnlisted.Load()
	})
	// After a restart of both replicas, each would save the same records, and only one can commit. So the owner has a
	// head start, which lasts as long as this node needs for its other streams (journal/mass-restart.md).
	var first, last []*replica
	for _, local := range frozen {
		if store.isRestartedPeer(local) {
			last = append(last, local)
		} else {
			first = append(first, local)
		}
	}
	return cmp.Or(store.closeStreams(first, maxCopyBytes), store.closeStreams(last, maxCopyBytes))
}

// isRestartedPeer reports whether the latest poll shows an open stream whose peer is an earlier process of this node.
func (store *Store) isRestartedPeer(local *replica) bool {
	directive, self := local.directive.Load(), store.environment.Self.Process
	return directive != nil && directive.Record != nil && directive.Record.Peer.ID == self.ID && directive.Record.Peer != self
}

func (store *Store) closeStreams(frozen []*replica, maxCopyBytes int64) error {
	return platform.RunParallel(store.environment.Scheduler, len(frozen), closeConcurrency, func(index int) error {
		err := store.closeStream(frozen[index], maxCopyBytes)
		for attemptCount := 1; attemptCount < maxCloseAttempts && errors.Is(err, meta.ErrConflict); attemptCount++ {
			err = store.closeStream(frozen[index], maxCopyBytes)
		}
		if err != nil {
			return fmt.Errorf("close stream %d: %w", frozen[index].id, err)
		}
		return nil
	})
}

// isCopyDue reports whether a close must save a backlog of any size. Its first call starts the replica's deadline.
func (store *Store) isCopyDue(local *replica, maxCopyBytes int64) bool {
	scheduler := store.environment.Scheduler
	now, copyDelay := int64(scheduler.Uptime()), int64(maxFinalizedDuration)
	if maxCopyBytes == CopyOverdue {
		copyDelay += int64(scheduler.GenerateRandom() % uint64(maxFinalizedDuration))
	}
	local.copyDeadline.CompareAndSwap(0, now+copyDelay)
	return maxCopyBytes == CopyAll || now >= local.copyDeadline.Load()
}

// closeStream reads the metadata only if the latest poll does not suffice.
func (store *Store) closeStream(local *replica, maxCopyBytes int64) error {
	directive := cmp.Or(local.directive.Load(), &state.StreamDirective{})
	if store.isCopyDue(local, maxCopyBytes) {
		maxCopyBytes = CopyAll
	} else if directive.IsFinalized {
		return nil
	}
	if isClosed, err := store.closePolledStream(local, directive, maxCopyBytes); isClosed || err != nil {
		return err
	}
	return store.closeStoredStream(local, directive, maxCopyBytes)
}

// closePolledStream closes an open stream whose record is in directive, if this process is registered with it and its
// copy is intact. It uses each record only once, because the poll may be outdated.
func (store *Store) closePolledStream(local *replica, directive *state.StreamDirective, maxCopyBytes int64) (isClosed bool, _ error) {
	if directive.Record == nil || local.usedRecordRevision.Swap(int64(directive.RecordRevision)) == int64(directive.RecordRevision) {
		return false, nil
	}
	stream, self := *directive.Record, store.environment.Self.Process
	if stream.Revision = directive.RecordRevision; stream.Unrecoverable || stream.Owner != self && stream.Peer != self {
		return false, nil
	}
	source := &closeSource{store: store, stream: &stream, local: local, end: local.freeze()}
	attempt := store.beginClose(&stream)
	attempt.IsBatched = maxCopyBytes == CopyOverdue
	defer attempt.Release()
	start := selectCopyStart(&stream, directive.CutPosition, maxCopyBytes)
	parts, end, err := source.saveParts(attempt, start)
	if err != nil || end < max(source.end, directive.CutPosition) {
		return false, nil //nolint:nilerr // closeStoredStream also reads the other copy, and reports a failure.
	}
	return true, commitClose(attempt, &stream, parts, start, end)
}

func (store *Store) beginClose(stream *state.Stream) *task.Attempt {
	attempt := task.Begin(store.environment, store.objects, state.KindStream.FormatName(stream.ID), stream.Revision)
	attempt.Step = "close"
	return attempt
}

// selectCopyStart returns the position from which a close saves an open stream. Both replicas have synced the records
// before cutPosition. The later ones may have one copy, so they are always saved.
func selectCopyStart(stream *state.Stream, cutPosition, maxCopyBytes int64) int64 {
	if cutPosition-stream.ReducedPosition > max(maxCopyBytes, 0) {
		return cutPosition
	}
	return stream.ReducedPosition
}

// commitClose adds parts, which saveParts has returned for start and end, to stream.
func commitClose(attempt *task.Attempt, stream *state.Stream, parts []state.StreamPart, start, end int64) error {
	if stream.State = state.StreamFinalized; start == stream.ReducedPosition {
		stream.State = state.StreamClosed
	}
	stream.FinalPosition, stream.Parts = max(stream.FinalPosition, end), append(parts, stream.Parts...)
	_, err := attempt.CommitStream(stream)
	return err
}

// readCutPosition returns the stream's position in the latest cut. It reads the coordinator's record, which grows with
// the number of streams, only if that position may exceed the one in directive.
func (store *Store) readCutPosition(id state.StreamID, directive *state.StreamDirective) (int64, error) {
	if directive.HasOwnerEnded {
		return directive.CutPosition, nil
	}
	snapshot, err := store.environment.NewReader().Read(state.CoordinatorRecord.Range())
	if err != nil {
		return 0, err
	}
	return snapshot.Coordinator.Latest.Positions[id], nil
}

func (store *Store) closeStoredStream(local *replica, directive *state.StreamDirective, maxCopyBytes int64) error {
	environment := store.environment
	streams, err := state.ReadRecords[state.Stream](environment.Meta, state.KindStream.FormatName(local.id).Range())
	if err != nil || len(streams) == 0 || streams[0].IsClosed() {
		return err
	}
	stream := streams[0]
	if stream.Unrecoverable {
		maxCopyBytes = CopyAll
	}
	if stream.HasFinalPosition() && maxCopyBytes != CopyAll {
		return nil
	}
	self, other := stream.Owner, stream.Peer
	if other.ID == environment.Self.ID {
		self, other = other, self
	}
	snapshot, err := environment.NewReader().Read(state.KindNode.FormatName(other.ID).Range())
	if err == nil && snapshot.MayLackWritesAfter(stream.Revision) {
		directive = &state.StreamDirective{} // It may be from the lost history.
		snapshot, err = environment.NewReader().ReadAll()
	}
	if err != nil || snapshot.AwaitsStreamSalvage(stream) {
		return err
	}
	if !stream.HasFinalPosition() && !environment.Self.HasDiskOf(self) && !snapshot.HasDiskOf(other) {
		// Records beyond the latest cut may have been acknowledged, and nothing else shows where the stream ends.
		return store.markUnrecoverable(stream, "the stream's records")
	}
	if !stream.HasFinalPosition() && self.Incarnation != environment.Self.Incarnation {
		if !snapshot.HasDiskOf(other) {
			err = store.checkRemainingReplicaIsTrusted(other, environment.Self.Process)
		} else if !environment.Self.HasDiskOf(self) {
			err = store.checkRemainingReplicaIsTrusted(self, snapshot.FindNode(other.ID).Process)
		}
		if err != nil {
			return err
		}
	}
	source := &closeSource{
		store: store, stream: stream, local: local, end: math.MaxInt64, other: snapshot.FindNode(other.ID),
	}
	switch {
	case len(stream.Parts) > 0:
		source.end = stream.Parts[0].Start
	case stream.HasFinalPosition():
		source.end = stream.FinalPosition
	case self.Incarnation == environment.Self.Incarnation:
		source.end = local.freeze()
	}
	start, requiredEnd := stream.ReducedPosition, source.end
	if !stream.HasFinalPosition() {
		// No cut exceeds the durableEnd of a registered process.
		if requiredEnd = directive.CutPosition; source.end == math.MaxInt64 || directive.ID == 0 && maxCopyBytes != CopyAll {
			if requiredEnd, err = store.readCutPosition(stream.ID, directive); err != nil {
				return err
			}
		}
		start = selectCopyStart(stream, requiredEnd, maxCopyBytes)
	}
	attempt := store.beginClose(stream)
	defer attempt.Release()
	parts, end, err := source.saveParts(attempt, start)
	if err == nil && !stream.HasFinalPosition() && source.end != math.MaxInt64 && end < source.end { // The copy is damaged.
		requiredEnd, err = store.readCutPosition(stream.ID, directive)
	}
	if err != nil {
		return err
	}
	if !stream.HasFinalPosition() {
		requiredEnd = max(requiredEnd, stream.ReducedPosition)
	}
	if end < requiredEnd {
		return store.markUnrecoverable(stream, fmt.Sprintf("the positions [%d, %d)", end, requiredEnd))
	}
	return commitClose(attempt, stream, parts, start, end)
}

// checkRemainingReplicaIsTrusted fails if the removal of a stream's replica lost relied on an earlier process than
// remaining, which is the current one on the other replica's node.
func (store *Store) checkRemainingReplicaIsTrusted(lost, remaining state.Process) error {
	removed, err := state.ReadRemovedNode(store.environment.Meta, lost.ID)
	if err != nil || removed.AllowsStreamEnd(lost, remaining) {
		return err
	}
	return fmt.Errorf("the only copy is on %s, which may lack acknowledged spans after a restart: start %s with its "+
		"old disk, or run \"spanfold node remove %[2]s --disk-lost\" again, with --replicas-intact if no other node's "+
		"disk was rolled back, and otherwise with --accept-data-loss", remaining.ID, lost.ID)
}

// markUnrecoverable records that both replicas lack missingRecords, and returns that as an error.
func (store *Store) markUnrecoverable(stream *state.Stream, missingRecords string) error {
	if !stream.Unrecoverable {
		stream.Unrecoverable = true
		attempt := task.Begin(store.environment, store.objects, state.KindStream.FormatName(stream.ID), stream.Revision)
		// A conflict means that the records were deleted because they are closed or reduced, not lost.
		if _, err := attempt.CommitStream(stream); err != nil {
			return err
		}
	}
	return fmt.Errorf("neither %s nor %s has a valid copy of %s: "+
		"restore one of their disks, or run \"spanfold node remove %[1]s --disk-lost --accept-data-loss\"",
		stream.Owner.ID, stream.Peer.ID, missingRecords)
}

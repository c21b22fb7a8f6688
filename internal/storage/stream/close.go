package stream

import (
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
	MaxBacklogBytes  = streamsPerCollector * maxStreamBacklogBytes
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

// CloseListedStreams closes each stream that the metadata lists as open on this node, also if no poll has announced
// it yet. It returns their number.
func (store *Store) CloseListedStreams() (openCount int, err error) {
	streams, err := state.ReadRecords[state.Stream](store.environment.Meta, state.KindStream.Range())
	selfID := store.environment.Self.ID
	for _, stream := range streams {
		if !stream.IsClosed() && (stream.Owner.ID == selfID || stream.Peer.ID == selfID) {
			store.getOrCreateReplica(stream.ID, stream.Revision).freeze()
			openCount++
		}
	}
	if openCount == 0 {
		return 0, err
	}
	return openCount, store.CloseFrozenStreams(CopyAll)
}

// CloseFrozenStreams closes each open stream whose replica on this node accepts no more appends. It
// only finalizes a stream whose backlog exceeds maxCopyBytes (journal/stream-finalization.md).
func (store *Store) CloseFrozenStreams(maxCopyBytes int64) error {
	frozen := slices.DeleteFunc(store.listReplicas(), func(local *replica) bool { return !local.getStatus().frozen })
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

func (store *Store) closeStream(local *replica, maxCopyBytes int64) error {
	environment, name := store.environment, state.KindStream.FormatName(local.id)
	streams, err := state.ReadRecords[state.Stream](environment.Meta, name.Range())
	if err != nil || len(streams) == 0 || streams[0].IsClosed() {
		return err
	}
	stream := streams[0]
	now, copyDelay := int64(environment.Scheduler.Uptime()), int64(maxFinalizedDuration)
	if maxCopyBytes == CopyOverdue {
		copyDelay += int64(environment.Scheduler.GenerateRandom() % uint64(maxFinalizedDuration))
	}
	local.copyDeadline.CompareAndSwap(0, now+copyDelay)
	mustCopy := maxCopyBytes == CopyAll || stream.Unrecoverable || now >= local.copyDeadline.Load()
	if stream.HasFinalPosition() && !mustCopy {
		return nil
	}
	self, other := stream.Owner, stream.Peer
	if other.ID == environment.Self.ID {
		self, other = other, self
	}
	otherName := state.KindNode.FormatName(other.ID)
	snapshot, err := environment.NewReader().Read(state.CoordinatorRecord.Range(), otherName.Range())
	if err == nil && snapshot.MayLackWritesAfter(stream.Revision) {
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
	// Both replicas have synced the records before requiredEnd. The later ones may have one copy, so they are
	// always saved.
	start, requiredEnd := stream.ReducedPosition, snapshot.Coordinator.Latest.Positions[stream.ID]
	if stream.HasFinalPosition() {
		requiredEnd = source.end
	} else if !mustCopy && requiredEnd-start > max(maxCopyBytes, 0) {
		start = requiredEnd
	}
	attempt := task.Begin(environment, store.objects, name, stream.Revision)
	attempt.Step = "close"
	defer attempt.Release()
	parts, end, err := source.saveParts(attempt, start)
	if err != nil {
		return err
	}
	if end >= requiredEnd {
		if stream.State = state.StreamFinalized; start == stream.ReducedPosition {
			stream.State = state.StreamClosed
		}
		stream.FinalPosition, stream.Parts = max(stream.FinalPosition, end), append(parts, stream.Parts...)
		_, err = attempt.CommitStream(stream)
		return err
	}
	return store.markUnrecoverable(stream, fmt.Sprintf("the positions [%d, %d)", end, requiredEnd))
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

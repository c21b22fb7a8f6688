package stream

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/state"
	"github.com/spanfold/spanfold/internal/pipeline/task"
	"github.com/spanfold/spanfold/internal/platform"
)

const (
	partBytes = 32 << 20
	// MaxBacklogBytes is the largest backlog limit with which a stream still closes in one transaction.
	MaxBacklogBytes  = task.MaxDeletedObjects * partBytes
	closeConcurrency = 8
)

// FreezeAll stops all appends to this node's replicas.
func (store *Store) FreezeAll() {
	for _, local := range store.listReplicas() {
		local.freeze()
	}
}

// CloseFrozenStreams closes each open stream whose replica on this node accepts no more appends.
func (store *Store) CloseFrozenStreams() error {
	frozen := slices.DeleteFunc(store.listReplicas(), func(local *replica) bool { return !local.getStatus().frozen })
	return platform.RunParallel(store.environment.Scheduler, len(frozen), closeConcurrency, func(index int) error {
		err := store.closeStream(frozen[index])
		if errors.Is(err, meta.ErrConflict) { // The other replica has closed the stream, or reduce has advanced.
			err = store.closeStream(frozen[index])
		}
		if err != nil {
			return fmt.Errorf("close stream %d: %w", frozen[index].id, err)
		}
		return nil
	})
}

// closeSource reads the final contents of a stream.
type closeSource struct {
	store  *Store
	stream *state.Stream
	local  *replica
	// end is the local durableEnd if this process is a registered replica, because no append beyond
	// it was acknowledged. A restarted process may have an old disk, and so knows no end.
	end int64
	// other is nil if an operator has removed the other replica's node.
	other *state.Node
}

// readRecords returns valid records at position from either copy, or nothing at the stream's end.
func (source *closeSource) readRecords(position int64) ([]byte, error) {
	positions := Range{ID: source.stream.ID, Start: position, End: source.end}
	data, localErr := source.local.readRecords(positions, nil)
	if len(data) > 0 || position >= source.end {
		return data, nil
	}
	if source.other != nil {
		if data, err := source.store.callRead(source.other.Process, positions, source.stream.Revision); len(data) > 0 || err != nil {
			return data, err
		}
	}
	return nil, localErr
}

func (store *Store) closeStream(local *replica) error {
	environment, name := store.environment, state.KindStream.FormatName(local.id)
	streams, err := state.ReadRecords[state.Stream](environment.Meta, name.Range())
	if err != nil || len(streams) == 0 || streams[0].Closed {
		return err
	}
	stream := streams[0]
	self, other := stream.Owner, stream.Peer
	if other.ID == environment.Self.ID {
		self, other = other, self
	}
	snapshot, err := environment.NewReader().Read(state.CoordinatorRecord.Range(), state.KindNode.FormatName(other.ID).Range())
	if err != nil {
		return err
	}
	source := &closeSource{store: store, stream: stream, local: local, end: math.MaxInt64, other: snapshot.FindNode(other.ID)}
	if self.Incarnation == environment.Self.Incarnation {
		source.end = local.freeze()
	}
	attempt := task.Begin(environment, store.objects, name, stream.Revision)
	attempt.Step = "close"
	defer attempt.Release()
	if err := source.saveParts(attempt); err != nil {
		return err
	}
	cutPosition := snapshot.Coordinator.Latest.Positions[stream.ID]
	if stream.FinalPosition >= cutPosition {
		stream.Closed = true
		_, err = attempt.CommitStream(stream)
		return err
	}
	failure := fmt.Errorf("neither %s nor %s has a valid copy of the positions [%d, %d): restore one of their disks, or run \"spanfold node remove %[1]s --disk-lost --accept-data-loss\"",
		stream.Owner.ID, stream.Peer.ID, stream.FinalPosition, cutPosition)
	if !stream.Unrecoverable {
		stream.Unrecoverable, stream.FinalPosition, stream.Parts = true, 0, nil
		// A conflict means that the records were deleted because they are closed or reduced, not lost.
		if _, err := task.Begin(environment, store.objects, name, stream.Revision).CommitStream(stream); err != nil {
			return err
		}
	}
	return failure
}

// saveParts writes the unreduced records as objects, and sets the stream's Parts and FinalPosition.
func (source *closeSource) saveParts(attempt *task.Attempt) error {
	stream := source.stream
	stream.FinalPosition = stream.ReducedPosition
	var part []byte
	for {
		data, err := source.readRecords(stream.FinalPosition)
		if err != nil {
			return err
		}
		part = append(part, data...)
		stream.FinalPosition += int64(len(data))
		if len(part) >= partBytes || (len(data) == 0 && len(part) > 0) {
			objectName, err := attempt.AddObject(state.CollectionStreams, part, state.Contents{})
			if err != nil {
				return err
			}
			stream.Parts = append(stream.Parts, state.StreamPart{Object: objectName, Start: stream.FinalPosition - int64(len(part)), End: stream.FinalPosition})
			part = nil // A write that timed out may still be reading it.
		}
		if len(data) == 0 {
			return nil
		}
	}
}

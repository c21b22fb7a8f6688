package stream

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

var errFrozen = errors.New("stream accepts no more appends")

// replica is this node's copy of one stream. Both copies of a stream hold the same bytes at the same positions.
type replica struct {
	id   state.StreamID
	pool *segmentPool
	// writeLock serializes changes to the files.
	writeLock platform.Lock
	// listedRevision is a revision at or after the stream's registration. Store.mutex protects it.
	listedRevision meta.Revision
	// copyDeadline is the uptime from which a close copies a backlog of any size, or 0 before the first attempt.
	copyDeadline atomic.Int64

	mutex    sync.Mutex
	segments []segment
	// durableEnd is the position up to which this process has written and synced the stream.
	// Invariant: it does not change once frozen is set, and no append beyond it succeeds.
	durableEnd      int64
	frozen          bool
	reducedPosition int64
}

type replicaStatus struct {
	durableEnd, reducedPosition int64
	frozen                      bool
}

func (replica *replica) getStatus() replicaStatus {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	return replicaStatus{durableEnd: replica.durableEnd, reducedPosition: replica.reducedPosition, frozen: replica.frozen}
}

// freeze makes every unfinished and later append fail, and returns the final durableEnd.
func (replica *replica) freeze() int64 {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	replica.frozen = true
	return replica.durableEnd
}

func (replica *replica) findSegment(position int64) (found segment, ok bool) {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	for _, candidate := range slices.Backward(replica.segments) {
		if candidate.start <= position {
			return candidate, true
		}
	}
	return segment{}, false
}

// appendRecords makes records durable at position. Repeating a successful append has no effect.
func (replica *replica) appendRecords(position int64, records []byte) error {
	replica.writeLock.Acquire()
	defer replica.writeLock.Release()
	switch status := replica.getStatus(); {
	case position+int64(len(records)) <= status.durableEnd:
		return nil
	case status.frozen:
		return errFrozen
	case position != status.durableEnd:
		return fmt.Errorf("append to stream %d: position is %d, expected %d", replica.id, position, status.durableEnd)
	}
	err := replica.writeDurably(position, records)
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	if err != nil {
		replica.frozen = true // After a failed write or fsync, a later fsync proves nothing.
		return fmt.Errorf("append to stream %d: %w", replica.id, err)
	}
	if replica.frozen {
		return errFrozen
	}
	replica.durableEnd += int64(len(records))
	return nil
}

func (replica *replica) writeDurably(position int64, records []byte) error {
	last, exists := replica.findSegment(position)
	if !exists || position-last.start >= segmentBytes || replica.pool.scheduler.Uptime()-last.since >= segmentDuration {
		var err error
		if last, err = replica.pool.openSegment(replica.id, position); err != nil {
			return err
		}
		replica.mutex.Lock()
		replica.segments = append(replica.segments, last)
		replica.mutex.Unlock()
		if err := replica.pool.disk.Sync(); err != nil {
			return err
		}
	}
	if _, err := last.file.WriteAt(records, position-last.start); err != nil {
		return err
	}
	return last.file.Sync()
}

// readRecords is readValidRecords for this copy. The result uses buffer if it fits.
func (replica *replica) readRecords(positions Range, buffer []byte) ([]byte, error) {
	source, exists := replica.findSegment(positions.Start)
	if !exists || positions.Start >= positions.End {
		return nil, nil
	}
	return readValidRecords(positions, func(size int64) ([]byte, error) {
		buffer = slices.Grow(buffer[:0], int(size))[:size]
		count, err := source.file.ReadAt(buffer, positions.Start-source.start)
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return buffer[:count], err
	})
}

func (replica *replica) setReducedPosition(position int64) {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	replica.reducedPosition = max(replica.reducedPosition, position)
}

// releaseReducedSegments frees the wholly reduced segments but the last.
func (replica *replica) releaseReducedSegments() {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	for ; len(replica.segments) > 1 && replica.segments[1].start <= replica.reducedPosition; replica.segments = replica.segments[1:] {
		replica.pool.releaseSegment(replica.segments[0])
	}
}

// deleteSegments deletes all segments of a closed stream.
func (replica *replica) deleteSegments() (err error) {
	replica.writeLock.Acquire()
	defer replica.writeLock.Release()
	replica.mutex.Lock()
	obsolete := replica.segments
	replica.segments = nil
	replica.mutex.Unlock()
	for _, segment := range obsolete {
		err = errors.Join(err, replica.pool.deleteSegment(segment))
	}
	return err
}

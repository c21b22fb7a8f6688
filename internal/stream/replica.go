package stream

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/spanfold/spanfold/internal/failpoint"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/state"
	"github.com/spanfold/spanfold/internal/platform"
)

const (
	// segmentNameFormat holds the stream ID, the position of the first record and the format version.
	segmentNameFormat = "%016x.%016x.v1"
	segmentBytes      = 8 << 20
)

var errFrozen = errors.New("stream accepts no more appends")

type segment struct {
	start int64
	file  platform.File
}

// replica is this node's copy of one stream. Both copies of a stream hold the same bytes at the same positions.
type replica struct {
	id   state.StreamID
	disk platform.Disk
	// writeLock serializes changes to the files.
	writeLock platform.Lock
	// listedRevision is a revision at or after the stream's registration. Store.mutex protects it.
	listedRevision meta.Revision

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
	if !exists || position-last.start >= segmentBytes {
		file, err := replica.disk.Create(fmt.Sprintf(segmentNameFormat, replica.id, position))
		if err != nil {
			return err
		}
		last = segment{start: position, file: file}
		replica.mutex.Lock()
		replica.segments = append(replica.segments, last)
		replica.mutex.Unlock()
		if err := replica.disk.Sync(); err != nil {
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

// deleteSegments deletes the wholly reduced segments but the last, or all segments if isClosed.
func (replica *replica) deleteSegments(isClosed bool) error {
	if isClosed {
		replica.writeLock.Acquire()
		defer replica.writeLock.Release()
	}
	replica.mutex.Lock()
	count := 0
	for count+1 < len(replica.segments) && replica.segments[count+1].start <= replica.reducedPosition {
		count++
	}
	if isClosed {
		count = len(replica.segments)
	}
	obsolete := replica.segments[:count]
	replica.segments = replica.segments[count:]
	replica.mutex.Unlock()
	var failure error
	for _, segment := range obsolete {
		failure = errors.Join(failure, segment.file.Close(), replica.disk.Remove(fmt.Sprintf(segmentNameFormat, replica.id, segment.start)))
		failpoint.Reach(failpoint.SegmentDeleted)
	}
	return failure
}

package stream

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

var errFrozen = errors.New("stream accepts no more appends")

// storedExtent says that the positions [start, end) of a stream are at offset in segment.
type storedExtent struct {
	start, end int64
	segment    *segment
	offset     int64
}

// replica is this node's copy of one stream. Both copies of a stream hold the same bytes at the same positions.
type replica struct {
	id  state.StreamID
	log *sharedLog
	// listedRevision is a revision at or after the stream's registration. Store.mutex protects it.
	listedRevision meta.Revision
	// copyDeadline is the uptime from which a close copies a backlog of any size, or 0 before the first attempt.
	copyDeadline atomic.Int64
	// directive is that of the latest poll, or nil.
	directive atomic.Pointer[state.StreamDirective]
	// isUnlisted is true if that poll has shown the stream to be closed.
	isUnlisted atomic.Bool
	// usedRecordRevision is the RecordRevision of the latest directive that a close has used.
	usedRecordRevision atomic.Int64

	// log.mutex protects the fields below.
	replicaStatus
	// extents are disjoint and ascending. No element is ever modified, so a reader needs only a copy of the slice.
	extents []storedExtent
	// commit holds the unfinished append, which begins at durableEnd, or is nil.
	commit *logCommit
	// round is that of the latest append.
	round *round
	// The records before storablePosition were reduced by storableRevision. That is 0 once they are freed.
	storablePosition int64
	storableRevision meta.Revision
}

type replicaStatus struct {
	// durableEnd is the position up to which this process has written and synced the stream.
	// Invariant: it does not change once frozen is set, and no append beyond it succeeds.
	durableEnd int64
	// The records from retainedPosition on are unreduced, or precede those in their chain.
	retainedPosition, reducedPosition int64
	frozen                            bool
}

func (replica *replica) getStatus() replicaStatus {
	replica.log.mutex.Lock()
	defer replica.log.mutex.Unlock()
	return replica.replicaStatus
}

// freeze makes every unfinished and later append fail, and returns the final durableEnd.
func (replica *replica) freeze() int64 {
	replica.log.mutex.Lock()
	defer replica.log.mutex.Unlock()
	replica.frozen = true
	return replica.durableEnd
}

// startedAppend is an append whose result may not be known yet.
type startedAppend struct {
	replica *replica
	end     int64
	commit  *logCommit // Nil if the records were durable before.
}

// startAppend begins to make records durable at position. They must not change until waitUntilDurable returns.
// The owner sends only one batch for a position, so an append at a position that has one is a repetition of it.
func (replica *replica) startAppend(position int64, records []byte) (startedAppend, error) {
	replica.log.mutex.Lock()
	defer replica.log.mutex.Unlock()
	positions := Range{ID: replica.id, Start: position, End: position + int64(len(records))}
	switch {
	case positions.End <= replica.durableEnd:
		return startedAppend{}, nil
	case replica.frozen:
		return startedAppend{}, errFrozen
	case position != replica.durableEnd:
		return startedAppend{}, fmt.Errorf("append to stream %d: position is %d, expected %d",
			replica.id, position, replica.durableEnd)
	}
	if replica.commit == nil {
		replica.commit = replica.log.enqueueAppend(logAppend{replica: replica, positions: positions, records: records})
	}
	return startedAppend{replica: replica, end: positions.End, commit: replica.commit}, nil
}

// waitUntilDurable returns nil once the replica's durableEnd has passed the records.
func (started startedAppend) waitUntilDurable() error {
	if started.commit == nil {
		return nil
	}
	started.commit.finished.Wait(platform.NoTimeout)
	if started.replica.getStatus().durableEnd < started.end {
		return fmt.Errorf("append to stream %d: %w", started.replica.id, cmp.Or(started.commit.err, errFrozen))
	}
	return nil
}

// finishAppend applies the result of the replica's commit. It needs log.mutex.
func (replica *replica) finishAppend(written storedExtent, err error) {
	replica.commit, replica.frozen = nil, replica.frozen || err != nil
	if !replica.frozen {
		replica.addExtent(written)
		replica.durableEnd = written.end
	}
}

// addExtent needs log.mutex.
func (replica *replica) addExtent(added storedExtent) {
	replica.extents = append(replica.extents, added)
	added.segment.liveBytes += added.end - added.start
}

// applyReduction notes the stream's positions at revision. It frees records once storedRevision shows that store has
// consumed their outputs, and reports whether it has freed all before position, which is the retained one.
func (replica *replica) applyReduction(position, reducedPosition int64, revision, storedRevision meta.Revision) (isFreed bool) {
	replica.log.mutex.Lock()
	defer replica.log.mutex.Unlock()
	replica.retainedPosition, replica.reducedPosition = max(replica.retainedPosition, position), max(replica.reducedPosition, reducedPosition)
	if replica.storableRevision <= storedRevision {
		replica.freeRecords(replica.storablePosition)
		replica.storableRevision = 0
	}
	if revision <= storedRevision {
		replica.storablePosition, replica.storableRevision = position, 0
		replica.freeRecords(position)
	} else if replica.storableRevision == 0 && position > replica.storablePosition {
		replica.storablePosition, replica.storableRevision = position, revision
	}
	return replica.storableRevision == 0
}

// freeRecords lets the log free the records before position. It needs log.mutex.
func (replica *replica) freeRecords(position int64) {
	for len(replica.extents) > 0 && replica.extents[0].end <= position {
		reduced := replica.extents[0]
		reduced.segment.liveBytes -= reduced.end - reduced.start
		replica.extents = replica.extents[1:]
	}
}

// listFrozenRanges returns the contiguous ranges of the extents, or nothing while the replica accepts appends.
func (replica *replica) listFrozenRanges() (ranges []Range) {
	replica.log.mutex.Lock()
	defer replica.log.mutex.Unlock()
	if !replica.frozen {
		return nil
	}
	for _, extent := range replica.extents {
		if last := len(ranges) - 1; last >= 0 && ranges[last].End == extent.start {
			ranges[last].End = extent.end
		} else {
			ranges = append(ranges, Range{ID: replica.id, Start: extent.start, End: extent.end})
		}
	}
	return ranges
}

// sumPinnedBytes returns the unused bytes of the segments that hold the replica's extents. It needs log.mutex.
func (replica *replica) sumPinnedBytes() (pinnedBytes int64) {
	for index, extent := range replica.extents {
		if index == 0 || extent.segment != replica.extents[index-1].segment {
			pinnedBytes += extent.segment.size - extent.segment.liveBytes
		}
	}
	return pinnedBytes
}

// readRecords is readValidRecords for this copy. The result uses buffer if it fits. If the records are reduced and
// their file is reused meanwhile, they fail their checksums.
func (replica *replica) readRecords(positions Range, buffer []byte) ([]byte, error) {
	replica.log.mutex.Lock()
	extents := replica.extents
	replica.log.mutex.Unlock()
	extents = extents[sort.Search(len(extents), func(index int) bool { return extents[index].end > positions.Start }):]
	if len(extents) == 0 || positions.Start >= positions.End {
		return nil, nil
	}
	return readValidRecords(positions, func(size int64) ([]byte, error) {
		buffer = slices.Grow(buffer[:0], int(size))[:size]
		count, err := readExtents(extents, positions.Start, buffer)
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return buffer[:count], err
	})
}

// readExtents fills buffer from position on, up to the first gap in extents.
func readExtents(extents []storedExtent, position int64, buffer []byte) (count int, err error) {
	for _, extent := range extents {
		if extent.start > position || count == len(buffer) || err != nil {
			break
		}
		size := int(min(extent.end-position, int64(len(buffer)-count)))
		size, err = extent.segment.file.ReadAt(buffer[count:count+size], extent.offset+position-extent.start)
		count, position = count+size, position+int64(size)
	}
	return count, err
}

package stream

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
)

const (
	// A segment ends at segmentBytes or after segmentDuration.
	segmentBytes    = 8 << 20
	segmentDuration = 10 * time.Second
	// freeSegmentTTL is how long the file of a reduced segment waits to be reused. Overwriting a file allocates
	// neither disk blocks nor cache pages, so its fdatasync needs no commit of the file system's journal.
	freeSegmentTTL = 25 * time.Second
	// minPinnedBytesLimit is the least space of reduced records that one open stream may keep from being freed.
	minPinnedBytesLimit = 512 << 20
)

// segment is one use of a file of the log.
type segment struct {
	name   string
	file   platform.File
	marker uint64
	// isRecovered is set if an earlier incarnation wrote the segment. Its size is then unknown.
	isRecovered bool
	// size is the end of the last successful commit, and liveBytes the sum of the replicas' extents in the segment.
	size, liveBytes int64
	// since is the uptime at which the segment was opened, or became free.
	since time.Duration
}

// selectSegment returns the segment for the running commit. Its name is durable.
func (log *sharedLog) selectSegment() (*segment, error) {
	log.mutex.Lock()
	active := log.active
	log.mutex.Unlock()
	if active != nil && active.size < segmentBytes && log.scheduler.Uptime()-active.since < segmentDuration {
		return active, nil
	}
	opened, err := log.openSegment()
	if err != nil {
		return nil, err
	}
	log.mutex.Lock()
	log.active, log.segments = opened, append(log.segments, opened)
	log.mutex.Unlock()
	return opened, log.disk.Sync()
}

// openSegment renames a free file, or creates one.
func (log *sharedLog) openSegment() (opened *segment, err error) {
	log.segmentCount++
	opened = &segment{marker: log.scheduler.GenerateRandom(), since: log.scheduler.Uptime()}
	opened.name = fmt.Sprintf(segmentNameFormat, log.incarnation, log.segmentCount, opened.marker)
	reused := log.takeFreeSegment(0)
	if reused == nil {
		opened.file, err = log.disk.Create(opened.name)
		return opened, err
	}
	if err := log.disk.Rename(reused.name, opened.name); err != nil {
		return nil, errors.Join(err, log.deleteSegment(reused))
	}
	opened.file = reused.file
	return opened, nil
}

// takeFreeSegment returns the oldest free segment if it has been free for minAge, and otherwise nil.
func (log *sharedLog) takeFreeSegment(minAge time.Duration) (oldest *segment) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if len(log.freeSegments) > 0 && log.scheduler.Uptime()-log.freeSegments[0].since >= minAge {
		oldest, log.freeSegments = log.freeSegments[0], log.freeSegments[1:]
	}
	return oldest
}

func (log *sharedLog) deleteSegment(unused *segment) error {
	defer failpoint.Reach(failpoint.SegmentDeleted)
	return errors.Join(unused.file.Close(), log.disk.Remove(unused.name))
}

// freeUnusedSegments removes the segments without extents from the log. It returns the recovered ones, whose files
// may be damaged, and keeps the others for reuse.
func (log *sharedLog) freeUnusedSegments() (recovered []*segment) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.active != nil && log.active.liveBytes == 0 && log.running == nil {
		log.active = nil
	}
	log.segments = slices.DeleteFunc(log.segments, func(candidate *segment) bool {
		if candidate.liveBytes > 0 || candidate == log.active {
			return false
		}
		if candidate.isRecovered {
			recovered = append(recovered, candidate)
		} else {
			candidate.since = log.scheduler.Uptime()
			log.freeSegments = append(log.freeSegments, candidate)
		}
		return true
	})
	return recovered
}

func (log *sharedLog) deleteUnusedSegments() (err error) {
	for _, recovered := range log.freeUnusedSegments() {
		err = errors.Join(err, log.deleteSegment(recovered))
	}
	for expired := log.takeFreeSegment(freeSegmentTTL); expired != nil; expired = log.takeFreeSegment(freeSegmentTTL) {
		err = errors.Join(err, log.deleteSegment(expired))
	}
	return err
}

// listPinningReplicas returns those of the open replicas whose segments hold more reduced bytes than both
// minLimitBytes and the log's unreduced bytes.
func (log *sharedLog) listPinningReplicas(replicas []*replica, minLimitBytes int64) (pinning []*replica) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	var totalBytes, liveBytes int64
	for _, used := range log.segments {
		if !used.isRecovered {
			totalBytes, liveBytes = totalBytes+used.size, liveBytes+used.liveBytes
		}
	}
	limitBytes := max(minLimitBytes, liveBytes)
	if totalBytes-liveBytes <= limitBytes {
		return nil
	}
	for _, candidate := range replicas {
		if !candidate.frozen && candidate.sumPinnedBytes() > limitBytes {
			pinning = append(pinning, candidate)
		}
	}
	return pinning
}

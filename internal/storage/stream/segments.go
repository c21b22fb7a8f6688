package stream

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// segmentNameFormat holds the stream ID, the position of the first record and the format version.
	segmentNameFormat = "%016x.%016x.v1"
	// A segment ends at segmentBytes or after segmentDuration.
	segmentBytes    = 8 << 20
	segmentDuration = 10 * time.Second
	// freeSegmentLifetime is how long a reduced segment waits to be reused.
	freeSegmentLifetime = 25 * time.Second
)

type segment struct {
	name  string
	file  platform.File
	start int64
	// since is the uptime at which the segment was opened, or became free.
	since time.Duration
}

// segmentPool reuses the files of reduced segments. Overwriting a file allocates neither disk blocks
// nor cache pages, and its fsync writes no filesystem metadata. The old records that remain in it
// are invalid at their new position. See journal/log-cost.md.
type segmentPool struct {
	scheduler platform.Scheduler
	disk      platform.Disk

	mutex sync.Mutex
	free  []segment // Oldest first.
}

// openSegment returns a segment for the records from start on. Its name is not durable yet.
func (pool *segmentPool) openSegment(id state.StreamID, start int64) (opened segment, err error) {
	opened = segment{name: fmt.Sprintf(segmentNameFormat, id, start), start: start, since: pool.scheduler.Uptime()}
	reused, exists := pool.takeOldest(0)
	if !exists {
		opened.file, err = pool.disk.Create(opened.name)
		return opened, err
	}
	if err = pool.disk.Rename(reused.name, opened.name); err != nil {
		err = errors.Join(err, pool.deleteSegment(reused))
	}
	opened.file = reused.file
	return opened, err
}

func (pool *segmentPool) takeOldest(minAge time.Duration) (oldest segment, exists bool) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if exists = len(pool.free) > 0 && pool.scheduler.Uptime()-pool.free[0].since >= minAge; exists {
		oldest, pool.free = pool.free[0], pool.free[1:]
	}
	return oldest, exists
}

func (pool *segmentPool) releaseSegment(reduced segment) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	reduced.since = pool.scheduler.Uptime()
	pool.free = append(pool.free, reduced)
}

func (pool *segmentPool) deleteSegment(unused segment) error {
	defer failpoint.Reach(failpoint.SegmentDeleted)
	return errors.Join(unused.file.Close(), pool.disk.Remove(unused.name))
}

func (pool *segmentPool) deleteExpiredSegments() (err error) {
	for expired, exists := pool.takeOldest(freeSegmentLifetime); exists; expired, exists = pool.takeOldest(freeSegmentLifetime) {
		err = errors.Join(err, pool.deleteSegment(expired))
	}
	return err
}

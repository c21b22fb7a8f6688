package stream

import (
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
)

// fullCommitBytes is the size from which a commit waits for no further append, because its fixed cost is small.
const fullCommitBytes = 256 << 10

// sharedLog stores the records of all replicas on this node. See journal/shared-log.md.
type sharedLog struct {
	scheduler   platform.Scheduler
	disk        platform.Disk
	incarnation meta.Revision
	wake        platform.Signal

	// Only runCommits uses these fields.
	buffer       []byte
	segmentCount int64

	// mutex also protects the mutable fields of the log's replicas and segments.
	mutex  sync.Mutex
	rounds roundTracker
	// Appends join pending. The appends of running are fixed, because its fdatasync may have begun. Either may be nil.
	pending, running *logCommit
	// segments holds the segments that may have unreduced records. active is nil or the one that takes new commits.
	segments []*segment
	active   *segment
	// freeSegments holds the files that await reuse, oldest first.
	freeSegments []*segment
}

// logCommit is one write and one fdatasync. It has at most one append of each replica.
type logCommit struct {
	appends     []logAppend
	recordBytes int
	finished    platform.Event
	err         error // Set before finished.
}

type logAppend struct {
	replica   *replica
	positions Range
	records   []byte
	offset    int64 // The file offset of records, which encodeCommit sets.
}

// enqueueAppend adds an append to the next commit, and returns that. It needs the mutex.
func (log *sharedLog) enqueueAppend(added logAppend) *logCommit {
	if log.pending == nil {
		log.pending = &logCommit{finished: log.scheduler.NewEvent()}
	}
	log.pending.appends = append(log.pending.appends, added)
	log.pending.recordBytes += len(added.records)
	added.replica.round = log.rounds.addAppend(added.replica.round, log.scheduler.Uptime())
	log.wake.Notify()
	return log.pending
}

// runCommits performs the commits, one at a time, until the process ends.
func (log *sharedLog) runCommits() {
	for {
		commit, delay := log.takeCommit()
		if commit == nil {
			log.wake.Wait(delay)
			continue
		}
		target, err := log.selectSegment()
		if err == nil {
			err = log.writeCommit(commit, target)
		}
		log.finishCommit(commit, target, err)
	}
}

// takeCommit returns the pending commit if it is due, and otherwise how long to wait for another append.
func (log *sharedLog) takeCommit() (*logCommit, time.Duration) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.pending == nil {
		return nil, platform.NoTimeout
	}
	delay := log.rounds.computeDelay(log.scheduler.Uptime())
	if delay > 0 && log.pending.recordBytes < fullCommitBytes {
		return nil, delay
	}
	log.running, log.pending = log.pending, nil
	return log.running, 0
}

// encodeCommit appends the commit's extents to the empty buffer, for the end of target.
func encodeCommit(buffer []byte, commit *logCommit, target *segment) []byte {
	for index := range commit.appends {
		added := &commit.appends[index]
		added.offset = target.size + int64(len(buffer)) + extentHeaderBytes
		extent := Extent{Range: added.positions, Offset: added.offset, CommitOffset: target.size}
		if index == len(commit.appends)-1 {
			extent.paddingBytes = computePadding(target.size, added.offset+int64(len(added.records)))
		}
		buffer = append(extent.appendHeader(buffer, target.marker), added.records...)
		buffer = append(buffer, make([]byte, extent.paddingBytes)...)
	}
	return buffer
}

func (log *sharedLog) writeCommit(commit *logCommit, target *segment) error {
	log.buffer = encodeCommit(log.buffer[:0], commit, target)
	if _, err := target.file.WriteAt(log.buffer, target.size); err != nil {
		return err
	}
	return target.file.Sync()
}

// finishCommit applies the result of a commit to its replicas, and wakes its appends.
func (log *sharedLog) finishCommit(commit *logCommit, target *segment, err error) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if err == nil {
		target.size += int64(len(log.buffer))
	} else {
		log.active = nil // The state of its last pages is unknown, and a later fdatasync would not write them.
	}
	for _, added := range commit.appends {
		added.replica.finishAppend(storedExtent{
			start: added.positions.Start, end: added.positions.End, segment: target, offset: added.offset,
		}, err)
	}
	if cap(log.buffer) > maxReusedBufferBytes {
		log.buffer = nil
	}
	log.running, commit.err = nil, err
	commit.finished.Set()
}

// waitForRunningCommit reports whether a commit was running. Only a deliberate defect calls it.
func (log *sharedLog) waitForRunningCommit() bool {
	log.mutex.Lock()
	running := log.running
	log.mutex.Unlock()
	return running != nil && running.finished.Wait(platform.NoTimeout)
}

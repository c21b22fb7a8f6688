package ingest

import (
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
)

const (
	// Requests arrive in batches (package batchpoll). A group closes once no further request is ready
	// to join it, after maxGroupDelay, or at fullGroupBytes of requests.
	maxGroupDelay  = 20 * time.Millisecond
	fullGroupBytes = 4 << 20
)

// group is the requests that share one stream record, and so one fsync.
type group struct {
	// grouper.mutex protects these fields while the group is open.
	buffers      *groupBuffers
	requestBytes int
	lowestWindow int64

	finished platform.Event
	err      error // Set before finished.
}

type groupBuffers struct {
	digest.RecordBuilder
	record []byte
}

// grouper combines concurrent requests. Small requests compress well only together.
type grouper struct {
	scheduler    platform.Scheduler
	appendRecord func(payload []byte, lowestWindow int64) error
	buffers      sync.Pool

	mutex sync.Mutex
	open  *group
}

// addRequest copies a request and its digests to the open group. If it opens the group, it reports
// that the caller is the leader, which must call commitGroup.
func (grouper *grouper) addRequest(request []byte, digests []digest.Digest, lowestWindow int64) (joined *group, isLeader bool) {
	grouper.mutex.Lock()
	defer grouper.mutex.Unlock()
	if isLeader = grouper.open == nil; isLeader {
		buffers, isPooled := grouper.buffers.Get().(*groupBuffers)
		if !isPooled {
			buffers = new(groupBuffers)
		}
		grouper.open = &group{buffers: buffers, lowestWindow: lowestWindow, finished: grouper.scheduler.NewEvent()}
	}
	joined = grouper.open
	joined.lowestWindow = min(joined.lowestWindow, lowestWindow)
	for index := range digests {
		joined.buffers.Digests.Add(&digests[index])
	}
	joined.buffers.AddRequest(request)
	if joined.requestBytes += len(request); joined.requestBytes >= fullGroupBytes {
		grouper.open = nil
	}
	return joined, isLeader
}

// waitUntilClosed closes a group at the end of its batch, unless it becomes full first.
func (grouper *grouper) waitUntilClosed(current *group) {
	deadline := grouper.scheduler.Uptime() + maxGroupDelay
	for previousBytes := 0; ; grouper.scheduler.Yield() {
		grouper.mutex.Lock()
		if grouper.open == current && (current.requestBytes == previousBytes || grouper.scheduler.Uptime() >= deadline) {
			grouper.open = nil
		}
		isClosed := grouper.open != current
		previousBytes = current.requestBytes
		grouper.mutex.Unlock()
		if isClosed {
			return
		}
	}
}

// commitGroup appends the group's record, and wakes its requests.
func (grouper *grouper) commitGroup(current *group) {
	grouper.waitUntilClosed(current)
	buffers := current.buffers
	buffers.record = buffers.Finish(buffers.record[:0])
	current.err = grouper.appendRecord(buffers.record, current.lowestWindow)
	if current.requestBytes <= 2*fullGroupBytes {
		grouper.buffers.Put(buffers)
	}
	current.finished.Set()
}

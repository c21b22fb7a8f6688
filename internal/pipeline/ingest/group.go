package ingest

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
)

const (
	// Requests arrive in batches (package batchpoll). A group closes once no further request is ready
	// to join it, after maxGroupDelay, or at fullGroupBytes of requests.
	maxGroupDelay  = 20 * time.Millisecond
	fullGroupBytes = 4 << 20
	// A request of largeRequestBytes forms its own group, so that no other request waits while it is encoded.
	largeRequestBytes = 1 << 20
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
	spans   *digest.Spans
	writer  digest.RecordWriter
	indexes []uint32 // From 0, ascending.
	record  []byte
}

// grouper combines concurrent requests. Small requests compress well only together.
type grouper struct {
	scheduler     platform.Scheduler
	appendRecord  func(payload []byte, lowestWindow int64) error
	windowSeconds int64
	buffers       sync.Pool
	// joiningCount counts the requests that hold or await the mutex in order to join a group.
	joiningCount atomic.Int32

	mutex sync.Mutex
	open  *group
}

// spanAppender appends the spans of one request, and returns the window of the oldest admitted one.
type spanAppender func(*digest.Spans) (lowestWindow int64, err error)

// addRequest adds a request's spans to a group. It returns no group if appendSpans fails or adds no span.
// If it opens the group, it reports that the caller is the leader, which must call commitGroup.
func (grouper *grouper) addRequest(requestBytes int, appendSpans spanAppender) (_ *group, isLeader bool, _ error) {
	var joined *group
	isShared := requestBytes < largeRequestBytes
	if isShared {
		grouper.joiningCount.Add(1)
		grouper.mutex.Lock()
		defer grouper.mutex.Unlock()
		defer grouper.joiningCount.Add(-1)
		joined = grouper.open
	}
	isLeader = joined == nil
	if isLeader {
		joined = grouper.newGroup()
	}
	spans := joined.buffers.spans
	previousCount := len(spans.Admissions)
	lowestWindow, err := appendSpans(spans)
	if err != nil {
		spans.Truncate(previousCount)
	}
	joined.requestBytes += requestBytes // The values of a failed request stay in memory too.
	hasJoined := len(spans.Admissions) > previousCount
	switch {
	case isLeader && !hasJoined:
		grouper.releaseBuffers(joined)
	case isShared && joined.requestBytes < fullGroupBytes:
		grouper.open = joined
	case isShared:
		grouper.open = nil
	}
	if !hasJoined {
		return nil, false, err
	}
	joined.lowestWindow = min(joined.lowestWindow, lowestWindow)
	return joined, isLeader, nil
}

func (grouper *grouper) newGroup() *group {
	buffers, isPooled := grouper.buffers.Get().(*groupBuffers)
	if !isPooled {
		buffers = &groupBuffers{spans: digest.NewSpans()}
	}
	return &group{buffers: buffers, lowestWindow: math.MaxInt64, finished: grouper.scheduler.NewEvent()}
}

func (grouper *grouper) releaseBuffers(finished *group) {
	if finished.requestBytes <= 2*fullGroupBytes {
		finished.buffers.spans.Reset()
		grouper.buffers.Put(finished.buffers)
	}
}

// waitUntilClosed closes a group at the end of its batch, unless it becomes full first.
func (grouper *grouper) waitUntilClosed(current *group) {
	deadline := grouper.scheduler.Uptime() + maxGroupDelay
	for previousBytes := 0; ; grouper.scheduler.Yield() {
		grouper.mutex.Lock()
		isIdle := current.requestBytes == previousBytes && grouper.joiningCount.Load() == 0
		if grouper.open == current && (isIdle || grouper.scheduler.Uptime() >= deadline) {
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
	spanCount := len(buffers.spans.Admissions)
	for len(buffers.indexes) < spanCount {
		buffers.indexes = append(buffers.indexes, uint32(len(buffers.indexes)))
	}
	indexes := buffers.indexes[:spanCount]
	buffers.record = buffers.writer.AppendRecord(buffers.record[:0], buffers.spans, indexes, grouper.windowSeconds)
	current.err = grouper.appendRecord(buffers.record, current.lowestWindow)
	grouper.releaseBuffers(current)
	current.finished.Set()
}

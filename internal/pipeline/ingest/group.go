package ingest

import (
	"math"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
)

const (
	// Requests arrive in batches (package batchpoll). A group closes at the end of its batch,
	// after maxGroupDelay, or at fullGroupBytes of requests.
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
	members      []groupMember

	closed platform.Event
}

// groupMember is a request of a group.
type groupMember interface {
	// appendSpans returns the window of the oldest admitted span.
	appendSpans(*digest.Spans) (lowestWindow int64, err error)
	// handleCommit receives the result of appending the group's record. It must not block.
	handleCommit(error)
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

	mutex sync.Mutex
	open  *group
}

// addRequest adds the spans of member to a group, unless appendSpans fails or adds no span.
// Only if it has added them, member.handleCommit is called later.
func (grouper *grouper) addRequest(requestBytes int, member groupMember) (hasJoined bool, _ error) {
	var joined *group
	isShared := requestBytes < largeRequestBytes
	if isShared {
		grouper.mutex.Lock()
		defer grouper.mutex.Unlock()
		joined = grouper.open
	}
	isNew := joined == nil
	if isNew {
		joined = grouper.newGroup()
	}
	spans := joined.buffers.spans
	previousCount := len(spans.Admissions)
	lowestWindow, err := member.appendSpans(spans)
	if err != nil {
		spans.Truncate(previousCount)
	}
	joined.requestBytes += requestBytes // The values of a failed request stay in memory too.
	hasJoined = len(spans.Admissions) > previousCount
	if hasJoined {
		joined.lowestWindow, joined.members = min(joined.lowestWindow, lowestWindow), append(joined.members, member)
	} else if isNew {
		grouper.releaseBuffers(joined)
		return false, err
	}
	switch {
	case !isShared:
		joined.closed.Set()
	case joined.requestBytes < fullGroupBytes:
		grouper.open = joined
	default:
		grouper.open = nil
		joined.closed.Set()
	}
	if isNew {
		grouper.scheduler.Go(func() { grouper.commitGroup(joined) })
	}
	return hasJoined, err
}

// closeOpenGroup lets the commit of the open group begin, if there is one.
func (grouper *grouper) closeOpenGroup() {
	grouper.mutex.Lock()
	defer grouper.mutex.Unlock()
	if grouper.open != nil {
		grouper.open.closed.Set()
		grouper.open = nil
	}
}

func (grouper *grouper) newGroup() *group {
	buffers, isPooled := grouper.buffers.Get().(*groupBuffers)
	if !isPooled {
		buffers = &groupBuffers{spans: digest.NewSpans()}
	}
	buffers.spans.Reset() // Clearing the hash table only now loads it into the CPU cache just before its use.
	return &group{buffers: buffers, lowestWindow: math.MaxInt64, closed: grouper.scheduler.NewEvent()}
}

func (grouper *grouper) releaseBuffers(finished *group) {
	if finished.requestBytes <= 2*fullGroupBytes {
		grouper.buffers.Put(finished.buffers)
	}
}

// commitGroup waits until the group is closed, appends its record, and completes its requests.
func (grouper *grouper) commitGroup(current *group) {
	if !current.closed.Wait(maxGroupDelay) {
		grouper.closeOpenGroup() // If another group is open, current has been closed meanwhile.
	}
	failpoint.Reach(failpoint.IngestBeforeAppend)
	buffers := current.buffers
	spanCount := len(buffers.spans.Admissions)
	for len(buffers.indexes) < spanCount {
		buffers.indexes = append(buffers.indexes, uint32(len(buffers.indexes)))
	}
	indexes := buffers.indexes[:spanCount]
	buffers.record = buffers.writer.AppendStreamRecord(buffers.record[:0], buffers.spans, indexes, grouper.windowSeconds)
	err := grouper.appendRecord(buffers.record, current.lowestWindow)
	grouper.releaseBuffers(current)
	for _, member := range current.members {
		member.handleCommit(err)
	}
}

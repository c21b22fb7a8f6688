package ingest

import (
	"math"
	"slices"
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
	// A further parser starts once queuedBytesPerParser wait for each running one. That is about 2,000 spans, or 3 ms of
	// work. Each record has its own dictionary, so smaller groups would cost more CPU time and more bytes.
	queuedBytesPerParser = 1 << 20
)

// group is the requests that share one stream record.
type group struct {
	// Until the group is closed, these fields belong to its parser, or to grouper.mutex while it has none.
	buffers      *groupBuffers
	requestBytes int
	lowestWindow int64
	members      []groupMember

	// isOverdue is set after maxGroupDelay. grouper.mutex protects it.
	isOverdue bool
	closed    platform.Event
}

// groupMember is a request. It gets one call of handleExclusion or of handleCommit, which must not block.
type groupMember interface {
	getByteCount() int
	// appendSpans returns the window of the oldest admitted span.
	appendSpans(*digest.Spans) (lowestWindow int64, err error)
	// handleExclusion follows a call of appendSpans that has returned err or added no span.
	handleExclusion(err error)
	// handleCommit receives the result of appending the group's record.
	handleCommit(error)
}

type groupBuffers struct {
	spans   *digest.Spans
	writer  digest.RecordWriter
	indexes []uint32 // From 0, ascending.
	record  []byte
}

// grouper combines concurrent requests. Small requests compress well only together.
//
// A parser is a goroutine that adds requests to an open group. A caller that finds none running parses its own request,
// which is still in its core's cache. Any other queues it and returns, because callers that wait for a mutex leave cores
// idle. See journal/parallel-ingest.md.
type grouper struct {
	scheduler      platform.Scheduler
	appendRecord   func(payload []byte, lowestWindow int64) error
	windowSeconds  int64
	maxParserCount int
	buffers        sync.Pool
	spanRate       spanRateMeter

	mutex sync.Mutex
	// Invariant: queue is empty and isFlushDue is false while parserCount is 0.
	parserCount int
	queue       []groupMember
	queuedBytes int
	// isFlushDue makes each parser close its group once queue is empty.
	isFlushDue bool
	// idleGroups are the open groups without a parser. Each has a member.
	idleGroups []*group
}

// addRequest adds the spans of member to a group, before it returns or later.
func (grouper *grouper) addRequest(member groupMember) {
	if member.getByteCount() >= largeRequestBytes {
		if own := grouper.parseRequest(nil, member); own != nil {
			own.closed.Set()
		}
		return
	}
	grouper.mutex.Lock()
	if grouper.parserCount > 0 {
		grouper.enqueueRequest(member)
		grouper.mutex.Unlock()
		return
	}
	open := grouper.startParser()
	grouper.mutex.Unlock()
	// The caller reads a connection, so it leaves the requests of others to a new goroutine.
	if open, next := grouper.takeRequest(grouper.parseRequest(open, member)); next != nil {
		grouper.scheduler.Go(func() { grouper.runParser(open, next) })
	}
}

// enqueueRequest requires mutex.
func (grouper *grouper) enqueueRequest(member groupMember) {
	if grouper.parserCount < grouper.maxParserCount && grouper.queuedBytes >= grouper.parserCount*queuedBytesPerParser {
		open := grouper.startParser()
		grouper.scheduler.Go(func() { grouper.runParser(open, member) })
		return
	}
	grouper.queue, grouper.queuedBytes = append(grouper.queue, member), grouper.queuedBytes+member.getByteCount()
}

// startParser returns an idle group for a new parser, or nil. It requires mutex.
func (grouper *grouper) startParser() (open *group) {
	grouper.parserCount++
	if len(grouper.idleGroups) > 0 {
		open = grouper.idleGroups[0]
		grouper.idleGroups = slices.Delete(grouper.idleGroups, 0, 1)
	}
	return open
}

func (grouper *grouper) runParser(open *group, next groupMember) {
	for next != nil {
		open, next = grouper.takeRequest(grouper.parseRequest(open, next))
	}
}

// takeRequest returns the next request of a parser, and its group unless that is now closed. Without a request, the
// parser has ended.
func (grouper *grouper) takeRequest(open *group) (_ *group, next groupMember) {
	grouper.mutex.Lock()
	defer grouper.mutex.Unlock()
	isLast := len(grouper.queue) == 0
	if open != nil && (open.isOverdue || open.requestBytes >= fullGroupBytes || isLast && grouper.isFlushDue) {
		open.closed.Set()
		open = nil
	}
	if !isLast {
		next, grouper.queue[0] = grouper.queue[0], nil
		grouper.queue, grouper.queuedBytes = grouper.queue[1:], grouper.queuedBytes-next.getByteCount()
		return open, next
	}
	if open != nil {
		grouper.idleGroups = append(grouper.idleGroups, open)
	}
	grouper.parserCount--
	grouper.isFlushDue = grouper.isFlushDue && grouper.parserCount > 0
	return nil, nil
}

// parseRequest adds member to open, or to a new group if that is nil. It returns that group, unless it has no member.
func (grouper *grouper) parseRequest(open *group, member groupMember) *group {
	if open == nil {
		open = grouper.newGroup()
	}
	spans := open.buffers.spans
	previousCount := len(spans.Admissions)
	open.requestBytes += member.getByteCount() // The values of a failed request stay in memory too.
	lowestWindow, err := member.appendSpans(spans)
	if err != nil || len(spans.Admissions) == previousCount {
		spans.Truncate(previousCount)
		member.handleExclusion(err)
		if len(open.members) > 0 {
			return open
		}
		grouper.releaseBuffers(open)
		return nil
	}
	open.lowestWindow, open.members = min(open.lowestWindow, lowestWindow), append(open.members, member)
	if len(open.members) == 1 {
		grouper.scheduler.Go(func() { grouper.commitGroup(open) })
	}
	return open
}

// closeOpenGroups lets the commits of all added requests begin as soon as they are parsed.
func (grouper *grouper) closeOpenGroups() {
	grouper.mutex.Lock()
	defer grouper.mutex.Unlock()
	for _, idle := range grouper.idleGroups {
		idle.closed.Set()
	}
	clear(grouper.idleGroups)
	grouper.idleGroups, grouper.isFlushDue = grouper.idleGroups[:0], grouper.parserCount > 0
}

// closeOverdueGroup closes overdue, or makes its parser do so.
func (grouper *grouper) closeOverdueGroup(overdue *group) {
	grouper.mutex.Lock()
	defer grouper.mutex.Unlock()
	overdue.isOverdue = true
	if index := slices.Index(grouper.idleGroups, overdue); index >= 0 {
		grouper.idleGroups = slices.Delete(grouper.idleGroups, index, index+1)
		overdue.closed.Set()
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
		grouper.closeOverdueGroup(current)
		current.closed.Wait(platform.NoTimeout)
	}
	failpoint.Reach(failpoint.IngestBeforeAppend)
	buffers := current.buffers
	spanCount := len(buffers.spans.Admissions)
	for len(buffers.indexes) < spanCount {
		buffers.indexes = append(buffers.indexes, uint32(len(buffers.indexes)))
	}
	indexes := buffers.indexes[:spanCount]
	encodeRecord := buffers.writer.AppendStreamRecord
	if grouper.spanRate.addSpans(spanCount, grouper.scheduler.Uptime()) > maxHistorySpanRate {
		encodeRecord = buffers.writer.AppendRecord
	}
	buffers.record = encodeRecord(buffers.record[:0], buffers.spans, indexes, grouper.windowSeconds)
	err := grouper.appendRecord(buffers.record, current.lowestWindow)
	grouper.releaseBuffers(current)
	for _, member := range current.members {
		member.handleCommit(err)
	}
}

package ingest

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

const (
	// Requests arrive in batches (package batchpoll). A group closes at the end of its batch,
	// after maxGroupDelay, or at fullGroupBytes of requests.
	maxGroupDelay  = 20 * time.Millisecond
	fullGroupBytes = 4 << 20
	// A request of largeRequestBytes forms its own group, so that no other request waits while it is encoded.
	largeRequestBytes = 1 << 20
	// A chain's next record waits until the previous one is encoded, and a larger request gains little from a chain.
	maxChainedRequestBytes = 2 * fullGroupBytes
	// A further parser starts once queuedBytesPerParser wait for each running one. That is about 2,000 spans, or 3 ms of
	// work. Only one parser has the chain's dictionary, so smaller groups would cost more CPU time and more bytes.
	queuedBytesPerParser = 1 << 20
)

// group is the requests that share one stream record.
type group struct {
	// Until the group is closed, these fields belong to its parser, or to grouper.mutex while it has none.
	buffers *groupBuffers
	// spans is buffers.spans, or with isChained those of grouper.chain, of which the earlier ones are other groups'.
	spans        *digest.Spans
	isChained    bool
	requestBytes int
	lowestWindow int64
	members      []groupMember

	// isOverdue is set after maxGroupDelay. grouper.mutex protects it.
	isOverdue bool
	closed    platform.Event
	// A chained group has increment from its close on. It sets enqueued, after the previous such group has set its own.
	increment                  *digest.Increment
	enqueued, previousEnqueued platform.Event
}

// recordAppender is a stream.Appender.
type recordAppender interface {
	Append(payload []byte, spanCount int, lowestWindow int64) error
	AppendToChain(record stream.ChainedRecord, lowestWindow int64) error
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
	indexes []uint32 // Of the group's spans.
	record  []byte
}

// grouper combines concurrent requests. Small requests compress well only together.
//
// A parser is a goroutine that adds requests to an open group. A caller that finds none running parses its own request,
// which is still in its core's cache. Any other queues it and returns, because callers that wait for a mutex leave cores
// idle. See journal/parallel-ingest.md.
type grouper struct {
	scheduler      platform.Scheduler
	appender       recordAppender
	chains         *digest.ChainCache
	windowSeconds  int64
	maxParserCount int
	buffers        sync.Pool
	// chain belongs to the open group with isChained, and chainWriter to the closed one whose predecessor is enqueued.
	chain       digest.ChainSpans
	chainWriter digest.ChainWriter

	mutex sync.Mutex
	// Invariant: queue is empty and isFlushDue is false while parserCount is 0.
	parserCount int
	queue       []groupMember
	queuedBytes int
	// isFlushDue makes each parser close its group once queue is empty.
	isFlushDue bool
	// idleGroups are the open groups without a parser. Each has a member.
	idleGroups []*group
	// isChainInUse is true while an open group has chain. Any other group becomes a standalone record.
	isChainInUse bool
	// lastEnqueued is that of the latest closed group with isChained, or nil.
	lastEnqueued platform.Event
}

// addRequest adds the spans of member to a group, before it returns or later.
func (grouper *grouper) addRequest(member groupMember) {
	if member.getByteCount() >= largeRequestBytes {
		if own := grouper.parseRequest(nil, member); own != nil {
			grouper.mutex.Lock()
			grouper.closeGroup(own)
			grouper.mutex.Unlock()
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
		grouper.closeGroup(open)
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
		open = grouper.newGroup(member.getByteCount() <= maxChainedRequestBytes)
	}
	spans := open.spans
	previousCount := len(spans.Admissions)
	open.requestBytes += member.getByteCount() // The values of a failed request stay in memory too.
	lowestWindow, err := member.appendSpans(spans)
	if err != nil || len(spans.Admissions) == previousCount {
		spans.Truncate(previousCount)
		member.handleExclusion(err)
		if len(open.members) > 0 {
			return open
		}
		if open.isChained {
			grouper.mutex.Lock()
			grouper.isChainInUse = false
			grouper.mutex.Unlock()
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
		grouper.closeGroup(idle)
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
		grouper.closeGroup(overdue)
	}
}

// closeGroup requires mutex.
func (grouper *grouper) closeGroup(open *group) {
	if open.isChained {
		open.increment, grouper.isChainInUse = grouper.chain.TakeIncrement(), false
		open.previousEnqueued, open.enqueued = grouper.lastEnqueued, grouper.scheduler.NewEvent()
		grouper.lastEnqueued = open.enqueued
	}
	open.closed.Set()
}

func (grouper *grouper) newGroup(mayUseChain bool) *group {
	buffers, isPooled := grouper.buffers.Get().(*groupBuffers)
	if !isPooled {
		buffers = &groupBuffers{spans: digest.NewSpans()}
	}
	created := &group{buffers: buffers, spans: buffers.spans, lowestWindow: math.MaxInt64, closed: grouper.scheduler.NewEvent()}
	grouper.mutex.Lock()
	created.isChained = mayUseChain && !grouper.isChainInUse
	grouper.isChainInUse = grouper.isChainInUse || created.isChained
	grouper.mutex.Unlock()
	if created.isChained {
		grouper.chain.BeginRecord(grouper.scheduler.Uptime())
		created.spans = grouper.chain.Spans
	} else {
		buffers.spans.Reset() // Clearing the hash table only now loads it into the CPU cache just before its use.
	}
	return created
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
	err := grouper.appendGroup(current)
	grouper.releaseBuffers(current)
	for _, member := range current.members {
		member.handleCommit(err)
	}
}

// appendGroup appends the record of a closed group.
func (grouper *grouper) appendGroup(current *group) error {
	buffers, spans, firstRow, increment := current.buffers, current.spans, 0, current.increment
	if increment != nil {
		spans, firstRow = &increment.Spans, increment.FirstRow
	}
	buffers.indexes = buffers.indexes[:0]
	for index := firstRow; index < len(spans.Admissions); index++ {
		buffers.indexes = append(buffers.indexes, uint32(index))
	}
	encodeStandalone := func() []byte {
		buffers.record = buffers.writer.AppendRecord(buffers.record[:0], spans, buffers.indexes, grouper.windowSeconds)
		return buffers.record
	}
	if increment == nil {
		return grouper.appender.Append(encodeStandalone(), len(buffers.indexes), current.lowestWindow)
	}
	if current.previousEnqueued != nil {
		current.previousEnqueued.Wait(platform.NoTimeout)
	}
	// If the chain has ended, this payload is discarded.
	buffers.record = grouper.chainWriter.AppendRecord(buffers.record[:0], increment, buffers.indexes, grouper.windowSeconds)
	return grouper.appender.AppendToChain(stream.ChainedRecord{
		Chain: increment.Chain, Payload: buffers.record, SpanCount: len(buffers.indexes), EncodeStandalone: encodeStandalone,
		HandleEnqueue: func(isEnqueued bool) {
			if isEnqueued {
				grouper.chains.Add(increment, grouper.scheduler.Uptime())
			}
			current.enqueued.Set()
		},
	}, current.lowestWindow)
}

package stream

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// hedgeDelay is the least time after the local fsync that an append waits for the peer before it moves to a
	// standby stream.
	hedgeDelay = 200 * time.Millisecond
	// stallTimeout is how long a group commit may run before the stream refuses further records.
	stallTimeout = 3 * time.Second
	// abandonTimeout is how long it may run before the stream is closed, which copies its whole backlog to the workers.
	abandonTimeout     = 7 * time.Second
	replicationTimeout = 5 * time.Second
	// maxReusedBufferBytes bounds the memory that a writer keeps between group commits.
	maxReusedBufferBytes = 4 << 20
)

// batch is the records of one group commit.
type batch struct {
	records  []byte
	finished platform.Event
	err      error // Set before finished.
	// committed is set once the commit has ended, which may be after a hedge has set finished. It is nil unless
	// a record of the batch has a timeout extension.
	committed platform.Event
	commitErr error // Set before committed.
}

// ErrFloorRose means that a record was not appended, because it holds an admitted span below the admission floor.
var ErrFloorRose = errors.New("the admission floor rose")

// errHedged tells a request to append its record to the new active stream as well.
var errHedged = errors.New("the stream's peer is slow")

// wakeRequests wakes the batch's requests, unless a hedge has done so. It needs the writer's mutex.
func (batch *batch) wakeRequests(err error) {
	if batch != nil && batch.err == nil {
		batch.err = err
		batch.finished.Set()
	}
}

// writer appends to one stream that this node owns.
type writer struct {
	appender *Appender
	stream   *state.Stream
	local    *replica
	wake     platform.Signal
	peer     state.Peer
	// spanCount is StreamReport.SpanCount.
	spanCount atomic.Int64

	mutex      sync.Mutex
	pending    *batch
	freeBuffer []byte
	// Invariant: durablePosition <= enqueuedPosition, and both replicas have synced durablePosition.
	enqueuedPosition, durablePosition int64
	// commitStart is the uptime at which the running group commit began, or 0.
	commitStart time.Duration
	// timeoutExtension is that of the running group commit.
	timeoutExtension time.Duration
	// extendedDeadline is the uptime at which the appends in or behind the latest commit with an extension time out.
	extendedDeadline time.Duration
	// The records from floorPosition on hold no admitted span before floor. Once floorPosition is
	// durable, floor becomes confirmedFloor.
	floor, floorPosition, confirmedFloor int64
	// isHedged is set from a hedge until the records that were enqueued before it are durable.
	isHedged bool
	// chain is the only one that the stream's next records may extend.
	chain *Chain
	// retired is set once the writer takes no more records.
	retired bool
}

// enqueue adds a record to the next group commit. lowestWindow is the window of its oldest admitted span.
// chain is nil for a standalone record.
func (writer *writer) enqueue(payload []byte, payloadChecksum uint32, lowestWindow int64, chain *Chain) (*batch, error) {
	scheduler := writer.appender.environment.Scheduler
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	switch {
	case writer.retired:
		return nil, errFrozen
	case writer.isHedged:
		return nil, errHedged
	case lowestWindow < writer.floor:
		return nil, fmt.Errorf("%w to %d while a span of window %d was being admitted",
			ErrFloorRose, writer.floor, lowestWindow)
	case writer.hasCommitOlderThan(stallTimeout):
		return nil, writer.newStallError()
	case chain != nil && !writer.extendChain(chain):
		return nil, errChainEnded
	}
	if writer.pending == nil {
		writer.pending = &batch{records: writer.freeBuffer[:0], finished: scheduler.NewEvent()}
		writer.freeBuffer = nil
		writer.wake.Notify()
	}
	if writer.pending.committed == nil && computeTimeoutExtension(len(payload)) > 0 {
		writer.pending.committed = scheduler.NewEvent()
	}
	checksum := bindChecksum(payloadChecksum, writer.stream.ID, writer.enqueuedPosition)
	writer.pending.records = appendRecord(writer.pending.records, payload, checksum)
	writer.enqueuedPosition += int64(recordHeaderBytes + len(payload))
	return writer.pending, nil
}

func (writer *writer) newStallError() error {
	return fmt.Errorf("an fsync on this node or on %s has taken more than %s", writer.stream.Peer.ID, stallTimeout)
}

// checkNotStalled fails while enqueue refuses every record because a group commit exceeds stallTimeout.
func (writer *writer) checkNotStalled() error {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.hasCommitOlderThan(stallTimeout) {
		return writer.newStallError()
	}
	return nil
}

// waitForBatch reports whether enqueued has finished by deadline, an uptime, which a large commit extends.
func (writer *writer) waitForBatch(enqueued *batch, deadline time.Duration) bool {
	for !enqueued.finished.Wait(max(deadline-writer.appender.environment.Scheduler.Uptime(), 0)) {
		writer.mutex.Lock()
		extendedDeadline := writer.extendedDeadline
		writer.mutex.Unlock()
		if extendedDeadline <= deadline {
			return false
		}
		deadline = extendedDeadline
	}
	return true
}

// hasCommitOlderThan adds the commit's timeout extension to age. It needs the writer's mutex.
func (writer *writer) hasCommitOlderThan(age time.Duration) bool {
	age += writer.timeoutExtension
	return writer.commitStart != 0 && writer.appender.environment.Scheduler.Uptime()-writer.commitStart > age
}

// retire makes the writer finish its pending records and then freeze the stream.
func (writer *writer) retire() {
	writer.appender.removeWriter(writer)
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.retired = true
	writer.wake.Notify()
}

// runCommits performs group commits until the writer is retired or a commit fails.
func (writer *writer) runCommits() {
	for failure := error(nil); ; {
		writer.wake.Wait(platform.NoTimeout)
		running, position, isLast := writer.takeBatch()
		if running != nil {
			// A batch that was pending at a failure must not be sent, because the failed one has its position.
			if failure == nil {
				if failure = writer.commitBatch(position, running); failure != nil {
					writer.logEvent("leaving a stream", "reason", failure)
				}
			}
			writer.finishBatch(running, failure)
			writer.appender.rotateStreams(writer, rotationBytes)
		}
		if isLast {
			break
		}
	}
	writer.local.freeze()
	writer.appender.onStreamFrozen()
}

// takeBatch returns the pending batch, which may be nil, and its position.
func (writer *writer) takeBatch() (taken *batch, position int64, isLast bool) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.wake.Wait(0) // A notification so far is for the batch that is taken now.
	taken, writer.pending = writer.pending, nil
	if taken != nil {
		writer.commitStart = writer.appender.environment.Scheduler.Uptime()
		if writer.timeoutExtension = computeTimeoutExtension(len(taken.records)); writer.timeoutExtension > 0 {
			writer.extendedDeadline = writer.commitStart + appendTimeout + writer.timeoutExtension
		}
	}
	return taken, writer.durablePosition, writer.retired
}

func (writer *writer) finishBatch(finished *batch, err error) {
	if err != nil {
		writer.local.freeze()
		writer.retire()
	}
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	defer finished.wakeRequests(err)
	if finished.committed != nil {
		finished.commitErr = err
		defer finished.committed.Set()
	}
	if err != nil {
		return
	}
	writer.isHedged = writer.isHedged && writer.pending != nil
	writer.durablePosition += int64(len(finished.records))
	writer.commitStart = 0
	if cap(finished.records) <= maxReusedBufferBytes {
		writer.freeBuffer = finished.records
	}
}

// commitBatch returns nil once the batch is durable on both replicas.
func (writer *writer) commitBatch(position int64, running *batch) error {
	localAppend, err := writer.local.startAppend(position, running.records)
	if err != nil {
		return err
	}
	// The request does not wait for the local commit, so a delay does not travel along a chain of peers.
	scheduler := writer.appender.environment.Scheduler
	replicated := scheduler.NewEvent()
	var replicationErr error
	scheduler.Go(func() {
		replicationErr = writer.replicateRecords(position, running.records)
		replicated.Set()
	})
	if err := localAppend.waitUntilDurable(); err != nil {
		return err
	}
	failpoint.Reach(failpoint.IngestOwnerSynced)
	waitStart := scheduler.Uptime()
	for !replicated.Wait(hedgeDelay) {
		if writer.local.getStatus().frozen {
			return errFrozen
		}
		if writer.appender.switchToStandby(writer, scheduler.Uptime()-waitStart) {
			writer.hedgeBatches(running)
		}
	}
	if replicationErr == nil {
		writer.appender.recordPeerDelay(scheduler.Uptime() - waitStart)
	}
	return replicationErr
}

// hedgeBatches makes the requests of the running and the pending batch append to the new active stream as well.
// This stream stays open and finishes its commits, because closing it would turn a brief delay into heavy traffic.
func (writer *writer) hedgeBatches(running *batch) {
	writer.logEvent("hedging a slow append")
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.isHedged = true
	running.wakeRequests(errHedged)
	writer.pending.wakeRequests(errHedged)
}

func (writer *writer) logEvent(message string, attributes ...any) {
	logger := writer.appender.environment.Logger
	logger.With("stream", writer.stream.ID, "peer", writer.stream.Peer.ID).Info(message, attributes...)
}

// buildReport raises the writer's floor, and returns its durable position and confirmed floor.
func (writer *writer) buildReport(floor int64) state.StreamReport {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	// A window closes only once every open stream has confirmed a floor beyond it, which a stalled commit prevents.
	if writer.hasCommitOlderThan(abandonTimeout) {
		writer.local.freeze()
	}
	for writer.durablePosition >= writer.floorPosition {
		writer.confirmedFloor = writer.floor
		if floor <= writer.floor {
			break
		}
		writer.floor, writer.floorPosition = floor, writer.enqueuedPosition
	}
	return state.StreamReport{
		ID: writer.stream.ID, Position: writer.durablePosition, ConfirmedFloor: writer.confirmedFloor, SpanCount: writer.spanCount.Load(),
	}
}

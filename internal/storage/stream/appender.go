package stream

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// appendTimeout is below the 5 s after which the OpenTelemetry Collector abandons a gRPC attempt.
	appendTimeout = 4 * time.Second
	// Requests wait for up to replacementTimeout after the last stream has ended, as it does after a pause.
	replacementTimeout      = 2500 * time.Millisecond
	replacementPollInterval = 20 * time.Millisecond
	// minHedgeInterval keeps an overloaded cluster from writing everything twice.
	minHedgeInterval = 2 * time.Second
	// An append is slow at hedgeFactor times the average, up to maxHedgeDelay. When every peer is
	// slow, hedging only adds traffic, which keeps them slow.
	hedgeFactor   = 8
	maxHedgeDelay = 2500 * time.Millisecond
)

// Appender appends a collector's records to its active stream, and keeps standby streams with other peers.
type Appender struct {
	environment *state.Environment
	store       *Store
	// onStreamFrozen is called when a stream needs to be closed and replaced.
	onStreamFrozen func()

	// Only MaintainStreams uses these fields.
	idRevision           meta.Revision // That in the latest stream's ID.
	nextReviewTime       time.Duration
	reviewedStreamCount  int
	nextRegistrationTime time.Duration
	// awaitsOtherHost is true if the latest review has found no usable peer on another host.
	awaitsOtherHost bool
	// lastPolledRevision is Store.polledRevision at the previous call.
	lastPolledRevision meta.Revision

	mutex sync.Mutex
	// writers holds the active stream, then the standbys. The slice is replaced, never modified.
	writers       []*writer
	nextHedgeTime time.Duration
	// replacementDeadline is replacementTimeout after the latest removal from writers.
	replacementDeadline time.Duration
	// averagePeerDelay is a moving average of the time from the local fsync to the peer's response.
	averagePeerDelay time.Duration
}

// NewAppender returns an appender with no streams. MaintainStreams registers them.
func NewAppender(store *Store, onStreamFrozen func()) *Appender {
	return &Appender{environment: store.environment, store: store, onStreamFrozen: onStreamFrozen}
}

func (appender *Appender) listWriters() []*writer {
	appender.mutex.Lock()
	defer appender.mutex.Unlock()
	return appender.writers
}

func (appender *Appender) removeWriter(removed *writer) {
	appender.mutex.Lock()
	defer appender.mutex.Unlock()
	appender.replacementDeadline = appender.environment.Scheduler.Uptime() + replacementTimeout
	appender.writers = slices.DeleteFunc(slices.Clone(appender.writers), func(candidate *writer) bool {
		return candidate == removed
	})
}

func (appender *Appender) recordPeerDelay(delay time.Duration) {
	appender.mutex.Lock()
	defer appender.mutex.Unlock()
	appender.averagePeerDelay += (min(delay, maxHedgeDelay) - appender.averagePeerDelay) / 16
}

// selectStandby returns the index of the first idle standby of writers, or -1. The zone of a slow peer may have failed.
// So it prefers a zone other than the active stream's, and skips another zone in which a hedged append is unfinished.
func selectStandby(writers []*writer) int {
	var idleIndexes []int
	isSlowZone := map[string]bool{}
	for index := 1; index < len(writers); index++ {
		standby := writers[index]
		standby.mutex.Lock()
		if standby.isHedged {
			isSlowZone[standby.peer.Zone] = true
		} else {
			idleIndexes = append(idleIndexes, index)
		}
		standby.mutex.Unlock()
	}
	selectedIndex := -1
	for _, index := range idleIndexes {
		zone := writers[index].peer.Zone
		if zone != writers[0].peer.Zone && !isSlowZone[zone] {
			return index
		}
		if zone == writers[0].peer.Zone && selectedIndex < 0 {
			selectedIndex = index
		}
	}
	return selectedIndex
}

// switchToStandby makes an idle standby the active stream, and slow the last standby. It reports whether it did so.
func (appender *Appender) switchToStandby(slow *writer, delay time.Duration) bool {
	appender.mutex.Lock()
	defer appender.mutex.Unlock()
	now, writers := appender.environment.Scheduler.Uptime(), appender.writers
	index := selectStandby(writers)
	isSlow := delay >= min(hedgeFactor*appender.averagePeerDelay, maxHedgeDelay)
	if index < 1 || writers[0] != slow || now < appender.nextHedgeTime || !isSlow {
		return false
	}
	appender.writers = slices.Concat(writers[index:], writers[1:index], writers[:1])
	appender.nextHedgeTime = now + minHedgeInterval
	return true
}

// Append returns nil once payload is durable on this node and a peer. After an error it may or may
// not be in a stream. lowestWindow is the window of the oldest admitted span in payload, which has spanCount spans.
func (appender *Appender) Append(payload []byte, spanCount int, lowestWindow int64) error {
	return appender.beginAppend(spanCount, lowestWindow).appendPayload(payload)
}

// appendAttempt is the state of one record on its way to a stream that makes it durable.
type appendAttempt struct {
	*Appender
	spanCount    int
	lowestWindow int64
	deadline     time.Duration
	// wasEnqueued is set once a stream that had enqueued the record has failed or was hedged.
	wasEnqueued bool
}

func (appender *Appender) beginAppend(spanCount int, lowestWindow int64) *appendAttempt {
	deadline := appender.environment.Scheduler.Uptime() + appendTimeout
	return &appendAttempt{Appender: appender, spanCount: spanCount, lowestWindow: lowestWindow, deadline: deadline}
}

func (attempt *appendAttempt) appendPayload(payload []byte) error {
	if len(payload) == 0 || len(payload) > maxRecordBytes {
		return fmt.Errorf("record has %d bytes, expected 1 to %d", len(payload), maxRecordBytes)
	}
	checksum := crc32.Checksum(payload, codec.CRCTable)
	for writers := attempt.listWriters(); len(writers) > 0; writers = attempt.listWriters() {
		enqueued, err := writers[0].enqueue(payload, checksum, attempt.lowestWindow, nil)
		if errors.Is(err, errFrozen) || (errors.Is(err, errHedged) && !slices.Equal(writers, attempt.listWriters())) {
			continue // Another stream has become active since listWriters.
		}
		if errors.Is(err, ErrFloorRose) && attempt.wasEnqueued {
			return errors.New(err.Error()) // An earlier stream may hold the record, so ErrFloorRose does not apply.
		}
		if err != nil {
			return err
		}
		if isDurable, err := attempt.waitUntilDurable(writers[0], enqueued, len(payload)); isDurable || err != nil {
			return err
		}
	}
	return errNoStream
}

// waitUntilDurable reports whether both replicas have synced enqueued. If not, and without an error, active is no
// longer the active stream.
func (attempt *appendAttempt) waitUntilDurable(active *writer, enqueued *batch, payloadBytes int) (isDurable bool, _ error) {
	scheduler, extension := attempt.environment.Scheduler, computeTimeoutExtension(payloadBytes)
	defer func() {
		if isDurable {
			active.spanCount.Add(int64(attempt.spanCount))
		}
	}()
	if !active.waitForBatch(enqueued, attempt.deadline) {
		return false, fmt.Errorf("the record was not durable on two nodes within %s", appendTimeout+extension)
	}
	if enqueued.err == nil {
		return true, nil
	}
	// A large record is slow by itself. A copy would also block the stream to which the other requests have moved.
	if extension > 0 {
		waitStart := scheduler.Uptime()
		if enqueued.committed.Wait(extension) && enqueued.commitErr == nil {
			return true, nil
		}
		attempt.deadline += scheduler.Uptime() - waitStart
	}
	attempt.wasEnqueued = true
	return false, nil
}

// WaitForReplacement returns once there is a stream, unless there has been none for replacementTimeout.
// Refusing at once would send the whole backlog of a pause to the other collectors.
func (appender *Appender) WaitForReplacement() {
	scheduler := appender.environment.Scheduler
	for ; ; platform.Sleep(scheduler, replacementPollInterval) {
		appender.mutex.Lock()
		isFinished := len(appender.writers) > 0 || scheduler.Uptime() >= appender.replacementDeadline
		appender.mutex.Unlock()
		if isFinished {
			return
		}
	}
}

var errNoStream = errors.New("this collector has no stream with a live peer")

// IsPeerReachable reports whether the peer of some stream answers a read of no records.
func (appender *Appender) IsPeerReachable() bool {
	return slices.ContainsFunc(appender.listWriters(), func(candidate *writer) bool {
		_, err := appender.store.callRead(candidate.stream.Peer, Range{ID: candidate.stream.ID}, 0)
		return err == nil
	})
}

// CheckCapacity fails if there is no stream, the active one is stalled, or the backlog exceeds a limit.
func (appender *Appender) CheckCapacity(maxBacklogBytes int64) error {
	writers := appender.listWriters()
	if len(writers) == 0 {
		return errNoStream
	}
	if err := writers[0].checkNotStalled(); err != nil {
		return err
	}
	var backlogBytes int64
	for _, writer := range writers {
		backlogBytes += writer.getBacklogBytes()
	}
	if activeBytes := writers[0].getBacklogBytes(); activeBytes > maxStreamBacklogBytes {
		return fmt.Errorf("this collector holds %d unreduced bytes in one stream, above the limit of %d, and has no "+
			"other stream with an equally independent peer", activeBytes, maxStreamBacklogBytes)
	}
	if backlogBytes > maxBacklogBytes {
		return fmt.Errorf("this collector holds %d unreduced bytes, above --max-backlog-bytes=%d",
			backlogBytes, maxBacklogBytes)
	}
	return nil
}

// BuildReports raises the admission floor of this node's streams, and reports on those that accept
// appends. A frozen stream may hold unacknowledged records beyond its durable position, so it
// confirms no floor: it gets no report until it is closed.
func (appender *Appender) BuildReports(floor int64) []state.StreamReport {
	var reports []state.StreamReport
	for _, writer := range appender.listWriters() {
		report := writer.buildReport(floor)
		if writer.local.getStatus().frozen {
			writer.retire()
		} else {
			reports = append(reports, report)
		}
	}
	return reports
}

// Stop makes Append fail from now on.
func (appender *Appender) Stop() {
	for _, writer := range appender.listWriters() {
		writer.retire()
	}
}

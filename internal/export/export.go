package export

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/task"
)

const (
	maxRetryDelay = 15 * time.Second
	// maxRequestedDelay limits the delay that a destination can ask for.
	maxRequestedDelay = 5 * time.Minute
	// One Advance call starts units for maxAdvanceDuration, and then lets its worker check the assignment.
	maxAdvanceDuration = 2 * state.Tick
	// A partition that awaits the others checks them at intervals that double from minPollInterval to maxPollInterval.
	minPollInterval, maxPollInterval = 10 * time.Millisecond, 160 * time.Millisecond
)

// Sender makes one attempt to deliver a protobuf request, and returns within a bounded time.
// It does not retain request. A request that failed is sent again, unless the error is a *RejectedError.
type Sender func(request []byte) error

// Destinations configure a worker's exports. A nil Sender disables one.
type Destinations struct {
	// Traces takes OTLP requests, and Results those of Prometheus remote write 1.0.
	Traces, Results Sender
	// SendsPartial also sends settled windows to Results.
	SendsPartial bool
	// SendsCounters also sends cumulative series to Results. If it is nil, state.HasExportDefaults decides.
	SendsCounters *bool
	// MaxCounterSeries is the number of those series that one rule may have.
	MaxCounterSeries int
	// MaxResultAge is the age above which a window is skipped, or 0 for no limit.
	MaxResultAge time.Duration
	// ExternalLabels are added to every series of Results, unless their value is empty. Without any, a cluster for
	// which state.HasExportDefaults is true adds its ID.
	ExternalLabels []labels.Label
}

// ListKinds returns the enabled exports.
func (destinations Destinations) ListKinds() []state.Kind {
	isEnabled := map[state.Kind]bool{
		state.KindForward: destinations.Traces != nil, state.KindWrite: destinations.Results != nil,
		state.KindWritePartial: destinations.Results != nil && destinations.SendsPartial,
	}
	for mainKind, largeKind := range largeKinds {
		isEnabled[largeKind] = isEnabled[mainKind]
	}
	kinds := slices.DeleteFunc(slices.Clone(state.ExportKinds), func(kind state.Kind) bool { return !isEnabled[kind] })
	switch {
	case destinations.Results == nil:
	case destinations.SendsCounters == nil:
		kinds = append(kinds, state.DefaultCounters)
	case *destinations.SendsCounters:
		kinds = append(kinds, state.KindWriteCounters)
	}
	return kinds
}

// RejectedError reports a response after which the protocol allows no retry of the same request.
type RejectedError struct {
	Message string
	// IsCauseUnknown is true if the cause may be the request's size, credentials or a failure of the destination,
	// instead of its data.
	IsCauseUnknown bool
	// PartialCount is the number of rejected spans if the others were accepted, and otherwise 0.
	PartialCount int64
	// IsCountUnknown is true if PartialCount is only a lower bound of the samples that were refused for their age.
	IsCountUnknown bool
	// IsDuplicate is true if the destination already has a sample with the same series and timestamp.
	IsDuplicate bool
	// IsTooOld is true if the destination takes no more samples with that timestamp.
	IsTooOld bool
	// IsOutOfOrder is true if the series has a newer sample, or may have one.
	IsOutOfOrder bool
	// IsHistogramUnsupported is true if the destination takes no native histograms.
	IsHistogramUnsupported bool
	// StoresValidData is true if the destination is known to store the other samples of such a request.
	StoresValidData bool
}

func (failure *RejectedError) Error() string { return failure.Message }

// hasSampleCause reports whether a remote write receiver has named a cause that it finds by looking up the series.
func (failure *RejectedError) hasSampleCause() bool {
	return failure.IsDuplicate || failure.IsTooOld || failure.IsOutOfOrder || failure.IsCountUnknown || failure.StoresValidData
}

// RetryError is a failure after which the destination asked for a delay.
type RetryError struct {
	Message string
	Delay   time.Duration
}

func (failure *RetryError) Error() string { return failure.Message }

// itemVisitor receives a request that holds elementCount spans or samples. In both protocols,
// concatenated requests are a request. It does not retain encoded.
type itemVisitor func(key itemKey, encoded []byte, elementCount int) error

func visitNoItems(itemVisitor) error { return nil }

type itemKey struct {
	id         uint64 // A hash that identifies the item within its unit.
	ruleName   string // Empty unless the item is a group of a rule.
	sampleType sampleType
}

type sampleType uint8

const (
	floatSample sampleType = iota
	histogramSample
)

// unit is a trace block or a window.
type unit struct {
	sequence, nextSequence int64
	// lagSeconds is for how long the unit has been available.
	lagSeconds int64
	// skippedWindowCount is the number of expired windows that the unit stands for. Such a unit has no items.
	skippedWindowCount int64
	// incomplete or deferredRules, unless nil, replaces that of the cursor. Such a unit only prepares its window: it
	// has no items, and nextSequence equals sequence.
	incomplete    *state.IncompleteWindow
	deferredRules []state.DeferredRule
	// recheck, unless nil, replaces that of the cursor.
	recheck *state.StatusRecheck
	// counters, unless nil, replaces that of the cursor.
	counters *state.CounterPosition
	// compute, unless nil, replaces the sending. It adds objects to the attempt, and updates the position for its commit.
	compute func(*state.Snapshot, *task.Attempt, *state.ExportPosition) error
	// afterItemID, unless 0, is the last item that another export has sent.
	afterItemID uint64
	// truncationSequence, unless 0, replaces nextSequence if the window becomes too old while it is being sent.
	truncationSequence int64
	// visitItems yields items in the same order on each call and on each worker. An unsealed window can gain items.
	visitItems func(itemVisitor) error
}

// source divides the data of one partition of an export into units.
type source interface {
	// isDue reports, without I/O, whether findUnit may return a unit.
	isDue(snapshot *state.Snapshot) bool
	// listRanges returns the keys that the next findUnit needs, beyond the coordinator, the losses and the export's cursors.
	listRanges() []meta.Range
	// findUnit returns the first unsent unit, nil, errAwaitsPartitions or errNeedsEarlierBlocks.
	findUnit(snapshot *state.Snapshot) (*unit, error)
	// findStart returns the position at which a new export begins, unless that awaits another partition.
	findStart(snapshot *state.Snapshot) (position state.ExportPosition, isKnown bool)
	// buildProbe returns a request with valid data that belongs to no unit. sequence is that of the unit being sent.
	buildProbe(sequence int64, options probeOptions) ([]byte, error)
	// findExpiryAge returns the age at which unsent data starts to expire.
	findExpiryAge(retention state.Retention) time.Duration
}

var errAwaitsPartitions = errors.New("another partition has not sent the previous unit")

// Partition runs one partition of one export on one worker.
type Partition struct {
	environment *state.Environment
	objects     *object.Client
	reader      *state.Reader
	kind        state.Kind
	index       int
	source      source
	send        Sender
	// externalLabels is the value of that field of the cursor.
	externalLabels string
	// A partition of a large-rule export only runs its lanes. Each of those is a Partition with a lane.
	lanes *laneSet
	lane  *largeSource

	// failure is the error of the latest attempt, which is repeated at the uptime retryTime.
	failure               error
	retryTime, retryDelay time.Duration
	// splitItemCounts holds the sizes of the next requests while a rejected one is being split. It outlasts a failed
	// attempt, because a split can need more consecutive requests than a rate limit allows.
	splitItemCounts []int
	// sizeLimit, histogramRefusal and evidence outlast a failed attempt for the same reason.
	sizeLimit        sizeLimit
	histogramRefusal histogramRefusal
	evidence         refusalEvidence
	// lastAcceptedItem is the newest item that remote write has delivered. Repeating it changes no result.
	lastAcceptedItem []byte
	// oldestUnsent is nil while no unit is due.
	oldestUnsent atomic.Pointer[dueUnit]
	// expiryAge is the time.Duration after which unsent data starts to expire.
	expiryAge atomic.Int64
	// isCatchingUp is true if the latest attempt sent units until its deadline. The worker's snapshot is then too old to say what is due.
	isCatchingUp bool
	// completedRevision is the cursor revision with which this worker completed its latest unit, or 0 once it has begun another.
	completedRevision meta.Revision
}

func newPartition(environment *state.Environment, objects *object.Client, kind state.Kind, index int, send Sender) *Partition {
	return &Partition{environment: environment, objects: objects, reader: environment.NewReader(), kind: kind, index: index, send: send}
}

// Name identifies the partition in logs and problems.
func (partition *Partition) Name() string {
	if partition.lane != nil {
		return fmt.Sprintf("%s, rule %q", FormatName(partition.kind, partition.index), partition.lane.ruleName)
	}
	return FormatName(partition.kind, partition.index)
}

func (partition *Partition) getCursor(snapshot *state.Snapshot) *state.ExportCursor {
	record := &snapshot.Cursors.Exports[partition.kind][partition.index]
	if partition.lane != nil {
		return partition.lane.extractCursor(record)
	}
	return record
}

// commitCursor replaces previous, and returns the revision that getCursor has afterward.
func (partition *Partition) commitCursor(previous *state.ExportCursor, position state.ExportPosition) (meta.Revision, error) {
	if partition.lane != nil {
		return partition.lane.commitEntry(previous, position)
	}
	return partition.beginAttempt(previous.Revision).Commit(state.ExportCursor{Export: position})
}

// Advance sends the units that are due, if the partition is assigned to this worker. Any worker
// creates a missing cursor, so all partitions start together.
func (partition *Partition) Advance(snapshot *state.Snapshot, isAssigned bool) error {
	switch {
	case snapshot.Coordinator.Revision == 0:
		return nil
	case partition.getCursor(snapshot).Revision == 0:
		return partition.createCursor(snapshot)
	case partition.lanes != nil:
		return partition.lanes.startLanes(snapshot, isAssigned)
	case partition.prepareAttempt(snapshot, isAssigned):
		partition.runAttempt(snapshot)
	}
	return partition.failure
}

// prepareAttempt reports whether an attempt is due. It clears the failure and lag of a partition with nothing to send.
func (partition *Partition) prepareAttempt(snapshot *state.Snapshot, isAssigned bool) bool {
	if !isAssigned || (!partition.isCatchingUp && !partition.source.isDue(snapshot)) {
		partition.failure, partition.retryDelay = nil, 0
		partition.oldestUnsent.Store(nil)
		return false
	}
	return partition.failure == nil || partition.environment.Scheduler.Uptime() >= partition.retryTime
}

func (partition *Partition) runAttempt(snapshot *state.Snapshot) {
	partition.expiryAge.Store(int64(partition.source.findExpiryAge(snapshot.FindRetention())))
	if partition.failure = partition.sendUnits(); partition.failure != nil {
		partition.retryDelay = computeRetryDelay(partition.retryDelay, partition.failure)
		partition.retryTime = partition.environment.Scheduler.Uptime() + partition.retryDelay
	}
}

func computeRetryDelay(previousDelay time.Duration, failure error) time.Duration {
	delay := min(max(2*previousDelay, state.Tick/2), maxRetryDelay)
	if retry, isRetry := errors.AsType[*RetryError](failure); isRetry {
		return max(delay, min(retry.Delay, maxRequestedDelay))
	}
	return delay
}

func (partition *Partition) beginAttempt(revision meta.Revision) *task.Attempt {
	return task.Begin(partition.environment, partition.objects, partition.kind.FormatName(partition.index), revision)
}

func (partition *Partition) createCursor(snapshot *state.Snapshot) error {
	position, isKnown := partition.source.findStart(snapshot)
	if !isKnown {
		return nil
	}
	if _, err := partition.beginAttempt(0).Commit(state.ExportCursor{Export: position}); !errors.Is(err, meta.ErrConflict) {
		return err
	}
	return nil
}

func (partition *Partition) sendUnits() error {
	scheduler := partition.environment.Scheduler
	hasSent, pollInterval := false, minPollInterval
	partition.isCatchingUp = false
	for deadline := scheduler.Uptime() + maxAdvanceDuration; scheduler.Uptime() < deadline; {
		ranges := append(partition.source.listRanges(), state.CoordinatorRecord.Range(), state.KindLoss.Range(), state.KindGap.Range(), state.ScheduleRecord.Range(), partition.kind.Range())
		snapshot, err := partition.reader.Read(ranges...)
		if err != nil || partition.getCursor(snapshot).Revision == 0 {
			return err
		}
		next, err := partition.source.findUnit(snapshot)
		if errors.Is(err, errAwaitsPartitions) {
			platform.Sleep(scheduler, pollInterval)
			pollInterval = min(2*pollInterval, maxPollInterval)
			continue
		}
		if errors.Is(err, errNeedsEarlierBlocks) {
			continue
		}
		if next == nil {
			return err
		}
		err = partition.sendUnit(snapshot, next)
		if errors.Is(err, errNeedsEarlierBlocks) || (next.incomplete != nil && errors.Is(err, meta.ErrConflict)) {
			continue
		}
		if err != nil {
			return fmt.Errorf("send sequence %d: %w", next.sequence, err)
		}
		partition.retryDelay, hasSent, pollInterval = 0, true, minPollInterval
	}
	partition.isCatchingUp = hasSent
	return nil
}

func (partition *Partition) computeUnit(snapshot *state.Snapshot, next *unit) error {
	cursor := *partition.getCursor(snapshot)
	attempt := partition.beginAttempt(cursor.Revision)
	defer attempt.Release()
	err := next.compute(snapshot, attempt, &cursor.Export)
	if err == nil {
		partition.completedRevision, err = attempt.Commit(cursor)
	}
	return err
}

func (partition *Partition) sendUnit(snapshot *state.Snapshot, next *unit) error {
	defer partition.objects.PinSnapshot(snapshot.Revision)()
	if next.compute != nil {
		return partition.computeUnit(snapshot, next)
	}
	if next.incomplete != nil {
		return partition.commitIncompleteRecord(snapshot, *next.incomplete)
	}
	cursor := partition.getCursor(snapshot)
	buffer := requestBuffers.Get().(*[maxRequestBytes]byte)
	defer requestBuffers.Put(buffer)
	now := partition.environment.Scheduler.Uptime()
	partition.recordDueUnit(next, now)
	current := delivery{
		Partition: partition, request: buffer[:0], position: cursor.Export, committed: *cursor, startTime: now, commitTime: now, isSeeking: cursor.Export.LastItemID != 0,
		isRetry: cursor.Revision != partition.completedRevision, isolatedGroupCounts: map[string]int{},
	}
	if next.afterItemID != 0 && !current.isSeeking {
		current.position.LastItemID, current.isSeeking, current.isRetry = next.afterItemID, true, true
	}
	partition.completedRevision = 0
	err := next.visitItems(current.addItem)
	if err == nil && current.isSeeking { // The cursor's item was in a unit that has been replaced.
		current.isSeeking, current.position.LastItemID = false, 0
		err = next.visitItems(current.addItem)
	}
	if err == nil {
		err = current.flushItems()
	}
	if err != nil {
		return errors.Join(err, current.commitPosition())
	}
	if next.truncationSequence != 0 && len(current.expiredTypes) > 0 && current.position.LastItemID != 0 {
		next.skippedWindowCount = (next.truncationSequence - next.nextSequence) / snapshot.Settings.WindowSeconds()
		next.nextSequence = next.truncationSequence
	}
	current.position.Sequence, current.position.LastItemID = next.nextSequence, 0
	current.position.ExternalLabels = partition.externalLabels
	if next.recheck != nil {
		current.position.Recheck = *next.recheck
	}
	if next.counters != nil {
		current.position.Counters = *next.counters
	}
	if next.deferredRules != nil {
		current.position.DeferredRules = next.deferredRules
	}
	current.position.SkippedWindows.AddCount(next.skippedWindowCount, snapshot.Coordinator.ClusterTime)
	if err := current.commitPosition(); err != nil {
		return err
	}
	if !current.isRetry || next.nextSequence != next.sequence { // Preparing a window does not end its retry.
		partition.completedRevision = current.committed.Revision
	}
	return nil
}

package object

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// MaintenanceInterval is the time between two passes over a small catalog.
	MaintenanceInterval = 5 * time.Second
	// intervalPerObject lengthens the time between passes, which bounds the cost of reading the catalog.
	intervalPerObject = time.Millisecond
	// maxBytesPerPass limits the rate of periodic verification, and separately that of takeovers.
	maxBytesPerPass = 256 << 20
	// deletionDelay lets a query finish reading an object that a task has replaced, or pin its snapshot.
	deletionDelay = 20 * time.Second
)

// Maintainer deletes this worker's garbage, repairs its copies, and takes over copies from workers
// that are draining, removed, unreachable, failing or nearly full, from former workers, and from a host that has both.
type Maintainer struct {
	// UploadAge is the age at which objects move to object storage, or 0. It is set before the first pass.
	UploadAge time.Duration
	// KnownWorkers and KnownOrigins, unless nil, are updated before any deletion. They are set before the first pass.
	KnownWorkers *KnownWorkers
	KnownOrigins *KnownOrigins

	client  *Client
	reader  *state.Reader
	summary atomic.Pointer[PassSummary]

	nextPassTime     time.Duration
	remainingBytes   int64
	garbage          garbageTracker
	unavailableSince map[string]time.Duration // By node ID.
	// passWorkers are the workers of the latest pass. A change of their states makes the next one due.
	passWorkers []*state.Worker
	// pendingEntry is the catalog entry of a takeover whose commit may yet be applied. Until its outcome
	// is known no pass runs, because it would take the new copy for garbage.
	pendingEntry *state.Object
	// Takeover resumes after the object on which it last failed. Otherwise
	// a few unreadable objects would use the budget of every pass, and later ones would keep one copy.
	lastFailedTakeover string
	// failureNumbers holds, by object name, the value of failureCount after the latest failed verification.
	failureNumbers map[string]int64
	failureCount   int64
}

// PassSummary is what a pass has found.
type PassSummary struct {
	// IsVerified is true if this worker has a valid copy of each object that it holds. It has then
	// written or read each of them at or after the uptime VerifiedAt.
	IsVerified bool
	VerifiedAt time.Duration
	// HasSameHostCopies is state.Report.HasSameHostCopies. It includes the copies written since the pass.
	HasSameHostCopies bool
	// BlockedObjectCount is the number of objects in the cluster that need a new holder and have no candidate.
	BlockedObjectCount int
	Growths            []state.Growth
	// failedReadCount is that of the holder at the start of the pass.
	failedReadCount int64
}

// NewMaintainer returns the maintainer of a worker's client.
func NewMaintainer(client *Client) *Maintainer {
	return &Maintainer{client: client, reader: client.environment.NewReader()}
}

// GetSummary returns the summary of the latest pass, or the zero value before the first.
// A read that has failed since then clears IsVerified.
func (maintainer *Maintainer) GetSummary() PassSummary {
	summary := *cmp.Or(maintainer.summary.Load(), &PassSummary{})
	summary.IsVerified = summary.IsVerified && !maintainer.hasNewReadFailure(&summary)
	summary.HasSameHostCopies = maintainer.client.local.copies.hasSameHostCopies()
	return summary
}

func (maintainer *Maintainer) hasNewReadFailure(summary *PassSummary) bool {
	return summary != nil && summary.failedReadCount != maintainer.client.local.failedReadCount.Load()
}

func haveEqualStates(left, right *state.Worker) bool {
	return left.ID == right.ID && left.Draining == right.Draining && left.Disk.IsFull == right.Disk.IsFull &&
		left.Unreachable == right.Unreachable
}

// trackSince returns for each of keys the time since which it has been passed in every call.
func trackSince[Time comparable](previous map[string]Time, keys []string, now Time) map[string]Time {
	since := make(map[string]Time, len(keys))
	for _, key := range keys {
		since[key] = cmp.Or(previous[key], now)
	}
	return since
}

// rotateAfter returns objects, which are sorted by name, in cyclic order from the first one after name.
func rotateAfter(objects []*state.Object, name string) []*state.Object {
	first := slices.IndexFunc(objects, func(object *state.Object) bool { return object.Name > name })
	if first <= 0 {
		return objects
	}
	return slices.Concat(objects[first:], objects[:first])
}

// RunPass performs one pass over the catalog, if one is due.
func (maintainer *Maintainer) RunPass() error {
	environment := maintainer.client.environment
	now := environment.Scheduler.Uptime()
	hasSameWorkers := slices.EqualFunc(maintainer.passWorkers, environment.View.Get().Workers, haveEqualStates)
	isUrgent := maintainer.hasNewReadFailure(maintainer.summary.Load()) || maintainer.client.local.awaitsSeparation()
	if now < maintainer.nextPassTime && hasSameWorkers && !isUrgent {
		return nil
	}
	if err := maintainer.commitPendingEntry(); err != nil {
		return err
	}
	summary := &PassSummary{failedReadCount: maintainer.client.local.failedReadCount.Load()}
	localNames, err := maintainer.client.local.listCopies()
	if err != nil {
		maintainer.summary.Store(summary)
		return err
	}
	snapshot, err := maintainer.reader.ReadAll(meta.SelectPrefix(state.ObjectPrefix))
	if err != nil {
		return err
	}
	view := snapshot.BuildView()
	environment.View.Update(view)
	maintainer.passWorkers, maintainer.remainingBytes, maintainer.nextPassTime = view.Workers, maxBytesPerPass, 0
	maintainer.client.local.recordSharedHosts(snapshot, view)
	failure := maintainer.deleteGarbage(snapshot, view, localNames)
	failure = cmp.Or(failure, maintainer.verifyCopies(snapshot.Objects, localNames, summary))
	// Verifying a large disk takes many passes, which must not keep other objects at one copy.
	hasFinishedVerification := maintainer.remainingBytes > 0
	maintainer.remainingBytes = maxBytesPerPass
	failure = cmp.Or(failure, maintainer.takeOverCopies(view, snapshot.Objects, summary))
	summary.Growths = measureGrowth(snapshot, maintainer.UploadAge)
	maintainer.summary.Store(summary)
	if hasFinishedVerification && maintainer.remainingBytes > 0 {
		maintainer.nextPassTime = now + time.Duration(len(snapshot.Objects))*intervalPerObject
	}
	return failure
}

package object

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/failpoint"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// MaintenanceInterval is the time between two passes over a small catalog.
	MaintenanceInterval = 5 * time.Second
	// intervalPerObject lengthens the time between passes, which bounds the cost of reading the catalog.
	intervalPerObject = time.Millisecond
	// maxBytesPerPass limits the rate of verification and repair.
	maxBytesPerPass = 256 << 20
	// Each copy is verified after the process starts, after a failed read, and every verificationInterval.
	verificationInterval = 24 * time.Hour
	verificationBytes    = 4 << 20
	// replacementDelay is how long a worker is unreachable before its copies are made again elsewhere.
	replacementDelay = 5 * time.Minute
	// deletionDelay lets a query finish reading an object that a task has replaced, or pin its snapshot.
	deletionDelay = 20 * time.Second
)

// Maintainer deletes this worker's garbage, repairs its copies, and takes over copies from workers
// that are draining, removed or unreachable.
type Maintainer struct {
	client *Client
	reader *state.Reader
	// isVerified is true if the latest pass left this worker with a valid copy of all its objects.
	isVerified atomic.Bool

	nextPassTime     time.Duration
	remainingBytes   int64
	garbage          garbageTracker
	unreachableSince map[string]time.Duration // By node ID.
}

// NewMaintainer returns the maintainer of a worker's client.
func NewMaintainer(client *Client) *Maintainer {
	return &Maintainer{client: client, reader: client.environment.NewReader()}
}

// IsVerified reports whether this worker is known to have a valid copy of each object that it holds.
func (maintainer *Maintainer) IsVerified() bool { return maintainer.isVerified.Load() }

// trackSince returns for each of keys the time since which it has been passed in every call.
func trackSince[Time comparable](previous map[string]Time, keys []string, now Time) map[string]Time {
	since := make(map[string]Time, len(keys))
	for _, key := range keys {
		since[key] = cmp.Or(previous[key], now)
	}
	return since
}

// RunPass performs one pass over the catalog, if one is due.
func (maintainer *Maintainer) RunPass() error {
	environment := maintainer.client.environment
	now := environment.Scheduler.Uptime()
	if now < maintainer.nextPassTime {
		return nil
	}
	localNames, err := maintainer.client.local.listCopies()
	if err != nil {
		return err
	}
	snapshot, err := maintainer.reader.ReadAll(meta.SelectPrefix(state.ObjectPrefix))
	if err != nil {
		return err
	}
	view := snapshot.BuildView()
	environment.View.Update(view)
	maintainer.unreachableSince = trackSince(maintainer.unreachableSince, snapshot.Coordinator.Unreachable, now)
	maintainer.remainingBytes = maxBytesPerPass
	failure := maintainer.deleteGarbage(snapshot, view, localNames)
	isVerified := true
	for _, object := range snapshot.Objects {
		if slices.Contains(object.Holders, environment.Self.ID) {
			if _, exists := slices.BinarySearch(localNames, object.Name); !exists {
				maintainer.client.local.setVerified(object.Name, false)
			}
			failure = cmp.Or(failure, maintainer.verifyCopy(object))
			_, verified := maintainer.client.local.getVerificationTime(object.Name)
			isVerified = isVerified && verified
		} else if index := maintainer.findHolderToReplace(view, object); index >= 0 && maintainer.remainingBytes > 0 {
			failure = cmp.Or(failure, maintainer.replaceHolder(view, object, index))
		}
	}
	maintainer.isVerified.Store(isVerified)
	if maintainer.remainingBytes > 0 {
		maintainer.nextPassTime = now + time.Duration(len(snapshot.Objects))*intervalPerObject
	}
	return failure
}

// verifyCopy reads this worker's copy if verification is due, and replaces it if it is damaged.
func (maintainer *Maintainer) verifyCopy(object *state.Object) error {
	holder := maintainer.client.local
	verifiedAt, verified := holder.getVerificationTime(object.Name)
	if maintainer.remainingBytes <= 0 || (verified && holder.environment.Scheduler.Uptime()-verifiedAt < verificationInterval) {
		return nil
	}
	for offset := int64(0); offset < object.Size; offset += verificationBytes {
		data, err := holder.readCopy(object, offset, min(verificationBytes, object.Size-offset))
		if err != nil {
			holder.environment.Logger.Warn("repairing a copy", "error", err)
			return maintainer.fetchCopy(object)
		}
		maintainer.remainingBytes -= int64(len(data))
	}
	holder.setVerified(object.Name, true)
	return nil
}

func (maintainer *Maintainer) fetchCopy(object *state.Object) error {
	data, err := maintainer.client.Read(object, 0, object.Size)
	if err != nil {
		maintainer.remainingBytes -= maxBytesPerPass / 4 // The failure may have taken a whole timeout.
		return err
	}
	maintainer.remainingBytes -= object.Size
	defer failpoint.Reach(failpoint.RepairCopyWritten)
	return maintainer.client.local.writeCopy(object.Name, data, UseHeadroom)
}

// findHolderToReplace returns the index of a holder that should no longer hold object, or -1.
func (maintainer *Maintainer) findHolderToReplace(view *state.View, object *state.Object) int {
	now := maintainer.client.environment.Scheduler.Uptime()
	return slices.IndexFunc(object.Holders, func(id string) bool {
		worker := view.FindWorker(id)
		return worker == nil || worker.Draining || (worker.Unreachable && now-maintainer.unreachableSince[id] >= replacementDelay)
	})
}

// replaceHolder makes this worker object.Holders[index], if it is the best worker for that.
func (maintainer *Maintainer) replaceHolder(view *state.View, object *state.Object, index int) error {
	environment := maintainer.client.environment
	candidates := slices.DeleteFunc(listWritableWorkers(view), func(worker *state.Worker) bool { return slices.Contains(object.Holders, worker.ID) })
	remaining := &cmp.Or(view.FindWorker(object.Holders[1-index]), &state.Worker{}).Node
	compareCandidates := func(left, right *state.Worker) int {
		return cmp.Or(cmp.Compare(left.CountSharedDomains(remaining), right.CountSharedDomains(remaining)), compareByHash(object.Name, left, right))
	}
	if len(candidates) == 0 || slices.MinFunc(candidates, compareCandidates).ID != environment.Self.ID {
		return nil
	}
	if err := maintainer.fetchCopy(object); err != nil {
		return err
	}
	updated := *object
	updated.Holders = slices.Clone(object.Holders)
	updated.Holders[index] = environment.Self.ID
	conditions := append(environment.Self.ListHolderConditions(), meta.Condition{Key: object.Key, Revision: object.Revision})
	if _, err := environment.Meta.Commit(conditions, []meta.Write{{Key: object.Key, Value: state.Encode(updated)}}); !errors.Is(err, meta.ErrConflict) {
		return err
	}
	return nil
}

package object

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// maxReceivedBytes bounds the memory of one worker's concurrent takeovers. A larger object is received alone.
	maxReceivedBytes   = 256 << 20
	receiverRetryDelay = 20 * time.Millisecond
)

type takeoverOutcome int

const (
	// outcomeDeclined means that the catalog entry has changed, or that the receiver lacks the space.
	outcomeDeclined takeoverOutcome = iota
	// outcomeBusy means that the receiver has had no turn for the object within MaintenanceInterval.
	outcomeBusy
	outcomeCommitted
)

// takeoverReceiver makes this worker a holder of objects. The replaced holder deletes its copy only after the commit.
//
// Invariant: from the start of a takeover until the outcome of its commit is known, its name is locked, so no deletion
// runs. After that, the copy's receivedAt excludes each audit whose revision may precede the commit.
type takeoverReceiver struct {
	client *Client

	mutex sync.Mutex
	// lockedSizes holds the name of each object that a takeover or a deletion works on, and the size of its data in memory.
	lockedSizes map[string]int64
	// uncertainEntries holds the entries of the commits that may yet be applied.
	uncertainEntries []*state.Object
}

// tryLock also returns the total size of the other takeovers.
func (receiver *takeoverReceiver) tryLock(name string, size int64) (otherBytes int64, isLocked bool) {
	receiver.mutex.Lock()
	defer receiver.mutex.Unlock()
	for _, lockedSize := range receiver.lockedSizes {
		otherBytes += lockedSize
	}
	if _, isTaken := receiver.lockedSizes[name]; isTaken || (size > 0 && otherBytes > 0 && otherBytes+size > maxReceivedBytes) {
		return 0, false
	}
	if receiver.lockedSizes == nil {
		receiver.lockedSizes = map[string]int64{}
	}
	receiver.lockedSizes[name] = size
	return otherBytes, true
}

func (receiver *takeoverReceiver) unlock(name string) {
	receiver.mutex.Lock()
	defer receiver.mutex.Unlock()
	delete(receiver.lockedSizes, name)
}

func (receiver *takeoverReceiver) handleTakeover(request takeover) (takeoverOutcome, error) {
	client, environment := receiver.client, receiver.client.environment
	object, err := state.Decode[state.Object](meta.Entry{Key: request.Key, Value: request.Entry, Revision: request.Revision})
	if err != nil {
		return outcomeDeclined, err
	}
	if request.Index < 0 || request.Index >= len(object.Holders) || slices.Contains(object.Holders, environment.Self.ID) {
		return outcomeDeclined, fmt.Errorf("%s cannot replace holder %d of %v", environment.Self.ID, request.Index, object.Holders)
	}
	deadline := environment.Scheduler.Uptime() + MaintenanceInterval
	otherBytes, isLocked := receiver.tryLock(object.Name, object.Size)
	for ; !isLocked; otherBytes, isLocked = receiver.tryLock(object.Name, object.Size) {
		if environment.Scheduler.Uptime() >= deadline {
			return outcomeBusy, nil
		}
		platform.Sleep(environment.Scheduler, receiverRetryDelay)
	}
	isNeeded, err := receiver.checkTakeover(object, request.FreesSpace, otherBytes)
	if isNeeded {
		err = client.fetchCopy(object)
	}
	if !isNeeded || err != nil {
		receiver.unlock(object.Name)
		return outcomeDeclined, err
	}
	object.Holders[request.Index] = environment.Self.ID
	return receiver.commitEntry(object)
}

// checkTakeover reports whether object is still the catalog's entry, and this worker has the space for it.
func (receiver *takeoverReceiver) checkTakeover(object *state.Object, freesSpace bool, otherBytes int64) (bool, error) {
	if freesSpace {
		usage, err := receiver.client.local.MeasureUsage()
		if err != nil || usage.StoredBytes+otherBytes+object.Size > usage.ComputeTargetBytes() {
			return false, err
		}
	}
	entries, _, err := receiver.client.environment.Meta.Read(meta.SelectKey(object.Key))
	return len(entries) == 1 && entries[0].Revision == object.Revision, err
}

// commitEntry unlocks the entry's name if the outcome of the commit is known, and otherwise leaves it to resolveCommits.
func (receiver *takeoverReceiver) commitEntry(entry *state.Object) (takeoverOutcome, error) {
	environment := receiver.client.environment
	conditions := append(environment.Self.ListHolderConditions(), meta.Condition{Key: entry.Key, Revision: entry.Revision})
	_, err := environment.Meta.Commit(conditions, []meta.Write{{Key: entry.Key, Value: state.Encode(entry)}})
	if err != nil && !errors.Is(err, meta.ErrConflict) {
		receiver.mutex.Lock()
		defer receiver.mutex.Unlock()
		receiver.uncertainEntries, receiver.lockedSizes[entry.Name] = append(receiver.uncertainEntries, entry), 0
		return outcomeDeclined, err
	}
	receiver.client.local.markReceived(entry.Name)
	if receiver.unlock(entry.Name); err != nil {
		return outcomeDeclined, nil
	}
	return outcomeCommitted, nil
}

// resolveCommits repeats the uncertain commits, up to the first that stays uncertain.
func (receiver *takeoverReceiver) resolveCommits() error {
	for {
		receiver.mutex.Lock()
		entries := receiver.uncertainEntries
		receiver.uncertainEntries = entries[min(len(entries), 1):]
		receiver.mutex.Unlock()
		if len(entries) == 0 {
			return nil
		}
		if _, err := receiver.commitEntry(entries[0]); err != nil {
			return err
		}
	}
}

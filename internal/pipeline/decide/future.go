package decide

import (
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// Log objects expire in order, and only once their windows are closed, because deduplication needs the
// identities in them. One span from a clock that is a day ahead would thus stop all expiry for a day.
// So the identities of windows beyond the clock skew also go to a future object, in the same commit, and
// do not count among the log object's windows. A future object is deleted when its own windows are closed.

const (
	futureVersion = 2
	// maxDeletedFutureObjects leaves room in a transaction for the deletion of log objects.
	maxDeletedFutureObjects = 16
)

type futureObject struct {
	name       string
	lastWindow int64
}

// futureIdentities tracks the future objects of one partition.
type futureIdentities struct {
	// firstWindow is the first window that is beyond the clock skew in the cut that is being decided.
	firstWindow int64
	// pending describes the next object, and encoded is its data.
	pending   futureObject
	encoded   []byte
	committed []futureObject
}

func (future *futureIdentities) addIdentity(window int64, key identity) {
	if len(future.encoded) == 0 {
		future.encoded = append(future.encoded, futureVersion)
	}
	future.encoded = codec.AppendVarints(future.encoded, window, int64(key.high), int64(key.middle), int64(key.low))
	future.pending.lastWindow = max(future.pending.lastWindow, window)
}

// addChanges makes attempt write the pending object and delete closed ones. It returns the objects after that commit.
func (future *futureIdentities) addChanges(
	attempt *task.Attempt, partition int, closedBefore int64,
) (remaining []futureObject, err error) {
	deletedCount := 0
	remaining = slices.DeleteFunc(slices.Clone(future.committed), func(committed futureObject) bool {
		isDeleted := committed.lastWindow < closedBefore && deletedCount < maxDeletedFutureObjects
		if isDeleted && state.ParseObjectPartition(committed.name) == partition { // An ancestor deletes its own.
			attempt.DeleteObject(committed.name)
			deletedCount++
		}
		return isDeleted
	})
	if len(future.encoded) == 0 {
		return remaining, nil
	}
	added, collection := future.pending, state.CollectionFuture.SelectPartition(partition)
	added.name, err = attempt.AddObject(collection, future.encoded, state.Contents{MaxTime: added.lastWindow})
	return append(remaining, added), err
}

// ScanFutureObject calls visit for each span identity in a future object.
func ScanFutureObject(encoded []byte, visit func(window int64, key [3]uint32)) error {
	decoder := codec.NewDecoder(encoded)
	decoder.ReadVersion(1, futureVersion)
	for decoder.HasMore() {
		window := decoder.ReadVarint()
		visit(window, [3]uint32{uint32(decoder.ReadVarint()), uint32(decoder.ReadVarint()), uint32(decoder.ReadVarint())})
	}
	return decoder.Err()
}

// replayFutureObjects adds the identities of the entries that memory lacks, and makes entries its future objects.
func (replay *logReplay) replayFutureObjects(entries []*state.Object) error {
	future := &replay.memory.future
	isKnown := make(map[string]bool, len(future.committed))
	for _, known := range future.committed {
		isKnown[known.name] = true
	}
	listed := make([]futureObject, len(entries))
	err := platform.RunParallel(replay.scheduler, len(entries), replayReadConcurrency, func(index int) error {
		entry := entries[index]
		listed[index] = futureObject{name: entry.Name, lastWindow: entry.MaxTime}
		if isKnown[entry.Name] || replay.hasFailed.Load() {
			return nil
		}
		err := replay.replayFutureObject(entry)
		replay.hasFailed.CompareAndSwap(false, err != nil)
		return err
	})
	if err == nil {
		future.committed = listed
	}
	return err
}

func (replay *logReplay) replayFutureObject(entry *state.Object) error {
	encoded, err := replay.readObject(entry, 0, entry.Size)
	if err != nil {
		return err
	}
	inserter := identityInserter{replay: replay}
	defer inserter.flushBatches()
	err = ScanFutureObject(encoded, func(window int64, key [3]uint32) {
		if window >= replay.cursor.ClosedBefore {
			inserter.addIdentity(window, identity{key[0], key[1], key[2]}, encoded[0] == 1)
		}
	})
	if err != nil {
		return fmt.Errorf("decode object %s: %w", entry.Name, err)
	}
	return nil
}

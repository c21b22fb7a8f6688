package state

import "github.com/spanfold/spanfold/internal/meta"

const restartLockKey = RootPrefix + "restart-lock"

// RestartLock orders the planned stops of workers and meta nodes. It affects only availability.
// Nobody releases it: the registration of a new process voids the entries of its predecessor.
type RestartLock struct {
	Versioned
	// Holder is the latest process that was allowed to stop.
	Holder Process `json:"holder,omitzero"`
	// Requesters holds the processes that have been asked to stop, including Holder.
	Requesters []Process `json:"requesters,omitempty"`
}

// ReadRestartLock returns an empty lock if there is no record.
func ReadRestartLock(store meta.Store) (RestartLock, error) {
	records, err := ReadRecords[RestartLock](store, meta.SelectKey(restartLockKey))
	if len(records) == 0 {
		return RestartLock{}, err
	}
	return *records[0], nil
}

// Commit stores lock, unless the record has changed since it was read.
func (lock RestartLock) Commit(store meta.Store) error {
	_, err := store.Commit([]meta.Condition{{Key: restartLockKey, Revision: lock.Revision}}, []meta.Write{{Key: restartLockKey, Value: Encode(lock)}})
	return err
}

package meta

import (
	"errors"
	"fmt"
	"sync"
)

// ErrRolledBack reports that the store has continued from an old state while this process was using it.
var ErrRolledBack = errors.New("the metadata has lost writes")

// rollbackDetector is the Store that DetectRollback returns.
type rollbackDetector struct {
	Store
	onRollback func(error)

	mutex sync.Mutex
	// maxRevision is the highest revision that a call has returned.
	maxRevision Revision
	err         error
}

// DetectRollback returns store, except that each Read, Commit and ReadRevision fails from the first one that shows a
// rollback. It then calls onRollback once. A process remembers rule sets, cursors and revisions that the restored
// metadata lacks or will use again, so it must not continue.
func DetectRollback(store Store, onRollback func(error)) Store {
	return &rollbackDetector{Store: store, onRollback: onRollback}
}

func (detector *rollbackDetector) Read(ranges ...Range) (entries []Entry, revision Revision, err error) {
	revision, err = detector.checkCall(func() (Revision, error) {
		entries, revision, err = detector.Store.Read(ranges...)
		return revision, err
	})
	if err != nil {
		return nil, 0, err
	}
	return entries, revision, nil
}

func (detector *rollbackDetector) Watch(keys Range, revision Revision) (Watch, error) {
	watch, err := detector.Store.Watch(keys, revision)
	if err != nil {
		return nil, err
	}
	return checkedWatch{Watch: watch, detector: detector}, nil
}

// checkedWatch does not check Receive, whose revisions may lag behind those of other calls.
type checkedWatch struct {
	Watch
	detector *rollbackDetector
}

func (watch checkedWatch) ReadRevision() (Revision, error) {
	return watch.detector.checkCall(watch.Watch.ReadRevision)
}

func (detector *rollbackDetector) Commit(conditions []Condition, writes []Write) (Revision, error) {
	return detector.checkCall(func() (Revision, error) { return detector.Store.Commit(conditions, writes) })
}

func (detector *rollbackDetector) checkCall(call func() (Revision, error)) (Revision, error) {
	detector.mutex.Lock()
	previous, err := detector.maxRevision, detector.err
	detector.mutex.Unlock()
	if err != nil {
		return 0, err
	}
	revision, err := call()
	if err != nil {
		return 0, err
	}
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	if detector.err == nil && HasLostWrites(previous, revision) {
		detector.err = fmt.Errorf("%w: its revision went from %d to %d", ErrRolledBack, previous, revision)
		detector.onRollback(detector.err)
	}
	if detector.err != nil {
		return 0, detector.err
	}
	detector.maxRevision = max(detector.maxRevision, revision)
	return revision, nil
}

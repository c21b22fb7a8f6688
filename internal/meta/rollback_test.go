package meta

import (
	"errors"
	"testing"
)

// fixedStore is at revision, and counts its commits.
type fixedStore struct {
	Store
	revision    Revision
	commitCount int
}

func (store *fixedStore) Read(...Range) ([]Entry, Revision, error) { return nil, store.revision, nil }

func (store *fixedStore) Commit([]Condition, []Write) (Revision, error) {
	store.commitCount++
	return store.revision, nil
}

func TestNoCallSucceedsAfterRollback(t *testing.T) {
	const firstRevision = LossRevisionStep + 100
	for revision, expected := range map[Revision]error{
		firstRevision: nil, firstRevision + 1e6: nil,
		firstRevision - 50 + LossRevisionStep: ErrRolledBack, firstRevision - 50: ErrRolledBack,
	} {
		var reported error
		fixed := &fixedStore{revision: firstRevision}
		store := DetectRollback(fixed, func(err error) { reported = err })
		_, _, firstErr := store.Read()
		fixed.revision = revision
		_, _, readErr := store.Read()
		_, commitErr := store.Commit(nil, nil)
		for _, actual := range []error{reported, readErr, commitErr} {
			if firstErr != nil || !errors.Is(actual, expected) || (fixed.commitCount == 1) != (expected == nil) {
				t.Errorf("revision=%d: the errors are %v and %v with %d commits, expected nil and %v",
					revision, firstErr, actual, fixed.commitCount, expected)
			}
		}
	}
}

package state

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
)

// scopeReadConcurrency scopes of the catalog are in memory at once.
const scopeReadConcurrency = 4

// ReadHeldObjects is ReadObjects for the entries that list the node id as a holder. It decodes no others.
func (snapshot *Snapshot) ReadHeldObjects(scheduler platform.Scheduler, store meta.Store, id string) (*Snapshot, error) {
	held, encodedID := make([][]*Object, snapshot.Settings.CountScopes()), bytes.TrimSpace(Encode(id))
	err := platform.RunParallel(scheduler, len(held), scopeReadConcurrency, func(scope int) error {
		entries, err := store.ReadAt(snapshot.Revision, Scope(scope).ListRanges()...)
		if err != nil {
			return fmt.Errorf("read the %s at revision %d: %w", Scope(scope), snapshot.Revision, err)
		}
		objects, err := decodeRecords[Object](slices.DeleteFunc(entries, func(entry meta.Entry) bool { return !bytes.Contains(entry.Value, encodedID) }))
		held[scope] = slices.DeleteFunc(objects, func(stored *Object) bool { return err != nil || !slices.Contains(stored.Holders, id) })
		return err
	})
	if err != nil {
		return nil, err
	}
	extended := *snapshot
	extended.Objects = sortObjects(append(slices.Concat(held...), snapshot.Objects...))
	return &extended, nil
}

package query

import (
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// addCatalogStatus adds the catalog, which snapshot omits, to status. No commit lists a holder that
// has been removed, so the catalog is read only from a removal until all copies are found repaired.
func (service *Service) addCatalogStatus(status *api.Status, snapshot *state.Snapshot) error {
	catalog := meta.SelectPrefix(state.ObjectPrefix)
	objectCount, err := service.environment.Meta.CountKeys(catalog)
	status.MetadataKeyCount += objectCount
	if err != nil || !status.Redundant || int64(snapshot.RemovalRevision) <= service.repairedRevision.Load() {
		return err
	}
	if snapshot, err = service.environment.NewReader().ReadAll(catalog); err != nil {
		return err
	}
	status.Redundant = !slices.ContainsFunc(snapshot.Objects, func(object *state.Object) bool {
		return slices.ContainsFunc(object.Holders, func(id string) bool { return snapshot.FindNode(id) == nil })
	})
	if status.Redundant {
		service.repairedRevision.Store(int64(snapshot.Revision))
	}
	return nil
}

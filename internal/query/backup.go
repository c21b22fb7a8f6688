package query

import (
	"github.com/spanfold/spanfold/internal/backup"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// GetBackupService fails until Start has been called.
func (service *Service) GetBackupService() (*backup.Service, error) {
	if err := service.CheckStarted(); err != nil {
		return nil, err
	}
	readSnapshot := func(catalogRanges ...meta.Range) (*state.Snapshot, error) {
		return service.readSnapshot(catalogRanges...)
	}
	return &backup.Service{Environment: service.environment, Objects: service.objects, ReadSnapshot: readSnapshot}, nil
}

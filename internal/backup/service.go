package backup

import (
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

// Service performs the cluster's side of backups and restores. It keeps no state between calls.
// Errors other than *api.Error are retryable.
type Service struct {
	Environment *state.Environment
	Objects     *object.Client
	// ReadSnapshot returns all live records, and the catalog entries in catalogRanges.
	ReadSnapshot func(catalogRanges ...meta.Range) (*state.Snapshot, error)
}

// readRecord returns the zero value if key is absent.
func readRecord[Record any](store meta.Store, key string) (*Record, error) {
	records, err := state.ReadRecords[Record](store, meta.SelectKey(key))
	if len(records) == 0 {
		return new(Record), err
	}
	return records[0], nil
}

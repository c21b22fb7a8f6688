package compact

import (
	"errors"
	"fmt"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/packed"
	"github.com/spanfold/spanfold/internal/state"
)

// maxPackedPageCount per check paces the first packing of a catalog.
const maxPackedPageCount = 4

// schedulePacking takes all entries of a collection.
func (partition *Partition) schedulePacking(snapshot *state.Snapshot, collection state.Collection, objects []*state.Object) {
	dueCount := 0
	for _, stored := range objects {
		if state.IsDueForPacking(stored.Key, snapshot.Coordinator.ClusterTime) {
			dueCount++
		}
	}
	partition.needsPacking[collection] = dueCount >= packed.MinPageEntryCount
}

// packCatalog moves old catalog entries into pages. That changes nothing that any task reads, so it needs no guard.
func (partition *Partition) packCatalog(snapshot *state.Snapshot) error {
	isDue := func(key string) bool { return state.IsDueForPacking(key, snapshot.Coordinator.ClusterTime) }
	for _, collection := range []state.Collection{state.CollectionBlocks, state.CollectionResults} {
		if !partition.needsPacking[collection] {
			continue
		}
		hasMore, err := partition.environment.Catalog.PackEntries(collection.SelectPartition(partition.index).Range(), isDue, maxPackedPageCount)
		if partition.needsPacking[collection] = hasMore; err != nil && !errors.Is(err, meta.ErrConflict) {
			return fmt.Errorf("pack the catalog of %s: %w", collection, err)
		}
	}
	return nil
}

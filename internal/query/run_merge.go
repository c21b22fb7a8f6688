package query

import (
	"context"
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/rules"
)

// runMerge selects rows of the runs of one window.
type runMerge struct {
	runs      []merge.StoredRun
	windowEnd int64
	ranges    []sortedtable.KeyRange
	// newKeyFilter returns the filter of one run, which must reject the keys between ranges.
	newKeyFilter func() func(key []byte) bool
	versions     map[rules.Version]*rules.Rule
	// hasMembers is false if aggregate.HasMembers is for all selected versions.
	hasMembers bool
}

// planRunMerge returns the merge that finalizes the selected rows, as sealing will.
func (service *Service) planRunMerge(ctx context.Context, selected runMerge) (plan windowMerge, err error) {
	tables, sizes := make([]*sortedtable.Reader, len(selected.runs)), make([]sortedtable.ScanSize, len(selected.runs))
	err = platform.RunParallel(service.environment.Scheduler, len(tables), readConcurrency, func(index int) (err error) {
		if tables[index], err = service.openTable(ctx, selected.runs[index].Object, selected.runs[index].Section); err == nil {
			sizes[index] = tables[index].MeasureScan(selected.ranges...)
		}
		return err
	})
	decodedBytes, expandedBytes := merge.EstimateRunMemory(sizes, selected.hasMembers)
	finalizeRuns := merge.FinalizeRuns
	if plan.ranges, plan.memoryBytes = selected.ranges, decodedBytes; !service.merges.isSmall(decodedBytes) {
		plan.memoryBytes, finalizeRuns = expandedBytes, merge.FinalizeExpandedRuns
	}
	plan.openRows = func(ranges []sortedtable.KeyRange) (sortedtable.Iterator, error) {
		inputs := make([]sortedtable.Iterator, len(tables))
		err := platform.RunParallel(service.environment.Scheduler, len(inputs), readConcurrency, func(index int) error {
			inputs[index] = prefetchFirstRow(scanSelectedRows(ctx, tables[index], slices.Clone(ranges), selected.newKeyFilter()))
			return nil
		})
		return finalizeRuns(inputs, selected.windowEnd, selected.versions), err
	}
	return plan, err
}

// prefetchedRows has already read its first page, so the first reads of a merge's inputs can overlap.
type prefetchedRows struct {
	sortedtable.Iterator
	hasFirstRow, isStarted bool
}

func prefetchFirstRow(rows sortedtable.Iterator) sortedtable.Iterator {
	return &prefetchedRows{Iterator: rows, hasFirstRow: rows.Next()}
}

func (rows *prefetchedRows) Next() bool {
	if rows.isStarted {
		return rows.Iterator.Next()
	}
	rows.isStarted = true
	return rows.hasFirstRow
}

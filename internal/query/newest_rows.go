package query

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/spanfold/spanfold/internal/pipeline/merge"
)

type newestRow struct {
	key   merge.ResultKey
	value []byte
}

// newestRows keeps the newest row of each group of one rule version, for the count groups that sort
// first by compareNewestRows. Rows may arrive in any order: the rank of the last kept row only
// improves, so once a row is evicted, no older row of its group is admitted.
type newestRows struct {
	count   int
	sorted  []*newestRow
	byGroup map[string]*newestRow
}

// compareNewestRows sorts by descending window, and then by group key.
func compareNewestRows(row *newestRow, key merge.ResultKey) int {
	return cmp.Or(cmp.Compare(key.WindowEnd, row.key.WindowEnd), bytes.Compare(row.key.GroupKey, key.GroupKey))
}

func (newest *newestRows) addRow(key merge.ResultKey, value []byte) error {
	index, _ := slices.BinarySearchFunc(newest.sorted, key, compareNewestRows)
	previous := newest.byGroup[string(key.GroupKey)]
	if index >= newest.count || (previous != nil && previous.key.WindowEnd >= key.WindowEnd) {
		return nil
	}
	if previous == nil && len(newest.sorted) == newest.count {
		previous = newest.sorted[newest.count-1]
	}
	if previous != nil { // It sorts after key, so index stays valid.
		previousIndex, _ := slices.BinarySearchFunc(newest.sorted, previous.key, compareNewestRows)
		newest.sorted = slices.Delete(newest.sorted, previousIndex, previousIndex+1)
		delete(newest.byGroup, string(previous.key.GroupKey))
	}
	key.GroupKey = bytes.Clone(key.GroupKey)
	row := &newestRow{key: key, value: bytes.Clone(value)}
	newest.sorted, newest.byGroup[string(key.GroupKey)] = slices.Insert(newest.sorted, index, row), row
	return nil
}

// readNewestRows is scan.readPartitions for api.ResultQuery.Newest.
func readNewestRows(ctx context.Context, scan resultScan, count int) error {
	newest, visit := newestRows{count: count, byGroup: map[string]*newestRow{}}, scan.visit
	scan.visit = newest.addRow
	if err := scan.readPartitions(ctx); err != nil {
		return err
	}
	for _, row := range newest.sorted {
		if err := visit(row.key, row.value); err != nil {
			return err
		}
	}
	return nil
}

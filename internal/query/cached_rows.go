package query

import (
	"context"
	"slices"
	"unsafe"

	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/query/rowcache"
)

const (
	// rowsPerCheck is the number of cached rows or groups between two checks of a context.
	rowsPerCheck = 128
	// searchCostFactor is the cost of a binary search for one group, relative to testing one row.
	searchCostFactor = 32
)

// viewBytes returns the bytes of text, which must not be modified.
func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// groupSet is a set of the groups of one rowcache.RuleRows.
type groupSet struct {
	ids        []rowcache.GroupID // Ascending.
	isSelected []bool             // By ID.
}

// selectCachedGroups evaluates the conditions once for each group, and not for each row.
func selectCachedGroups(ctx context.Context, groupKeys []string, groups GroupSelection) (groupSet, error) {
	selected, selectsKey := groupSet{isSelected: make([]bool, len(groupKeys))}, groups.newMemoizedFilter()
	for id, key := range groupKeys {
		if id%rowsPerCheck == 0 && ctx.Err() != nil {
			break
		}
		if selected.isSelected[id] = selectsKey(key); selected.isSelected[id] {
			selected.ids = append(selected.ids, rowcache.GroupID(id))
		}
	}
	return selected, ctx.Err()
}

// appendRowIndexes appends the indexes of the rows whose groups are in the set.
func (set groupSet) appendRowIndexes(indexes []int, rows *rowcache.Rows) []int {
	ids := rows.IDs()
	if len(set.ids)*searchCostFactor < len(ids) {
		for _, id := range set.ids {
			if index, exists := slices.BinarySearch(ids, id); exists {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	for index, id := range ids {
		if set.isSelected[id] {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// visitCachedRows visits the selected rows of cached.Windows in time order.
func visitCachedRows(ctx context.Context, cached rowcache.RuleRows, selection RowSelection, visit rowVisitor) error {
	selected, err := selectCachedGroups(ctx, cached.GroupKeys, selection.Groups)
	if err != nil {
		return err
	}
	var indexes []int
	rowCount := 0
	for _, window := range slices.Backward(cached.Windows) {
		key := merge.ResultKey{Version: selection.Rule.Version, WindowEnd: window.End}
		for _, rows := range window.Parts {
			indexes = selected.appendRowIndexes(indexes[:0], rows)
			for _, index := range indexes {
				if rowCount++; rowCount%rowsPerCheck == 0 && ctx.Err() != nil {
					return ctx.Err()
				}
				key.GroupKey = viewBytes(cached.GroupKeys[rows.IDs()[index]])
				if err := visit(key, rows.GetValue(index)); err != nil {
					return err
				}
			}
		}
	}
	return ctx.Err()
}

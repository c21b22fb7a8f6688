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
	ids []rowcache.GroupID // Ascending.
	// positions holds, by ID, 1 plus the index in ids, or 0. It is nil until appendMatches needs it.
	positions  []int32
	groupCount int
}

// selectCachedGroups evaluates the conditions once for each group, and not for each row.
func selectCachedGroups(ctx context.Context, cached rowcache.RuleRows, groups GroupSelection) (*groupSet, error) {
	selected, selectsKey := &groupSet{groupCount: len(cached.GroupKeys)}, groups.newMemoizedFilter()
	candidates, candidateCount := []rowcache.GroupID(nil), len(cached.GroupKeys)
	for field, condition := range groups {
		if len(condition.Candidates) > 0 {
			if found := cached.FindGroups(field, condition.Candidates); len(found) < candidateCount {
				candidates, candidateCount = found, len(found)
			}
		}
	}
	for index := range candidateCount {
		id := rowcache.GroupID(index)
		if candidates != nil {
			id = candidates[index]
		}
		if index%rowsPerCheck == 0 && ctx.Err() != nil {
			break
		}
		if selectsKey(cached.GroupKeys[id]) {
			selected.ids = append(selected.ids, id)
		}
	}
	return selected, ctx.Err()
}

// rowMatch is the index of a row, and that of its group in a groupSet.
type rowMatch struct{ row, group int32 }

// appendMatches appends the rows whose groups are in the set.
func (set *groupSet) appendMatches(matches []rowMatch, rows *rowcache.Rows) []rowMatch {
	ids := rows.IDs()
	if len(set.ids)*searchCostFactor < len(ids) {
		for position, id := range set.ids {
			if index, exists := slices.BinarySearch(ids, id); exists {
				matches = append(matches, rowMatch{row: int32(index), group: int32(position)})
			}
		}
		return matches
	}
	if set.positions == nil {
		set.positions = make([]int32, set.groupCount)
		for position, id := range set.ids {
			set.positions[id] = int32(position) + 1
		}
	}
	for index, id := range ids {
		if position := set.positions[id]; position > 0 {
			matches = append(matches, rowMatch{row: int32(index), group: position - 1})
		}
	}
	return matches
}

// visitCachedRows visits the selected rows of cached.Windows in time order.
func visitCachedRows(ctx context.Context, cached rowcache.RuleRows, selection RowSelection, visit rowVisitor) error {
	if len(cached.Windows) == 0 {
		return nil
	}
	selected, err := selectCachedGroups(ctx, cached, selection.Groups)
	if err != nil {
		return err
	}
	visitNumbered := selection.VisitNumbered
	if visitNumbered == nil {
		visitNumbered = func(_ int, key merge.ResultKey, value []byte) error { return visit(key, value) }
	}
	var matches []rowMatch
	rowCount := 0
	for _, window := range slices.Backward(cached.Windows) {
		key := merge.ResultKey{Version: selection.Rule.Version, WindowEnd: window.End}
		for _, rows := range window.Parts {
			matches = selected.appendMatches(matches[:0], rows)
			for _, match := range matches {
				if rowCount++; rowCount%rowsPerCheck == 0 && ctx.Err() != nil {
					return ctx.Err()
				}
				key.GroupKey = viewBytes(cached.GroupKeys[selected.ids[match.group]])
				if err := visitNumbered(int(match.group), key, rows.GetValue(int(match.row))); err != nil {
					return err
				}
			}
		}
	}
	return ctx.Err()
}

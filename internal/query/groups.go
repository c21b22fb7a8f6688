package query

import (
	"bytes"
	"context"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
)

// maxKeyPrefixCount bounds the key ranges that a scan reads per window.
const maxKeyPrefixCount = 64

// LabelCondition restricts the label of one field of a rule's by(). The zero value selects every label.
type LabelCondition struct {
	Matches func(label string) bool
	// Candidates, unless it is empty, includes every label that matches. A scan seeks to the candidates of leading fields.
	Candidates []string
}

// GroupSelection holds a condition for each field of a rule's by(). Nil selects all groups.
type GroupSelection []LabelCondition

// listKeyPrefixes returns at least one prefix, in ascending order. Every selected group key starts with one of them.
func (groups GroupSelection) listKeyPrefixes() [][]byte {
	prefixes := [][]byte{nil}
	for _, condition := range groups {
		if count := len(prefixes) * len(condition.Candidates); count == 0 || count > maxKeyPrefixCount {
			break
		}
		var extended [][]byte
		for _, prefix := range prefixes {
			for _, label := range condition.Candidates {
				extended = append(extended, codec.AppendBytes(slices.Clip(prefix), []byte(label)))
			}
		}
		prefixes = extended
	}
	slices.SortFunc(prefixes, bytes.Compare)
	return slices.CompactFunc(prefixes, bytes.Equal)
}

func (groups GroupSelection) selectsGroupKey(groupKey []byte) bool {
	decoder := codec.NewDecoder(groupKey)
	for _, condition := range groups {
		if label := decoder.ReadBytes(); condition.Matches != nil && !condition.Matches(string(label)) {
			return false
		}
	}
	return true
}

// newMemoizedFilter returns selectsGroupKey, except that it calls each condition once for each distinct label.
func (groups GroupSelection) newMemoizedFilter() func(groupKey string) bool {
	for len(groups) > 0 && groups[len(groups)-1].Matches == nil {
		groups = groups[:len(groups)-1]
	}
	results := make([]map[string]bool, len(groups))
	return func(groupKey string) bool {
		decoder := codec.NewDecoder(viewBytes(groupKey))
		for index := range groups {
			condition, label := &groups[index], decoder.ReadBytes()
			if condition.Matches == nil {
				continue
			}
			isMatch, isKnown := results[index][string(label)]
			if !isKnown {
				if isMatch = condition.Matches(string(label)); results[index] == nil {
					results[index] = map[string]bool{}
				}
				results[index][string(label)] = isMatch
			}
			if !isMatch {
				return false
			}
		}
		return true
	}
}

func (groups GroupSelection) selectsResultKey(key []byte) bool {
	return groups.selectsGroupKey(merge.DecodeResultKey(key).GroupKey)
}

func (groups GroupSelection) selectsRunKey(key []byte) bool {
	_, groupKey := aggregate.SplitKey(key)
	return groups.selectsGroupKey(groupKey)
}

// appendPrefixRanges appends, for each group prefix, the keys that start with keyPrefix and then with it.
func appendPrefixRanges(ranges []sortedtable.KeyRange, keyPrefix []byte, groupPrefixes [][]byte) []sortedtable.KeyRange {
	for _, groupPrefix := range groupPrefixes {
		ranges = append(ranges, selectKeyPrefix(slices.Concat(keyPrefix, groupPrefix)))
	}
	return ranges
}

func selectKeyPrefix(prefix []byte) sortedtable.KeyRange {
	end := bytes.Clone(prefix)
	for index := range slices.Backward(end) {
		if end[index]++; end[index] != 0 {
			return sortedtable.KeyRange{Start: prefix, End: end[:index+1]}
		}
	}
	return sortedtable.KeyRange{Start: prefix}
}

// selectedRows is the rows of some key ranges of a table that pass a filter.
type selectedRows struct {
	sortedtable.Iterator // Of ranges[0].
	table                *sortedtable.Reader
	ranges               []sortedtable.KeyRange
	selectsKey           func(key []byte) bool
	checkCanceled        func() error
	err                  error
}

// scanSelectedRows overwrites ranges. It may read rows between them, which selectsKey must reject.
func scanSelectedRows(ctx context.Context, table *sortedtable.Reader, ranges []sortedtable.KeyRange, selectsKey func(key []byte) bool) sortedtable.Iterator {
	return &selectedRows{table: table, ranges: table.CoalesceRanges(ranges), selectsKey: selectsKey, checkCanceled: ctx.Err}
}

func (rows *selectedRows) Next() bool {
	for len(rows.ranges) > 0 && rows.err == nil {
		switch rows.err = rows.checkCanceled(); {
		case rows.err != nil:
		case rows.Iterator == nil:
			rows.Iterator = rows.table.Scan(rows.ranges[0].Start, rows.ranges[0].End)
		case !rows.Iterator.Next():
			rows.err, rows.Iterator, rows.ranges = rows.Iterator.Err(), nil, rows.ranges[1:]
		case rows.selectsKey(rows.Key()):
			return true
		}
	}
	return false
}

func (rows *selectedRows) Err() error { return rows.err }

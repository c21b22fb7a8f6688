package merge

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
)

// Every rule of a partition waits for its commit, so the merges of a batch use several cores.
// journal/large-rule-pace.md has their share of the delay.

const (
	// mergeTimePerByte is ten times the CPU time of a merge, because its workers need little memory, unlike those for
	// which platform.Scheduler.CountWorkers is made.
	mergeTimePerByte = 200 * time.Nanosecond
	// Each worker decodes the first page of its range in every table, so further ones gain little.
	maxWorkerCount = 8
	// maxPremergedBytes bounds the rows that the workers of one merge hold in memory.
	maxPremergedBytes = 128 << 20
)

func planWorkers(scheduler platform.Scheduler, byteCount int64) platform.Workers {
	count := scheduler.CountWorkers(time.Duration(byteCount) * mergeTimePerByte)
	return platform.Workers{Scheduler: scheduler, Count: min(count, maxWorkerCount)}
}

func sumPageBytes(tables []*runTable) (totalBytes int64) {
	for _, table := range tables {
		totalBytes += table.SumPageBytes()
	}
	return totalBytes
}

// tableMerge is the merge of some rows of the tables of one window end.
type tableMerge struct {
	tables  []*runTable
	keys    sortedtable.KeyRange
	omitted []rules.Version
	// byteCount estimates the size of the selected rows.
	byteCount int64
	mergeRows func([]sortedtable.Iterator) sortedtable.Iterator
}

// selectRemainingRows returns the merge of the residuals that belong to none of omitted.
func selectRemainingRows(tables []*runTable, omitted []rules.Version) tableMerge {
	merge := tableMerge{tables: tables, omitted: omitted, mergeRows: aggregate.MergeRows}
	for _, table := range tables {
		if table.sizes == nil {
			merge.byteCount += table.SumPageBytes()
		}
		for version, size := range table.sizes {
			if !slices.Contains(omitted, version) {
				merge.byteCount += size
			}
		}
	}
	return merge
}

func (merge tableMerge) scanTable(table *runTable, keys sortedtable.KeyRange) sortedtable.Iterator {
	return OmitVersions(table.Scan(keys.Start, keys.End), merge.omitted)
}

func (merge tableMerge) scanTables(keys sortedtable.KeyRange) []sortedtable.Iterator {
	inputs := make([]sortedtable.Iterator, len(merge.tables))
	for index, table := range merge.tables {
		inputs[index] = merge.scanTable(table, keys)
	}
	return inputs
}

// divideKeys returns up to rangeCount consecutive ranges that cover the keys, and divide the bytes of the largest table
// about equally.
func (merge tableMerge) divideKeys(rangeCount int) (ranges []sortedtable.KeyRange, _ error) {
	keys := merge.keys
	largest := slices.MaxFunc(merge.tables, func(left, right *runTable) int { return cmp.Compare(left.SumPageBytes(), right.SumPageBytes()) })
	var totalBytes, passedBytes int64
	rows := merge.scanTable(largest, keys)
	for rows.Next() {
		totalBytes += measureRow(rows)
	}
	if rows.Err() != nil {
		return nil, rows.Err()
	}
	for rows = merge.scanTable(largest, keys); len(ranges)+1 < rangeCount && rows.Next(); passedBytes += measureRow(rows) {
		if passedBytes*int64(rangeCount) >= totalBytes*int64(len(ranges)+1) {
			boundary := bytes.Clone(rows.Key())
			ranges, keys.Start = append(ranges, sortedtable.KeyRange{Start: keys.Start, End: boundary}), boundary
		}
	}
	return append(ranges, keys), rows.Err()
}

// openRows returns the merged rows. With several workers, each first merges one range of the keys into memory.
func (merge tableMerge) openRows(scheduler platform.Scheduler) (sortedtable.Iterator, error) {
	workers := planWorkers(scheduler, merge.byteCount)
	if workers.Count == 1 || merge.byteCount > maxPremergedBytes || len(merge.tables) < 2 {
		return merge.mergeRows(merge.scanTables(merge.keys)), nil
	}
	ranges, err := merge.divideKeys(workers.Count)
	if err != nil {
		return nil, err
	}
	merged := make([][]byte, len(ranges))
	err = workers.Run(len(ranges), func(index int) error {
		rows, writer := merge.mergeRows(merge.scanTables(ranges[index])), sortedtable.NewWriter(sortedtable.Options{})
		for rows.Next() {
			writer.Add(rows.Key(), rows.Value())
		}
		merged[index] = writer.Finish()
		return rows.Err()
	})
	if err != nil {
		return nil, err
	}
	return sortedtable.Concat(func() (sortedtable.Iterator, error) {
		if len(merged) == 0 {
			return nil, nil
		}
		table, err := sortedtable.OpenBytes(merged[0])
		if merged[0], merged = nil, merged[1:]; err != nil {
			return nil, err
		}
		return table.Scan(nil, nil), nil
	}), nil
}

package merge

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
)

// The other rules of a partition wait while it measures and spills a large one, so those steps use all cores.
// journal/large-rule-pace.md has their share of the delay.

const (
	// spillTimePerByte is three times the CPU time of a spill, because its workers need little memory, unlike those for
	// which platform.Scheduler.CountWorkers is made.
	spillTimePerByte = 30 * time.Nanosecond
	// maxPremergedBytes bounds the rows that premergeRanges holds in memory.
	maxPremergedBytes = 128 << 20
)

func planSpillWorkers(scheduler platform.Scheduler, byteCount int64) platform.Workers {
	return platform.Workers{Scheduler: scheduler, Count: scheduler.CountWorkers(time.Duration(byteCount) * spillTimePerByte)}
}

func mergeRange(tables []*runTable, keys sortedtable.KeyRange) sortedtable.Iterator {
	inputs := make([]sortedtable.Iterator, len(tables))
	for index, table := range tables {
		inputs[index] = table.Scan(keys.Start, keys.End)
	}
	return sortedtable.Merge(inputs)
}

// divideRange returns up to rangeCount consecutive ranges that cover keys, and divide the rows of table about equally.
func divideRange(table *runTable, keys sortedtable.KeyRange, rangeCount int) ([]sortedtable.KeyRange, error) {
	const maxSampleCount = 1024
	var samples [][]byte
	rows := table.Scan(keys.Start, keys.End)
	for index, stride := 0, 1; rows.Next(); index++ {
		if index%stride == 0 {
			samples = append(samples, bytes.Clone(rows.Key()))
		}
		if len(samples) == maxSampleCount {
			for position := range maxSampleCount / 2 {
				samples[position] = samples[2*position]
			}
			samples, stride = samples[:maxSampleCount/2], 2*stride
		}
	}
	var ranges []sortedtable.KeyRange
	for index := 1; index < rangeCount && len(samples) > 0; index++ {
		boundary := samples[index*len(samples)/rangeCount]
		ranges, keys.Start = append(ranges, sortedtable.KeyRange{Start: keys.Start, End: boundary}), boundary
	}
	return append(ranges, keys), rows.Err()
}

// premergeRanges returns the rows of a spill. Most of their cost is the merge of hundreds of tables, so workers do that
// first, each for a range of the keys.
func premergeRanges(workers platform.Workers, planned spill) (sortedtable.Iterator, error) {
	keys := SelectVersion(planned.version)
	if workers.Count == 1 || planned.byteCount > maxPremergedBytes || len(planned.tables) < 2 {
		return mergeRange(planned.tables, keys), nil
	}
	largest := slices.MaxFunc(planned.tables, func(left, right *runTable) int {
		return cmp.Compare(left.sizes[planned.version], right.sizes[planned.version])
	})
	ranges, err := divideRange(largest, keys, workers.Count)
	if err != nil {
		return nil, err
	}
	merged := make([]sortedtable.Iterator, len(ranges))
	err = workers.Run(len(ranges), func(index int) error {
		rows, writer := mergeRange(planned.tables, ranges[index]), sortedtable.NewWriter(sortedtable.Options{})
		for rows.Next() {
			writer.Add(rows.Key(), rows.Value())
		}
		table, err := sortedtable.OpenBytes(writer.Finish())
		if err == nil {
			merged[index] = table.Scan(nil, nil)
		}
		return cmp.Or(rows.Err(), err)
	})
	if err != nil {
		return nil, err
	}
	return sortedtable.Merge(merged), nil
}

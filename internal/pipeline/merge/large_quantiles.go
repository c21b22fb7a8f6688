package merge

import (
	"bytes"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// Selecting quantiles from the residuals of level 0 is far faster than merging their values, or than reading the
// expanded rows of higher levels. It needs all residuals of one group in memory. See journal/large-quantiles.md.
const (
	// Merges are deferred for up to deferredRunFactor times FanIn shards of deferredBytesFactor times LargeRuleBytes in total.
	// Reading them takes at most maxDeferredMemoryBytes, and 1/deferredMemoryDivisor of the worker's memory.
	deferredRunFactor, deferredBytesFactor = 8, 64
	maxDeferredMemoryBytes                 = 640 << 20
	deferredMemoryDivisor                  = 32
	// A window has few groups if it has 1/groupBytesDivisor of LargeRuleBytes for each key that ends a page.
	groupBytesDivisor = 64
)

func (reader *LargeReader) hasOnlyQuantileResiduals(runs shardRuns) bool {
	for _, shards := range runs {
		if shards[0].Shard.Level > 0 {
			return false
		}
	}
	return reader.Rule.Query.Function == traceql.FunctionQuantile
}

// finalizeResiduals returns the final rows of sharedTables and of runs of level 0, from start, which splits no group.
func (reader *LargeReader) finalizeResiduals(sharedTables []*sortedtable.Reader, runs shardRuns, start []byte) (sortedtable.Iterator, error) {
	var inputs []sortedtable.Iterator
	for _, table := range sharedTables {
		inputs = append(inputs, reader.scanTable(table, start))
	}
	for _, id := range runs.listIDs() {
		table, err := reader.OpenTable(runs[id][0], runs[id][0].SelectWhole())
		if err != nil {
			return nil, err
		}
		inputs = append(inputs, reader.scanTable(table, start))
	}
	return &resultRows{Iterator: aggregate.FinalizeResiduals(sortedtable.Merge(inputs), reader.Rule), windowEnd: reader.Window.End}, nil
}

// finalizeRuns returns the rows of a final merge of the runs ids, from resumeKey on.
func (reader *LargeReader) finalizeRuns(runs shardRuns, ids []string, resumeKey []byte) (sortedtable.Iterator, error) {
	inputs := shardRuns{}
	for _, id := range ids {
		if len(runs[id]) > 0 { // Earlier steps may have deleted all shards of a run.
			inputs[id] = runs[id]
		}
	}
	if reader.hasOnlyQuantileResiduals(inputs) {
		return reader.finalizeResiduals(nil, inputs, slices.MaxFunc([][]byte{reader.Keys.Start, resumeKey}, bytes.Compare))
	}
	return reader.finalizeRows(aggregate.MergeRows(reader.scanRuns(runs, ids, resumeKey))), nil
}

// canDeferMerges reports whether the window is a quantile of few groups whose shards should all stay at level 0.
func (step *largeStep) canDeferMerges() (bool, error) {
	options := step.options
	var totalBytes int64
	for _, shards := range step.runs {
		totalBytes += shards[0].Size
	}
	if len(step.runs) > deferredRunFactor*options.FanIn || totalBytes > deferredBytesFactor*options.LargeRuleBytes ||
		!step.reader.hasOnlyQuantileResiduals(step.runs) {
		return false, nil
	}
	pageKeys, freeBytes := map[string]bool{}, min(maxDeferredMemoryBytes, options.MemoryBytes/deferredMemoryDivisor)
	for _, id := range step.runs.listIDs() {
		table, err := step.reader.OpenTable(step.runs[id][0], step.runs[id][0].SelectWhole())
		if err != nil {
			return false, err
		}
		for index := 0; table.GetPageKey(index) != nil; index++ {
			pageKeys[string(table.GetPageKey(index))] = true
		}
		if freeBytes -= step.reader.measureResiduals(table); freeBytes < 0 || int64(len(pageKeys))*options.LargeRuleBytes > totalBytes*groupBytesDivisor {
			return false, nil
		}
	}
	return true, nil
}

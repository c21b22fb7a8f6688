package merge

import (
	"bytes"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/state"
)

// Selecting quantiles from the residuals of level 0 is far faster than merging their values, or than reading the
// expanded rows of higher levels. See journal/large-quantiles.md.
const (
	// Merges are deferred for up to deferredRunFactor times FanIn shards, while reading them takes at most deferredBytesFactor
	// times LargeRuleBytes, maxDeferredMemoryBytes, and 1/deferredMemoryDivisor of the worker's memory.
	deferredRunFactor, deferredBytesFactor = 256, 64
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
	size, err := reader.measureGroups(runs)
	if err != nil {
		return nil, err
	}
	tables := slices.Clone(sharedTables)
	if size.needsTrimming() {
		tables, err = reader.trimResiduals(sharedTables, runs, start, size)
	} else {
		err = reader.visitShards(runs, func(_ *state.Object, table *sortedtable.Reader) error {
			tables = append(tables, table)
			return nil
		})
	}
	inputs := make([]sortedtable.Iterator, len(tables))
	for index, table := range tables {
		inputs[index] = reader.scanTable(table, start)
	}
	return &resultRows{Iterator: aggregate.FinalizeResiduals(sortedtable.Merge(inputs), reader.Rule), windowEnd: reader.Window.End}, err
}

// visitShards opens one of runs, which are of level 0, at a time.
func (reader *LargeReader) visitShards(runs shardRuns, visit func(*state.Object, *sortedtable.Reader) error) error {
	for _, id := range runs.listIDs() {
		shard := runs[id][0]
		table, err := reader.OpenTable(shard, shard.SelectWhole())
		if err == nil {
			err = visit(shard, table)
		}
		if err != nil {
			return err
		}
	}
	return nil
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
	if len(step.runs) > deferredRunFactor*options.FanIn || !step.reader.hasOnlyQuantileResiduals(step.runs) {
		return false, nil
	}
	size, err := step.reader.measureGroups(step.runs)
	maxBytes := min(deferredBytesFactor*options.LargeRuleBytes, maxDeferredMemoryBytes, options.MemoryBytes/deferredMemoryDivisor)
	hasFewGroups := int64(size.pageKeyCount)*options.LargeRuleBytes <= size.pageBytes*groupBytesDivisor
	return hasFewGroups && size.selectMemoryBytes() <= maxBytes, err
}

package search

import (
	"cmp"
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// firstLookupSeconds exceeds the time from the first span of most traces to the storage of their last.
const firstLookupSeconds = 30 * 60

func mayHoldTrace(block *state.Object, summary *decide.Summary) bool {
	overlapsTrace := block.PrecedingCut < summary.FindLastSpanCut() && summary.FirstSeen <= block.FindMaxFirstSeen()
	return !block.HasOnlyKeptTraces || overlapsTrace
}

// selectTraceBlocks returns the blocks that may hold a span of the trace with the given summary.
// Their number depends on the trace's duration and on the span retention, not on the trace retention.
func selectTraceBlocks(blocks []*state.Object, summary *decide.Summary) (selected []*state.Object) {
	for _, block := range blocks {
		if mayHoldTrace(block, summary) {
			selected = append(selected, block)
		}
	}
	return selected
}

// readTraceBlocks returns the blocks of one partition's collection that may hold a span of a trace, or all if summary is nil.
// The summary bounds the trace's end by a cut, not by a time, so the time range grows until it includes a block stored after that cut.
func readTraceBlocks(readObjects objectReader, snapshot *state.Snapshot, collection state.Collection, summary *decide.Summary) ([]*state.Object, error) {
	if summary == nil {
		extended, err := readObjects(snapshot, collection.Range())
		if err != nil {
			return nil, err
		}
		return extended.ListObjects(collection), nil
	}
	for seconds := int64(firstLookupSeconds); ; seconds *= 8 {
		lastTime := summary.FirstSeen + seconds
		if lastTime >= snapshot.Coordinator.ClusterTime {
			lastTime = state.MaxCatalogTime
		}
		extended, err := readObjects(snapshot, append(collection.SelectTimes(summary.FirstSeen, lastTime), collection.SelectSingleSpanBlocks())...)
		if err != nil {
			return nil, err
		}
		followsTrace := func(block *state.Object) bool {
			return block.PrecedingCut >= summary.FindLastSpanCut() && block.FindMaxFirstSeen() <= lastTime
		}
		if blocks := extended.ListObjects(collection); lastTime == state.MaxCatalogTime || slices.ContainsFunc(blocks, followsTrace) {
			return selectTraceBlocks(blocks, summary), nil
		}
	}
}

// readLineageBlocks calls readBlocks for a partition and its ancestors, and returns the blocks that may hold its traces.
func readLineageBlocks(snapshot *state.Snapshot, partition int, readBlocks func(state.Collection) ([]*state.Object, error)) (blocks []*state.Object, _ error) {
	layout := snapshot.Settings.GetLayout()
	for _, ancestor := range layout.ListLineage(partition) {
		read, err := readBlocks(state.CollectionBlocks.SelectPartition(ancestor))
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, layout.SelectObjects(read, layout.GetHashRange(partition))...)
	}
	return blocks, nil
}

// FindSpans returns every stored copy of the spans of one trace, or none if the trace has expired.
// summary is newer than snapshot. If it is nil, all blocks of the trace's partition are searched.
func (searcher *Searcher) FindSpans(snapshot *state.Snapshot, id otlp.TraceID, summary *decide.Summary, budget *traceblock.Budget) ([]traceblock.StoredSpan, error) {
	partition := digest.HashTrace(&id).SelectPartition(snapshot.Settings.GetLayout())
	blocks, err := readLineageBlocks(snapshot, partition, func(collection state.Collection) ([]*state.Object, error) {
		return readTraceBlocks(searcher.readObjects, snapshot, collection, summary)
	})
	if err != nil {
		return nil, err
	}
	found, err := searcher.searchBlocks(blocks, id, budget)
	isStored := summary != nil && summary.LastCut <= snapshot.FindStoredCut(partition)
	if err == nil && isStored {
		forgotten, catalogErr := readLineageBlocks(snapshot, partition, func(collection state.Collection) ([]*state.Object, error) {
			return readForgottenBlocks(searcher.readObjects, snapshot, collection, blocks, found)
		})
		forgottenSpans, searchErr := searcher.searchBlocks(forgotten, id, budget)
		blocks, found, err = append(blocks, forgotten...), append(found, forgottenSpans...), cmp.Or(catalogErr, searchErr)
	}
	if err != nil {
		return nil, &traceReadError{error: err, blocks: blocks}
	}
	if isStored && searcher.findExpiry(snapshot).hidesTrace(summary, blocks, found) {
		return nil, nil
	}
	spans := slices.Concat(found...)
	if searcher.reader != nil { // The division into blocks depends on the sizes of hidden values.
		traceblock.SortMaskedSpans(spans)
	}
	return spans, nil
}

// searchBlocks returns the spans of one trace in each of blocks.
func (searcher *Searcher) searchBlocks(
	blocks []*state.Object, id otlp.TraceID, budget *traceblock.Budget,
) ([][]traceblock.StoredSpan, error) {
	found := make([][]traceblock.StoredSpan, len(blocks))
	err := platform.RunParallel(searcher.environment.Scheduler, len(blocks), readConcurrency, func(index int) error {
		table, err := searcher.openTable(blocks[index], blocks[index].SelectWhole())
		if err == nil {
			finder := traceblock.TraceFinder{Block: table, Cache: searcher.pages, BlockName: blocks[index].Name, Reader: searcher.reader}
			found[index], err = budget.FindTrace(finder, id)
		}
		return err
	})
	return found, err
}

// fetchSummary returns nil once decide has failed to answer, so a search does not wait for a partition's new worker.
func (current *operation) fetchSummary(id otlp.TraceID) *decide.Summary {
	if !current.hasSummaryFailed.Load() {
		var summary decide.Summary
		err := current.runCall(func() (err error) {
			summary, err = decide.FetchSummary(current.environment, id, current.snapshot.Coordinator.ReleasedCut)
			return err
		})
		if err == nil {
			return &summary
		}
	}
	current.hasSummaryFailed.Store(true)
	return nil
}

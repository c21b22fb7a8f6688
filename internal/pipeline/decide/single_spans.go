package decide

import (
	"math"

	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

const (
	// flagSingleSpans makes decide archive a trace that is not kept, because the status of its stored spans needs its
	// span count. A returning trace inherits the flag from its row, so no later span is left out of the archived count.
	flagSingleSpans digest.Flags = 1 << 5
	// maxSingleSpanTraceCount bounds the traces that get the flag in one expiry, which covers about a minute. Each costs
	// 2 bytes of memory for the trace retention, and an exceeded budget can store a span of every trace.
	maxSingleSpanTraceCount = 1024
)

func (trace *traceState) belongsInArchive(sampleRatio float64) bool {
	return trace.flags&flagSingleSpans != 0 || trace.isKept(sampleRatio)
}

// markSingleSpanTraces sets flagSingleSpans on the traces of plan that match the Bloom filter of a block with single
// spans. A false positive costs an archive row. After an error, the remaining traces go to the folded index.
func (partition *Partition) markSingleSpanTraces(loaded *memory, plan expiry) error {
	var candidates []*traceState
	firstSeen, lastCut := int64(math.MaxInt64), int64(0)
	for _, index := range plan.traceIndexes {
		if trace := &loaded.traces[index]; trace.belongsInFoldedIndex(partition.environment.Settings.SampleRatio) {
			candidates = append(candidates, trace)
			firstSeen, lastCut = min(firstSeen, int64(trace.firstSeen)), max(lastCut, int64(trace.lastCut))
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	// A wholly stored trace has a span in a recent block, however long ago it began.
	settings := partition.environment.Settings
	maxIdleSeconds := 2*state.ToSeconds(settings.TraceMemory+settings.MaxClockSkew) +
		(loaded.progress.Cut-lastCut)*state.ToSeconds(state.Tick)
	minTime := max(firstSeen, int64(loaded.currentTime)-maxIdleSeconds)
	collection := state.CollectionBlocks.SelectPartition(partition.index)
	catalog, err := partition.environment.NewReader().Read(collection.SelectTimes(minTime, state.MaxCatalogTime)...)
	if err != nil {
		return err
	}
	markedCount := 0
	for _, block := range catalog.Objects {
		// Decide must not wait for the bucket.
		if block.HasOnlyKeptTraces || block.PrecedingCut >= lastCut || block.MaxTime < minTime || block.IsUploaded() {
			continue
		}
		table, err := partition.objects.OpenTableForLookup(block, block.SelectWhole())
		if err != nil {
			return err
		}
		for _, trace := range candidates {
			if trace.flags&flagSingleSpans != 0 || !traceblock.MayContainTrace(table, trace.id) {
				continue
			}
			loaded.mutex.Lock()
			trace.flags |= flagSingleSpans
			loaded.mutex.Unlock()
			if markedCount++; markedCount == maxSingleSpanTraceCount {
				return nil
			}
		}
	}
	return nil
}

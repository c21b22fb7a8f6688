package reduce

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/pipeline/fold"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/traceblock"
)

const (
	// Records are decoded into one batch until it has maxBatchSpanCount spans or maxBatchBytes. A larger batch shares
	// the work on each distinct value among more spans, and a smaller one stays in the CPU cache.
	maxBatchSpanCount = 48 << 10
	maxBatchBytes     = 32 << 20
)

// flush accumulates one output.
type flush struct {
	*Reducer
	// verdicts holds each partition's remaining verdicts.
	verdicts [][]byte

	// deferred holds records of the kept spans that store must evaluate.
	deferred      []task.Item
	deferredBytes int
	rejections    state.Rejections

	spanCounts state.Counts
	rawCounts  map[*rules.Rule]int64
}

// disposition is what becomes of one row of the batch.
type disposition struct {
	partition uint16
	// reason is why the span is stored raw, or ReasonNone.
	reason traceblock.Reason
	// isCounted is false for a duplicate, and for a span that is out of window.
	isCounted bool
}

func (reducer *Reducer) beginFlush(view *state.View, verdicts [][]byte) *flush {
	reducer.aggregator.Begin(view)
	reducer.spans.Reset()
	if reducer.blocks == nil || reducer.blocks.Size() > 0 {
		reducer.blocks = traceblock.NewBuilder(len(verdicts))
	}
	return &flush{Reducer: reducer, verdicts: verdicts, rawCounts: map[*rules.Rule]int64{}}
}

func (flush *flush) measureSize() int {
	return flush.aggregator.Size() + flush.blocks.Size() + flush.deferredBytes
}

func (flush *flush) addRecord(payload []byte) error {
	platform.YieldOnlyProcessor()
	flush.RecordCount.Add(1)
	if err := flush.recordReader.ReadSpans(payload, flush.spans); err != nil {
		return err
	}
	maxSpanCount := min(maxBatchSpanCount, flush.aggregator.EstimateMaxRowCount())
	if len(flush.spans.Admissions) < maxSpanCount && flush.spans.Batch.Size() < maxBatchBytes {
		return nil
	}
	return flush.processBatch()
}

// processBatch adds the decoded spans to the output, and empties the batch.
func (flush *flush) processBatch() error {
	defer flush.spans.Reset()
	if err := flush.applyVerdicts(); err != nil {
		return err
	}
	if err := flush.evaluateSpans(); err != nil {
		return err
	}
	return flush.copyKeptSpans()
}

// applyVerdicts sets the disposition of each row.
func (flush *flush) applyVerdicts() error {
	var traceID otlp.TraceID
	partition := 0
	flush.dispositions = flush.dispositions[:0]
	for index, admission := range flush.spans.Admissions {
		if row := &flush.spans.Batch.Rows[index]; row.TraceID != traceID {
			traceID, partition = row.TraceID, digest.HashTrace(&row.TraceID).SelectPartition(len(flush.verdicts))
		}
		verdicts := flush.verdicts[partition]
		if len(verdicts) == 0 {
			return errors.New("decide has no verdict for a span, so another node has reduced the record")
		}
		flush.verdicts[partition] = verdicts[1:]
		result := disposition{partition: uint16(partition), reason: traceblock.Reason(verdicts[0]), isCounted: true}
		switch {
		case admission.Flags&digest.FlagOutOfWindow != 0:
			result.reason, result.isCounted = traceblock.ReasonOutOfWindow, false
		case verdicts[0] == decide.VerdictDuplicate:
			result.reason, result.isCounted = traceblock.ReasonNone, false
			flush.spanCounts.Duplicate++
		case result.reason == traceblock.ReasonNone && admission.Flags&digest.FlagRulesUnavailable != 0:
			result.reason = traceblock.ReasonRulesUnavailable
		}
		flush.dispositions = append(flush.dispositions, result)
	}
	return nil
}

// evaluateSpans adds each counted span to the residuals of all rules, or keeps it and defers all of them to store.
// Kept spans are evaluated here too, which saves store a second pass.
func (flush *flush) evaluateSpans() error {
	deferredRows := map[int64][]uint32{} // By window.
	deferRow := func(rowIndex uint32, reason traceblock.Reason) {
		result, admission := &flush.dispositions[rowIndex], &flush.spans.Admissions[rowIndex]
		deferredRows[admission.Window] = append(deferredRows[admission.Window], rowIndex)
		if result.reason.KeepsTrace() {
			admission.Flags |= digest.FlagTraceKept
		}
		result.reason = cmp.Or(result.reason, reason)
	}
	flush.inputs = flush.inputs[:0]
	for index, result := range flush.dispositions {
		if !result.isCounted {
			continue
		}
		window := flush.spans.Admissions[index].Window
		if !flush.aggregator.SelectWindow(window) {
			deferRow(uint32(index), traceblock.ReasonRulesUnavailable)
			continue
		}
		flush.inputs = append(flush.inputs, fold.Input{
			RowIndex: uint32(index), Window: window,
			IsStored: result.reason != traceblock.ReasonNone, IsTraceKept: result.reason.KeepsTrace(),
		})
	}
	overflows, err := flush.aggregator.AddBatch(flush.spans.Batch, flush.inputs, true)
	if err != nil {
		return err
	}
	for _, overflow := range overflows {
		flush.rawCounts[overflow.Rule]++
		deferRow(overflow.RowIndex, traceblock.ReasonCardinality)
	}
	windowSeconds := flush.environment.Settings.WindowSeconds()
	for _, window := range slices.Sorted(maps.Keys(deferredRows)) {
		record := flush.recordWriter.AppendRecord(nil, flush.spans, deferredRows[window], windowSeconds)
		flush.deferred = append(flush.deferred, task.Item{Time: window, Data: record})
		flush.deferredBytes += len(record)
	}
	return nil
}

// copyKeptSpans adds the spans that have a reason to the blocks of their partitions.
func (flush *flush) copyKeptSpans() error {
	batch, clusterTime := flush.spans.Batch, flush.environment.View.Get().ClusterTime
	flush.keptRows = flush.keptRows[:0]
	for index, result := range flush.dispositions {
		if result.reason == traceblock.ReasonNone {
			continue
		}
		row, admission := &batch.Rows[index], flush.spans.Admissions[index]
		flush.spanCounts.Raw[result.reason]++
		if result.reason == traceblock.ReasonOutOfWindow {
			envelope := batch.GetEnvelope(row)
			flush.rejections.AddSpan(admission.Window, envelope.FindServiceName(), clusterTime)
		}
		if result.reason == traceblock.ReasonRule && admission.Flags&digest.FlagKeepRule != 0 {
			if err := flush.attributeToKeepRules(row); err != nil {
				return err
			}
		}
		flush.keptRows = append(flush.keptRows, traceblock.KeptRow{
			RowIndex: uint32(index), Partition: result.partition, Reason: result.reason, WindowStart: admission.Window,
		})
	}
	flush.blocks.AddRows(batch, flush.keptRows)
	return nil
}

func (flush *flush) finish() *task.OutputBuilder {
	scheduler, partitionCount := flush.environment.Scheduler, len(flush.verdicts)
	output := flush.aggregator.Finish(partitionCount)
	output.Rejections = flush.rejections
	for partition, block := range flush.blocks.Finish() {
		if block != nil {
			output.StoreItems[partition] = []task.Item{{Data: block}}
		}
	}
	for _, item := range flush.deferred {
		partition := scheduler.GenerateRandom() % uint64(partitionCount) // Any partition can evaluate any span.
		output.StoreItems[partition] = append(output.StoreItems[partition], item)
	}
	for _, counts := range output.Counts {
		flush.spanCounts.Folded += counts.Folded
	}
	return output
}

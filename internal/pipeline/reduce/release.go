package reduce

import (
	"cmp"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// releaseSpans is the second pass. It stores each span that has a reason, and counts the others as folded.
func (flush *flush) releaseSpans() error {
	flush.addSpanScopedReasons()
	var counts *state.Counts
	var window int64
	for index, result := range flush.dispositions {
		switch admission := &flush.spans.Admissions[index]; {
		case result.reason != traceblock.ReasonNone:
		case !result.isCounted:
			flush.spanCounts.Duplicate++
		default:
			if counts == nil || admission.Window != window {
				window, counts = admission.Window, flush.foldedCounts.GetOrCreate(admission.Window)
			}
			counts.Folded++
		}
	}
	return flush.copyKeptSpans()
}

// addSpanScopedReasons gives each counted span whose trace is not kept the first reason that applies to it, if any.
// A span that the first pass has deferred for lack of rules is stored only if they are still unavailable.
func (flush *flush) addSpanScopedReasons() {
	keepRow := func(index int, reason traceblock.Reason) {
		if result := &flush.dispositions[index]; result.isCounted {
			result.reason = cmp.Or(result.reason, reason)
		}
	}
	for index, admission := range flush.spans.Admissions {
		lackedKeepRules := admission.Flags&digest.FlagRulesUnavailable != 0
		if flush.dispositions[index].isCounted && (lackedKeepRules || !flush.aggregator.SelectWindow(admission.Window)) {
			keepRow(index, traceblock.ReasonRulesUnavailable)
		}
	}
	for _, record := range flush.batchRecords {
		for _, offset := range flush.memory.overflows[record.position] {
			keepRow(int(record.firstRow+offset), traceblock.ReasonCardinality)
		}
	}
	if flush.memory.release.IsUnconfirmed && !failpoint.HasDefect(failpoint.FoldUnconfirmedRelease) {
		for index := range flush.dispositions {
			keepRow(index, traceblock.ReasonMissingCollector)
		}
	}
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

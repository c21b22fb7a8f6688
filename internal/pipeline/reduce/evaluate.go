package reduce

import (
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/pipeline/fold"
	"github.com/spanfold/spanfold/internal/storage/task"
)

func (flush *flush) readAllSpans(position int64, payload []byte, verdicts []decide.VerdictList) error {
	spans, firstRow := flush.spans, len(flush.spans.Admissions)
	flush.batchRecords = append(flush.batchRecords, batchRecord{position, uint32(firstRow)})
	if err := flush.recordReader.ReadSpans(payload, spans); err != nil {
		return err
	}
	return flush.applyVerdicts(position, spans.Batch.Rows[firstRow:], spans.Admissions[firstRow:], verdicts)
}

// evaluateSpans is the first pass. It adds each counted span to the residuals of all rules, or defers all of them
// to store. It also counts the rejected spans.
func (flush *flush) evaluateSpans() error {
	var deferredRows []uint32
	deferRow := func(rowIndex uint32) {
		result, admission := &flush.dispositions[rowIndex], &flush.spans.Admissions[rowIndex]
		deferredRows = append(deferredRows, rowIndex)
		if result.reason.KeepsTrace() {
			admission.Flags |= digest.FlagTraceKept
		}
	}
	flush.inputs = flush.inputs[:0]
	for index, result := range flush.dispositions {
		if !result.isCounted {
			flush.countRejection(index)
			continue
		}
		window := flush.spans.Admissions[index].Window
		if !flush.aggregator.SelectWindow(window) {
			deferRow(uint32(index))
			continue
		}
		flush.inputs = append(flush.inputs, fold.Input{
			RowIndex: uint32(index), Window: window, IsTraceKept: result.reason.KeepsTrace(),
		})
	}
	overflows, err := flush.aggregator.AddBatch(flush.spans.Batch, flush.inputs, true)
	if err != nil {
		return err
	}
	for _, overflow := range overflows {
		deferRow(overflow.RowIndex)
		if overflow.Rule != nil {
			flush.rawCounts[overflow.Rule]++
			flush.rememberOverflow(overflow.RowIndex)
		}
	}
	if len(deferredRows) > 0 { // One record for each window would repeat the values that they share.
		record := flush.recordWriter.AppendRecord(nil, flush.spans, deferredRows, flush.environment.Settings.WindowSeconds())
		flush.deferred = append(flush.deferred, task.Item{Time: flush.spans.FindFirstWindow(deferredRows), Data: record})
		flush.deferredBytes += len(record)
	}
	return nil
}

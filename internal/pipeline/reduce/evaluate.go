package reduce

import (
	"fmt"

	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/pipeline/fold"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// decodeSpans appends the spans of a record to the batch, without their dispositions.
func (flush *flush) decodeSpans(position int64, payload []byte, _ []decide.VerdictList) error {
	flush.batchRecords = append(flush.batchRecords, batchRecord{position, uint32(len(flush.spans.Admissions))})
	return flush.streamReader.ReadSpans(flush.previous.ID, position, payload, flush.spans, nil)
}

// evaluateSpans is the first pass for the flush's own batch.
func (flush *flush) evaluateSpans(verdicts []decide.VerdictList) error {
	return flush.evaluateBatches([]*workerFlush{flush}, verdicts)
}

// evaluateBatches is the first pass for the consecutive batches of workers. It adds each counted span to the residuals
// of all rules, or defers all of them to store. It also counts the rejected spans.
func (flush *flush) evaluateBatches(workers []*workerFlush, verdicts []decide.VerdictList) error {
	defer flush.Progress.beginComputation()()
	parts, deferredRows := make([]*fold.Part, len(workers)), make([][]uint32, len(workers))
	for index, worker := range workers {
		if err := worker.applyBatchVerdicts(verdicts); err != nil {
			return err
		}
		deferredRows[index] = worker.selectInputs()
		parts[index] = &fold.Part{Batch: worker.spans.Batch, Inputs: worker.inputs, EarlyMatches: worker.earlyMatches}
	}
	if err := flush.aggregator.AddBatches(parts, true); err != nil {
		return err
	}
	for index, worker := range workers {
		for _, overflow := range parts[index].Overflows {
			deferredRows[index] = append(deferredRows[index], overflow.RowIndex)
			if overflow.Rule != nil {
				worker.rawCounts[overflow.Rule]++
				if environment := flush.environment; environment.KeepLimiter.AdmitOverflow(overflow.Rule, environment.TeamUsage.GetTeams(), environment.Scheduler.Uptime()) {
					worker.rememberOverflow(overflow.RowIndex)
				}
			}
		}
		if spanCount := len(worker.dispositions); spanCount > 0 {
			flush.payloadBytesPerSpan = worker.payloadBytes / spanCount
		}
	}
	items := make([]task.Item, len(workers))
	flush.workers.ForEach(len(workers), func(index int) { items[index] = workers[index].encodeDeferredSpans(deferredRows[index]) })
	for _, item := range items {
		if item.Data != nil {
			flush.deferred, flush.deferredBytes = append(flush.deferred, item), flush.deferredBytes+len(item.Data)
		}
	}
	return nil
}

func (flush *flush) applyBatchVerdicts(verdicts []decide.VerdictList) error {
	rows, admissions := flush.spans.Batch.Rows, flush.spans.Admissions
	for index, record := range flush.batchRecords {
		start, end := record.firstRow, uint32(len(rows))
		if index+1 < len(flush.batchRecords) {
			end = flush.batchRecords[index+1].firstRow
		}
		if err := flush.applyVerdicts(record.position, rows[start:end], admissions[start:end], verdicts); err != nil {
			return fmt.Errorf("record at position %d: %w", record.position, err)
		}
	}
	return nil
}

// selectInputs sets inputs to the counted rows of the batch, and returns those whose rules are unavailable instead.
func (flush *flush) selectInputs() (deferredRows []uint32) {
	flush.inputs = flush.inputs[:0]
	for index, result := range flush.dispositions {
		switch window := flush.spans.Admissions[index].Window; {
		case !result.isCounted:
			flush.countRejection(index)
			flush.hasDuplicates = flush.hasDuplicates || result.reason == traceblock.ReasonNone
		case !flush.aggregator.SelectWindow(window):
			deferredRows = append(deferredRows, uint32(index))
		default:
			flush.inputs = append(flush.inputs, fold.Input{RowIndex: uint32(index), Window: window, IsTraceKept: result.reason.KeepsTrace()})
		}
	}
	return deferredRows
}

// encodeDeferredSpans returns one record, because one for each window would repeat the values that they share.
func (flush *flush) encodeDeferredSpans(rowIndexes []uint32) task.Item {
	if len(rowIndexes) == 0 {
		return task.Item{}
	}
	for _, rowIndex := range rowIndexes {
		if flush.dispositions[rowIndex].reason.KeepsTrace() {
			flush.spans.Admissions[rowIndex].Flags |= digest.FlagTraceKept
		}
	}
	record := flush.recordWriter.AppendRecord(nil, flush.spans, rowIndexes, flush.environment.Settings.WindowSeconds())
	return task.Item{Time: flush.spans.FindFirstWindow(rowIndexes), Data: record}
}

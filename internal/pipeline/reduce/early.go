package reduce

import (
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/pipeline/fold"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

// A reducer is idle while decide finishes a cut, and all results then wait for its flush. So it meanwhile decodes the first
// batch, and matches that against the rules, assuming that it has no duplicate. See journal/large-rule-pace.md.

// earlyBatch describes the batch in the first worker's buffers, which has had no verdict applied.
type earlyBatch struct {
	// Its last record is at lastPosition, and ends at end.
	lastPosition, end int64
	matches           fold.EarlyMatches
}

// prepareEarlyBatch returns nil if it has no batch. It leaves errors to the first pass, which reads the same records.
func (reducer *Reducer) prepareEarlyBatch(positions stream.Range, readEnd int64) *earlyBatch {
	if reducer.workerCount != 1 || positions.Start >= positions.End {
		return nil
	}
	defer reducer.Progress.beginComputation()()
	decoding := &flush{Reducer: reducer, batchBuffers: reducer.buffers[0]}
	decoding.previous.ID = positions.ID
	decoding.resetBatch()
	early := decoding.decodeFirstBatch(positions, readEnd)
	if early == nil || reducer.hasDuplicates {
		return early
	}
	decoding.inputs = decoding.inputs[:0]
	for index, admission := range decoding.spans.Admissions {
		if admission.Flags&digest.FlagOutOfWindow == 0 {
			decoding.inputs = append(decoding.inputs, fold.Input{RowIndex: uint32(index), Window: admission.Window})
		}
	}
	early.matches = reducer.aggregator.MatchEarly(reducer.environment.View.Get(), decoding.spans.Batch, decoding.inputs)
	return early
}

func (flush *flush) decodeFirstBatch(positions stream.Range, readEnd int64) *earlyBatch {
	early, evaluation := &earlyBatch{end: positions.Start}, pass{readRecord: (*workerFlush).decodeSpans}
	for early.end < positions.End {
		records, err := flush.reader.Read(stream.Range{ID: positions.ID, Start: early.end, End: readEnd})
		if err != nil {
			return nil
		}
		for position, payload := range records.All() {
			if early.end = position; position >= positions.End || len(flush.batchRecords) > 0 && flush.isBatchFull(evaluation) {
				return early
			}
			if early.lastPosition = position; flush.decodeRecord(evaluation, position, payload) != nil {
				return nil
			}
		}
		early.end = records.End()
	}
	return early
}

// isUsable reports whether the batch is the start of a first pass over positions, with workerCount workers.
func (early *earlyBatch) isUsable(positions stream.Range, workerCount int) bool {
	return early != nil && workerCount == 1 && early.lastPosition < positions.End
}

// evaluateEarlyBatch adds the batch to the output, and removes its records from evaluation.
func (flush *flush) evaluateEarlyBatch(early *earlyBatch, evaluation *pass) error {
	flush.earlyMatches, evaluation.positions.Start = early.matches, early.end
	defer func() { flush.earlyMatches = nil }()
	return flush.processBatch(*evaluation)
}

package reduce

import (
	"cmp"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// selectPartitions selects as many of a record's remaining partitions as maxCopiedBytes allows.
func (flush *flush) selectPartitions(position int64, payloadBytes int) (isLastPart bool) {
	flush.firstPartition, flush.partLayout = 0, flush.layout
	if previous := &flush.previous; position == previous.ReducedPosition && previous.ReducedPartitionCount > 0 {
		flush.firstPartition, flush.partLayout = previous.ReducedPartitionCount, flush.layout.SelectPrefix(previous.ReducedSplitCount)
	}
	partitionCount := flush.partLayout.CountPartitions()
	flush.endPartition = min(flush.firstPartition+max(maxCopiedBytes/payloadBytes, 1), partitionCount)
	return flush.endPartition == partitionCount
}

// areCopiesBounded reports whether the partitions' items of the batch take less than maxCopiedBytes. A value is copied
// at most once per partition, and once per row. The first bound alone would leave 144 partitions 30 spans per chunk.
func (flush *flush) areCopiesBounded() bool {
	batch := flush.spans.Batch
	if batch.Size()*len(flush.keptItems) < maxCopiedBytes {
		return true
	}
	for ; flush.expandedRowCount < len(batch.Rows); flush.expandedRowCount++ {
		row := &batch.Rows[flush.expandedRowCount]
		flush.expandedBytes += len(batch.GetValue(row.Resource))
		columns := batch.GetShape(row.Shape).Columns
		for index, code := range batch.GetCodes(row) {
			flush.expandedBytes += len(batch.GetValue(code)) + len(batch.GetColumn(columns[index]).Key)
		}
	}
	return flush.expandedBytes < maxCopiedBytes
}

// readKeptSpans is the second pass. It reads each span that has a reason to be stored, and counts the others.
func (flush *flush) readKeptSpans(position int64, payload []byte, verdicts []decide.VerdictList) error {
	firstRow := len(flush.dispositions)
	selectSpans := func(rows []spanbatch.Row, admissions []digest.Admission) ([]uint32, error) {
		if err := flush.applyVerdicts(position, rows, admissions, verdicts); err != nil {
			return nil, err
		}
		flush.addSpanScopedReasons(flush.dispositions[firstRow:], admissions, position)
		keptIndexes := flush.foldSpans(firstRow, admissions)
		for index := range keptIndexes {
			flush.dispositions[firstRow+index].isBeforeCountedFrom = position < *flush.previous.CountedFrom
		}
		return keptIndexes, nil
	}
	flush.noteChain(position, payload)
	return flush.streamReader.ReadSpans(flush.previous.ID, position, payload, flush.spans, selectSpans)
}

// foldSpans counts and removes the dispositions from firstRow on that have no reason. It returns the indexes of the
// others in admissions.
func (flush *flush) foldSpans(firstRow int, admissions []digest.Admission) []uint32 {
	var counts *state.Counts
	var window int64
	results := flush.dispositions[firstRow:]
	flush.dispositions, flush.keptIndexes = flush.dispositions[:firstRow], flush.keptIndexes[:0]
	partCount := uint16(flush.partLayout.CountPartitions())
	isWholeRecord := flush.firstPartition == 0 && flush.endPartition == int(partCount)
	for index, result := range results {
		switch {
		case !isWholeRecord && (int(result.partition%partCount) < flush.firstPartition || int(result.partition%partCount) >= flush.endPartition):
		case result.reason != traceblock.ReasonNone:
			flush.dispositions = append(flush.dispositions, result)
			flush.keptIndexes = append(flush.keptIndexes, uint32(index))
		case !result.isCounted:
			flush.spanCounts.Duplicate++
		default:
			if counts == nil || admissions[index].Window != window {
				window = admissions[index].Window
				counts = flush.foldedCounts.GetOrCreate(window)
			}
			counts.Folded++
		}
	}
	return flush.keptIndexes
}

// addSpanScopedReasons gives each counted span whose trace is not kept the first reason that applies to it, if any.
// A span that the first pass has deferred for lack of rules is stored only if they are still unavailable.
func (flush *flush) addSpanScopedReasons(results []disposition, admissions []digest.Admission, position int64) {
	keepRow := func(index int, reason traceblock.Reason) {
		if result := &results[index]; result.isCounted {
			result.reason = cmp.Or(result.reason, reason)
		}
	}
	window, hasRules := int64(state.NoWindow), false
	for index, admission := range admissions {
		if results[index].isCounted && admission.Window != window {
			window, hasRules = admission.Window, flush.aggregator.HasRules(admission.Window)
		}
		if lackedKeepRules := admission.Flags&digest.FlagRulesUnavailable != 0; lackedKeepRules || !hasRules {
			keepRow(index, traceblock.ReasonRulesUnavailable)
		}
	}
	overflows, isKnown := flush.findOverflows(position)
	for _, index := range overflows {
		keepRow(int(index), traceblock.ReasonCardinality)
	}
	if !isKnown {
		for index := range results {
			keepRow(index, traceblock.ReasonCardinality)
		}
	}
	// Decide may lack the errors in the records that precede those of a salvaged stream.
	isUnconfirmed := flush.memory.release.IsUnconfirmed || flush.previous.IsSalvaged
	if isUnconfirmed && !failpoint.HasDefect(failpoint.FoldUnconfirmedRelease) {
		for index := range results {
			keepRow(index, traceblock.ReasonMissingCollector)
		}
	}
}

// copyKeptSpans adds the spans of the batch to the blocks of their partitions.
func (flush *flush) copyKeptSpans([]decide.VerdictList) error {
	batch := flush.spans.Batch
	flush.keptRows = flush.keptRows[:0]
	for index, result := range flush.dispositions {
		row, admission := &batch.Rows[index], flush.spans.Admissions[index]
		flush.spanCounts.Raw[result.reason]++
		if result.isBeforeCountedFrom {
			flush.countRejection(index)
		}
		if err := flush.attributeToRules(row, admission.Flags, result); err != nil {
			return err
		}
		flush.keptRows = append(flush.keptRows, traceblock.KeptRow{
			RowIndex: uint32(index), Partition: result.partition, Reason: result.reason, WindowStart: admission.Window,
			SampleRatio: result.detail.GetSampleRatio(result.reason),
		})
	}
	flush.attributeToTeams()
	if flush.isCombined {
		flush.undividedChunks = flush.keptEncoder.AppendChunk(flush.undividedChunks, batch, flush.keptRows)
	} else {
		flush.blocks.AddRows(batch, flush.keptRows)
	}
	return nil
}

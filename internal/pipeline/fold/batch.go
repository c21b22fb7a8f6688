package fold

import (
	"cmp"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
)

// Input selects one row for evaluation.
type Input struct {
	RowIndex uint32
	// IsTraceKept lets the span be an exemplar. Other stored spans expire after the shorter span retention.
	IsTraceKept bool
	// Window is one for which SelectWindow has reported true.
	Window int64
}

// Overflow is a row that has updated no residual, because it would have exceeded the cardinality budget of Rule.
// Rule is nil if the reason is that the aggregator was full, or IsLarge.
type Overflow struct {
	RowIndex uint32
	Rule     *rules.Rule
	// IsLarge says that the row's label texts do not fit in memory at once. Only AddLargeSpan can fold it.
	IsLarge bool
}

const (
	maxBatchGrowthBytes = 64 << 20
	// initialBytesPerRow makes the first batch small.
	initialBytesPerRow = 64 << 10
	// The rough costs of loading one row, and of restoring and evaluating its span.
	rowNanos, spanNanos = 20, 4000
)

// batchState is the state of one call of AddBatch.
type batchState struct {
	batch          *spanbatch.Batch
	enforceBudgets bool
	flags          []rowFlags // By row index.
	overflows      []Overflow
	yielder        platform.Yielder
}

type rowFlags struct{ isTraceKept bool }

// AddBatch updates, for each input, the residual of every rule version of its window, or none of them. The inputs must
// have distinct rows. The overflows are sorted by row index. It retains nothing of batch.
func (aggregator *Aggregator) AddBatch(
	batch *spanbatch.Batch, inputs []Input, enforceBudgets bool,
) ([]Overflow, error) {
	call := &batchState{batch: batch, enforceBudgets: enforceBudgets, flags: make([]rowFlags, len(batch.Rows))}
	rowsByWindow := map[int64][]uint32{}
	for start, end := 0, 0; start < len(inputs); start = end {
		window := inputs[start].Window
		for end < len(inputs) && inputs[end].Window == window {
			end++
		}
		rowIndexes := slices.Grow(rowsByWindow[window], end-start)
		for _, input := range inputs[start:end] {
			call.flags[input.RowIndex] = rowFlags{isTraceKept: input.IsTraceKept}
			rowIndexes = append(rowIndexes, input.RowIndex)
		}
		rowsByWindow[window] = rowIndexes
	}
	for index, window := range slices.Sorted(maps.Keys(rowsByWindow)) {
		initialBytes := aggregator.Size()
		aggregator.SelectWindow(window)
		if err := aggregator.addWindowRows(call, rowsByWindow[window]); err != nil {
			return nil, err
		}
		bytesPerRow := (aggregator.Size() - initialBytes) / len(rowsByWindow[window])
		if index == 0 || bytesPerRow > aggregator.bytesPerRow {
			aggregator.bytesPerRow = bytesPerRow
		}
	}
	slices.SortFunc(call.overflows, func(left, right Overflow) int { return cmp.Compare(left.RowIndex, right.RowIndex) })
	return call.overflows, nil
}

// EstimateMaxRowCount returns how many rows the next batch may have, if it is to add at most maxBatchGrowthBytes to
// Size. Many rules with many groups make that few. The estimate is from the previous batch.
func (aggregator *Aggregator) EstimateMaxRowCount() int {
	return maxBatchGrowthBytes / (aggregator.bytesPerRow + 1)
}

// addWindowRows folds rows of the selected window, and overwrites rowIndexes.
//
// Rows are folded together if no budget can reject them, whichever other rows are accepted. The others follow one at a
// time, as do the rows without attribute columns.
func (aggregator *Aggregator) addWindowRows(call *batchState, rowIndexes []uint32) error {
	program, evaluator := aggregator.lastRules.program, aggregator.lastRules.batchEvaluator
	var singleRows []uint32
	rowIndexes = slices.DeleteFunc(rowIndexes, func(rowIndex uint32) bool {
		call.yielder.AddWork(rowNanos)
		isSingle := call.batch.HasRawAttributes(&call.batch.Rows[rowIndex])
		if isSingle {
			singleRows = append(singleRows, rowIndex)
		}
		return isSingle
	})
	for len(rowIndexes) > 0 && !aggregator.IsFull() {
		matches, rowCount := evaluator.Evaluate(call.batch, rowIndexes)
		if rowCount == 0 {
			singleRows, rowIndexes = append(singleRows, rowIndexes[0]), rowIndexes[1:]
			continue
		}
		evaluatedRows := rowIndexes[:rowCount]
		rowIndexes = rowIndexes[rowCount:]
		var isAtRisk []bool
		if call.enforceBudgets {
			isAtRisk = aggregator.table.FindBudgetRisks(program, aggregator.lastWindow, matches, rowCount)
		}
		if isAtRisk == nil {
			aggregator.foldMatches(call, evaluatedRows, matches)
		} else if err := aggregator.addRowsNearBudget(call, evaluatedRows, isAtRisk); err != nil {
			return err
		}
	}
	return aggregator.addSingleRows(call, append(singleRows, rowIndexes...))
}

func (aggregator *Aggregator) addRowsNearBudget(call *batchState, rowIndexes []uint32, isAtRisk []bool) error {
	var safeRows, singleRows []uint32
	for position, rowIndex := range rowIndexes {
		if isAtRisk[position] {
			singleRows = append(singleRows, rowIndex)
		} else {
			safeRows = append(safeRows, rowIndex)
		}
	}
	for len(safeRows) > 0 {
		matches, rowCount := aggregator.lastRules.batchEvaluator.Evaluate(call.batch, safeRows)
		if rowCount == 0 {
			singleRows, safeRows = append(singleRows, safeRows[0]), safeRows[1:]
			continue
		}
		aggregator.foldMatches(call, safeRows[:rowCount], matches)
		safeRows = safeRows[rowCount:]
	}
	return aggregator.addSingleRows(call, singleRows)
}

func (aggregator *Aggregator) foldMatches(call *batchState, rowIndexes []uint32, matches []match.RuleMatches) {
	aggregator.candidates.Reset()
	for _, rowIndex := range rowIndexes {
		call.yielder.AddWork(rowNanos)
		aggregator.candidates.AddSpan(call.findExemplar(rowIndex))
		aggregator.lastCounts.Evaluated++
	}
	aggregator.table.FoldBatch(aggregator.lastRules.program, aggregator.lastWindow, matches, &aggregator.candidates)
}

func (aggregator *Aggregator) addSingleRows(call *batchState, rowIndexes []uint32) error {
	var reader spanbatch.SpanReader
	for _, rowIndex := range rowIndexes {
		if aggregator.IsFull() {
			call.overflows = append(call.overflows, Overflow{RowIndex: rowIndex})
			continue
		}
		call.yielder.AddWork(spanNanos)
		span, err := reader.ReadSpan(call.batch, &call.batch.Rows[rowIndex])
		if err != nil {
			return err
		}
		options := aggregate.FoldOptions{EnforceBudgets: call.enforceBudgets}
		options.Exemplar, options.ExemplarIsError = call.findExemplar(rowIndex)
		program, matches := aggregator.lastRules.program, aggregator.lastRules.spanEvaluator.Evaluate(span)
		if aggregator.lastRules.spanEvaluator.ExceedsMaxLabelBytes() {
			call.overflows = append(call.overflows, Overflow{RowIndex: rowIndex, IsLarge: true})
		} else if exceeded := aggregator.table.Fold(program, aggregator.lastWindow, matches, options); exceeded != nil {
			call.overflows = append(call.overflows, Overflow{RowIndex: rowIndex, Rule: exceeded})
		} else {
			aggregator.lastCounts.Evaluated++
		}
	}
	return nil
}

// findExemplar returns a nil traceID unless the row's trace is kept.
func (call *batchState) findExemplar(rowIndex uint32) (traceID *otlp.TraceID, isError bool) {
	if !call.flags[rowIndex].isTraceKept {
		return nil, false
	}
	row := &call.batch.Rows[rowIndex]
	return &row.TraceID, call.batch.GetShape(row.Shape).StatusCode == otlp.StatusCodeError
}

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
	// maxWorkingBytes bounds the memory of each evaluator. Only hundreds of matches per span use a third of it.
	maxWorkingBytes = 96 << 20
	// initialBytesPerRow makes the first batch small.
	initialBytesPerRow = 64 << 10
	// The rough costs of loading one row, and of restoring and evaluating its span.
	rowNanos, spanNanos = 20, 4000
	// The rough costs of evaluating one row of a batch, and each of its matches.
	evaluatedRowNanos, matchNanos = 700, 20
)

// Part is one batch of a call of AddBatches.
type Part struct {
	Batch *spanbatch.Batch
	// Inputs must have distinct rows.
	Inputs []Input
	// EarlyMatches is nil, or the result of MatchEarly for Batch.
	EarlyMatches EarlyMatches
	// Overflows is the result, sorted by row index.
	Overflows []Overflow
}

// partState is the progress of one Part.
type partState struct {
	*Part
	isTraceKept  []bool // By row index.
	rowsByWindow map[int64][]uint32
	yielder      platform.Yielder

	// The rows of the selected window. matches and candidates describe evaluatedRows.
	remainingRows, evaluatedRows, singleRows []uint32
	evaluator                                *match.BatchEvaluator
	early                                    earlyWindow
	matches                                  []match.RuleMatches
	candidates                               aggregate.Candidates
	matchCount                               int
}

// AddBatch is AddBatches for one part.
func (aggregator *Aggregator) AddBatch(
	batch *spanbatch.Batch, inputs []Input, enforceBudgets bool,
) ([]Overflow, error) {
	part := &Part{Batch: batch, Inputs: inputs}
	err := aggregator.AddBatches([]*Part{part}, enforceBudgets)
	return part.Overflows, err
}

// AddBatches updates, for each input, the residual of every rule version of its window, or none of them. The workers
// evaluate the parts in parallel, and the parts then claim budgets in their order. It retains nothing of the batches.
func (aggregator *Aggregator) AddBatches(parts []*Part, enforceBudgets bool) error {
	for len(aggregator.parts) < len(parts) {
		aggregator.parts = append(aggregator.parts, &partState{})
	}
	states := aggregator.parts[:len(parts)]
	aggregator.workers.ForEach(len(parts), func(index int) { states[index].begin(parts[index]) })
	rowCounts, totalRowCount := map[int64]int{}, 0
	for _, part := range states {
		for window, rowIndexes := range part.rowsByWindow {
			rowCounts[window], totalRowCount = rowCounts[window]+len(rowIndexes), totalRowCount+len(rowIndexes)
		}
	}
	for index, window := range slices.Sorted(maps.Keys(rowCounts)) {
		initialBytes := aggregator.Size()
		aggregator.SelectWindow(window)
		if err := aggregator.addWindowRows(states, enforceBudgets); err != nil {
			return err
		}
		// A few late rows are mostly new groups, which says little about the next batch.
		bytesPerRow := (aggregator.Size() - initialBytes) / max(rowCounts[window], totalRowCount/8)
		if index == 0 || bytesPerRow > aggregator.bytesPerRow {
			aggregator.bytesPerRow = bytesPerRow
		}
	}
	matchCount := 0
	for _, part := range states {
		slices.SortFunc(part.Overflows, func(left, right Overflow) int { return cmp.Compare(left.RowIndex, right.RowIndex) })
		matchCount += part.matchCount
		*part = partState{candidates: part.candidates}
	}
	if totalRowCount > 0 {
		aggregator.nanosPerRow = evaluatedRowNanos + matchNanos*matchCount/totalRowCount
	}
	return aggregator.addTuples(parts)
}

func (part *partState) begin(input *Part) {
	*part = partState{
		Part: input, isTraceKept: make([]bool, len(input.Batch.Rows)), rowsByWindow: map[int64][]uint32{}, candidates: part.candidates,
	}
	inputs := input.Inputs
	for start, end := 0, 0; start < len(inputs); start = end {
		window := inputs[start].Window
		for end < len(inputs) && inputs[end].Window == window {
			end++
		}
		rowIndexes := slices.Grow(part.rowsByWindow[window], end-start)
		for _, input := range inputs[start:end] {
			part.isTraceKept[input.RowIndex] = input.IsTraceKept
			rowIndexes = append(rowIndexes, input.RowIndex)
		}
		part.rowsByWindow[window] = rowIndexes
	}
}

// EstimateMaxRowCount returns how many rows the next call of AddBatches may have, if it is to add at most
// maxBatchGrowthBytes to Size. Many rules with many groups make that few. The estimate is from the previous call.
func (aggregator *Aggregator) EstimateMaxRowCount() int {
	return maxBatchGrowthBytes / (aggregator.bytesPerRow + 1)
}

// EstimateRowNanos returns the rough CPU time of one row, from the matches of the previous call of AddBatches.
func (aggregator *Aggregator) EstimateRowNanos() int { return aggregator.nanosPerRow }

// addWindowRows folds the rows of the selected window.
//
// Rows are folded together if no budget can reject them, whichever other rows are accepted. The others follow one at a
// time, as do the rows without attribute columns.
func (aggregator *Aggregator) addWindowRows(parts []*partState, enforceBudgets bool) error {
	compiled := aggregator.lastRules
	for len(compiled.batchEvaluators) < len(parts) {
		created := match.NewBatchEvaluator(compiled.program)
		created.MaxLabelBytes = aggregator.getMaxLabelBytes()
		created.MaxWorkingBytes = min(max(aggregator.MaxBytes/3, match.DefaultMaxWorkingBytes), maxWorkingBytes)
		compiled.batchEvaluators = append(compiled.batchEvaluators, created)
	}
	aggregator.workers.ForEach(len(parts), func(index int) {
		parts[index].selectWindow(aggregator.lastWindow, compiled.batchEvaluators[index])
		if early := parts[index].EarlyMatches[aggregator.lastWindow]; early.program == compiled.program {
			parts[index].early = early
		}
	})
	hasRemainingRows := func(part *partState) bool { return len(part.remainingRows) > 0 }
	for slices.ContainsFunc(parts, hasRemainingRows) && !aggregator.IsFull() {
		aggregator.workers.ForEach(len(parts), func(index int) {
			parts[index].remainingRows = parts[index].evaluatePrefix(parts[index].remainingRows, &parts[index].singleRows)
		})
		for _, part := range parts {
			if err := aggregator.addEvaluatedRows(part, enforceBudgets); err != nil {
				return err
			}
		}
	}
	for _, part := range parts {
		if err := aggregator.addSingleRows(part, append(part.singleRows, part.remainingRows...), enforceBudgets); err != nil {
			return err
		}
	}
	return nil
}

func (part *partState) selectWindow(window int64, evaluator *match.BatchEvaluator) {
	part.evaluator, part.early, part.singleRows = evaluator, earlyWindow{}, nil
	part.remainingRows = slices.DeleteFunc(part.rowsByWindow[window], func(rowIndex uint32) bool {
		part.yielder.AddWork(rowNanos)
		isSingle := part.Batch.HasRawAttributes(&part.Batch.Rows[rowIndex])
		if isSingle {
			part.singleRows = append(part.singleRows, rowIndex)
		}
		return isSingle
	})
}

// evaluatePrefix sets evaluatedRows to a prefix of rowIndexes, and returns the remainder. If the evaluator cannot take
// the first row, it moves that to singleRows instead.
func (part *partState) evaluatePrefix(rowIndexes []uint32, singleRows *[]uint32) []uint32 {
	if part.evaluatedRows = nil; len(rowIndexes) == 0 {
		return nil
	}
	matches, rowCount := part.evaluateRows(rowIndexes)
	if rowCount == 0 {
		*singleRows = append(*singleRows, rowIndexes[0])
		return rowIndexes[1:]
	}
	part.evaluatedRows, part.matches = rowIndexes[:rowCount], matches
	part.candidates.Reset()
	for _, rowIndex := range part.evaluatedRows {
		part.yielder.AddWork(rowNanos)
		part.candidates.AddSpan(part.findExemplar(rowIndex))
	}
	for index := range matches {
		part.matchCount += matches[index].RowCount
	}
	return rowIndexes[rowCount:]
}

func (aggregator *Aggregator) addEvaluatedRows(part *partState, enforceBudgets bool) error {
	if aggregator.IsFull() || len(part.evaluatedRows) == 0 {
		part.singleRows = append(part.singleRows, part.evaluatedRows...)
		return nil
	}
	var isAtRisk []bool
	if enforceBudgets {
		program := aggregator.lastRules.program
		isAtRisk = aggregator.table.FindBudgetRisks(program, aggregator.lastWindow, part.matches, len(part.evaluatedRows))
	}
	if isAtRisk == nil {
		aggregator.foldMatches(part)
		return nil
	}
	var safeRows, singleRows []uint32
	for position, rowIndex := range part.evaluatedRows {
		if isAtRisk[position] {
			singleRows = append(singleRows, rowIndex)
		} else {
			safeRows = append(safeRows, rowIndex)
		}
	}
	for len(safeRows) > 0 {
		if safeRows = part.evaluatePrefix(safeRows, &singleRows); len(part.evaluatedRows) > 0 {
			aggregator.foldMatches(part)
		}
	}
	return aggregator.addSingleRows(part, singleRows, enforceBudgets)
}

func (aggregator *Aggregator) foldMatches(part *partState) {
	aggregator.lastCounts.Evaluated += uint64(len(part.evaluatedRows))
	aggregator.table.FoldBatch(aggregator.lastRules.program, aggregator.lastWindow, part.matches, &part.candidates)
}

func (aggregator *Aggregator) addSingleRows(part *partState, rowIndexes []uint32, enforceBudgets bool) error {
	var reader spanbatch.SpanReader
	for _, rowIndex := range rowIndexes {
		if aggregator.IsFull() {
			part.Overflows = append(part.Overflows, Overflow{RowIndex: rowIndex})
			continue
		}
		part.yielder.AddWork(spanNanos)
		span, err := reader.ReadSpan(part.Batch, &part.Batch.Rows[rowIndex])
		if err != nil {
			return err
		}
		options := aggregate.FoldOptions{EnforceBudgets: enforceBudgets}
		options.Exemplar, options.ExemplarIsError = part.findExemplar(rowIndex)
		program, matches := aggregator.lastRules.program, aggregator.lastRules.spanEvaluator.Evaluate(span)
		if aggregator.lastRules.spanEvaluator.ExceedsMaxLabelBytes() {
			part.Overflows = append(part.Overflows, Overflow{RowIndex: rowIndex, IsLarge: true})
		} else if exceeded := aggregator.table.Fold(program, aggregator.lastWindow, matches, options); exceeded != nil {
			part.Overflows = append(part.Overflows, Overflow{RowIndex: rowIndex, Rule: exceeded})
		} else {
			aggregator.lastCounts.Evaluated++
		}
	}
	return nil
}

// findExemplar returns a nil traceID unless the row's trace is kept.
func (part *partState) findExemplar(rowIndex uint32) (traceID *otlp.TraceID, isError bool) {
	if !part.isTraceKept[rowIndex] {
		return nil, false
	}
	row := &part.Batch.Rows[rowIndex]
	return &row.TraceID, part.Batch.GetShape(row.Shape).StatusCode == otlp.StatusCodeError
}

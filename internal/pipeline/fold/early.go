package fold

import (
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/state"
)

// MatchEarly takes the windows with over 1/earlyShareDivisor of the rows, because each needs an evaluator of its own.
const earlyShareDivisor = 3

// EarlyMatches holds the rules that match some rows of a batch. AddBatches uses those of a window only if its inputs are
// the same rows and it has the same program, so they change no result.
type EarlyMatches map[int64]earlyWindow

type earlyWindow struct {
	program *match.Program
	// matches describes the first rowCount of rowIndexes.
	rowIndexes []uint32
	rowCount   int
	matches    []match.RuleMatches
}

type earlyEvaluator struct {
	*match.BatchEvaluator
	program *match.Program
}

// MatchEarly does the part of AddBatches that does not depend on Input.IsTraceKept, for the expected inputs. It may precede
// Begin. The result is valid until batch changes, or until the next call.
func (aggregator *Aggregator) MatchEarly(view *state.View, batch *spanbatch.Batch, inputs []Input) EarlyMatches {
	var part partState
	part.begin(&Part{Batch: batch, Inputs: inputs})
	early := EarlyMatches{}
	for _, window := range slices.Sorted(maps.Keys(part.rowsByWindow)) {
		if earlyShareDivisor*len(part.rowsByWindow[window]) <= len(inputs) {
			continue
		}
		program := aggregator.cache.FindProgram(view, window)
		if part.selectWindow(window, nil); program == nil || len(part.remainingRows) == 0 {
			continue
		}
		evaluator := &aggregator.earlyEvaluators[len(early)]
		if evaluator.program != program {
			evaluator.BatchEvaluator, evaluator.program = match.NewBatchEvaluator(program), program
			evaluator.MaxLabelBytes = aggregator.getMaxLabelBytes()
		}
		matches, rowCount := evaluator.Evaluate(batch, part.remainingRows)
		early[window] = earlyWindow{program: program, rowIndexes: part.remainingRows, rowCount: rowCount, matches: matches}
	}
	for index := len(early); index < len(aggregator.earlyEvaluators); index++ {
		if unused := &aggregator.earlyEvaluators[index]; aggregator.evaluators[unused.program] == nil {
			*unused = earlyEvaluator{}
		}
	}
	return early
}

// evaluateRows is match.BatchEvaluator.Evaluate for rows of the selected window.
func (part *partState) evaluateRows(rowIndexes []uint32) (matches []match.RuleMatches, rowCount int) {
	if early := part.early; early.rowCount > 0 && slices.Equal(early.rowIndexes, rowIndexes) {
		return early.matches, early.rowCount
	}
	return part.evaluator.Evaluate(part.Batch, rowIndexes)
}

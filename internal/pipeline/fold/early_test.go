package fold

import (
	"reflect"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

func TestEarlyMatchesChangeNoResidual(t *testing.T) {
	config := workload.NewDefaultConfig()
	config.HighCardinalityRule = true
	batch, ruleList := generateWorkloadBatch(t, config, 5000, 1), generateWorkloadRules(t, config)
	program, inputs := match.Compile(ruleList), listInputs(batch)
	expectedInputs := slices.Clone(inputs)
	for index := range inputs { // One window has too few rows, and precedes the other two.
		inputs[index].Window = []int64{0, 60, 120, 60, 120, 60, 120}[index%7]
		expectedInputs[index].Window, expectedInputs[index].IsTraceKept = inputs[index].Window, false
	}
	for name, test := range map[string]struct {
		earlyProgram *match.Program
		inputs       []Input
	}{
		"the same rows":   {program, inputs},
		"a duplicate":     {program, slices.Delete(slices.Clone(inputs), 1, 2)},
		"another program": {match.Compile(ruleList[100:]), inputs},
	} {
		buildOutput := func(isEarly bool) *task.OutputBuilder {
			aggregator, part := NewAggregator(fixedProgram{test.earlyProgram}), &Part{Batch: batch, Inputs: test.inputs}
			if isEarly {
				if part.EarlyMatches = aggregator.MatchEarly(&state.View{}, batch, expectedInputs); len(part.EarlyMatches) != 2 {
					t.Fatalf("%s: %d windows have early matches, expected 2", name, len(part.EarlyMatches))
				}
			}
			aggregator.cache = fixedProgram{program}
			aggregator.Begin(&state.View{})
			otlptest.CheckNoError(t, aggregator.AddBatches([]*Part{part}, true))
			return aggregator.Finish(3)
		}
		if actual, expected := buildOutput(true), buildOutput(false); len(actual.MergeItems[0]) == 0 || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: the output with early matches differs from the one without", name)
		}
	}
}

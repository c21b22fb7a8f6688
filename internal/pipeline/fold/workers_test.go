package fold

import (
	"bytes"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// compareWorkersWithSpans adds batch as the parts of three workers, twice, and compares the overflows and the merged
// runs of the shards with those of foldEachSpan.
func compareWorkersWithSpans(t *testing.T, ruleList []*rules.Rule, batch *spanbatch.Batch) {
	t.Helper()
	const workerCount = 3
	inputs, program, table := listInputs(batch), match.Compile(ruleList), aggregate.NewTable()
	aggregator := NewAggregator(fixedProgram{program})
	aggregator.BeginParallel(&state.View{}, platform.Workers{Scheduler: platform.NewSystemScheduler(), Count: workerCount})
	for roundInputs := range slices.Chunk(inputs, len(inputs)/2+1) {
		var parts []*Part
		for partInputs := range slices.Chunk(roundInputs, len(roundInputs)/workerCount+1) {
			parts = append(parts, &Part{Batch: batch, Inputs: partInputs})
		}
		otlptest.CheckNoError(t, aggregator.AddBatches(parts, true))
		var actual []Overflow
		for _, part := range parts {
			actual = append(actual, part.Overflows...)
		}
		if expected := foldEachSpan(t, table, program, batch, roundInputs); !slices.Equal(actual, expected) {
			t.Fatalf("overflows of %d workers are %v, expected %v", workerCount, actual, expected)
		}
	}
	items := aggregator.Finish(1).MergeItems[0]
	for _, expected := range table.Flush(1) {
		var runs []sortedtable.Iterator
		for ; len(items) > 0 && items[0].Time == expected.WindowEnd; items = items[1:] {
			reader, err := sortedtable.OpenBytes(items[0].Data)
			otlptest.CheckNoError(t, err)
			runs = append(runs, reader.Scan(nil, nil))
		}
		actual, err := aggregate.WriteRun(aggregate.MergeRows(runs))
		if err != nil || !bytes.Equal(actual, expected.Data) {
			t.Fatalf("window_end=%d: the runs of %d workers differ from the expected run: %v", expected.WindowEnd, workerCount, err)
		}
	}
	if len(items) > 0 {
		t.Fatalf("%d runs have an unexpected window end", len(items))
	}
}

package fold

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// A rule set may have 50 times these rules.
func TestOneSpanStaysWithinMaxBytes(t *testing.T) {
	const maxBytes = 1 << 20
	traces, batch := otlptest.BuildTraces(1), spanbatch.NewBatch()
	attributes := traces.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0).Attributes()
	var fields []string
	for index := range 100 {
		attributes.PutStr(fmt.Sprint("a", index), fmt.Sprintf("%04000d", index))
		fields = append(fields, fmt.Sprint("span.a", index))
	}
	appendRequest(t, batch, otlptest.EncodeTraces(t, traces))
	expression := "{} | count_over_time() by (" + strings.Join(fields, ", ") + ")"
	aggregator := NewAggregator(fixedProgram{match.Compile(parseRules(t, slices.Repeat([]string{expression}, 20)...))})
	aggregator.MaxBytes = maxBytes
	aggregator.Begin(&state.View{})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	overflows, err := aggregator.AddBatch(batch, listInputs(batch), true)
	otlptest.CheckNoError(t, err)
	if expected := []Overflow{{IsLarge: true}}; !slices.Equal(overflows, expected) {
		t.Errorf("overflows are %v, expected %v", overflows, expected)
	}
	aggregator.Finish(1)
	runtime.ReadMemStats(&after)
	if byteCount := after.TotalAlloc - before.TotalAlloc; byteCount > 16*maxBytes {
		t.Errorf("one span allocated %d bytes with MaxBytes=%d", byteCount, maxBytes)
	}

	outputCount, evaluatedCount := 0, uint64(0)
	for cursor := (RuleCursor{}); !cursor.IsComplete; outputCount++ {
		aggregator.Begin(&state.View{})
		cursor, err = aggregator.AddLargeSpan(batch, listInputs(batch)[0], cursor.NextVersion)
		otlptest.CheckNoError(t, err)
		if aggregator.Size() > 3*maxBytes || evaluatedCount > 0 {
			t.Errorf("output %d has %d bytes with MaxBytes=%d, after %d evaluated spans",
				outputCount, aggregator.Size(), maxBytes, evaluatedCount)
		}
		evaluatedCount += aggregator.Finish(1).Counts[0].Evaluated
	}
	if outputCount < 3 || evaluatedCount != 1 {
		t.Errorf("%d outputs have %d evaluated spans, expected at least 3 with 1", outputCount, evaluatedCount)
	}
}

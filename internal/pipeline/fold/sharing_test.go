package fold

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

// generateNumberBatch returns spans whose attributes give each kind of column: integers, floats, and a mixture.
func generateNumberBatch(t *testing.T, random *rand.Rand) *spanbatch.Batch {
	t.Helper()
	traces := ptrace.NewTraces()
	spans := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for range 900 {
		span := spans.AppendEmpty()
		span.SetTraceID(pcommon.TraceID{0: byte(1 + random.IntN(2)), 15: byte(random.Uint32())})
		span.SetSpanID(pcommon.SpanID{1})
		span.SetEndTimestamp(pcommon.Timestamp(random.Int64N(1 << random.IntN(40))))
		span.Status().SetCode(ptrace.StatusCode(random.IntN(20) / 9))
		integer := drawElement(random, random.Int64N(9)-4, random.Int64(), math.MinInt64, math.MaxInt64-random.Int64N(3))
		float := drawElement(random, 0, math.Copysign(0, -1), -1, -random.Float64(), -1e300, 5e-324, float64(integer))
		attributes := span.Attributes()
		attributes.PutInt("label", random.Int64N(1+random.Int64N(12)))
		attributes.PutInt("percentile", random.Int64N(100))
		attributes.PutInt("integer", integer)
		attributes.PutDouble("float", float)
		attributes.PutDouble("zero", drawElement(random, 0, math.Copysign(0, -1)))
		mixed := drawElement[any](random, integer, float, math.Inf(1), math.NaN(), "text", "18446744073709551615", nil)
		otlptest.CheckNoError(t, attributes.PutEmpty("mixed").FromRaw(mixed))
		if random.IntN(40) == 0 {
			attributes.PutInt("rare", integer)
		}
	}
	batch := spanbatch.NewBatch()
	appendRequest(t, batch, otlptest.EncodeTraces(t, traces))
	return batch
}

// FuzzSharedGroups compares rules that have few groupings and arguments, and filters that mostly overlap, with the
// evaluation of single spans, which shares nothing.
func FuzzSharedGroups(f *testing.F) {
	for seed := range uint64(30) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		allArguments := []string{"duration", "duration / 1e6", ".integer", ".float", ".zero", ".mixed", ".rare", ".integer * 2"}
		arguments := []string{drawElement(random, allArguments...), allArguments[seed%8]}
		expressions := []string{"{} | rate()"}
		for range 80 {
			filter := drawElement(random, "", ".percentile >= 1", ".percentile != 7", ".label != 2", "status != error",
				fmt.Sprint(".percentile < ", 1+random.IntN(100)), ".rare != nil")
			function := fmt.Sprintf(drawElement(random,
				"rate(%.0s)", "sum_over_time(%s)", "min_over_time(%s)", "max_over_time(%s)", "quantile_over_time(%s, 0.5)",
				"histogram_over_time(%s)", "histogram_over_time(%s, -1ns, 0ns, 3ns, 1us)", "histogram_over_time(%s, 1ns, 2s)", "histogram_over_time(%.0s.integer, -0.5, 2)",
				"count_distinct_over_time(%s)"), drawElement(random, arguments...))
			grouping := drawElement(random, "", "by (.label)", "by (.label)", "by (status, .label > 3 as high)")
			expressions = append(expressions, fmt.Sprintf("{ %s } | %s %s", filter, function, grouping))
		}
		ruleList := parseRules(t, expressions...)
		if seed%3 == 0 {
			ruleList[random.IntN(len(ruleList))].MaxBytes = 100 + random.Int64N(5000)
		}
		compareWithSpans(t, ruleList, generateNumberBatch(t, random))
	})
}

func TestRulesShareQuantileValues(t *testing.T) {
	const ruleCount, unsharedBytesPerValue = 100, 8
	var expressions []string
	for index := range ruleCount {
		expressions = append(expressions, fmt.Sprintf("{ .percentile > -%d } | quantile_over_time(duration, 0.5)", 1+index))
	}
	batch := generateNumberBatch(t, rand.New(rand.NewPCG(1, 0)))
	aggregator := NewAggregator(fixedProgram{match.Compile(parseRules(t, expressions...))})
	aggregator.Begin(&state.View{})
	_, err := aggregator.AddBatch(batch, listInputs(batch), true)
	otlptest.CheckNoError(t, err)
	size, runBytes := aggregator.Size(), len(aggregator.Finish(1).MergeItems[0][0].Data)
	if maxSize := ruleCount * len(batch.Rows) * unsharedBytesPerValue / 2; size > maxSize || size < runBytes {
		t.Errorf("size is %d, expected from the run's %d bytes to %d", size, runBytes, maxSize)
	}
}

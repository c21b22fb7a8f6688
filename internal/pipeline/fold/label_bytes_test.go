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
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// The aggregator checks MaxBytes only between spans. A rule set may have 50 times these rules.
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
	_, err := aggregator.AddBatch(batch, listInputs(batch), true)
	otlptest.CheckNoError(t, err)
	aggregator.Finish(1)
	runtime.ReadMemStats(&after)
	var violation error
	if byteCount := after.TotalAlloc - before.TotalAlloc; byteCount > 16*maxBytes {
		violation = fmt.Errorf("one span allocated %d bytes with MaxBytes=%d", byteCount, maxBytes)
	}
	knownbug.ExpectFailure(t, violation)
}

package search

import (
	"maps"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/query/tracemetrics"
)

func TestArithmeticDistinguishesMissingLabelFromTextNil(t *testing.T) {
	traces := ptrace.NewTraces()
	spans := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for index, name := range []string{"nil", "nil", "nil", "", ""} {
		span := spans.AppendEmpty()
		span.SetTraceID(pcommon.TraceID{1})
		span.SetSpanID(pcommon.SpanID{byte(index + 1)})
		span.SetName(name)
		span.SetEndTimestamp(pcommon.NewTimestampFromTime(time.UnixMilli(testEndMillis - 1)))
	}
	const query = "({} | count_over_time() by (name)) * ({} | count_over_time() by (name))"
	grid, valuesByIsMissing := tracemetrics.NewGrid(testEndMillis-1000, testEndMillis, 0), map[bool]float64{}
	for _, series := range aggregateTables(t, query, grid, 1, storeParts(t, []ptrace.Traces{traces})) {
		valuesByIsMissing[series.Labels[0].IsMissing] += series.Points[0].Value
	}
	if expected := map[bool]float64{false: 9, true: 4}; !maps.Equal(valuesByIsMissing, expected) {
		t.Errorf("the values by IsMissing are %v, expected %v", valuesByIsMissing, expected)
	}
}

package match

import (
	"strings"
	"testing"
	"unicode/utf8"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/otlp"
)

func TestLongLabelsAreBoundedAndDistinct(t *testing.T) {
	longest := strings.Repeat("x", MaxLabelBytes)
	values := []any{
		longest, longest + "a", longest + "b", strings.Repeat("€", MaxLabelBytes), []byte(longest), []any{longest, 1},
		[]any{longest, 2}, string(ShortenLabel([]byte(longest + "a"))),
	}
	var spans []*otlp.Span
	for _, value := range values {
		span := buildSpan(t, func(resource pcommon.Resource, scope pcommon.InstrumentationScope, span ptrace.Span) {
			requireNoError(t,
				resource.Attributes().PutEmpty("shared").FromRaw(value), scope.Attributes().PutEmpty("key").FromRaw(value),
				span.Attributes().PutEmpty("key").FromRaw(value),
				span.Events().AppendEmpty().Attributes().PutEmpty("key").FromRaw(value))
		})
		spans = append(spans, span, span) // The second is served from the caches.
	}
	for _, field := range []string{"span.key", "resource.shared", ".key", ".shared", "instrumentation.key", "event.key"} {
		expression := "{} | count_distinct_over_time(" + field + ") by (" + field + ")"
		compareWithReference(t, []string{expression}, spans)
		evaluator, labels := NewEvaluator(compileExpressions(t, expression)), map[string]bool{}
		for index, span := range spans {
			match := evaluator.Evaluate(span)[0]
			label := DecodeGroupKey(match.GroupKey)[0]
			if len(label) > MaxLabelBytes || !utf8.ValidString(label) || label != string(match.Text) {
				t.Errorf("field=%s span=%d: label has %d bytes and text %d, expected the same UTF-8 of at most %d",
					field, index, len(label), len(match.Text), MaxLabelBytes)
			}
			labels[label] = true
		}
		if len(labels) != len(values) || !labels[longest] {
			t.Errorf("field=%s: %d labels, expected %d with the first unchanged", field, len(labels), len(values))
		}
	}
}

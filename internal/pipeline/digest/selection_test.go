package digest

import (
	"fmt"
	"testing"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestSelectedSpansEqualThoseOfAWholeRead(t *testing.T) {
	var writer RecordWriter
	var reader RecordReader
	all, selected := NewSpans(), NewSpans()
	for _, request := range generateRequests(t, 250)[:20] {
		spans := NewSpans()
		var indexes []uint32
		otlptest.CheckNoError(t, new(otlp.Scanner).Validate(request, func(span *otlp.Span) error {
			spans.AppendSpan(span, Admission{Flags: Flags(len(indexes) % 4)})
			indexes = append(indexes, uint32(len(indexes)))
			return nil
		}))
		payload := writer.AppendRecord(nil, spans, indexes, 60)
		otlptest.CheckNoError(t, reader.readSelectedSpans(payload, selected, selectQuarterOfTraces))
		otlptest.CheckNoError(t, reader.ReadSpans(payload, all))
	}
	formatSpan := func(spans *Spans, index int) string {
		row := &spans.Batch.Rows[index]
		message := spans.Batch.AppendSpanMessage(nil, row)
		return fmt.Sprint(spans.Admissions[index], spans.Batch.GetEnvelope(row), string(message))
	}
	indexes, _ := selectQuarterOfTraces(all.Batch.Rows, nil)
	if len(indexes) == 0 || len(selected.Batch.Rows) != len(indexes) {
		t.Fatalf("%d spans are selected, expected %d and at least one", len(selected.Batch.Rows), len(indexes))
	}
	for selectedIndex, index := range indexes {
		if actual, expected := formatSpan(selected, selectedIndex), formatSpan(all, int(index)); actual != expected {
			t.Fatalf("span %d is %s, expected %s", index, actual, expected)
		}
	}
}

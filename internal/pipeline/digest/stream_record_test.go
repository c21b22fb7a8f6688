package digest

import (
	"testing"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestOnlySmallStreamRecordsAreLeftToTheAppendToCompress(t *testing.T) {
	for spanCount, expectedPartCount := range map[int]int{500: 2, 15_000: 0} {
		spans, decoded := NewSpans(), NewSpans()
		var indexes []uint32
		otlptest.CheckNoError(t, new(otlp.Scanner).Scan(generateRequests(t, spanCount)[0], func(span *otlp.Span) error {
			indexes = append(indexes, uint32(len(indexes)))
			spans.AppendSpan(span, Admission{})
			return nil
		}))
		var writer RecordWriter
		record := writer.AppendStreamRecord(nil, spans, indexes, 60)
		otlptest.CheckNoError(t, new(RecordReader).ReadSpans(record, decoded))
		if actual := SplitRecord(record); len(actual) != expectedPartCount || len(decoded.Admissions) != len(indexes) {
			t.Errorf("a record of %d spans has %d spans and the parts %v, expected %d parts", len(indexes), len(decoded.Admissions), actual, expectedPartCount)
		}
		for name, payload := range map[string][]byte{"deferred": writer.AppendRecord(nil, spans, indexes, 60), "truncated": record[:len(record)-1]} {
			if actual := SplitRecord(payload); actual != nil {
				t.Errorf("a %s record of %d spans has the parts %v, expected none", name, len(indexes), actual)
			}
		}
	}
}

package parquetblock

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/experiments/fixture"
	"github.com/spanfold/spanfold/internal/otlp"
)

// readCanonicalTrace returns a text for each span that is independent of field and attribute order.
func readCanonicalTrace(t *testing.T, block *format, id otlp.TraceID) (texts []string) {
	spans, err := block.findTrace(id)
	fixture.RequireNoError(t, err)
	for _, stored := range spans {
		var span tracepb.Span
		fixture.RequireNoError(t, proto.Unmarshal(stored.Encoded, &span))
		slices.SortStableFunc(span.Attributes, func(left, right *commonpb.KeyValue) int { return cmp.Compare(left.Key, right.Key) })
		encoded, err := proto.Marshal(&span)
		fixture.RequireNoError(t, err)
		texts = append(texts, fmt.Sprintf("%s %d %x %x", stored.Reason, stored.WindowStart, stored.Envelope.AppendEncoded(nil), encoded))
	}
	return texts
}

func checkEqualAnswers(t *testing.T, data *dataset) {
	formats, spanCount := openFormats(t, data, 512), 0
	for _, id := range append(data.traceIDs, otlp.TraceID{1}) {
		actual, expected := readCanonicalTrace(t, formats[1], id), readCanonicalTrace(t, formats[0], id)
		if spanCount += len(actual); !slices.Equal(actual, expected) {
			t.Fatalf("trace_id=%s: spans are %v, expected %v", id, actual, expected)
		}
	}
	if spanCount != data.spanCount {
		t.Errorf("found %d spans, expected %d", spanCount, data.spanCount)
	}
	for _, filter := range data.filters {
		actual, actualErr := formats[1].searchTraces(filter)
		expected, expectedErr := formats[0].searchTraces(filter)
		fixture.RequireNoError(t, cmp.Or(actualErr, expectedErr))
		if len(actual) == 0 || !slices.Equal(actual, expected) {
			t.Errorf("filter=%+v: traces are %v, expected the nonempty list %v", filter, actual, expected)
		}
	}
}

func TestParquetEqualsRows(t *testing.T) {
	t.Run("generated", func(t *testing.T) { checkEqualAnswers(t, generateDataset(t, 1200, 10_000)) })
	t.Run("sample", func(t *testing.T) { checkEqualAnswers(t, readSampleDataset(t, "otel-demo-2024-12.otlp.pb.zst", 1200)) })
}

func BenchmarkBlocks(b *testing.B) {
	b.Run("small", func(b *testing.B) { measureFormats(b, generateDataset(b, 4_000, 10_000), 4096) })
	b.Run("large", func(b *testing.B) { measureFormats(b, generateDataset(b, 150_000, 360_000), 4096, 32768) })
	b.Run("demo11", func(b *testing.B) {
		measureFormats(b, readSampleDataset(b, "otel-demo-2024-11.otlp.jsonl", math.MaxInt), 32768)
	})
	b.Run("demo12", func(b *testing.B) {
		measureFormats(b, readSampleDataset(b, "otel-demo-2024-12.otlp.pb.zst", math.MaxInt), 4096, 32768)
	})
}

func measureFormats(b *testing.B, data *dataset, rowGroupSpanCounts ...int) {
	fmt.Printf("%s: spans=%d traces=%d span_bytes=%d s2_bytes=%d\n", b.Name(), data.spanCount, len(data.traceIDs), data.spanBytes, data.s2Bytes)
	for _, block := range openFormats(b, data, rowGroupSpanCounts...) {
		b.Run(block.name+"/write", func(b *testing.B) {
			for b.Loop() {
				_, err := block.writeBlock()
				fixture.RequireNoError(b, err)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(block.source.Size())/float64(data.spanCount), "B/span")
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*data.spanCount), "ns/span")
		})
		measureReads := func(name, unit string, unitCount int, runQuery func() error) {
			b.Run(block.name+"/"+name, func(b *testing.B) {
				block.source.readCount, block.source.byteCount = 0, 0
				for b.Loop() {
					fixture.RequireNoError(b, runQuery())
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(block.source.byteCount)/float64(b.N*unitCount), "B/"+unit)
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*unitCount), "ns/"+unit)
				b.ReportMetric(float64(block.source.readCount)/float64(b.N*unitCount), "reads/"+unit)
			})
		}
		const lookupCount = 50
		measureReads("find", "trace", lookupCount, func() (err error) {
			for index := 0; index < lookupCount && err == nil; index++ {
				_, err = block.findTrace(data.traceIDs[index*len(data.traceIDs)/lookupCount])
			}
			return err
		})
		for index, name := range []string{"service", "attribute"} {
			measureReads(name, "span", data.spanCount, func() error {
				_, err := block.searchTraces(data.filters[index])
				return err
			})
		}
	}
}

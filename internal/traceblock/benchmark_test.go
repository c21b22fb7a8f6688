package traceblock

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

const (
	benchmarkSpanCount      = 20_000
	benchmarkPartitionCount = 4
	benchmarkWindowStart    = 1_800_000_000
)

// generateFleetSpans returns the first spans of the headline workload, in request order.
func generateFleetSpans(b *testing.B) []otlp.Span {
	b.Helper()
	fleet, err := workload.NewFleet(workload.NewDefaultConfig(), time.Unix(benchmarkWindowStart, 0))
	if err != nil {
		b.Fatal(err)
	}
	var spans []otlp.Span
	var scanner otlp.Scanner
	envelope := new(otlp.Envelope)
	traffic := fleet.NewBlock()
	for blockIndex := 0; len(spans) < benchmarkSpanCount; blockIndex++ {
		traffic.Plan(blockIndex)
		for _, request := range traffic.Requests {
			err := scanner.Scan(traffic.AppendRequest(nil, request.ID), func(span *otlp.Span) error {
				if envelope.Sequence != span.Envelope.Sequence {
					envelope = new(*span.Envelope)
				}
				spans = append(spans, otlp.Span{Envelope: envelope, Encoded: span.Encoded, TraceID: span.TraceID})
				return nil
			})
			if err != nil {
				b.Fatal(err)
			}
		}
	}
	return spans[:benchmarkSpanCount]
}

func buildFleetBlocks(builder *Builder, spans []otlp.Span) [][]byte {
	for index := range spans {
		builder.Add(int(spans[index].TraceID[15])%benchmarkPartitionCount, &spans[index], ReasonError, benchmarkWindowStart)
	}
	return builder.Finish()
}

func reportSpanCost(b *testing.B, blocks ...[]byte) {
	totalBytes := 0
	for _, block := range blocks {
		totalBytes += len(block)
	}
	b.ReportAllocs()
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/benchmarkSpanCount, "ns/span")
	b.ReportMetric(float64(totalBytes)/benchmarkSpanCount, "stored-B/span")
}

func BenchmarkBuild(b *testing.B) {
	spans, builder := generateFleetSpans(b), NewBuilder(benchmarkPartitionCount)
	blocks := buildFleetBlocks(builder, spans)
	for b.Loop() {
		buildFleetBlocks(builder, spans)
	}
	reportSpanCost(b, blocks...)
}

func BenchmarkMerge(b *testing.B) {
	blocks := buildFleetBlocks(NewBuilder(benchmarkPartitionCount), generateFleetSpans(b))
	merged := mergeBlocks(b, blocks, nil)
	for b.Loop() {
		mergeBlocks(b, blocks, nil)
	}
	reportSpanCost(b, merged)
}

func BenchmarkScanTraces(b *testing.B) {
	blocks := buildFleetBlocks(NewBuilder(benchmarkPartitionCount), generateFleetSpans(b))
	for b.Loop() {
		for _, reader := range openBlocks(b, blocks...) {
			if err := ScanTraces(reader, func(otlp.TraceID, []StoredSpan) error { return nil }); err != nil {
				b.Fatal(err)
			}
		}
	}
	reportSpanCost(b, blocks...)
}

func BenchmarkFindTrace(b *testing.B) {
	spans := generateFleetSpans(b)
	reader := openBlocks(b, mergeBlocks(b, buildFleetBlocks(NewBuilder(benchmarkPartitionCount), spans), nil))[0]
	b.ReportAllocs()
	for index := 0; b.Loop(); index = (index + 7919) % len(spans) {
		if found, err := FindTrace(reader, spans[index].TraceID); len(found) == 0 {
			b.Fatalf("trace %s has no spans: error is %v", spans[index].TraceID, err)
		}
	}
}

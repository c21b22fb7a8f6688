package digest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

// generateRequests returns about 10 s of one collector's requests in the fleet shape, joined as records join them.
func generateRequests(tb testing.TB, spansPerRecord int) (records [][]byte) {
	tb.Helper()
	fleet, err := workload.NewFleet(workload.NewDefaultConfig(), time.Unix(1_800_000_000, 0))
	otlptest.CheckNoError(tb, err)
	var pending []byte
	block, pendingCount := fleet.NewBlock(), 0
	for blockIndex := 0; len(records)*spansPerRecord < 33_333; blockIndex++ {
		block.Plan(blockIndex)
		for _, request := range block.Requests {
			pending, pendingCount = block.AppendRequest(pending, request.ID), pendingCount+request.SpanCount
			if pendingCount >= spansPerRecord {
				records, pending, pendingCount = append(records, pending), nil, 0
			}
		}
	}
	return records
}

// BenchmarkRecord reports the bytes per span, and the fastest pass of each step, which other processes disturb least.
func BenchmarkRecord(b *testing.B) {
	for _, spansPerRecord := range []int{250, 700, 2500} {
		b.Run(fmt.Sprint("spans=", spansPerRecord), func(b *testing.B) {
			requests, spans, decoded := generateRequests(b, spansPerRecord), NewSpans(), NewSpans()
			payloads, fastest := make([][]byte, len(requests)), map[string][]time.Duration{}
			measureStep := func(name string, index int, step func() error) {
				if fastest[name] == nil {
					fastest[name] = slices.Repeat([]time.Duration{time.Hour}, len(requests))
				}
				start := time.Now()
				otlptest.CheckNoError(b, step())
				fastest[name][index] = min(fastest[name][index], time.Since(start))
			}
			var scanner otlp.Scanner
			var writer RecordWriter
			var reader RecordReader
			var indexes []uint32
			var received []byte
			appendSpan := func(span *otlp.Span) error {
				indexes = append(indexes, uint32(len(indexes)))
				spans.Admissions = append(spans.Admissions, Admission{})
				return spans.Batch.ValidateAndAppendSpan(span)
			}
			for b.Loop() {
				for index, request := range requests {
					indexes = indexes[:0]
					received = append(received[:0], request...) // As after a read of the socket, it is in the CPU cache.
					spans.Reset()
					measureStep("parse", index, func() error { return scanner.ValidateExceptAttributes(received, appendSpan) })
					measureStep("encode", index, func() error {
						payloads[index] = writer.AppendRecord(payloads[index][:0], spans, indexes, 60)
						return nil
					})
				}
				decoded.Reset()
				for index, payload := range payloads {
					measureStep("digest", index, func() error { return reader.VisitDigests(payload, func(*Digest) {}) })
					measureStep("decode", index, func() error { return reader.ReadSpans(payload, decoded) })
				}
				spans.Reset()
				for index, payload := range payloads {
					measureStep("select", index, func() error {
						return reader.readSelectedSpans(payload, spans, selectQuarterOfTraces)
					})
				}
			}
			spanCount := float64(len(decoded.Admissions))
			for name, durations := range fastest {
				var total time.Duration
				for _, duration := range durations {
					total += duration
				}
				b.ReportMetric(float64(total)/spanCount, name+"-ns/span")
			}
			b.ReportMetric(float64(len(slices.Concat(payloads...)))/spanCount, "B/span")
		})
	}
}

func selectQuarterOfTraces(rows []spanbatch.Row, _ []Admission) ([]uint32, error) {
	indexes := make([]uint32, 0, len(rows))
	for index := range rows {
		if rows[index].TraceID[15]%4 == 0 {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes, nil
}

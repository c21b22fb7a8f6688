package digest

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// BenchmarkChain runs the steps of a light collector. That wakes with cold CPU caches, so this benchmark evicts them.
func BenchmarkChain(b *testing.B) {
	requests, evicting := generateRequests(b, 700), make([]byte, 96<<20)
	durations, spanCount, byteCount := map[string]time.Duration{}, 0, 0
	measureStep := func(name string, isCold bool, step func()) {
		for offset := 0; isCold && offset < len(evicting); offset += 64 {
			evicting[offset]++
		}
		start := time.Now()
		step()
		durations[name] += time.Since(start)
	}
	var scanner otlp.Scanner
	var received []byte
	written, target := &testStream{}, NewSpans()
	readers := map[string]*StreamReader{"memory": {Cache: &written.cache}, "disk": {ReadRecords: written.readRecords}}
	for uptime := time.Duration(0); b.Loop(); uptime += maxChainDuration {
		firstRecord := len(written.payloads)
		written.cache.EvictOlderThan(time.Hour + uptime)
		for _, request := range requests {
			measureStep("evict", true, func() { received = append(received[:0], request...) })
			measureStep("parse", false, func() {
				written.spans.BeginRecord(uptime)
				otlptest.CheckNoError(b, scanner.ValidateExceptAttributes(received, written.addSpan))
			})
			measureStep("encode", false, func() { byteCount += len(written.appendChained()) })
		}
		spanCount += len(written.spans.Admissions)
		for name, reader := range readers {
			for pass, selectSpans := range map[string]SpanSelector{"all": nil, "select": selectQuarterOfTraces} {
				target.Reset()
				reader.isDecoding = false // Otherwise the second pass would find its chain decoded.
				measureStep(name+"-"+pass, true, func() {
					for index := firstRecord; index < len(written.payloads); index++ {
						otlptest.CheckNoError(b, reader.ReadSpans(testStreamID, written.positions[index], written.payloads[index], target, selectSpans))
					}
				})
			}
		}
	}
	delete(durations, "evict")
	for name, duration := range durations {
		b.ReportMetric(float64(duration)/float64(spanCount), name+"-ns/span")
	}
	b.ReportMetric(float64(byteCount)/float64(spanCount), "B/span")
}

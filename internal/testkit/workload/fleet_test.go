package workload

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

var testStart = time.Unix(1_800_000_000, 0)

func newTestFleet(tb testing.TB, duration time.Duration, configure func(*Config)) *Fleet {
	tb.Helper()
	config := NewDefaultConfig()
	config.Duration = duration
	if configure != nil {
		configure(&config)
	}
	fleet, err := NewFleet(config, testStart)
	if err != nil {
		tb.Fatal(err)
	}
	return fleet
}

func visitRequests(fleet *Fleet, visit func(request Request, encoded []byte)) {
	block := fleet.NewBlock()
	var buffer []byte
	for blockIndex := range fleet.CountBlocks() {
		block.Plan(blockIndex)
		for _, request := range block.Requests {
			buffer = block.AppendRequest(buffer[:0], request.ID)
			visit(request, buffer)
		}
	}
}

// visitSpans decodes the fleet's traffic with pdata, which shares no code with the generator.
func visitSpans(t *testing.T, fleet *Fleet, visit func(request Request, resource pcommon.Map, span ptrace.Span)) {
	t.Helper()
	visitRequests(fleet, func(request Request, encoded []byte) {
		traces, err := (&ptrace.ProtoUnmarshaler{}).UnmarshalTraces(encoded)
		if err != nil {
			t.Fatalf("request %+v: %v", request.ID, err)
		}
		if actual, expected := traces.SpanCount(), request.SpanCount; actual != expected {
			t.Fatalf("request %+v has %d spans, expected %d", request.ID, actual, expected)
		}
		for _, resourceSpans := range traces.ResourceSpans().All() {
			for _, span := range resourceSpans.ScopeSpans().At(0).Spans().All() {
				visit(request, resourceSpans.Resource().Attributes(), span)
			}
		}
	})
}

func getText(attributes pcommon.Map, key string) string {
	value, _ := attributes.Get(key)
	return value.Str()
}

func checkRatio(t *testing.T, name string, numerator, denominator int, minimum, maximum float64) {
	t.Helper()
	actual := float64(numerator) / float64(denominator)
	t.Logf("%s: %.4g", name, actual)
	if math.IsNaN(actual) || actual < minimum || actual > maximum {
		t.Errorf("%s is %.4g, expected %v to %v", name, actual, minimum, maximum)
	}
}

type traceSummary struct {
	spanCount, rootCount int
	hasError             bool
	hosts                map[int]bool
	firstDue, lastDue    time.Time
}

func summarizeTraces(t *testing.T, fleet *Fleet) map[pcommon.TraceID]*traceSummary {
	t.Helper()
	traces := map[pcommon.TraceID]*traceSummary{}
	visitSpans(t, fleet, func(request Request, _ pcommon.Map, span ptrace.Span) {
		trace := traces[span.TraceID()]
		if trace == nil {
			trace = &traceSummary{hosts: map[int]bool{}, firstDue: request.DueTime}
			traces[span.TraceID()] = trace
		}
		trace.spanCount++
		trace.hosts[request.Host], trace.lastDue = true, request.DueTime
		trace.hasError = trace.hasError || span.Status().Code() == ptrace.StatusCodeError
		trace.rootCount += countIf(span.ParentSpanID().IsEmpty())
	})
	return traces
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func TestHeadlineSpans(t *testing.T) {
	fleet := newTestFleet(t, 10*time.Second, nil)
	spanIDs, firstKeys, serviceSpans := map[pcommon.SpanID]bool{}, map[string]bool{}, map[string]int{}
	visitSpans(t, fleet, func(request Request, resource pcommon.Map, span ptrace.Span) {
		spanIDs[span.SpanID()] = true
		serviceSpans[getText(resource, "service.name")]++
		span.Attributes().Range(func(key string, _ pcommon.Value) bool {
			firstKeys[key] = true
			return false
		})
		if span.Attributes().Len() != 12 || resource.Len() != 15 {
			t.Fatalf("attribute counts are %d and %d, expected 12 and 15", span.Attributes().Len(), resource.Len())
		}
		if end := span.EndTimestamp().AsTime(); end.Before(testStart) || end.After(request.DueTime) || !end.Before(fleet.ComputeEnd()) {
			t.Fatalf("span ends at %v, expected a time from %v to the due time %v", end, testStart, request.DueTime)
		}
		if span.Status().Code() == ptrace.StatusCodeError {
			if actual := len(getText(span.Events().At(0).Attributes(), "exception.stacktrace")); actual != 2048 {
				t.Fatalf("stack trace has %d bytes, expected 2048", actual)
			}
		}
	})
	checkRatio(t, "unique spans per second", len(spanIDs), 10, 10_000, 10_000)
	checkRatio(t, "keys that come first in a span", len(firstKeys), 1, 30, 50)
	checkRatio(t, "share of the largest service", serviceSpans[formatServiceName(0)], len(spanIDs), 0.13, 0.16)
	checkRatio(t, "largest service over the tenth", serviceSpans[formatServiceName(0)], serviceSpans[formatServiceName(9)], 8, 12)
}

func TestHeadlineTraces(t *testing.T) {
	traces := summarizeTraces(t, newTestFleet(t, 30*time.Second, nil))
	var sizes []int
	var spanCount, errorCount, errorSpanCount, multiHostCount, singleRootCount int
	for _, trace := range traces {
		sizes = append(sizes, trace.spanCount)
		spanCount += trace.spanCount
		errorCount += countIf(trace.hasError)
		errorSpanCount += countIf(trace.hasError) * trace.spanCount
		multiHostCount += countIf(len(trace.hosts) > 1)
		singleRootCount += countIf(trace.rootCount == 1)
	}
	slices.Sort(sizes)
	checkRatio(t, "median trace size", sizes[len(sizes)/2], 1, 8, 8)
	checkRatio(t, "mean trace size", spanCount, len(traces), 23, 27)
	checkRatio(t, "largest trace size", sizes[len(sizes)-1], 1, 1000, 10_000)
	checkRatio(t, "share of error traces", errorCount, len(traces), 0.09, 0.11)
	checkRatio(t, "share of spans in error traces", errorSpanCount, spanCount, 0.19, 0.26)
	checkRatio(t, "share of traces across hosts", multiHostCount, len(traces), 0.6, 1)
	checkRatio(t, "share of traces with one root", singleRootCount, len(traces), 1, 1)
}

func TestHeadlineRequests(t *testing.T) {
	var requestCount, spanCount, byteCount, compressedByteCount, grpcCount, gzipCount int
	hosts := map[int]bool{}
	var traffic []byte
	visitRequests(newTestFleet(t, 5*time.Second, nil), func(request Request, encoded []byte) {
		requestCount++
		hosts[request.Host] = true
		spanCount += request.SpanCount
		byteCount += len(encoded)
		compressedByteCount += len(s2.Encode(nil, encoded))
		grpcCount += countIf(request.GRPC)
		gzipCount += countIf(request.Gzip)
		traffic = append(traffic, encoded...)
	})
	var groupByteCount int
	for group := range slices.Chunk(traffic, 512<<10) {
		groupByteCount += len(s2.Encode(nil, group))
	}
	checkRatio(t, "spans per request", spanCount, requestCount, 50, 50)
	checkRatio(t, "spans per host and second", spanCount, 5*len(hosts), 50, 50)
	checkRatio(t, "request bytes per span", byteCount, spanCount, 550, 600)
	checkRatio(t, "s2 bytes per span, by request", compressedByteCount, spanCount, 90, 150)
	checkRatio(t, "s2 bytes per span, by 512 KiB", groupByteCount, spanCount, 90, 110)
	checkRatio(t, "share of gRPC requests", grpcCount, requestCount, 0.65, 0.68)
	checkRatio(t, "share of gzip requests", gzipCount, requestCount, 0.28, 0.32)
}

func TestSizeVariants(t *testing.T) {
	for name, testCase := range map[string]struct {
		configure          func(*Config)
		minBytes, maxBytes float64
	}{
		"1100 B spans":        {func(config *Config) { config.SpanBytes, config.SpanAttributes = 1100, 24 }, 1100, 1160},
		"64 KiB stack traces": {func(config *Config) { config.StackTraceBytes = 64 << 10 }, 800, 1400},
		"batches of 1":        {func(config *Config) { config.BatchSpans = 1 }, 1000, 1400},
		"batches of 250":      {func(config *Config) { config.BatchSpans = 250 }, 550, 590},
		"batches of 8192":     {func(config *Config) { config.BatchSpans, config.DuplicateShare = 8192, 1 }, 550, 590},
		"one span per second": {func(config *Config) { config.Rate, config.Services, config.ErrorTraceShare = 1, 1, 0 }, 550, 590},
	} {
		t.Run(name, func(t *testing.T) {
			fleet := newTestFleet(t, time.Second, testCase.configure)
			var requestCount, uniqueSpanCount, spanCount, byteCount int
			visitSpans(t, fleet, func(request Request, _ pcommon.Map, _ ptrace.Span) {
				spanCount++
				uniqueSpanCount += countIf(!request.IsDuplicate)
			})
			visitRequests(fleet, func(request Request, encoded []byte) {
				requestCount += countIf(!request.IsDuplicate)
				byteCount += len(encoded)
			})
			expected := float64(fleet.Config().BatchSpans)
			checkRatio(t, "spans per request", uniqueSpanCount, requestCount, expected, expected)
			checkRatio(t, "request bytes per span", byteCount, spanCount, testCase.minBytes, testCase.maxBytes)
		})
	}
}

func TestUniqueTextNeverRepeats(t *testing.T) {
	const expectedBytes = 12_000
	fleet := newTestFleet(t, time.Second, func(config *Config) { config.Rate, config.UniqueTextBytes = 500, expectedBytes })
	texts, spanCount := map[string]bool{}, 0
	visitSpans(t, fleet, func(_ Request, _ pcommon.Map, span ptrace.Span) {
		text := getText(span.Attributes(), "gen_ai.prompt")
		if texts[text] || len(text) != expectedBytes {
			t.Fatalf("text %d has %d bytes and is_repeated=%t, expected %d new bytes", spanCount, len(text), texts[text], expectedBytes)
		}
		texts[text] = true
		spanCount++
	})
	checkRatio(t, "spans per second", spanCount, 1, 500, 500)
}

func TestLargeTrace(t *testing.T) {
	var matchCount int
	for _, trace := range summarizeTraces(t, newTestFleet(t, 4*time.Second, func(config *Config) { config.LargeTraceSpans = 12_345 })) {
		matchCount += countIf(trace.spanCount == 12_345 && trace.hasError && trace.rootCount == 1)
	}
	checkRatio(t, "error traces of 12,345 spans", matchCount, 1, 1, 1)
}

func TestQueueHops(t *testing.T) {
	const delay = 4 * time.Second
	var earlyCount, continuedCount int
	for _, trace := range summarizeTraces(t, newTestFleet(t, 2*delay, func(config *Config) { config.QueueHopShare, config.QueueHopDelay = 0.2, delay })) {
		earlyCount += countIf(trace.firstDue.Before(testStart.Add(delay + time.Second)))
		continuedCount += countIf(trace.lastDue.Sub(trace.firstDue) > delay-time.Second)
	}
	checkRatio(t, "share of traces continued", continuedCount, earlyCount, 0.17, 0.23)
}

func TestTopServiceAndSkewedClocks(t *testing.T) {
	var spanCount, topCount, skewedCount int
	fleet := newTestFleet(t, 2*time.Second, func(config *Config) { config.TopServiceShare, config.SkewedClockShare = 0.5, 0.2 })
	visitSpans(t, fleet, func(request Request, resource pcommon.Map, span ptrace.Span) {
		spanCount++
		topCount += countIf(getText(resource, "service.name") == formatServiceName(0))
		skewedCount += countIf(request.DueTime.Sub(span.EndTimestamp().AsTime()).Abs() > 2*time.Second)
	})
	checkRatio(t, "share of the largest service", topCount, spanCount, 0.47, 0.53)
	checkRatio(t, "share of spans with a wrong clock", skewedCount, spanCount, 0.17, 0.23)
}

func TestDuplicatesRepeatOriginalSpans(t *testing.T) {
	originals := map[pcommon.SpanID]ptrace.Span{}
	var duplicateCount int
	visitSpans(t, newTestFleet(t, 3*time.Second, func(config *Config) { config.DuplicateShare = 0.05 }), func(request Request, _ pcommon.Map, actual ptrace.Span) {
		if !request.IsDuplicate {
			originals[actual.SpanID()] = actual
			return
		}
		duplicateCount++
		expected, found := originals[actual.SpanID()]
		if !found || actual.EndTimestamp() != expected.EndTimestamp() || !actual.Attributes().Equal(expected.Attributes()) {
			t.Fatalf("duplicate span %v has no equal original", actual.SpanID())
		}
	})
	checkRatio(t, "share of spans sent twice", duplicateCount, len(originals), 0.04, 0.06)
}

func TestRequestDependsOnlyOnConfigStartAndID(t *testing.T) {
	id := RequestID{BlockIndex: 2, RequestIndex: 17}
	var expected []byte
	visitRequests(newTestFleet(t, 3*time.Second, nil), func(request Request, encoded []byte) {
		if request.ID == id {
			expected = bytes.Clone(encoded)
		}
	})
	isRegenerated := func(fleet *Fleet) bool {
		block := fleet.NewBlock()
		block.Plan(id.BlockIndex)
		return bytes.Equal(block.AppendRequest(nil, id), expected)
	}
	fleet := newTestFleet(t, 3*time.Second, nil)
	if !isRegenerated(fleet) {
		t.Error("the same seed and start time gave different bytes")
	}
	if isRegenerated(fleet.StartAt(testStart.Add(time.Second))) || isRegenerated(newTestFleet(t, 3*time.Second, func(config *Config) { config.Seed++ })) {
		t.Error("another seed or start time gave the same bytes")
	}
}

func TestNewFleetNamesInvalidFlags(t *testing.T) {
	config := NewDefaultConfig()
	config.Rate, config.GzipShare = 0, math.NaN()
	_, err := NewFleet(config, testStart)
	for _, expected := range []string{"--rate is 0", "--gzip-share is NaN"} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func BenchmarkGenerate(b *testing.B) {
	fleet := newTestFleet(b, 10*time.Second, nil)
	var spanCount int
	b.ReportAllocs()
	for b.Loop() {
		visitRequests(fleet, func(request Request, _ []byte) { spanCount += request.SpanCount })
	}
	b.ReportMetric(float64(b.Elapsed())/float64(spanCount), "ns/span")
}

package faults

import (
	"strings"
)

const (
	partialSuffix         = ":partial"
	missingCollectorsName = "spanfold_missing_collectors"
	settleDelaySeconds    = 10
	// maxIntervalSeconds is the longest interval of the workload's rules.
	maxIntervalSeconds = 2 * windowSeconds
)

// countSettledSpans returns, by window end, the number of spans that a settled result must include.
func countSettledSpans(acknowledgments map[spanKey]acknowledgment) map[int64]float64 {
	counts := map[int64]float64{}
	for _, span := range acknowledgments {
		if end := (span.endUnixSeconds/windowSeconds + 1) * windowSeconds; span.repliedUnixNanos < (end+settleDelaySeconds)*1e9 {
			counts[end]++
		}
	}
	return counts
}

// sumSpanCounts returns the sum of the series of spanCountName, by window end.
func sumSpanCounts(samples map[sampleKey]sample) map[int64]float64 {
	counts := map[int64]float64{}
	for key, count := range samples {
		if strings.HasPrefix(key.series, spanCountName+"{") {
			counts[key.unixSeconds] += count.value.number
		}
	}
	return counts
}

// checkPartialSamples checks the series of --remote-write-partial. Only a span that was acknowledged
// after its window had settled, or is in doubt, can make a sample differ from the sealed one.
func (expected *expectedSamples) checkPartialSamples(found *findings, samples []sample, acknowledgments map[spanKey]acknowledgment) {
	settledCounts, sealedCounts := countSettledSpans(acknowledgments), sumSpanCounts(expected.spanCounts)
	for _, actual := range samples {
		if actual.series == missingCollectorsName+partialSuffix && actual.value.number > 0 {
			delete(settledCounts, actual.unixSeconds) // The window says that it may lack any span.
		}
	}
	isFinal := func(key sampleKey) bool {
		for end := key.unixSeconds; end > key.unixSeconds-2*maxIntervalSeconds; end -= windowSeconds { // A stale marker depends on two intervals.
			if settledCounts[end] != sealedCounts[end] {
				return false
			}
		}
		return true
	}
	first, latest := map[sampleKey]sample{}, map[sampleKey]sampleValue{}
	for _, actual := range samples {
		name, labels, isPartial := strings.Cut(actual.series, partialSuffix)
		if !isPartial || name == missingCollectorsName || isSentSeparately(name) {
			continue
		}
		key := sampleKey{name + labels, actual.unixSeconds}
		sealed, isExpected := expected.written[key]
		found.expectTrue("remote_write_partial", isExpected && (actual.value.isStale || !sealed.value.isStale), "received %+v, expected only groups of the sealed window", actual)
		if name == spanCountName || name == traceCountName || strings.HasSuffix(name, ":bucket") {
			found.expectTrue("remote_write_partial", actual.value.number <= sealed.value.number, "received %+v, expected at most %+v", actual, sealed.value)
		}
		found.expectTrue("remote_write_partial", name != spanCountName || actual.value.number >= latest[key].number, "received %+v, expected at least the earlier value %+v", actual, latest[key])
		if isFinal(key) {
			found.expectTrue("remote_write_settled", actual.value.isEqual(sealed.value), "received %+v, expected the sealed value %+v because no span was late", actual, sealed.value)
		}
		if _, isRepeated := first[key]; !isRepeated {
			first[key] = actual
		}
		latest[key] = actual.value
	}
	for key := range expected.written {
		if _, isReceived := first[key]; isFinal(key) && !isSentSeparately(key.series) {
			found.expectTrue("remote_write_settled", isReceived, "%+v has no partial sample", key)
		}
	}
	firstCounts := sumSpanCounts(first)
	for end, count := range settledCounts {
		found.expectTrue("remote_write_settled", firstCounts[end] >= count, "the partial samples at %d count %v spans, expected at least %v", end, firstCounts[end], count)
	}
}

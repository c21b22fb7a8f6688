package benchmark

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// maxSummaryPathCount limits each list of paths in the summary.
const maxSummaryPathCount = 6

func getCPUMicroseconds(sample *Sample) int64 { return sample.sumUsage().CPUTime.Microseconds() }
func getWrittenBytes(sample *Sample) int64    { return sample.sumUsage().WrittenBytes }
func getPeerBytes(sample *Sample) int64       { return sample.Network.PeerBytes }

// computeCostPerSpan returns the growth of a counter from the first span to the last seal, per span.
func (report *Report) computeCostPerSpan(getCounter func(*Sample) int64) float64 {
	return float64(getCounter(&report.AtSeal)-getCounter(&report.AtStart)) / float64(report.AtSeal.SpanCount)
}

// formatBytesByPath lists the bytes per span of the maxCount largest paths.
func (report *Report) formatBytesByPath(getCounters func(*Sample) map[string]int64, maxCount int) string {
	computeCost := func(path string) float64 {
		return report.computeCostPerSpan(func(sample *Sample) int64 { return getCounters(sample)[path] })
	}
	paths := slices.SortedFunc(maps.Keys(getCounters(&report.AtSeal)), func(left, right string) int {
		return cmp.Compare(computeCost(right), computeCost(left))
	})
	var parts []string
	for _, path := range paths[:min(len(paths), maxCount)] {
		parts = append(parts, fmt.Sprintf("%s %.1f", path, computeCost(path)))
	}
	return cmp.Or(strings.Join(parts, ", "), "not reported")
}

func (report *Report) formatPaths(maxCount int) string {
	return fmt.Sprintf("B/span by link: %s\nB/span by method: %s\nB/span across zones by method: %s\n",
		report.formatBytesByPath(func(sample *Sample) map[string]int64 { return sample.Network.BytesByLink }, maxCount),
		report.formatBytesByPath(func(sample *Sample) map[string]int64 { return sample.PeerBytesByMethod }, maxCount),
		report.formatBytesByPath(func(sample *Sample) map[string]int64 { return sample.CrossZoneBytesByMethod }, maxCount))
}

// formatSummary returns the main figures in under 1,400 characters. Its last line is the headline number.
func (report *Report) formatSummary() string {
	var text strings.Builder
	cpuMicroseconds, spanCount := report.computeCostPerSpan(getCPUMicroseconds), float64(report.AtSeal.SpanCount)
	fmt.Fprintf(&text, "Summary: %s\nCPU µs/span: %.2f (collectors %.2f)", report.Title, cpuMicroseconds,
		report.computeCostPerSpan(func(sample *Sample) int64 {
			return sample.UsageByRole["collector"].CPUTime.Microseconds()
		}))
	if first, last := report.AtSteadyStateStart, report.AtSteadyStateEnd; last.Offset > first.Offset {
		fmt.Fprintf(&text, "; steady state %s", formatRates(first, last))
	}
	fmt.Fprintf(&text,
		"\nB/span: clients %.1f; between nodes %.1f (across zones %.1f, caller unknown %.1f); disk %.1f\n",
		report.computeCostPerSpan(func(sample *Sample) int64 { return sample.Network.ClientBytes }),
		report.computeCostPerSpan(getPeerBytes),
		report.computeCostPerSpan(func(sample *Sample) int64 { return sample.Network.CrossZoneBytes }),
		report.computeCostPerSpan(func(sample *Sample) int64 { return sample.Network.UnknownCallerBytes }),
		report.computeCostPerSpan(getWrittenBytes))
	if gapCount := report.AtSeal.Network.EventGapCount; gapCount > 0 {
		fmt.Fprintf(&text, "The network bytes are lower bounds: socket events were lost %d times\n", gapCount)
	}
	text.WriteString(report.formatPaths(maxSummaryPathCount))
	if report.AfterIdlePeriod.Offset > 0 {
		extraMicroseconds := report.computeCompactionCost(getCPUMicroseconds) / spanCount
		fmt.Fprintf(&text,
			"Compaction after the last seal adds: %.2f µs (in the headline); between nodes %.1f; disk %.1f\n",
			extraMicroseconds, report.computeCompactionCost(getPeerBytes)/spanCount,
			report.computeCompactionCost(getWrittenBytes)/spanCount)
		cpuMicroseconds += max(0, extraMicroseconds)
	}
	disk, rawSpanCount := report.Disk, float64(report.Check.RawSpanCount)
	fmt.Fprintf(&text, "B/stored span: %.1f (%.0f%% of block bytes compacted); %.1f%% of spans stored\n",
		float64(disk.BlockBytes)/rawSpanCount, 100*float64(disk.CompactedBlockBytes)/float64(disk.BlockBytes),
		100*rawSpanCount/(rawSpanCount+float64(report.Check.FoldedSpanCount)))
	fmt.Fprintf(&text, "Ack: %v; %d failed attempts\n",
		report.Traffic[0].Summary.Latency, report.Traffic[0].Summary.FailedAttemptCount)
	fmt.Fprintf(&text, "Delay, median/max s: trace %s; settled %s; sealed %s\n",
		formatMedianAndMax(report.TraceDelays), formatMedianAndMax(report.SettleDelays),
		formatMedianAndMax(report.SealDelays))
	usage := report.AtSeal.sumUsage()
	fmt.Fprintf(&text, "Peak MiB: RSS %d; private %d\n%.0f spans per CPU-second",
		usage.PeakRSSBytes>>20, usage.PeakPrivateBytes>>20, 1e6/cpuMicroseconds)
	return text.String()
}

func formatMedianAndMax(delays []time.Duration) string {
	if len(delays) == 0 {
		return "none"
	}
	sorted := slices.Sorted(slices.Values(delays))
	return fmt.Sprintf("%.1f/%.1f", sorted[len(sorted)/2].Seconds(), slices.Max(sorted).Seconds())
}

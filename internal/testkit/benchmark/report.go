package benchmark

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/verify"
	"github.com/spanfold/spanfold/internal/testkit/workload/harness"
)

// Report is the outcome of a run.
type Report struct {
	Title   string
	Traffic []*harness.Traffic
	Check   *verify.Report

	AtStart, AtSteadyStateStart, AtSteadyStateEnd, AfterTraffic, AtSeal Sample

	AfterCompaction, AfterIdlePeriod Sample // Zero without --compaction-period.

	Disk       DiskUsage                           // At the last of those samples.
	StepTimes  map[string]map[string]time.Duration // CPU time by roles and step; nil without --profile.
	Healthy    AttemptStatistics
	Faults     []*FaultReport
	RuleChange string
	Queries    []QueryReport

	TraceProbeCount                       int
	TraceDelays, SettleDelays, SealDelays []time.Duration
}

// String returns several lines, the last of which is the headline number.
func (report *Report) String() string {
	return fmt.Sprintf("%sCheck: %v\n\n%s", report.formatMeasurements(), report.Check, report.formatSummary())
}

// formatMeasurements returns the lines that do not depend on the check.
func (report *Report) formatMeasurements() string {
	var text strings.Builder
	report.writeAttempts(&text)
	report.writeUsageTable(&text)
	if report.StepTimes != nil {
		report.writeStepTable(&text)
	}
	fmt.Fprintf(&text, "\nDuring the traffic: %s\n", formatRates(report.AtStart, report.AfterTraffic))
	if first, last := report.AtSteadyStateStart, report.AtSteadyStateEnd; last.Offset > first.Offset {
		fmt.Fprintf(&text, "Steady state, from %v to %v: %s\n", first.Offset.Round(time.Second), last.Offset.Round(time.Second), formatRates(first, last))
	}
	fmt.Fprintf(&text, "First span to last seal: %v\n", report.AtSeal.Offset.Round(time.Second))
	fmt.Fprintf(&text, "Error trace readable after its ack: %s; %d probes timed out\n", formatDelays(report.TraceDelays), report.TraceProbeCount-len(report.TraceDelays))
	fmt.Fprintf(&text, "Window settled after its end: %s\n", formatDelays(report.SettleDelays))
	fmt.Fprintf(&text, "Window sealed after it closes: %s\n", formatDelays(report.SealDelays))
	for _, query := range report.Queries {
		fmt.Fprintf(&text, "Query latency, %s: %v (%d queries)\n", query.Name, query.Latency, query.QueryCount)
	}
	text.WriteString(report.formatPaths(math.MaxInt))
	var receivedByteCount int64
	for _, traffic := range report.Traffic {
		receivedByteCount += traffic.Summary.AcknowledgedByteCount
	}
	fmt.Fprintf(&text, "Bytes stored per byte received: %.4f (%d on disk, all copies; %d of uncompressed protobuf)\n",
		float64(report.Disk.StoredBytes)/float64(receivedByteCount), report.Disk.StoredBytes, receivedByteCount)
	return text.String()
}

func formatDelays(delays []time.Duration) string {
	if len(delays) == 0 {
		return "no samples"
	}
	sorted := slices.Sorted(slices.Values(delays))
	return fmt.Sprintf("median %.1f s, max %.1f s (%d samples)", sorted[len(sorted)/2].Seconds(), slices.Max(sorted).Seconds(), len(sorted))
}

func (report *Report) writeAttempts(output io.Writer) {
	for _, traffic := range report.Traffic {
		if len(report.Traffic) > 1 {
			fmt.Fprintf(output, "[%s traffic]\n", traffic.Name)
		}
		fmt.Fprintln(output, traffic.Summary)
	}
	fmt.Fprintf(output, "Attempts at healthy collectors: %d refused, %d in doubt\n", report.Healthy.RefusedCount, report.Healthy.InDoubtCount)
	for _, fault := range report.Faults {
		fmt.Fprintf(output, "Healthy collectors in the %v after %s: %v over %d first attempts; %d refused, %d in doubt\n",
			faultObservationPeriod, fault.text, fault.Latencies.SummarizeLatency(), fault.FirstAttemptCount, fault.RefusedCount, fault.InDoubtCount)
	}
	if report.RuleChange != "" {
		fmt.Fprintf(output, "Rule change: %s\n", report.RuleChange)
	}
}

func (report *Report) computeMicrosecondsPerSpan(cpuTime time.Duration) float64 {
	return float64(cpuTime.Microseconds()) / float64(report.AtSeal.SpanCount)
}

func (report *Report) writeUsageTable(output io.Writer) {
	fmt.Fprintf(output, "\n%-20s %6s %8s %16s %12s %13s %9s %17s %9s\n",
		"roles", "nodes", "CPU s", "after traffic, s", "CPU µs/span", "peak RSS MiB", "max/node", "peak private MiB", "max/node")
	writeRow := func(roles string, getUsage func(*Sample) Usage) {
		usage := getUsage(&report.AtSeal)
		cpuTime := usage.CPUTime - getUsage(&report.AtStart).CPUTime
		fmt.Fprintf(output, "%-20s %6d %8.2f %16.2f %12.2f %13d %9d %17d %9d\n", roles, usage.NodeCount, cpuTime.Seconds(),
			(usage.CPUTime - getUsage(&report.AfterTraffic).CPUTime).Seconds(), report.computeMicrosecondsPerSpan(cpuTime),
			usage.PeakRSSBytes>>20, usage.MaxPeakRSSBytes>>20, usage.PeakPrivateBytes>>20, usage.MaxPeakPrivateBytes>>20)
	}
	for _, roles := range slices.Sorted(maps.Keys(report.AtSeal.UsageByRole)) {
		writeRow(roles, func(sample *Sample) Usage { return sample.UsageByRole[roles] })
	}
	writeRow("all", (*Sample).sumUsage)
}

package peer

import (
	"fmt"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

const maxPrintedDifferences = 10

// Report is the outcome of one run.
type Report struct {
	Options          *Options
	Traffic          load.Summary
	Actual, Expected Counts
	PipelineCount    int
	IsAborted        bool // A reply exceeded Options.AbortLatency. There are no counts and no usage.
	// CPUTime is user plus system time from the first span until the output is complete. It excludes startup.
	CPUTime      time.Duration
	PeakRSSBytes int64
	// OutputDelay is the time from the last acknowledgment until the output is complete, minus the configured waits.
	OutputDelay time.Duration
}

// CheckSustained returns an error unless the Collector kept up with the rate and all its counts are right.
func (report *Report) CheckSustained() error {
	traffic, differences := &report.Traffic, listDifferences(report.Actual, report.Expected)
	switch {
	case report.IsAborted:
		return fmt.Errorf("a reply exceeded --abort-latency %v", report.Options.AbortLatency)
	case traffic.FailedAttemptCount > 0:
		return fmt.Errorf("%d attempts failed: %s", traffic.FailedAttemptCount, traffic.LastError)
	case traffic.Latency.P99 > report.Options.MaxAckLatency:
		return fmt.Errorf("ack p99 is %v, above --max-ack-latency %v", traffic.Latency.P99, report.Options.MaxAckLatency)
	case differences != nil:
		return fmt.Errorf("%d counts differ after --max-output-delay %v", len(differences), report.Options.MaxOutputDelay)
	}
	return nil
}

// String returns several lines. If the counts are right, the last is the headline number.
func (report *Report) String() string {
	var text strings.Builder
	options, actual := report.Options, report.Actual
	fmt.Fprintf(&text, "Configuration %s at %d spans/s, %d pipelines\n%v\n", options.Configuration, options.Workload.Rate, report.PipelineCount, report.Traffic)
	if err := report.CheckSustained(); err != nil {
		fmt.Fprintf(&text, "Sustained: no (%v)\n", err)
	} else {
		fmt.Fprintf(&text, "Sustained: yes (output delay %v)\n", report.OutputDelay.Round(pollInterval))
	}
	if report.IsAborted {
		return strings.TrimSpace(text.String())
	}
	fmt.Fprintf(&text, "Peak RSS: %d MiB\n", report.PeakRSSBytes>>20)
	if differences := listDifferences(actual, report.Expected); differences != nil {
		fmt.Fprintf(&text, "Check: %d counts differ\n  %s", len(differences), strings.Join(differences[:min(len(differences), maxPrintedDifferences)], "\n  "))
		return text.String()
	}
	var matchCount int64
	for _, count := range report.Expected.MatchCounts {
		matchCount += count
	}
	fmt.Fprintf(&text, "Check: as expected: %d spans received, %d error traces with %d spans kept, %d matches of %d rules\n",
		actual.SpanCount, actual.ErrorTraceCount, actual.ErrorTraceSpanCount, matchCount, len(report.Expected.MatchCounts))
	fmt.Fprintf(&text, "Output, discarded: %.1f%% of spans, %d data points\n", 100*float64(actual.KeptSpanCount)/float64(actual.SpanCount), actual.DataPointCount)
	spanCount := float64(report.Traffic.AcknowledgedSpanCount)
	fmt.Fprintf(&text, "CPU: %.2f s, %.2f µs per span\n", report.CPUTime.Seconds(), float64(report.CPUTime.Microseconds())/spanCount)
	fmt.Fprintf(&text, "%.0f spans per CPU-second", spanCount/report.CPUTime.Seconds())
	return text.String()
}

package load

import (
	"cmp"
	"fmt"
	"io"
	"time"
)

// SeriesInterval is the time between two rows of a series in a CSV file. The rows' times are multiples of it.
const SeriesInterval = 10 * time.Second

// The metrics of a LatencyLog.
const (
	MetricSpanRate    = "spans_per_second"
	MetricAttemptRate = "attempts_per_second"
	MetricAckSeconds  = "ack_seconds"
)

// WriteSeriesRow writes one row of a CSV file for "spanfold-bench chart" and "report".
func WriteSeriesRow(output io.Writer, end time.Time, metric, series string, value float64) error {
	_, err := fmt.Fprintf(output, "%d,%s,%s,%.6g\n", end.Unix(), metric, series, value)
	return err
}

// LatencyLog writes the rate and the latency of the acknowledgments in each SeriesInterval.
type LatencyLog struct {
	Output io.Writer

	end       time.Time // Of the current interval.
	latencies LatencyHistogram
	// firstLatencies omits the retries, and so the time that a failed collector has cost.
	firstLatencies LatencyHistogram
	spanCount      int64
	failedCount    int64
	err            error // The first write error.
}

// AddAttempt must be called in about the order of the replies.
func (log *LatencyLog) AddAttempt(attempt Attempt) {
	if replied := time.Unix(0, attempt.RepliedUnixNanos); replied.After(log.end) {
		log.err, log.end = log.Flush(), replied.Truncate(SeriesInterval).Add(SeriesInterval)
	}
	if attempt.Outcome != OutcomeAcknowledged {
		log.failedCount++
		return
	}
	log.latencies.AddLatency(attempt.ComputeLatency())
	log.spanCount += attempt.SpanCount
	if attempt.RetryCount == 0 {
		log.firstLatencies.AddLatency(attempt.ComputeLatency())
	}
}

// Flush writes the current interval, and returns the first error of any write.
func (log *LatencyLog) Flush() error {
	if log.end.IsZero() {
		return log.err
	}
	latency, seconds := log.latencies.SummarizeLatency(), SeriesInterval.Seconds()
	err := cmp.Or(log.err,
		WriteSeriesRow(log.Output, log.end, MetricSpanRate, "acknowledged", float64(log.spanCount)/seconds),
		WriteSeriesRow(log.Output, log.end, MetricAttemptRate, "failed", float64(log.failedCount)/seconds),
		WriteSeriesRow(log.Output, log.end, MetricAckSeconds, "p50", latency.P50.Seconds()),
		WriteSeriesRow(log.Output, log.end, MetricAckSeconds, "p99", latency.P99.Seconds()),
		WriteSeriesRow(log.Output, log.end, MetricAckSeconds, "first p99", log.firstLatencies.SummarizeLatency().P99.Seconds()))
	*log = LatencyLog{Output: log.Output, end: log.end, err: err}
	return err
}

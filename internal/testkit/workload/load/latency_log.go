package load

import (
	"cmp"
	"fmt"
	"io"
	"time"
)

// SeriesInterval is the time between two rows of a series in a CSV file. The rows' times are multiples of it.
const SeriesInterval = 10 * time.Second

// WriteSeriesRow writes one row of a CSV file for "spanfold-bench chart".
func WriteSeriesRow(output io.Writer, end time.Time, metric, series string, value float64) error {
	_, err := fmt.Fprintf(output, "%d,%s,%s,%.6g\n", end.Unix(), metric, series, value)
	return err
}

// LatencyLog writes the rate and the latency of the acknowledgments in each SeriesInterval.
type LatencyLog struct {
	Output io.Writer

	end       time.Time // Of the current interval.
	latencies LatencyHistogram
	spanCount int64
	err       error // The first write error.
}

// AddAttempt must be called in about the order of the replies.
func (log *LatencyLog) AddAttempt(attempt Attempt) {
	if replied := time.Unix(0, attempt.RepliedUnixNanos); replied.After(log.end) {
		log.err, log.end = log.Flush(), replied.Truncate(SeriesInterval).Add(SeriesInterval)
	}
	if attempt.Outcome == OutcomeAcknowledged {
		log.latencies.AddLatency(attempt.ComputeLatency())
		log.spanCount += attempt.SpanCount
	}
}

// Flush writes the current interval, and returns the first error of any write.
func (log *LatencyLog) Flush() error {
	if log.end.IsZero() {
		return log.err
	}
	latency, rate := log.latencies.SummarizeLatency(), float64(log.spanCount)/SeriesInterval.Seconds()
	log.latencies, log.spanCount = LatencyHistogram{}, 0
	return cmp.Or(log.err,
		WriteSeriesRow(log.Output, log.end, "spans_per_second", "acknowledged", rate),
		WriteSeriesRow(log.Output, log.end, "ack_seconds", "p50", latency.P50.Seconds()),
		WriteSeriesRow(log.Output, log.end, "ack_seconds", "p99", latency.P99.Seconds()))
}

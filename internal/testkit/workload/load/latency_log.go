package load

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"
)

// SeriesInterval is the time between two rows of a series in a CSV file. The rows' times are multiples of it.
const SeriesInterval = 10 * time.Second

// The metrics of a LatencyLog.
const (
	MetricSpanRate    = "spans_per_second"
	MetricAttemptRate = "attempts_per_second"
	MetricAckSeconds  = "ack_seconds"
	// MetricHostAckSeconds is the first attempts' p99 that 90% of the collectors' hosts do not exceed.
	// One slow host sets the p99 of all requests, unless there are over 100.
	MetricHostAckSeconds = "host_ack_seconds"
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
	hostLatencies  map[string]*LatencyHistogram // firstLatencies by the endpoint's host.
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
		log.findHostLatencies(attempt.Endpoint).AddLatency(attempt.ComputeLatency())
	}
}

func (log *LatencyLog) findHostLatencies(endpoint string) *LatencyHistogram {
	_, address, _ := strings.Cut(endpoint, "://")
	host, _, _ := net.SplitHostPort(address) // Endpoints without a port count as one host.
	if log.hostLatencies == nil {
		log.hostLatencies = map[string]*LatencyHistogram{}
	}
	if log.hostLatencies[host] == nil {
		log.hostLatencies[host] = new(LatencyHistogram)
	}
	return log.hostLatencies[host]
}

func (log *LatencyLog) computeHostLatency() time.Duration {
	var latencies []time.Duration
	for _, histogram := range log.hostLatencies {
		latencies = append(latencies, histogram.SummarizeLatency().P99)
	}
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[(9*len(latencies)+9)/10-1]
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
		WriteSeriesRow(log.Output, log.end, MetricAckSeconds, "first p99", log.firstLatencies.SummarizeLatency().P99.Seconds()),
		WriteSeriesRow(log.Output, log.end, MetricHostAckSeconds, "", log.computeHostLatency().Seconds()))
	*log = LatencyLog{Output: log.Output, end: log.end, err: err}
	return err
}

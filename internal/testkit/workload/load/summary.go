package load

import (
	"fmt"
	"math"
	"time"
)

// Summary is the outcome of Send. Each unique span is counted by the outcome of its first copy, after
// retries: SpanCount = AcknowledgedSpanCount + RejectedSpanCount + RefusedSpanCount + InDoubtSpanCount.
type Summary struct {
	SpanCount             int64 `json:"span_count"`
	AcknowledgedSpanCount int64 `json:"acknowledged_span_count"`
	RejectedSpanCount     int64 `json:"rejected_span_count"`
	RefusedSpanCount      int64 `json:"refused_span_count"`  // Every attempt was refused.
	InDoubtSpanCount      int64 `json:"in_doubt_span_count"` // No attempt succeeded, and one is in doubt.
	// AcknowledgedByteCount is the uncompressed protobuf size of all acknowledged requests.
	AcknowledgedByteCount int64 `json:"acknowledged_byte_count"`
	// DuplicateSpanCount is the number of planned second copies that were acknowledged.
	DuplicateSpanCount int64   `json:"duplicate_span_count"`
	AttemptCount       int64   `json:"attempt_count"`
	FailedAttemptCount int64   `json:"failed_attempt_count"`
	ElapsedSeconds     float64 `json:"elapsed_seconds"` // From the first due time to the last reply.
	Latency            Latency `json:"latency"`
	LastError          string  `json:"last_error,omitempty"`
}

// Latency summarizes the times from a request's due time to its acknowledgment, retries included.
// Percentiles are rounded up by at most 1%.
type Latency struct {
	P50  time.Duration `json:"p50_nanos"`
	P99  time.Duration `json:"p99_nanos"`
	P999 time.Duration `json:"p999_nanos"`
	Max  time.Duration `json:"max_nanos"`
}

func (latency Latency) String() string {
	const precision = 10 * time.Microsecond
	return fmt.Sprintf("p50 %v, p99 %v, p99.9 %v, max %v",
		latency.P50.Round(precision), latency.P99.Round(precision), latency.P999.Round(precision), latency.Max.Round(precision))
}

// String returns several lines, without a final newline.
func (summary Summary) String() string {
	text := fmt.Sprintf("Spans: %d in %.1f s; %d acknowledged, %d rejected, %d refused, %d in doubt; %d sent twice\n"+
		"Attempts: %d, of which %d failed\nAck latency from due time: %v",
		summary.SpanCount, summary.ElapsedSeconds, summary.AcknowledgedSpanCount, summary.RejectedSpanCount,
		summary.RefusedSpanCount, summary.InDoubtSpanCount, summary.DuplicateSpanCount,
		summary.AttemptCount, summary.FailedAttemptCount, summary.Latency)
	if summary.LastError != "" {
		text += "\nLast error: " + summary.LastError
	}
	return text
}

// addFinalAttempt counts the spans of an attempt that is not retried.
func (summary *Summary) addFinalAttempt(attempt *Attempt, isDuplicate, isInDoubt bool) {
	isAcknowledged := attempt.Outcome == OutcomeAcknowledged
	if isDuplicate {
		if isAcknowledged {
			summary.DuplicateSpanCount += attempt.SpanCount - attempt.RejectedSpanCount
		}
		return
	}
	summary.SpanCount += attempt.SpanCount
	switch {
	case isAcknowledged:
		summary.AcknowledgedSpanCount += attempt.SpanCount - attempt.RejectedSpanCount
		summary.RejectedSpanCount += attempt.RejectedSpanCount
	case isInDoubt:
		summary.InDoubtSpanCount += attempt.SpanCount
	case attempt.Outcome == OutcomeRejected:
		summary.RejectedSpanCount += attempt.SpanCount
	default:
		summary.RefusedSpanCount += attempt.SpanCount
	}
}

const (
	bucketGrowth = 1.01
	bucketCount  = 4390 // bucketGrowth^(bucketCount-1) exceeds the largest time.Duration.
)

// LatencyHistogram counts a latency in bucket i if it is in (bucketGrowth^(i-1), bucketGrowth^i] nanoseconds.
type LatencyHistogram struct {
	buckets [bucketCount]int64
	count   int64
	maximum time.Duration
}

// AddLatency counts one latency.
func (histogram *LatencyHistogram) AddLatency(latency time.Duration) {
	histogram.buckets[int(math.Ceil(math.Log(float64(max(1, latency)))/math.Log(bucketGrowth)))]++
	histogram.count++
	histogram.maximum = max(histogram.maximum, latency)
}

// findQuantile returns the nearest-rank value of the quantile perMille/1000.
func (histogram *LatencyHistogram) findQuantile(perMille int64) time.Duration {
	index := 0
	for rank := (histogram.count*perMille + 999) / 1000; rank > histogram.buckets[index]; index++ {
		rank -= histogram.buckets[index]
	}
	return time.Duration(min(math.Pow(bucketGrowth, float64(index)), float64(histogram.maximum)))
}

// SummarizeLatency returns the percentiles, which are 0 if the histogram is empty.
func (histogram *LatencyHistogram) SummarizeLatency() Latency {
	return Latency{
		P50: histogram.findQuantile(500), P99: histogram.findQuantile(990), P999: histogram.findQuantile(999), Max: histogram.maximum,
	}
}

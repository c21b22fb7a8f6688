package quota

const (
	// MinDelaySeconds is the age from which a span counts as delayed.
	MinDelaySeconds = minBurstSeconds
	// maxCreditSeconds of unused quota remain available to delayed spans. A Collector retries for that long by default.
	maxCreditSeconds = 300
)

// IsDelayed reports whether a request with spanCount spans, of which delayedCount are delayed, may use credit. A gateway
// can merge its whole queue with new spans, whereas few spans of an SDK's batch are delayed.
func IsDelayed(delayedCount, spanCount int64) bool {
	return delayedCount > 0 && 3*delayedCount >= spanCount
}

// leakyBucket holds the admitted spans that a quota has not drained. The zero value is empty, and has all of its credit.
//
// The quota that an empty bucket leaves unused becomes credit, which pays for delayed spans. So a gateway can send its
// queue after an outage, and still no team exceeds its quota in the long run.
type leakyBucket struct{ level, usedCredit float64 }

// advanceLevel adds spans, which include delayedSpans, and drains limit spans for each of seconds.
func (bucket *leakyBucket) advanceLevel(limit, seconds, spans, delayedSpans float64) {
	paidSpans := min(delayedSpans, max(maxCreditSeconds*limit-bucket.usedCredit, 0))
	level := bucket.level + spans - paidSpans - limit*seconds
	bucket.level, bucket.usedCredit = max(level, 0), max(bucket.usedCredit+paidSpans+min(level, 0), 0)
}

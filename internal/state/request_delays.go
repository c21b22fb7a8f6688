package state

import "time"

const (
	// DelayBucketCount is the number of equal parts into which RequestDelays divides the lateness.
	DelayBucketCount = 16
	// delayDecayTicks is the number of ticks with requests in which a request's weight falls by the factor e.
	delayDecayTicks = 64
)

// RequestDelays is a histogram of how long after the end of their newest span requests arrive.
// The first and the last bucket are unbounded.
type RequestDelays [DelayBucketCount]int64

// FindDelayBucket returns the index in RequestDelays of a delay.
func FindDelayBucket(delaySeconds int64, lateness time.Duration) int {
	return int(min(max(delaySeconds, 0)*DelayBucketCount/max(ToSeconds(lateness), 1), DelayBucketCount-1))
}

// Add adds the weights of other.
func (delays *RequestDelays) Add(other RequestDelays) {
	for index, weight := range other {
		delays[index] += weight
	}
}

// AddTick adds the requests of one tick, and lowers the weight of the earlier ones. An idle tick changes nothing.
func (delays *RequestDelays) AddTick(added RequestDelays) {
	if added == (RequestDelays{}) {
		return
	}
	for index, weight := range delays {
		delays[index] = weight*(delayDecayTicks-1)/delayDecayTicks + added[index]*delayDecayTicks
	}
}

// FindMedianSeconds returns the upper bound of the median's bucket, or 0 for the first bucket.
func (delays *RequestDelays) FindMedianSeconds(lateness time.Duration) int64 {
	var totalWeight, laterWeight int64
	for _, weight := range delays {
		totalWeight += weight
	}
	for index := DelayBucketCount - 1; index > 0; index-- {
		if laterWeight += delays[index]; 2*laterWeight > totalWeight {
			return ToSeconds(lateness * time.Duration(index+1) / DelayBucketCount)
		}
	}
	return 0
}

package hedge

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// A call is late after delayFactor times the median duration of its size class, and at least minDelay.
	delayFactor = 4
	minDelay    = 200 * time.Millisecond
	// overheadBytes is the size whose transfer takes about as long as the fixed part of a call.
	overheadBytes = 64 << 10
	// initialNanosecondsPerByte, 40 MB/s, stands in for the median of a size class without samples.
	initialNanosecondsPerByte = 25
	// Each size class covers a factor of 4, and keeps its latest maxSampleCount samples.
	sizeClassCount = 8
	maxSampleCount = 15
)

// latencyHistory holds the nanoseconds per byte of recent calls, by size class, oldest first.
type latencyHistory [sizeClassCount][]float64

func selectSizeClass(size int64) int {
	return min((bits.Len64(uint64(size/overheadBytes))+1)/2, sizeClassCount-1)
}

func (history *latencyHistory) addSample(size int64, duration time.Duration) {
	samples := &history[selectSizeClass(size)]
	if len(*samples) == maxSampleCount {
		*samples = slices.Delete(*samples, 0, 1)
	}
	*samples = append(*samples, float64(duration)/float64(size+overheadBytes))
}

// computeDelay returns the duration after which a call of size bytes is late.
func (history *latencyHistory) computeDelay(size int64) time.Duration {
	var buffer [maxSampleCount]float64
	median := float64(initialNanosecondsPerByte)
	if samples := append(buffer[:0], history[selectSizeClass(size)]...); len(samples) > 0 {
		slices.Sort(samples)
		median = samples[len(samples)/2]
	}
	return max(time.Duration(delayFactor*median*float64(size+overheadBytes)), minDelay)
}

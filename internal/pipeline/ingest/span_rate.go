package ingest

import (
	"sync"
	"time"
)

const (
	// A stream compresses small records against its history, on one core and within its commit. Above
	// maxHistorySpanRate that would take a tenth of the commits' time, so each group compresses its own record.
	maxHistorySpanRate = 150_000
	spanRatePeriod     = 500 * time.Millisecond
)

// spanRateMeter counts the spans of a collector's records. The zero value is usable.
type spanRateMeter struct {
	mutex                       sync.Mutex
	periodIndex                 int64
	currentCount, previousCount int
}

// addSpans returns the spans per second in the previous period, or in the current one if that already has more.
func (meter *spanRateMeter) addSpans(spanCount int, uptime time.Duration) (spansPerSecond int) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if index := int64(uptime / spanRatePeriod); index > meter.periodIndex {
		if meter.previousCount = 0; index == meter.periodIndex+1 {
			meter.previousCount = meter.currentCount
		}
		meter.periodIndex, meter.currentCount = index, 0
	}
	meter.currentCount += spanCount
	return max(meter.previousCount, meter.currentCount) * int(time.Second/spanRatePeriod)
}

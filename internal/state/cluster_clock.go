package state

import (
	"sync"
	"time"
)

// maxPollGap is the longest time between two polls of a coordinator that is making ticks.
const maxPollGap = 5 * time.Second

// ClusterClock continues the cluster time on a node's monotonic clock. The stored cluster time stops with the
// coordinator, and the node's wall clock may be wrong, so neither alone can tell how old the results are.
// The zero value has observed nothing.
type ClusterClock struct {
	mutex sync.Mutex
	// polledTime is the cluster time of the latest poll, which arrived at the process uptime pollUptime.
	polledTime int64
	pollUptime time.Duration
	// The cluster time was baseTime at baseUptime. That is 0 after the first poll, whose age is unknown.
	baseTime   int64
	baseUptime time.Duration
}

// ObserveTime records the cluster time of a poll that arrived at the given process uptime.
func (clock *ClusterClock) ObserveTime(clusterTime int64, uptime time.Duration) {
	clock.mutex.Lock()
	defer clock.mutex.Unlock()
	// A poll has the time of the previous tick. After a gap, that tick may be as old as the gap is long.
	estimate, isKnown := clock.computeEstimate(uptime)
	mayBeStale := isKnown && uptime-clock.pollUptime > maxPollGap && clusterTime < estimate
	if clock.polledTime == 0 {
		clock.baseTime = clusterTime
	} else if clock.polledTime != clusterTime && !mayBeStale {
		clock.baseTime, clock.baseUptime = clusterTime, uptime
	}
	clock.polledTime, clock.pollUptime = clusterTime, uptime
}

// EstimateTime returns the cluster time at a process uptime. isKnown is false until that time has been seen to change.
func (clock *ClusterClock) EstimateTime(uptime time.Duration) (clusterTime int64, isKnown bool) {
	clock.mutex.Lock()
	defer clock.mutex.Unlock()
	return clock.computeEstimate(uptime)
}

func (clock *ClusterClock) computeEstimate(uptime time.Duration) (clusterTime int64, isKnown bool) {
	return clock.baseTime + ToSeconds(uptime-clock.baseUptime), clock.baseUptime != 0
}

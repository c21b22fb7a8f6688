package state

import (
	"sync"
	"time"
)

// ClusterClock continues the cluster time on a node's monotonic clock. The stored cluster time stops with the
// coordinator, and the node's wall clock may be wrong, so neither alone can tell how old the results are.
// The zero value has observed nothing.
type ClusterClock struct {
	mutex       sync.Mutex
	clusterTime int64
	// changeUptime is the process uptime at which clusterTime replaced another value. It is 0 after the
	// first observation, whose age is unknown.
	changeUptime time.Duration
}

// ObserveTime records the cluster time of a poll that arrived at the given process uptime.
func (clock *ClusterClock) ObserveTime(clusterTime int64, uptime time.Duration) {
	clock.mutex.Lock()
	defer clock.mutex.Unlock()
	if clock.clusterTime != 0 && clock.clusterTime != clusterTime {
		clock.changeUptime = uptime
	}
	clock.clusterTime = clusterTime
}

// EstimateTime returns the cluster time at a process uptime. isKnown is false until that time has been seen to change.
func (clock *ClusterClock) EstimateTime(uptime time.Duration) (clusterTime int64, isKnown bool) {
	clock.mutex.Lock()
	defer clock.mutex.Unlock()
	return clock.clusterTime + ToSeconds(uptime-clock.changeUptime), clock.changeUptime != 0
}

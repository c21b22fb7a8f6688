package ingest

import (
	"fmt"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// maxClockLead is how far the collector's own clock may extend admission beyond the cluster time.
// Decide expires nothing while a window that it has seen is open, so this bounds its memory.
const maxClockLead = 10 * time.Minute

// clusterClock extrapolates the cluster time with the process uptime, so it advances without polls.
type clusterClock struct {
	mutex sync.Mutex
	// startTime is the highest observed cluster time minus uptime, in seconds.
	startTime int64
}

func (clock *clusterClock) observeTime(clusterTime int64, uptime time.Duration) {
	clock.mutex.Lock()
	defer clock.mutex.Unlock()
	clock.startTime = max(clock.startTime, clusterTime-state.ToSeconds(uptime))
}

// checkWindow returns a retryable error if window is more than maxClockSkew plus maxClockLead ahead.
// It is no rejection, because the cluster time is stale in the first polls after downtime.
func (clock *clusterClock) checkWindow(window int64, uptime, maxClockSkew time.Duration) error {
	clock.mutex.Lock()
	defer clock.mutex.Unlock()
	if leadSeconds := window - clock.startTime - state.ToSeconds(uptime); leadSeconds > state.ToSeconds(maxClockSkew+maxClockLead) {
		return fmt.Errorf("a span of window %d is %d s ahead of the cluster time, and only this collector's clock admits it: check that clock", window, leadSeconds)
	}
	return nil
}

// ObserveClusterTime records the cluster time of a poll.
func (ingester *Ingester) ObserveClusterTime(clusterTime int64) {
	ingester.clock.observeTime(clusterTime, ingester.environment.Scheduler.Uptime())
}

package ingest

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// maxClockLead is how far the collector's own clock may extend admission beyond the cluster time.
// Decide holds the identities of a window's spans until it closes, so this bounds its memory.
const maxClockLead = 10 * time.Minute

// clusterClock extrapolates the cluster time with the process uptime, so it advances without polls.
type clusterClock struct {
	// voteSum adds the requests' votes on a clock step since the last poll.
	voteSum atomic.Int64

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

// HandlePoll records the cluster time of a poll, and reports what the requests have shown about the time and the floor.
func (ingester *Ingester) HandlePoll(view *state.View, report *state.Report) {
	uptime := ingester.environment.Scheduler.Uptime()
	ingester.clock.observeTime(view.FindAdmissionTime(), uptime)
	report.ClockVoteSum = ingester.clock.voteSum.Swap(0)
	report.Refusals = ingester.refusals.listRecent(view.Floor, uptime, ingester.environment.Settings.Lateness)
}

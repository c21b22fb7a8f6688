package cut

import (
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// cutAgeTracker measures for how long this worker has run without seeing a new cut. The next coordinator counts that
// time as uptime, so an outage of the metadata store is no downtime while any worker outlasts it.
// See journal/bug-metadata-outage-as-downtime.md.
type cutAgeTracker struct {
	mutex sync.Mutex
	// The worker has seen cut from the process uptime firstSeenAt to lastSeenAt, without a pause.
	cut                     int64
	firstSeenAt, lastSeenAt time.Duration
}

func (tracker *cutAgeTracker) observeCut(cut int64, now time.Duration) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if cut != tracker.cut || now-tracker.lastSeenAt > maxTickGap {
		tracker.cut, tracker.firstSeenAt = cut, now
	}
	tracker.lastSeenAt = now
}

// GetCutAge returns the value of state.Report.CutAge. It is safe for concurrent use.
func (coordinator *Coordinator) GetCutAge() state.CutAge {
	tracker := &coordinator.cutAge
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if age := tracker.lastSeenAt - tracker.firstSeenAt; age >= maxTickGap {
		return state.CutAge{Cut: tracker.cut, Age: age}
	}
	return state.CutAge{}
}

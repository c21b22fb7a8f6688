package state

import (
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
)

const (
	// MinStepSeconds is the smallest jump of the clocks that becomes a ClockStep.
	MinStepSeconds = 60
	// firstTickTimeout is the time after which a process that has just registered assumes that no coordinator runs.
	firstTickTimeout = 3 * Tick
)

// ReadCurrentTime returns the present in Unix seconds, for a commit that compares the revision of coordinator. It
// may fail with meta.ErrConflict, as that commit would.
//
// The stored cluster time stops with the coordinator, and lacks any downtime until most nodes have started. This
// node's wall clock may be wrong, so it decides only what no other source can.
func (environment *Environment) ReadCurrentTime(coordinator *Coordinator) (int64, error) {
	scheduler, now := environment.Scheduler, coordinator.ClusterTime
	if coordinator.Revision < environment.Self.Incarnation { // The record may have any age.
		err := environment.verifyNoTick(coordinator.Revision)
		return max(now, scheduler.Now().Unix()), err
	}
	// The record is younger than this process, which bounds its age until two polls have arrived.
	uptimeSeconds := ToSeconds(scheduler.Uptime())
	ageSeconds := min(max(scheduler.Now().Unix()-now, 0), uptimeSeconds)
	maxAgeSeconds := max(ageSeconds, min(uptimeSeconds, MinStepSeconds))
	if estimate, isKnown := environment.Clock.EstimateTime(scheduler.Uptime()); isKnown {
		ageSeconds = max(estimate-now, 0)
		maxAgeSeconds = ageSeconds
	}
	step := coordinator.ClockStep
	mayLackDowntime := coordinator.HasDisputedDowntime() || coordinator.AwaitsClocks && (step == nil || !step.IsSuspect())
	if !mayLackDowntime {
		return now + ageSeconds, nil
	}
	// Until this node's next poll, both the polled time and ageSeconds can include the downtime.
	polledTime := max(coordinator.FindClockTime(), now+max(coordinator.TimeLagSeconds, coordinator.MedianLagSeconds))
	minTime, maxTime := max(polledTime, now+ageSeconds), polledTime+maxAgeSeconds
	wallTime := scheduler.Now().Unix()
	if wallTime > maxTime+MinStepSeconds { // The polled clocks contradict this node's.
		return minTime, nil
	}
	return min(max(minTime, wallTime), maxTime), nil
}

// verifyNoTick returns meta.ErrConflict if the coordinator's record leaves revision within firstTickTimeout.
func (environment *Environment) verifyNoTick(revision meta.Revision) error {
	scheduler, reader := environment.Scheduler, environment.NewReader()
	for deadline := scheduler.Uptime() + firstTickTimeout; scheduler.Uptime() < deadline; {
		platform.Sleep(scheduler, Tick/10)
		snapshot, err := reader.Read(CoordinatorRecord.Range())
		if err != nil {
			return err
		}
		if snapshot.Coordinator.Revision != revision {
			return meta.ErrConflict
		}
	}
	return nil
}

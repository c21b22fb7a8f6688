package ruleset

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
)

type fixedUptimeScheduler struct {
	platform.Scheduler
	uptime time.Duration
}

func (scheduler fixedUptimeScheduler) Uptime() time.Duration { return scheduler.uptime }

func TestChangeIsNotBackdatedWhileCoordinatorIsStopped(t *testing.T) {
	environment := &state.Environment{Scheduler: fixedUptimeScheduler{uptime: 21 * time.Second}}
	environment.Clock.ObserveTime(764, time.Second)
	environment.Clock.ObserveTime(765, 2*time.Second)
	update := &setUpdate{proposal: &proposal{environment: environment}, baseNumber: 1}
	update.request.ActivateAfterSeconds = new(int64(0))
	snapshot := &state.Snapshot{Settings: state.Settings{Window: 5 * time.Second}}
	snapshot.Coordinator.ClusterTime = 765
	snapshot.Schedule.Activations = []state.Activation{{Number: 1, From: 750}}
	activations, _, err := update.extendSchedule(snapshot)
	if err != nil || activations[1].From != 785 {
		t.Errorf("the activations are %+v with error %v, expected the second from 785", activations, err)
	}
}

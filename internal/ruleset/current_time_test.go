package ruleset

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

type fixedUptimeScheduler struct {
	platform.Scheduler
	uptime time.Duration
}

func (scheduler fixedUptimeScheduler) Uptime() time.Duration { return scheduler.uptime }

func TestChangeIsNotBackdatedWhileCoordinatorIsStopped(t *testing.T) {
	fixture := newScheduleFixture(t)
	environment := fixture.environment
	environment.Scheduler = fixedUptimeScheduler{environment.Scheduler, 21 * time.Second}
	environment.Settings.Window = 5 * time.Second
	fixture.addMinutelyRules("a")
	coordinator := state.Coordinator{ClusterTime: 765}
	fixture.commitWrites(meta.Write{Key: state.CoordinatorRecord.Key(), Value: state.Encode(coordinator)})
	environment.Clock.ObserveTime(764, time.Second)
	environment.Clock.ObserveTime(765, 2*time.Second)
	if actual := fixture.applyEdit(ruleEdit{name: "a"}).ActiveFrom; actual != 785 {
		t.Errorf("the change is active from %d, expected 785", actual)
	}
}

func TestDeletionEndsSuspensionWhileCoordinatorIsStopped(t *testing.T) {
	fixture := newSuspendedFixture(t)
	fixture.applyEdit(ruleEdit{name: "a", delaySeconds: 120})
	environment := fixture.environment
	environment.Scheduler = fixedUptimeScheduler{environment.Scheduler, 10 * time.Minute}
	environment.Clock.ObserveTime(hour-31, time.Second)
	environment.Clock.ObserveTime(hour-30, 2*time.Second)
	fixture.applyEdit(ruleEdit{name: "a", definition: 2, intervalSeconds: 60})
	fixture.expectRules(2*hour, "a2")
}

func TestWrongClockDoesNotDelayChange(t *testing.T) {
	fixture := newScheduleFixture(t)
	fixture.addMinutelyRules("a")
	coordinator := state.Coordinator{ClusterTime: hour, AwaitsClocks: true} // The system clock is decades ahead.
	fixture.commitWrites(meta.Write{Key: state.CoordinatorRecord.Key(), Value: state.Encode(coordinator)})
	if actual := fixture.applyEdit(ruleEdit{name: "a"}).ActiveFrom; actual != hour {
		t.Errorf("the change is active from %d, expected %d", actual, hour)
	}
}

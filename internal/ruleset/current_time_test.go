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

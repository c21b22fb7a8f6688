package ruleset

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

func TestChangedIntervalOverlapsUntilASharedBoundary(t *testing.T) {
	snapshot := &state.Snapshot{}
	snapshot.Settings.Window = time.Minute
	snapshot.Schedule.Activations = []state.Activation{{Number: 1}}
	for intervals, expected := range map[[2]int64]int64{{60, 300}: 300, {180, 120}: 360, {300, 300}: 60} {
		update := setUpdate{proposal: &proposal{request: api.ApplyRequest{ActivateAfterSeconds: new(int64(60))}}, baseNumber: 1}
		update.changes = []rules.Change{{Before: &rules.Rule{IntervalSeconds: intervals[0]}, After: &rules.Rule{IntervalSeconds: intervals[1]}}}
		activations, _, err := update.extendSchedule(snapshot)
		if err != nil {
			t.Fatal(err)
		}
		if actual := activations[0].Until; actual != expected {
			t.Errorf("intervals=%v: the old set ends at %d, expected %d", intervals, actual, expected)
		}
	}
}

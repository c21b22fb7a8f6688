package ruleset

import (
	"maps"
	"strings"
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
		update.environment = &state.Environment{Scheduler: fixedUptimeScheduler{}}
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

func TestApplyNamesTheChangesThatAnIntervalDelays(t *testing.T) {
	content := strings.ReplaceAll(legacyRules, "rate()", "count_over_time()") + `
  - {name: hourly, interval: 1h, rules: [{record: added, expr: '{} | rate()'}, {keep: all, expr: '{}'}]}`
	request := api.ApplyRequest{Files: []api.RuleFile{{Content: content}}}
	actual := newUpgradeFixture(t, legacyRules).applyRequest(request).Delayed
	if expected := (map[string]int64{"daily": 2 * day, "added": day + 3600}); !maps.Equal(actual, expected) {
		t.Errorf("delayed changes are %v, expected %v", actual, expected)
	}
}

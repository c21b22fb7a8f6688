package ruleset

import (
	"maps"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
)

func TestChangedIntervalOverlapsUntilASharedBoundary(t *testing.T) {
	for intervals, expected := range map[[2]int64]int64{{60, 300}: 300, {180, 120}: 360, {300, 300}: 60} {
		fixture := newScheduleFixture(t)
		fixture.applyEdit(ruleEdit{name: "a", definition: 1, intervalSeconds: intervals[0]})
		fixture.setTime(60)
		fixture.applyEdit(ruleEdit{name: "a", definition: 2, intervalSeconds: intervals[1]})
		activations := fixture.readSnapshot().Schedule.Activations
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

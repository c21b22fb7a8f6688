package ruleset

import (
	"fmt"
	"testing"

	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// newSuspendedFixture has the rule "a", which is suspended from the time hour on.
func newSuspendedFixture(t *testing.T) scheduleFixture {
	fixture := newScheduleFixture(t)
	fixture.addMinutelyRules("a")
	fixture.setTime(hour)
	fixture.suspendRule("a", false)
	return fixture
}

func (fixture scheduleFixture) compareRules(window int64, expected string) error {
	if actual := fixture.describeWindows("", window)[0]; actual != expected {
		return fmt.Errorf("window=%d: the active rules are %q, expected %q", window, actual, expected)
	}
	return nil
}

func TestResumedRuleHasPendingOverlap(t *testing.T) {
	fixture := newSuspendedFixture(t)
	fixture.applyEdit(ruleEdit{name: "a", definition: 2, intervalSeconds: 60, delaySeconds: hour, overlapSeconds: 120})
	fixture.resumeRule("a")
	knownbug.ExpectFailure(t, fixture.compareRules(2*hour, "a1 a2"))
}

func TestCancelledDeletionAndAdditionKeepSuspension(t *testing.T) {
	fixture := newSuspendedFixture(t)
	fixture.applyEdit(ruleEdit{name: "a", delaySeconds: 600})
	fixture.applyEdit(ruleEdit{name: "a", definition: 1, intervalSeconds: 60, delaySeconds: 1200})
	fixture.applyEdit(ruleEdit{name: "a", definition: 2, intervalSeconds: 60})
	knownbug.ExpectFailure(t, fixture.compareRules(hour, ""))
}

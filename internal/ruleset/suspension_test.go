package ruleset

import "testing"

// newSuspendedFixture has the rule "a", which is suspended from the time hour on.
func newSuspendedFixture(t *testing.T) scheduleFixture {
	fixture := newScheduleFixture(t)
	fixture.addMinutelyRules("a")
	fixture.setTime(hour)
	fixture.suspendRule("a", false)
	return fixture
}

func TestResumedRuleHasPendingOverlap(t *testing.T) {
	fixture := newSuspendedFixture(t)
	fixture.applyEdit(ruleEdit{name: "a", definition: 2, intervalSeconds: 60, delaySeconds: hour, overlapSeconds: 120})
	fixture.resumeRule("a")
	fixture.expectRules(2*hour-60, "a1")
	fixture.expectRules(2*hour, "a1 a2")
	fixture.expectRules(2*hour+120, "a2")
	fixture.expectSuspendedCount(0)
}

func TestOverlapStartsNoWindowOfSuspendedRule(t *testing.T) {
	fixture := newSuspendedFixture(t)
	fixture.applyEdit(ruleEdit{name: "a", definition: 2, intervalSeconds: 60, delaySeconds: hour, overlapSeconds: 600})
	fixture.expectRules(2*hour, "")
	fixture.expectSuspendedCount(1)
	fixture.setTime(2*hour + 120)
	fixture.resumeRule("a")
	fixture.expectRules(2*hour+120, "a2")
	fixture.expectSuspendedCount(0)
}

func TestCancelledDeletionAndAdditionKeepSuspension(t *testing.T) {
	fixture := newSuspendedFixture(t)
	fixture.applyEdit(ruleEdit{name: "a", delaySeconds: 600})
	fixture.applyEdit(ruleEdit{name: "a", definition: 1, intervalSeconds: 60, delaySeconds: 1200})
	fixture.applyEdit(ruleEdit{name: "a", definition: 2, intervalSeconds: 60})
	fixture.expectRules(hour, "")
	fixture.expectRules(2*hour, "")
}

func TestApplyRetainsPendingResumption(t *testing.T) {
	fixture := newSuspendedFixture(t)
	fixture.setTime(2 * hour)
	fixture.applyEdit(ruleEdit{name: "a", delaySeconds: 600})
	fixture.applyEdit(ruleEdit{name: "a", definition: 1, intervalSeconds: 60, delaySeconds: 1200})
	fixture.resumeRule("a")
	fixture.applyEdit(ruleEdit{name: "a", definition: 2, intervalSeconds: 60})
	fixture.expectRules(2*hour, "a2")
}

func TestResumedRuleHasOverlapOfPendingDeletion(t *testing.T) {
	fixture := newSuspendedFixture(t)
	fixture.applyEdit(ruleEdit{name: "a", delaySeconds: hour, overlapSeconds: 120})
	fixture.resumeRule("a")
	fixture.expectRules(2*hour+60, "a1")
	fixture.expectRules(2*hour+120, "")
	fixture.expectSuspendedCount(0)
}

func TestOverlapOfDeletionProlongsNoSuspension(t *testing.T) {
	for _, isSuspendedFirst := range []bool{true, false} {
		fixture := newSuspendedFixture(t)
		if !isSuspendedFirst {
			fixture.resumeRule("a")
		}
		fixture.applyEdit(ruleEdit{name: "a", delaySeconds: hour, overlapSeconds: 600})
		fixture.suspendRule("a", false)
		fixture.expectSuspendedCount(1)
		fixture.setTime(2*hour + 120)
		fixture.expectSuspendedCount(0)
		fixture.applyEdit(ruleEdit{name: "a", definition: 2, intervalSeconds: 60})
		fixture.expectRules(2*hour, "")
		fixture.expectRules(2*hour+120, "a2")
	}
}

package ruleset

import (
	"fmt"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
)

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

func TestOverlapExtendsNoKeepRule(t *testing.T) {
	fixture := newScheduleFixture(t)
	// applyGroup changes the only recording rule with an overlap of a day. It deletes the keep rule if keepBound is 0.
	applyGroup := func(time int64, keepBound int) api.ApplyResponse {
		definitions := fmt.Sprintf("{record: a, expr: '{ span.a > %d } | rate()'}", time)
		if keepBound != 0 {
			definitions += fmt.Sprintf(", {keep: slow, expr: '{ span.a > %d }'}", keepBound)
		}
		fixture.setTime(time)
		files := []api.RuleFile{{Content: "groups: [{name: a, rules: [" + definitions + "]}]"}}
		return fixture.applyRequest(api.ApplyRequest{Files: files, Prune: true, OverlapSeconds: day})
	}
	applyGroup(0, 1)
	fixture.setTime(hour)
	fixture.suspendRule("slow", false)
	applyGroup(2*hour, 0)
	fixture.setTime(3 * hour)
	fixture.expectSuspendedCount(0)
	resumption := api.ApplyRequest{Suspension: &api.Suspension{Rules: []string{"slow"}, Resume: true}}
	if _, err := Diff(fixture.environment, fixture.environment.Meta, resumption); err == nil {
		t.Error("the deleted keep rule can be resumed, expected an error")
	}
	for keepBound := 2; keepBound <= 3; keepBound++ {
		if suspended := applyGroup(int64(keepBound+1)*hour, keepBound).Suspended; len(suspended) > 0 {
			t.Errorf("keep_bound=%d: the apply suspended %v, expected no rule", keepBound, suspended)
		}
	}
	if response := fixture.applyRequest(resumption); !response.Unchanged {
		t.Errorf("resuming the running keep rule gave %+v, expected no change", response)
	}
}

package ruleset

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// newTeamsRequest takes entries such as "a=x" for the team "a" with the namespace "x".
func newTeamsRequest(entries ...string) api.ApplyRequest {
	var items []string
	for _, entry := range entries {
		name, namespace, _ := strings.Cut(entry, "=")
		items = append(items, fmt.Sprintf(`{name: %s, selector: '{ resource.namespace = "%s" }'}`, name, namespace))
	}
	return api.ApplyRequest{Teams: &api.RuleFile{Content: "teams: [" + strings.Join(items, ", ") + "]"}}
}

func (fixture scheduleFixture) expectRefusal(request api.ApplyRequest, expected string) {
	fixture.Helper()
	environment := fixture.environment
	_, err := Apply(fixture.Context(), environment, environment.Meta, platform.NewLock(environment.Scheduler), request)
	if err == nil || !strings.Contains(err.Error(), expected) {
		fixture.Errorf("the apply returned the error %v, expected %q", err, expected)
	}
}

// expectNamespaces compares the active rules, each formatted as "a1=x", and requires their stored definitions.
func (fixture scheduleFixture) expectNamespaces(window int64, expected string) {
	fixture.Helper()
	view := &state.View{Schedule: fixture.readSnapshot().Schedule, FixedBefore: NoEnd}
	otlptest.CheckNoError(fixture, fixture.cache.Load(view.Schedule.Activations))
	definitions, err := ReadVersions(fixture.environment.Meta, "")
	otlptest.CheckNoError(fixture, err)
	var actual []string
	for _, rule := range fixture.cache.FindProgram(view, window).Rules() {
		namespace := "all"
		if stored := definitions[rule.Version]; stored == nil {
			namespace = "undefined"
		} else if stored.Ownership != nil {
			selector, _ := stored.Ownership.GetSelector()
			namespace = strings.Split(selector, `"`)[1]
		}
		actual = append(actual, rule.Name+rule.Labels["v"]+"="+namespace)
	}
	if slices.Sort(actual); strings.Join(actual, " ") != expected {
		fixture.Errorf("window=%d: the active rules are %q, expected %q", window, actual, expected)
	}
}

func TestChangeOfTeamsRestartsOnlyAffectedRules(t *testing.T) {
	fixture := newScheduleFixture(t)
	fixture.addMinutelyRules("a", "b", "c")
	for index, step := range []struct {
		entries []string
		changed string
	}{{[]string{"a=x", "b=y"}, "[a b]"}, {[]string{"d=w", "b=y", "a=x"}, "[]"}, {[]string{"b=z", "a=x"}, "[b]"}} {
		fixture.setTime(int64(index+1) * hour)
		if response := fixture.applyRequest(newTeamsRequest(step.entries...)); fmt.Sprint(response.Changed) != step.changed || response.Unchanged {
			t.Errorf("the teams %v gave %+v, expected the changed rules %s", step.entries, response, step.changed)
		}
	}
	if response := fixture.applyRequest(newTeamsRequest("b=z", "a=x")); !response.Unchanged {
		t.Errorf("the same teams gave %+v, expected no change", response)
	}
	fixture.expectNamespaces(3*hour, "a1=x b1=z c1=all")
}

func TestRollbackRetainsTeams(t *testing.T) {
	fixture := newScheduleFixture(t)
	fixture.addMinutelyRules("a")
	fixture.setTime(hour)
	fixture.applyRequest(newTeamsRequest("a=x"))
	fixture.applyEdit(ruleEdit{name: "a", definition: 2, intervalSeconds: 60})
	fixture.setTime(2 * hour)
	fixture.applyRequest(api.ApplyRequest{RollbackTo: new(int64(1)), Prune: true})
	fixture.expectNamespaces(2*hour, "a1=x")
	teamSet, err := new(TeamsCache).Read(fixture.environment.Meta, fixture.readSnapshot().Schedule)
	if err != nil || len(teamSet.List()) != 1 {
		t.Errorf("the teams are %v with the error %v, expected one", teamSet.List(), err)
	}
	request := newTeamsRequest("a=y")
	request.IsTeamScoped = true
	fixture.expectRefusal(request, "admin scope")
}

func TestPendingChangeDoesNotDelayTeams(t *testing.T) {
	fixture := newScheduleFixture(t)
	fixture.applyRequest(newTeamsRequest("a=x", "b=y"))
	fixture.addMinutelyRules("a", "b")
	fixture.setTime(hour)
	fixture.applyEdit(ruleEdit{name: "a", definition: 2, intervalSeconds: 60, delaySeconds: hour})
	fixture.applyEdit(ruleEdit{name: "b", delaySeconds: 2 * hour})
	fixture.expectRefusal(newTeamsRequest("a=x"), "would remove the teams b")
	fixture.applyRequest(newTeamsRequest("a=v", "b=w"))
	fixture.expectNamespaces(hour, "a1=v b1=w")
	fixture.expectNamespaces(2*hour, "a2=v b1=w")
	fixture.expectNamespaces(3*hour, "a2=v")
	removal := newTeamsRequest()
	removal.Prune = true
	fixture.setTime(4 * hour)
	fixture.applyRequest(removal)
	fixture.expectNamespaces(4*hour, "a2=all")
}

func TestChangeOfTeamsEndsOverlap(t *testing.T) {
	fixture := newScheduleFixture(t)
	fixture.addMinutelyRules("a", "b")
	fixture.setTime(hour)
	fixture.applyEdit(ruleEdit{name: "a", definition: 2, intervalSeconds: 60, overlapSeconds: day})
	fixture.applyEdit(ruleEdit{name: "b", overlapSeconds: day})
	fixture.setTime(2 * hour)
	fixture.applyRequest(newTeamsRequest("a=x", "b=y"))
	fixture.expectNamespaces(2*hour, "a2=x")
}

func TestTeamEndsOnlyItsOwnSuspension(t *testing.T) {
	fixture := newScheduleFixture(t)
	fixture.addMinutelyRules("a", "b")
	fixture.setTime(hour)
	newRequest := func(name, reason string) api.ApplyRequest {
		return api.ApplyRequest{Team: "a", IsTeamScoped: true, Suspension: &api.Suspension{Rules: []string{name}, Reason: reason, Resume: reason == ""}}
	}
	fixture.expectRefusal(newRequest("b", "test"), `belongs to team "b"`)
	fixture.applyRequest(newRequest("a", "test"))
	fixture.expectRules(hour, "b1")
	fixture.applyRequest(newRequest("a", ""))
	fixture.expectRules(hour, "a1 b1")
	fixture.suspendRule("a", false)
	fixture.expectRefusal(newRequest("a", ""), "an operator has suspended")
	fixture.expectRefusal(newRequest("a", "test"), "an operator has suspended")
}

func TestOnlyRulesThatTeamChangedHaveItsBudget(t *testing.T) {
	fixture := newScheduleFixture(t)
	for _, step := range []struct {
		isTeamScoped    bool
		bound, expected string
	}{{false, "1s", "false false"}, {true, "2s", "false true"}, {false, "2s", "false true"}, {false, "3s", "false false"}} {
		content := "groups: [{name: a, rules: [{keep: fixed, expr: '{}'}, {keep: slow, expr: '{ duration > " + step.bound + " }'}]}]"
		response := fixture.applyRequest(api.ApplyRequest{Files: []api.RuleFile{{Content: content}}, Team: "a", IsTeamScoped: step.isTeamScoped})
		ruleList, err := ReadSet(fixture.environment.Meta, response.RuleSet)
		otlptest.CheckNoError(t, err)
		if actual := fmt.Sprint(ruleList[0].HasTeamBudget(), ruleList[1].HasTeamBudget()); actual != step.expected {
			t.Errorf("after %+v, the rules have the team's budget: %s", step, actual)
		}
	}
}

func TestTeamCannotActivateRulesBeforeTheirRollout(t *testing.T) {
	fixture := newScheduleFixture(t)
	fixture.applyRequest(api.ApplyRequest{
		Files: []api.RuleFile{ruleEdit{name: "a", intervalSeconds: 60}.formatFile()}, Team: "a", IsTeamScoped: true,
		RolloutSeconds: day, ActivateAfterSeconds: new(int64(5)),
	})
	if actual := fixture.readSnapshot().Schedule.Activations[0].RolloutSeconds; actual != 5+maxRolloutLagSeconds {
		t.Errorf("the rollout has %d s, expected %d", actual, 5+maxRolloutLagSeconds)
	}
}

package ruleset

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

const hour = 3600

var seedCount = flag.Uint64("seed-count", 3, "number of seeds of each randomized test")

// scheduleFixture is the metadata of a cluster with windows of a minute. Each rule has its own team, and a label
// that numbers its definitions.
type scheduleFixture struct {
	upgradeFixture
	cache *Cache
}

func newScheduleFixture(t *testing.T) scheduleFixture {
	environment := &state.Environment{
		Meta: &simulation.MetaStore{}, Scheduler: platform.NewSystemScheduler(),
		Settings: state.Settings{Window: time.Minute, PartitionCount: 1},
	}
	fixture := scheduleFixture{upgradeFixture{t, environment}, NewCache(environment.Meta)}
	fixture.setTime(0)
	return fixture
}

// setTime makes boundary the activation time of the changes that have no delay.
func (fixture scheduleFixture) setTime(boundary int64) {
	coordinator := state.Coordinator{ClusterTime: boundary - 30, FixedBefore: boundary}
	coordinator.Latest.ClosedBefore = max(boundary-180, 0)
	fixture.commitWrites(meta.Write{Key: state.CoordinatorRecord.Key(), Value: state.Encode(coordinator)})
}

func (fixture scheduleFixture) commitWrites(writes ...meta.Write) {
	_, err := fixture.environment.Meta.Commit(nil, writes)
	otlptest.CheckNoError(fixture, err)
}

// ruleEdit defines a rule, or deletes it if intervalSeconds is 0.
type ruleEdit struct {
	name                                          string
	definition                                    int
	intervalSeconds, delaySeconds, overlapSeconds int64
}

func (edit ruleEdit) formatFile() api.RuleFile {
	if edit.intervalSeconds == 0 {
		return api.RuleFile{Content: "groups: []"}
	}
	return api.RuleFile{Content: fmt.Sprintf(
		"groups: [{name: %s, interval: %ds, rules: [{record: %[1]s, expr: '{} | rate()', labels: {v: '%[3]d'}}]}]",
		edit.name, edit.intervalSeconds, edit.definition)}
}

func (fixture scheduleFixture) applyEdit(edit ruleEdit) api.ApplyResponse {
	return fixture.applyRequest(api.ApplyRequest{
		Files: []api.RuleFile{edit.formatFile()}, Team: edit.name, Prune: true,
		ActivateAfterSeconds: &edit.delaySeconds, OverlapSeconds: edit.overlapSeconds,
	})
}

func (fixture scheduleFixture) addMinutelyRules(names ...string) {
	var request api.ApplyRequest
	for _, name := range names {
		request.Files = append(request.Files, ruleEdit{name: name, definition: 1, intervalSeconds: 60}.formatFile())
	}
	fixture.applyRequest(request)
}

func (fixture scheduleFixture) suspendRule(name string, abandon bool) api.ApplyResponse {
	suspension := &api.Suspension{Rules: []string{name}, Reason: "test", Abandon: abandon}
	return fixture.applyRequest(api.ApplyRequest{Suspension: suspension})
}

func (fixture scheduleFixture) resumeRule(name string) {
	fixture.applyRequest(api.ApplyRequest{Suspension: &api.Suspension{Rules: []string{name}, Resume: true}})
}

// describeWindows returns, for each window, the sorted definitions whose rule name has prefix, as in "a1 a2 b1".
func (fixture scheduleFixture) describeWindows(prefix string, windows ...int64) (descriptions []string) {
	view := &state.View{Schedule: fixture.readSnapshot().Schedule, FixedBefore: NoEnd}
	otlptest.CheckNoError(fixture, fixture.cache.Load(view.Schedule.Activations))
	for _, window := range windows {
		var names []string
		for _, rule := range fixture.cache.FindProgram(view, window).Rules() {
			if strings.HasPrefix(rule.Name, prefix) {
				names = append(names, rule.Name+rule.Labels["v"])
			}
		}
		slices.Sort(names)
		descriptions = append(descriptions, strings.Join(names, " "))
	}
	return descriptions
}

func (fixture scheduleFixture) expectRules(window int64, expected string) {
	fixture.Helper()
	if actual := fixture.describeWindows("", window)[0]; actual != expected {
		fixture.Errorf("window=%d: the active rules are %q, expected %q", window, actual, expected)
	}
}

func (fixture scheduleFixture) expectSuspendedCount(expected int) {
	fixture.Helper()
	snapshot := fixture.readSnapshot()
	otlptest.CheckNoError(fixture, fixture.cache.Load(snapshot.Schedule.Activations))
	stored, err := ReadSuspended(fixture.environment.Meta, snapshot)
	otlptest.CheckNoError(fixture, err)
	if cached := fixture.cache.ListSuspended(snapshot); len(cached) != expected || len(stored) != expected {
		fixture.Errorf("%d cached and %d stored rules are suspended, expected %d", len(cached), len(stored), expected)
	}
}

func (fixture scheduleFixture) listPeriods(name string) []Period {
	timeline, err := RefreshTimeline(nil, fixture.environment.Meta, state.Schedule{})
	otlptest.CheckNoError(fixture, err)
	periods, err := timeline.ListPeriods(fixture.Context(), name, 0, NoEnd)
	otlptest.CheckNoError(fixture, err)
	return periods
}

// formatPeriods omits the time from end on.
func formatPeriods(periods []Period, end int64) (text string) {
	for _, period := range periods {
		if period.Start < end {
			text += fmt.Sprintf("%s:[%d,%d) ", period.Rule.Labels["v"], period.Start, min(period.End, end))
		}
	}
	return text
}

func TestExtendedRuleDelaysNoOtherChange(t *testing.T) {
	for _, edit := range []ruleEdit{{"a", 2, day, 0, 0}, {"a", 2, day, 0, 2 * day}} {
		fixture := newScheduleFixture(t)
		fixture.addMinutelyRules("a", "changed", "deleted", "suspended")
		fixture.setTime(hour)
		fixture.applyEdit(edit)
		fixture.setTime(2 * hour)
		fixture.applyEdit(ruleEdit{name: "changed", definition: 2, intervalSeconds: 60})
		fixture.applyEdit(ruleEdit{name: "deleted"})
		fixture.suspendRule("suspended", false)
		fixture.expectRules(2*hour-60, "a1 changed1 deleted1 suspended1")
		fixture.expectRules(2*hour, "a1 changed2")
		fixture.expectRules(day-60, "a1 changed2")
	}
}

func TestLaterChangeEndsExtendedVersion(t *testing.T) {
	fixture := newScheduleFixture(t)
	fixture.addMinutelyRules("a", "b")
	fixture.setTime(hour)
	fixture.applyEdit(ruleEdit{name: "a", definition: 2, intervalSeconds: day})
	fixture.applyEdit(ruleEdit{name: "b", definition: 2, intervalSeconds: day})
	fixture.setTime(hour + 600)
	delayed := fixture.applyEdit(ruleEdit{name: "a", definition: 3, intervalSeconds: hour}).Delayed
	maps.Copy(delayed, fixture.suspendRule("b", false).Delayed)
	if expected := (map[string]int64{"a": 2 * hour}); !maps.Equal(delayed, expected) {
		t.Errorf("the delayed changes are %v, expected %v", delayed, expected)
	}
	fixture.expectRules(hour+600, "a1")
	fixture.expectRules(2*hour, "a3")
	fixture.expectRules(day, "a3")
}

func TestOverlapExtendsRunningVersion(t *testing.T) {
	fixture := newScheduleFixture(t)
	fixture.addMinutelyRules("a")
	fixture.setTime(hour)
	fixture.applyEdit(ruleEdit{name: "a", definition: 2, intervalSeconds: 60})
	fixture.applyEdit(ruleEdit{name: "a", definition: 3, intervalSeconds: 60, overlapSeconds: 120})
	fixture.expectRules(hour+60, "a1 a3")
	fixture.expectRules(hour+120, "a3")
}

func TestAbandonedRuleResumesDuringOtherOverlap(t *testing.T) {
	fixture := newScheduleFixture(t)
	fixture.addMinutelyRules("a", "b")
	fixture.setTime(hour)
	fixture.applyEdit(ruleEdit{name: "a", definition: 2, intervalSeconds: 60, overlapSeconds: day})
	fixture.setTime(2 * hour)
	fixture.suspendRule("b", true)
	fixture.resumeRule("b")
	fixture.expectRules(2*hour-60, "a1 a2")
	fixture.expectRules(2*hour, "a1 a2 b1")
}

func TestSuspensionKeepsPendingChangesPending(t *testing.T) {
	fixture := newScheduleFixture(t)
	fixture.addMinutelyRules("changed", "deleted")
	fixture.setTime(hour)
	fixture.applyEdit(ruleEdit{name: "added", definition: 1, intervalSeconds: 60, delaySeconds: hour})
	fixture.applyEdit(ruleEdit{name: "changed", definition: 2, intervalSeconds: day, delaySeconds: hour})
	fixture.applyEdit(ruleEdit{name: "deleted", delaySeconds: hour})
	for _, name := range []string{"added", "changed", "deleted"} {
		if fixture.suspendRule(name, false).Unchanged || !fixture.suspendRule(name, false).Unchanged {
			t.Errorf("rule %s: expected only the first suspension to create a set", name)
		}
	}
	fixture.expectSuspendedCount(3)
	fixture.setTime(3 * hour)
	fixture.expectSuspendedCount(2)
	fixture.setTime(hour + 600)
	for _, name := range []string{"added", "changed", "deleted"} {
		fixture.resumeRule(name)
	}
	fixture.expectSuspendedCount(0)
	fixture.expectRules(hour, "")
	fixture.expectRules(hour+600, "changed1 deleted1")
	fixture.expectRules(2*hour, "added1 changed1")
	fixture.expectRules(day, "added1 changed2")
}

func TestDeletedRuleCanBeAbandonedUntilItsWindowCloses(t *testing.T) {
	fixture := newScheduleFixture(t)
	fixture.applyEdit(ruleEdit{name: "a", definition: 1, intervalSeconds: day})
	fixture.setTime(60)
	fixture.addMinutelyRules("b")
	fixture.setTime(hour)
	fixture.applyEdit(ruleEdit{name: "a"})
	fixture.applyEdit(ruleEdit{name: "b"})
	fixture.setTime(2 * hour)
	for _, request := range []api.ApplyRequest{
		{Suspension: &api.Suspension{Rules: []string{"a"}, Reason: "test", Abandon: true}, Team: "b"},
		{Suspension: &api.Suspension{Rules: []string{"b"}, Reason: "test"}},
	} {
		lock := platform.NewLock(fixture.environment.Scheduler)
		if _, err := Apply(t.Context(), fixture.environment, fixture.environment.Meta, lock, request); err == nil {
			t.Errorf("team %q suspended %v, expected an error", request.Team, request.Suspension.Rules)
		}
	}
	fixture.expectRules(2*hour, "a1")
	fixture.suspendRule("a", true)
	fixture.expectRules(2*hour, "")
}

// drawEdit returns a change whose intervals need not divide each other.
func drawEdit(random *rand.Rand, name string, definition int) ruleEdit {
	drawMinutes := func(choices ...int64) int64 { return 60 * choices[random.IntN(len(choices))] }
	intervalSeconds := drawMinutes(1, 1, 2, 3, 5, 10)
	return ruleEdit{name, definition, intervalSeconds, drawMinutes(0, 0, 0, 4, 9), drawMinutes(0, 0, 3, 15)}
}

func TestRuleActivityDependsOnlyOnItsOwnChanges(t *testing.T) {
	var windows []int64
	for window := int64(0); window < 2*hour; window += 60 {
		windows = append(windows, window)
	}
	for seed := range *seedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		shared, isolated := newScheduleFixture(t), newScheduleFixture(t)
		shared.addMinutelyRules("a", "b", "c")
		isolated.addMinutelyRules("a")
		for step, now := 0, int64(600); step < 15; step, now = step+1, now+60*random.Int64N(4) {
			edit, operation := drawEdit(random, string("aabc"[random.IntN(4)]), random.IntN(3)), random.IntN(10)
			fixedRules := shared.describeWindows("", windows[:now/60]...)
			fixtures := []scheduleFixture{shared}
			if edit.name == "a" {
				fixtures = append(fixtures, isolated)
			}
			for _, fixture := range fixtures {
				switch fixture.setTime(now); operation {
				case 0:
					fixture.suspendRule(edit.name, false)
				case 1, 2:
					fixture.resumeRule(edit.name)
				default:
					fixture.applyEdit(edit)
				}
			}
			if actual := shared.describeWindows("", windows[:now/60]...); !slices.Equal(actual, fixedRules) {
				t.Fatalf("seed=%d step=%d: the fixed windows have\n%q, expected\n%q", seed, step, actual, fixedRules)
			}
			actual, expected := shared.describeWindows("a", windows...), isolated.describeWindows("a", windows...)
			if !slices.Equal(actual, expected) {
				t.Fatalf("seed=%d step=%d: the windows have\n%q, expected\n%q", seed, step, actual, expected)
			}
		}
	}
}

func TestEditsLeaveNoGapInTimeline(t *testing.T) {
	for seed := range *seedCount {
		random, fixture := rand.New(rand.NewPCG(seed, 0)), newScheduleFixture(t)
		fixture.addMinutelyRules("a", "b")
		for step, now := 0, int64(600); step < 15; step, now = step+1, now+60*random.Int64N(4) {
			expected := formatPeriods(fixture.listPeriods("a"), now)
			fixture.setTime(now)
			fixture.applyEdit(drawEdit(random, string("aab"[random.IntN(3)]), random.IntN(3)))
			periods := fixture.listPeriods("a")
			if actual := formatPeriods(periods, now); actual != expected {
				t.Fatalf("seed=%d step=%d: the past periods are %s, expected %s", seed, step, actual, expected)
			}
			for index, period := range periods[1:] {
				if period.Start != periods[index].End {
					t.Fatalf("seed=%d step=%d: the periods %s have a gap", seed, step, formatPeriods(periods, day))
				}
			}
		}
	}
}

func TestRollbackRestoresDeletedRuleWithoutSuspension(t *testing.T) {
	fixture := newScheduleFixture(t)
	fixture.addMinutelyRules("a")
	fixture.setTime(hour)
	suspendedNumber := fixture.suspendRule("a", false).RuleSet
	fixture.resumeRule("a")
	fixture.applyEdit(ruleEdit{name: "a"})
	fixture.applyRequest(api.ApplyRequest{RollbackTo: &suspendedNumber})
	fixture.expectRules(hour, "a1")
}

func TestCancelledDeletionKeepsSuspension(t *testing.T) {
	files := []api.RuleFile{ruleEdit{name: "a", definition: 1, intervalSeconds: 60}.formatFile()}
	for name, testCase := range map[string]struct {
		request  api.ApplyRequest
		expected string
	}{
		"rollback":                 {api.ApplyRequest{RollbackTo: new(int64(2))}, ""},
		"apply":                    {api.ApplyRequest{Files: files}, ""},
		"apply after the deletion": {api.ApplyRequest{Files: files, ActivateAfterSeconds: new(int64(2 * hour))}, "a1"},
	} {
		t.Run(name, func(t *testing.T) {
			fixture := newScheduleFixture(t)
			fixture.addMinutelyRules("a")
			fixture.setTime(hour)
			fixture.suspendRule("a", false)
			fixture.applyEdit(ruleEdit{name: "a", delaySeconds: hour})
			fixture.applyRequest(testCase.request)
			fixture.expectRules(hour, "")
			fixture.expectRules(4*hour, testCase.expected)
		})
	}
}

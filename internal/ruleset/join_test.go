package ruleset

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// joinEdit defines a rule across spans, or deletes it if joinWindows is 0. isExported is not part of its version.
type joinEdit struct {
	name                                                       string
	joinWindows, intervalSeconds, delaySeconds, overlapSeconds int64
	isExported                                                 bool
}

func (fixture scheduleFixture) applyJoinEdit(edit joinEdit) api.ApplyResponse {
	content := "groups: []"
	if edit.joinWindows > 0 {
		content = fmt.Sprintf("groups: [{name: %s, interval: %ds, rules: [{record: %[1]s, expr: '{} | rate() by (parent:name)', "+
			"join_windows: %[3]d, export: %t}]}]", edit.name, edit.intervalSeconds, edit.joinWindows, edit.isExported)
	}
	return fixture.applyRequest(api.ApplyRequest{
		Files: []api.RuleFile{{Content: content}}, Team: edit.name, Prune: true,
		ActivateAfterSeconds: &edit.delaySeconds, OverlapSeconds: edit.overlapSeconds,
	})
}

func (fixture scheduleFixture) listJoinRules(window, marginSeconds int64) []*rules.Rule {
	schedule := fixture.readSnapshot().Schedule
	otlptest.CheckNoError(fixture, fixture.cache.Load(schedule.Activations))
	plan, _ := fixture.cache.findJoinPlan(schedule, window, marginSeconds)
	if plan == nil {
		return nil
	}
	return plan.Program.Rules()
}

func TestOnlyStartOfRuleAcrossSpansDelaysApply(t *testing.T) {
	fixture := newScheduleFixture(t)
	fixture.addMinutelyRules("other")
	fixture.setTime(hour)
	edit := joinEdit{name: "a", joinWindows: 3, intervalSeconds: 60, delaySeconds: hour}
	fixture.applyJoinEdit(edit)
	edit.delaySeconds, edit.isExported = 0, true
	pendingEditTime := fixture.applyJoinEdit(edit).ActiveFrom
	otherEditTime := fixture.applyEdit(ruleEdit{name: "other", definition: 2, intervalSeconds: 60}).ActiveFrom
	fixture.setTime(2 * hour)
	edit.isExported = false
	actual := []int64{pendingEditTime, otherEditTime, fixture.applyJoinEdit(edit).ActiveFrom}
	if expected := []int64{hour + 180, hour, 2 * hour}; !slices.Equal(actual, expected) {
		t.Errorf("the edits of the pending rule, another rule and the running rule take effect at %v, expected %v", actual, expected)
	}
}

// A window's tuples are written once it is fixed, so no later apply may start a rule that reads them.
func TestFixedWindowsHaveTuplesOfAllRulesThatReadThem(t *testing.T) {
	const windowCount = 30
	for seed := range uint64(50) {
		fixture, random := newScheduleFixture(t), rand.New(rand.NewPCG(seed, 0))
		fixture.addMinutelyRules("other")
		tupleRules, isDefined := map[int64][]*rules.Rule{}, map[string]bool{}
		var history []string
		for window := int64(hour); window < hour+60*windowCount; window += 60 {
			fixture.setTime(window)
			for range random.IntN(3) {
				name := []string{"a", "a", "b"}[random.IntN(3)]
				switch action := random.IntN(5); {
				case action == 0 && isDefined[name]:
					fixture.suspendRule(name, false)
					history = append(history, fmt.Sprintf("%d: suspend %s", window, name))
				case action == 1 && isDefined[name]:
					fixture.resumeRule(name)
					history = append(history, fmt.Sprintf("%d: resume %s", window, name))
				default:
					edit := joinEdit{
						name: name, joinWindows: []int64{0, 1, 1, 4, 4}[random.IntN(5)], intervalSeconds: 60 + 120*(random.Int64N(4)/3),
						delaySeconds: 300 * random.Int64N(2), overlapSeconds: 180 * random.Int64N(2), isExported: random.IntN(2) == 0,
					}
					fixture.applyJoinEdit(edit)
					isDefined[name], history = edit.joinWindows > 0, append(history, fmt.Sprintf("%d: %+v", window, edit))
				}
			}
			tupleRules[window] = fixture.listJoinRules(window, 60)
			for counted := window; counted <= window+240; counted += 60 {
				for _, rule := range fixture.listJoinRules(counted, 0) {
					for read := counted - 60*rule.JoinWindows; read <= window; read += 60 {
						if !slices.ContainsFunc(tupleRules[read], func(other *rules.Rule) bool { return other.Version == rule.Version }) {
							t.Fatalf("seed=%d: rule %s with join_windows=%d counts window %d, but window %d lacks its tuples, after\n%s",
								seed, rule.Name, rule.JoinWindows, counted, read, strings.Join(history, "\n"))
						}
					}
				}
			}
		}
	}
}

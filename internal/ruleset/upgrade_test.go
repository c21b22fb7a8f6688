package ruleset

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

const (
	day         = 24 * 3600
	fixedBefore = day + 600
	legacyRules = `groups:
  - {name: daily, interval: 24h, rules: [{record: daily, expr: '{ name =~ "a.*" } | rate()'}]}
  - name: minutely
    rules:
      - {record: grouped, expr: '{} | rate() by (span.a)'}
      - {record: pattern, expr: '{ name =~ "b.*" } | rate()'}`
)

// upgradeFixture is the metadata of a cluster that release 0.1.0 has run until just before fixedBefore.
type upgradeFixture struct {
	*testing.T
	environment *state.Environment
}

// newUpgradeFixture stores one legacy rule set per file. Set n+1 is pending until n hours after fixedBefore.
func newUpgradeFixture(t *testing.T, files ...string) upgradeFixture {
	t.Helper()
	environment := &state.Environment{
		Meta: &simulation.MetaStore{}, Scheduler: platform.NewSystemScheduler(), Logger: slog.New(slog.DiscardHandler),
		Settings: state.Settings{Window: time.Minute, PartitionCount: 1},
	}
	var sets []SavedSet
	var schedule state.Schedule
	for index, content := range files {
		ruleList, err := rules.Parse([]api.RuleFile{{Content: content}}, 60)
		otlptest.CheckNoError(t, err)
		for _, rule := range ruleList {
			rule.IsRevised = false
		}
		encoded := rules.EncodeSet(ruleList)
		encoded[0] = 1
		activation := state.Activation{Number: int64(index + 1), Intervals: []int64{60, day}}
		if index > 0 {
			activation.From = fixedBefore + int64(index)*3600
			schedule.Activations[index-1].Until = activation.From
		}
		schedule.Activations = append(schedule.Activations, activation)
		sets = append(sets, SavedSet{Activation: activation, Encoded: encoded})
	}
	writes, err := ListDefinitionWrites(sets)
	otlptest.CheckNoError(t, err)
	coordinator := state.Coordinator{ClusterTime: fixedBefore - 30, FixedBefore: fixedBefore}
	_, err = environment.Meta.Commit(nil, append(writes,
		meta.Write{Key: state.ScheduleRecord.Key(), Value: state.Encode(schedule)},
		meta.Write{Key: state.CoordinatorRecord.Key(), Value: state.Encode(coordinator)}))
	otlptest.CheckNoError(t, err)
	return upgradeFixture{t, environment}
}

func (fixture upgradeFixture) readSnapshot() *state.Snapshot {
	snapshot, err := fixture.environment.NewReader().Read(state.CoordinatorRecord.Range(), state.ScheduleRecord.Range())
	otlptest.CheckNoError(fixture, err)
	return snapshot
}

// runUpgraders runs two workers with the same snapshot and then a restarted one, and returns the newest rule set.
func (fixture upgradeFixture) runUpgraders() int64 {
	snapshot := fixture.readSnapshot()
	otlptest.CheckNoError(fixture, NewUpgrader(fixture.environment).Advance(snapshot))
	otlptest.CheckNoError(fixture, NewUpgrader(fixture.environment).Advance(snapshot))
	otlptest.CheckNoError(fixture, NewUpgrader(fixture.environment).Advance(fixture.readSnapshot()))
	return fixture.readSnapshot().Schedule.FindNewestNumber()
}

func (fixture upgradeFixture) applyRequest(request api.ApplyRequest) api.ApplyResponse {
	lock := platform.NewLock(fixture.environment.Scheduler)
	response, err := Apply(fixture.Context(), fixture.environment, fixture.environment.Meta, lock, request)
	otlptest.CheckNoError(fixture, err)
	return response
}

// checkWindows compares the active rules of each window, and checks that queries can find their versions.
func (fixture upgradeFixture) checkWindows(expectedByWindow map[int64]string) {
	fixture.Helper()
	cache, schedule := NewCache(fixture.environment.Meta), fixture.readSnapshot().Schedule
	otlptest.CheckNoError(fixture, cache.Load(schedule.Activations))
	versions, err := ReadVersions(fixture.environment.Meta, "")
	otlptest.CheckNoError(fixture, err)
	for window, expected := range expectedByWindow {
		var names []string
		for _, rule := range cache.FindProgram(&state.View{Schedule: schedule, FixedBefore: NoEnd}, window).Rules() {
			name := rule.Name
			if rule.Query.IsLegacy {
				name += "(legacy)"
			}
			names = append(names, name)
			if versions[rule.Version] == nil {
				fixture.Errorf("window=%d: version %s of %s has no saved definition", window, rule.Version, name)
			}
		}
		slices.Sort(names)
		if actual := strings.Join(names, " "); actual != expected {
			fixture.Errorf("window=%d: active rules are %q, expected %q", window, actual, expected)
		}
	}
}

var upgradedWindows = map[int64]string{
	fixedBefore - 60: "daily(legacy) grouped(legacy) pattern(legacy)",
	fixedBefore:      "daily(legacy) grouped pattern",
	2*day - 60:       "daily(legacy) grouped pattern",
	2 * day:          "daily grouped pattern",
}

func TestUpgradeChangesSemanticsAtEachRulesNextWindow(t *testing.T) {
	fixture := newUpgradeFixture(t, legacyRules)
	if actual := fixture.runUpgraders(); actual != 2 {
		t.Errorf("newest rule set is %d, expected 2", actual)
	}
	fixture.checkWindows(upgradedWindows)
	for name, request := range map[string]api.ApplyRequest{
		"unchanged file": {Files: []api.RuleFile{{Content: legacyRules}}},
		"rollback":       {RollbackTo: new(int64(1))},
	} {
		if actual := fixture.applyRequest(request); !actual.Unchanged {
			t.Errorf("%s: response is %+v, expected no change", name, actual)
		}
	}
	edited := []api.RuleFile{{Content: strings.Replace(legacyRules, "b.*", "c.*", 1)}}
	for _, request := range []api.ApplyRequest{{Files: edited, BaseRuleSet: new(int64(1))}, {RollbackTo: new(int64(1))}} {
		if actual := fmt.Sprint(fixture.applyRequest(request).Changed); actual != "[pattern]" {
			t.Errorf("changed rules are %s, expected [pattern]", actual)
		}
	}
	fixture.checkWindows(upgradedWindows)
}

func TestApplyBeforeUpgraderUpgradesAllRules(t *testing.T) {
	fixture := newUpgradeFixture(t, legacyRules)
	files := []api.RuleFile{{Content: "groups: [{name: other, rules: [{keep: all, expr: '{}'}]}]"}}
	fixture.applyRequest(api.ApplyRequest{Files: files})
	if actual := fixture.runUpgraders(); actual != 2 {
		t.Errorf("newest rule set is %d, expected 2", actual)
	}
	fixture.checkWindows(upgradedWindows)
}

func TestUpgradeKeepsTimeOfPendingChange(t *testing.T) {
	fixture := newUpgradeFixture(t, legacyRules, "groups: [{name: a, rules: [{record: pending, expr: '{} | rate()'}]}]")
	fixture.runUpgraders()
	fixture.checkWindows(map[int64]string{
		fixedBefore - 60:   "daily(legacy) grouped(legacy) pattern(legacy)",
		fixedBefore:        "daily(legacy) grouped pattern",
		fixedBefore + 3540: "daily(legacy) grouped pattern",
		fixedBefore + 3600: "daily(legacy) pending",
		2 * day:            "pending",
	})
}

func TestUpgradeLeavesUnaffectedSet(t *testing.T) {
	fixture := newUpgradeFixture(t, "groups: [{name: a, rules: [{record: a, expr: '{} | rate() by (name)'}]}]")
	if actual := fixture.runUpgraders(); actual != 1 {
		t.Errorf("newest rule set is %d, expected 1", actual)
	}
}

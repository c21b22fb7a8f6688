package ruleset

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// setReadCounter counts the stored rule sets that its reads return.
type setReadCounter struct {
	meta.Store
	setCount int
}

func (counter *setReadCounter) Read(ranges ...meta.Range) ([]meta.Entry, meta.Revision, error) {
	entries, revision, err := counter.Store.Read(ranges...)
	for _, entry := range entries {
		if entry.Key > formatSetKey(0) && entry.Key < formatSetKey(1_000_000) {
			counter.setCount++
		}
	}
	return entries, revision, err
}

const stableRuleCount, changeCount = 200, 30

// newDailyFixture has a daily rule, which retains the sets of changeCount changes of the rule "a".
func newDailyFixture(t *testing.T, hasPendingChange bool) scheduleFixture {
	fixture := newScheduleFixture(t)
	var definitions []string
	for index := range stableRuleCount {
		definitions = append(definitions, fmt.Sprintf("{record: r%x, expr: '{} | rate()'}", index*index*index*7919))
	}
	content := "groups: [{name: stable, interval: 24h, rules: [" + strings.Join(definitions, ",") + "]}]"
	fixture.applyRequest(api.ApplyRequest{Files: []api.RuleFile{{Content: content}}})
	if hasPendingChange {
		fixture.applyEdit(ruleEdit{name: "pending", definition: 1, intervalSeconds: 60, delaySeconds: day})
	}
	for definition := 1; definition <= changeCount; definition++ {
		fixture.setTime(int64(definition) * 600)
		fixture.applyEdit(ruleEdit{name: "a", definition: definition, intervalSeconds: 60})
	}
	return fixture
}

func TestScheduledSetsShareUnchangedRules(t *testing.T) {
	fixture := newDailyFixture(t, false)
	activations := fixture.readSnapshot().Schedule.Activations
	incremental := NewCache(fixture.environment.Meta)
	for index := range activations {
		otlptest.CheckNoError(t, incremental.Load(activations[:index+1]))
	}
	otlptest.CheckNoError(t, fixture.cache.Load(activations))
	for _, cache := range []*Cache{fixture.cache, incremental} {
		isLoaded := map[*rules.Rule]bool{}
		for _, ruleList := range cache.sets {
			for _, rule := range ruleList {
				isLoaded[rule] = true
			}
		}
		if expected := stableRuleCount + changeCount; len(isLoaded) != expected || len(cache.IndexVersions()) != expected {
			t.Errorf("the cache has %d rules of %d versions, expected %d", len(isLoaded), len(cache.IndexVersions()), expected)
		}
	}
	fixture.applyEdit(ruleEdit{name: "a"})
	activations = fixture.readSnapshot().Schedule.Activations
	otlptest.CheckNoError(t, incremental.Load(activations[len(activations)-2:]))
	if actual, expected := len(incremental.IndexVersions()), stableRuleCount+1; actual != expected {
		t.Errorf("the cache has %d versions without the older sets, expected %d", actual, expected)
	}
}

func TestOperationsReadEachSetAtMostTwice(t *testing.T) {
	fixture := newDailyFixture(t, false)
	counter := &setReadCounter{Store: fixture.environment.Meta}
	fixture.environment.Meta = counter
	for name, runOperation := range map[string]func(){
		"load":    func() { otlptest.CheckNoError(t, NewCache(counter).Load(fixture.readSnapshot().Schedule.Activations)) },
		"apply":   func() { fixture.applyEdit(ruleEdit{name: "b", definition: 1, intervalSeconds: 60}) },
		"suspend": func() { fixture.suspendRule("a", true) },
		"query":   func() { fixture.listPeriods("a") },
	} {
		counter.setCount = 0
		if runOperation(); counter.setCount > 2*changeCount {
			t.Errorf("%s read %d rule sets, expected at most %d", name, counter.setCount, 2*changeCount)
		}
	}
}

func TestInterimSetsAreDeltas(t *testing.T) {
	fixture := newDailyFixture(t, true)
	sets, err := SaveSets(fixture.environment.Meta, fixture.readSnapshot().Schedule)
	otlptest.CheckNoError(t, err)
	deltaCount, reader := 0, NewSetReader(fixture.environment.Meta)
	for _, set := range sets {
		if rules.ParseDeltaChain(set.Encoded).SetCount > 0 {
			deltaCount++
		}
		if ruleList, err := reader.ReadSet(set.Number); len(ruleList) != set.RuleCount {
			t.Errorf("rule set %d has %d rules with error %v, expected %d", set.Number, len(ruleList), err, set.RuleCount)
		}
	}
	if deltaCount <= len(sets)/2 {
		t.Errorf("%d of %d sets are deltas, expected most", deltaCount, len(sets))
	}
	fixture.expectDefinition(600*changeCount, changeCount)
	fixture.expectDefinition(600*changeCount-60, changeCount-1)
}

func (fixture scheduleFixture) expectDefinition(window int64, definition int) {
	if actual, expected := fixture.describeWindows("a", window)[0], fmt.Sprint("a", definition); actual != expected {
		fixture.Errorf("window=%d: the active rule is %q, expected %q", window, actual, expected)
	}
}

func TestPollViewOmitsOnlyUnneededSets(t *testing.T) {
	fixture := newDailyFixture(t, false)
	fixture.setTime(day - 60) // The next set starts a daily window.
	fixture.applyEdit(ruleEdit{name: "a", definition: 100, intervalSeconds: 60})
	fixture.setTime(day + 600)
	fixture.applyEdit(ruleEdit{name: "a", definition: 101, intervalSeconds: 60, overlapSeconds: hour})
	fixture.setTime(day + 1200)
	fixture.applyEdit(ruleEdit{name: "b", definition: 1, intervalSeconds: 60})
	file := ruleEdit{name: "b", definition: 2, intervalSeconds: 60}.formatFile()
	fixture.setTime(day + 1800)
	fixture.applyRequest(api.ApplyRequest{Files: []api.RuleFile{file}, RolloutSeconds: hour, ActivateAfterSeconds: new(int64(0))})
	snapshot, err := fixture.environment.NewReader().Read(
		state.CoordinatorRecord.Range(), state.ScheduleRecord.Range(), state.KindMerge.Range())
	otlptest.CheckNoError(t, err)
	otlptest.CheckNoError(t, fixture.cache.Load(snapshot.Schedule.Activations))
	sets := fixture.cache.ListSets()
	for sealedBefore := int64(0); sealedBefore < day+2*hour; sealedBefore += 1740 {
		snapshot.Cursors.Merge[0].SealedBefore = sealedBefore
		schedule := BuildPollView(snapshot).Schedule
		for _, window := range []int64{sealedBefore, sealedBefore + 60, sealedBefore + 600, max(sealedBefore, day)} {
			actual, expected := ListActiveRules(schedule, sets, window), ListActiveRules(snapshot.Schedule, sets, window)
			if !slices.Equal(actual, expected) {
				t.Errorf("sealed_before=%d window=%d: %d rules are active, expected %d",
					sealedBefore, window, len(actual), len(expected))
			}
		}
		// The set before the newest is the current one of the collectors that the rollout has not reached.
		count := len(schedule.Activations)
		if schedule.Activations[count-2].Number != schedule.FindNewestNumber()-1 || sealedBefore > day && count > 6 {
			t.Errorf("sealed_before=%d: the view has %+v, expected the newest 2 and at most 6 sets", sealedBefore, schedule)
		}
	}
	fixture.environment.View.Update(BuildPollView(snapshot))
	rollout := NewRollout(fixture.environment, 5)
	if err := rollout.LoadDueSets(); rollout.Current().Number != 5 {
		t.Errorf("max_number=5: the current set is %d with error %v, expected 5", rollout.Current().Number, err)
	}
}

func TestCollectorLoadsMaxRuleSetThatHasLeftTheSchedule(t *testing.T) {
	fixture := newDailyFixture(t, false)
	view := fixture.readSnapshot().BuildView()
	view.Schedule.Activations = view.Schedule.Activations[10:]
	fixture.environment.View.Update(view)
	rollout := NewRollout(fixture.environment, 5)
	if err := rollout.LoadDueSets(); err != nil || rollout.Current().Number != 5 {
		t.Errorf("the collector holds rule set %d with error %v, expected 5", rollout.Current().Number, err)
	}
}

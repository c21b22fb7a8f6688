package backup

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

const hour, day = 3600, 24 * 3600

// rulesFixture is the metadata of a cluster without spans.
type rulesFixture struct {
	*testing.T
	*state.Environment
}

func newRulesFixture(t *testing.T) rulesFixture {
	store, scheduler := &simulation.MetaStore{}, platform.NewSystemScheduler()
	return rulesFixture{t, &state.Environment{Meta: store, Scheduler: scheduler, Settings: testSettings}}
}

func (fixture rulesFixture) setTime(boundary int64) {
	record := state.Encode(state.Coordinator{ClusterTime: boundary, FirstWindow: boundary, FixedBefore: boundary})
	_, err := fixture.Meta.Commit(nil, []meta.Write{{Key: state.CoordinatorRecord.Key(), Value: record}})
	otlptest.CheckNoError(fixture, err)
}

// applyRules replaces all rules by those in text, whose words have the form NAME/SECONDS.
func (fixture rulesFixture) applyRules(now, delaySeconds int64, text string) {
	fixture.setTime(now)
	request := api.ApplyRequest{Prune: true, ActivateAfterSeconds: &delaySeconds}
	for word := range strings.FieldsSeq(text) {
		name, seconds, _ := strings.Cut(word, "/")
		const format = "groups: [{name: %s, interval: %ss, rules: [{record: %[1]s, expr: '{} | rate()'}]}]"
		request.Files = append(request.Files, api.RuleFile{Content: fmt.Sprintf(format, name, seconds)})
	}
	_, err := ruleset.Apply(fixture.Context(), fixture.Environment, fixture.Meta, platform.NewLock(fixture.Scheduler), request)
	otlptest.CheckNoError(fixture, err)
}

func (fixture rulesFixture) readSchedule() state.Schedule {
	snapshot, err := fixture.NewReader().ReadAll()
	otlptest.CheckNoError(fixture, err)
	return snapshot.Schedule
}

func (fixture rulesFixture) saveManifest(now int64) *Manifest {
	sets, err := ruleset.SaveSets(fixture.Meta, fixture.readSchedule())
	otlptest.CheckNoError(fixture, err)
	return &Manifest{Settings: testSettings, RuleSets: sets, ClusterTime: now, SealedBefore: now, StoredBefore: now}
}

func (fixture rulesFixture) restoreManifest(now int64, manifest *Manifest) {
	fixture.setTime(now)
	service := &Service{Environment: fixture.Environment, ReadSnapshot: fixture.NewReader().ReadAll}
	_, err := service.BeginRestore(encodeManifest(manifest), "")
	otlptest.CheckNoError(fixture, err)
	history, err := ruleset.ReadHistory(fixture.Meta)
	otlptest.CheckNoError(fixture, err)
	for index, activation := range history {
		if activation.Number != int64(index+1) {
			fixture.Fatalf("the history is %+v, expected each set once", history)
		}
	}
}

func (fixture rulesFixture) expectRules(window int64, expected string) {
	fixture.Helper()
	view := &state.View{Schedule: fixture.readSchedule(), FixedBefore: ruleset.NoEnd}
	cache := ruleset.NewCache(fixture.Meta)
	otlptest.CheckNoError(fixture, cache.Load(view.Schedule.Activations))
	var words []string
	for _, rule := range cache.FindProgram(view, window).Rules() {
		words = append(words, fmt.Sprint(rule.Name, "/", rule.IntervalSeconds))
	}
	slices.Sort(words)
	if actual := strings.Join(words, " "); actual != expected {
		fixture.Errorf("window=%d: the active rules are %q, expected %q", window, actual, expected)
	}
}

func TestRestoreContinuesSchedule(t *testing.T) {
	original, restored := newRulesFixture(t), newRulesFixture(t)
	original.applyRules(0, 0, "old/60")
	original.applyRules(hour, 0, "daily/86400 retired/60 slowed/60")
	original.applyRules(day+hour, 0, "daily/86400 retired/60 slowed/86400")
	original.applyRules(day+2*hour, 3*hour, "daily/86400 slowed/86400")
	for range 2 {
		restored.restoreManifest(day+4*hour, original.saveManifest(day+3*hour))
		restored.expectRules(day+4*hour, "daily/86400 retired/60 slowed/60")
		restored.expectRules(day+5*hour, "daily/86400 slowed/60")
		restored.expectRules(2*day, "daily/86400 slowed/86400")
	}
}

func TestRestoreDiscardsActivationTimesOfWrongClocks(t *testing.T) {
	original, restored := newRulesFixture(t), newRulesFixture(t)
	original.applyRules(0, 0, "daily/86400 old/60")
	original.applyRules(3*day, 0, "daily/86400 new/60")
	manifest := original.saveManifest(4 * day)
	manifest.discardWindows(hour)
	restored.restoreManifest(2*hour, manifest)
	restored.expectRules(2*hour, "daily/86400 new/60")
}

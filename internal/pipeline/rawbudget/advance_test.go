package rawbudget

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
	"github.com/spanfold/spanfold/internal/transport"
)

type manualScheduler struct {
	platform.Scheduler
	uptime time.Duration
}

func (scheduler *manualScheduler) Uptime() time.Duration { return scheduler.uptime }

// usageNetwork answers every call with usage.
type usageNetwork struct {
	transport.Network
	usage Usage
}

func (network usageNetwork) Call(string, transport.Method, time.Duration, ...[]byte) ([]byte, error) {
	return state.Encode(usageAnswer{Usage: network.usage.ListDescending()}), nil
}

// checkerFixture is a cluster in which rule "large" of the first set exceeds the budget, and rule "small" does not.
type checkerFixture struct {
	*testing.T
	*Checker
	scheduler      *manualScheduler
	suspendedNames []string
}

func newCheckerFixture(t *testing.T, interval string) *checkerFixture {
	fixture := &checkerFixture{T: t, scheduler: &manualScheduler{Scheduler: platform.NewSystemScheduler()}}
	usage := Usage{}
	environment := &state.Environment{
		Meta: &simulation.MetaStore{}, Scheduler: fixture.scheduler, Logger: slog.New(slog.DiscardHandler),
		Network: usageNetwork{usage: usage}, Settings: state.Settings{Window: time.Minute, PartitionCount: 1},
	}
	recordSuspension := func(_ context.Context, request api.ApplyRequest) (api.ApplyResponse, error) {
		fixture.suspendedNames = request.Suspension.Rules
		return api.ApplyResponse{}, nil
	}
	config := Config{RawBudget: 100, SuspendOverBudget: true}
	fixture.Checker = NewChecker(environment, ruleset.NewCache(environment.Meta), config, recordSuspension)
	fixture.applyGroup(0, interval, "{} | rate() by (name)")
	ruleList, err := ruleset.ReadUnparsedSet(environment.Meta, 1)
	otlptest.CheckNoError(t, err)
	usage[NewRuleKey(ruleList[0])], usage[NewRuleKey(ruleList[1])] = 500, 50
	return fixture
}

func (fixture *checkerFixture) applyGroup(delaySeconds int64, interval, largeExpression string) {
	record := meta.Write{Key: state.CoordinatorRecord.Key(), Value: state.Encode(state.Coordinator{ClusterTime: 3600})}
	_, err := fixture.environment.Meta.Commit(nil, []meta.Write{record})
	otlptest.CheckNoError(fixture, err)
	const format = "groups: [{name: web, interval: %s, rules: [{record: large, expr: '%s'}, {keep: small, expr: '{}'}]}]"
	files := []api.RuleFile{{Content: fmt.Sprintf(format, interval, largeExpression)}}
	request := api.ApplyRequest{Files: files, ActivateAfterSeconds: &delaySeconds}
	_, err = ruleset.Apply(fixture.Context(), fixture.environment, fixture.environment.Meta, platform.NewLock(fixture.scheduler), request)
	otlptest.CheckNoError(fixture, err)
}

// runChecker passes a snapshot without a backlog to the checker each second.
func (fixture *checkerFixture) runChecker(duration time.Duration) {
	snapshot, err := fixture.environment.NewReader().ReadAll()
	otlptest.CheckNoError(fixture, err)
	snapshot.Nodes, snapshot.Coordinator.Latest.Uptime = []*state.Node{{}}, time.Hour
	snapshot.Cuts = []*state.Cut{{Watermark: state.Watermark{CoveredTime: snapshot.Coordinator.ClusterTime}}}
	for range duration / time.Second {
		fixture.scheduler.uptime += time.Second
		otlptest.CheckNoError(fixture, fixture.Advance(snapshot))
	}
}

func (fixture *checkerFixture) expectOutcome(expected string) {
	fixture.Helper()
	actual := fmt.Sprintf("problems=%d suspended=%v", len(fixture.ListProblems()), fixture.suspendedNames)
	if fixture.suspendedNames = nil; actual != expected {
		fixture.Errorf("the outcome is %q, expected %q", actual, expected)
	}
}

func TestBudgetCoversReplacedVersionWhileItRuns(t *testing.T) {
	for _, testCase := range []struct {
		name, interval string
		delaySeconds   int64
		expected       string
	}{
		{"rollout", "1m", 42, "problems=0 suspended=[]"},
		{"pending change", "1m", 3600, "problems=1 suspended=[large]"},
		{"last window", "24h", 42, "problems=1 suspended=[]"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			fixture := newCheckerFixture(t, testCase.interval)
			fixture.applyGroup(testCase.delaySeconds, testCase.interval, "{} | rate()")
			fixture.runChecker(70 * time.Second)
			fixture.expectOutcome(testCase.expected)
		})
	}
}

func TestCheckerSuspendsOnlyAfterObservingWholePeriod(t *testing.T) {
	fixture := newCheckerFixture(t, "1m")
	for range 2 {
		fixture.runChecker(55 * time.Second)
		fixture.expectOutcome("problems=1 suspended=[]")
		fixture.runChecker(15 * time.Second)
		fixture.expectOutcome("problems=1 suspended=[large]")
		fixture.scheduler.uptime += 30 * time.Second // Another worker has partition 0.
	}
}

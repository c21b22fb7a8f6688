package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/state"
)

// lowerLargeRuleThresholds makes a few rows a large window, and lets most merges take several commits.
func (cluster *cluster) lowerLargeRuleThresholds() {
	cluster.largeRules = merge.LargeRuleOptions{
		LargeRuleBytes: drawElement[int64](cluster, 8, 40, 200), RuleBudgetBytes: 2000,
		FanIn: drawElement(cluster, 2, 3, 16), StepShardCount: drawElement(cluster, 1, 3),
		ShardBytes: drawElement(cluster, 60, 300),
	}
	for _, target := range cluster.listMachines(state.RoleWorker) {
		target.killNode()
		cluster.startNode(target)
	}
}

func withLargeRules(scenario func(*cluster)) func(*cluster) {
	return func(cluster *cluster) {
		cluster.lowerLargeRuleThresholds()
		scenario(cluster)
	}
}

// largeRuleRun has rules whose state grows with every span.
type largeRuleRun struct {
	*cluster
	// durations holds those of the acknowledged spans, by the start of their rule window.
	durations map[int64][]time.Duration
	interval  time.Duration
	spanCount int
}

func startLargeRuleRun(cluster *cluster, interval time.Duration) *largeRuleRun {
	cluster.lowerLargeRuleThresholds()
	request := api.ApplyRequest{Files: []api.RuleFile{{Name: "rules.yaml", Content: fmt.Sprintf(`groups:
- {name: base, rules: [{record: total, expr: '{} | count_over_time()'}]}
- name: long
  team: growth
  interval: %s
  rules:
  - {record: traces, expr: '{} | count_distinct_over_time(trace:id)'}
  - {record: median, expr: '{} | quantile_over_time(duration, 0.5)'}
  - {record: customers, expr: '{} | count_distinct_over_time(trace:id) by (span.customer)'}
  - {record: by_trace, expr: '{} | sum_over_time(duration) by (trace:id)'}`, interval)}}}
	cluster.waitUntil(recoveryTimeout, func() error {
		_, err := cluster.getQueryService().ApplyRules(context.Background(), request)
		return err
	})
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
	cluster.sleep(10 * time.Second)
	return &largeRuleRun{cluster: cluster, durations: map[int64][]time.Duration{}, interval: interval}
}

// sendSpans sends one trace per second.
func (run *largeRuleRun) sendSpans(duration time.Duration) {
	for range duration / time.Second {
		run.sleep(time.Second)
		run.spanCount++
		span := testSpan{
			traceID: pcommon.TraceID{byte(run.Random.Uint32()), byte(run.spanCount), byte(run.spanCount >> 8)},
			endTime: run.Now(), duration: time.Duration(run.Random.IntN(50)), customer: run.Random.IntN(8),
		}
		if run.exportSpans(run.listMachines(state.RoleCollector)[0], []testSpan{span}) {
			start := span.endTime.Truncate(run.interval).Unix()
			run.durations[start] = append(run.durations[start], span.duration)
		}
	}
}

// checkSettledRows expects exact rows for each settled window, whichever merges are unfinished.
func (run *largeRuleRun) checkSettledRows() error {
	settledBefore := run.readSnapshot().FindSettledBoundary()
	actual := map[string]map[int64][]api.Result{"traces": {}, "median": {}, "customers": {}, "by_trace": {}, "total": {}}
	err := run.getQueryService().StreamResults(context.Background(), api.ResultQuery{}, func(result api.Result) error {
		actual[result.Rule][result.WindowStart] = append(actual[result.Rule][result.WindowStart], result)
		return nil
	})
	for start, durations := range run.durations {
		if err != nil || start+state.ToSeconds(run.interval) > settledBefore {
			continue
		}
		var summary string
		for _, result := range slices.Concat(actual["traces"][start], actual["median"][start]) {
			summary += result.Value + result.Quantiles["0.5"] + " "
		}
		var customerSpanCount uint64
		for _, result := range actual["customers"][start] {
			customerSpanCount += result.Count
		}
		summary += fmt.Sprint(customerSpanCount, len(actual["by_trace"][start]))
		count := len(durations)
		median := slices.Sorted(slices.Values(durations))[(count-1)/2]
		if expected := fmt.Sprint(count, int64(median), count, count); summary != expected {
			err = fmt.Errorf("the large rules have %q in window %d, expected %q", summary, start, expected)
		}
	}
	return err
}

func runQueriesDuringLargeMerges(cluster *cluster) {
	run := startLargeRuleRun(cluster, time.Minute)
	cluster.startActivity(0, func() { run.sendSpans(2 * time.Minute) })
	hasMerged := false
	for range 300 {
		cluster.sleep(time.Second)
		if err := run.checkSettledRows(); err != nil {
			cluster.failures = append(cluster.failures, err)
			return
		}
		isMerging := func(window *state.LargeWindow) bool { return len(window.Merges) > 0 }
		hasMerged = hasMerged || slices.ContainsFunc(cluster.readSnapshot().LargeWindows, isMerging)
	}
	if options := cluster.largeRules; !hasMerged && options.StepShardCount*options.ShardBytes < 200 {
		cluster.failures = append(cluster.failures, errors.New("no merge has taken several commits"))
	}
	cluster.checkPromises()
}

// runStalledLargeMerges expects all windows to settle and seal, with exact rows, although no large window advances.
func runStalledLargeMerges(cluster *cluster) {
	run := startLargeRuleRun(cluster, time.Minute)
	cluster.setSlowStep(state.KindLarge)
	maxDelay := cluster.settings.Window + cluster.settings.FlushInterval + 20*time.Second
	for range 120 {
		run.sendSpans(time.Second)
		settledTime := time.Unix(cluster.readSnapshot().FindSettledBoundary(), 0)
		if cluster.Now().Sub(settledTime) > maxDelay {
			err := fmt.Errorf("at %s, windows are settled only before %s", cluster.Now(), settledTime)
			cluster.failures = append(cluster.failures, err)
		}
	}
	cluster.waitUntil(recoveryTimeout, cluster.checkSealed)
	snapshot := cluster.readSnapshot()
	if cluster.largeRules.LargeRuleBytes < 100 && snapshot.FindFinalizedBoundary() == snapshot.FindSealedBoundary() {
		cluster.failures = append(cluster.failures, errors.New("no sealed window has shards"))
	}
	cluster.failures = append(cluster.failures,
		run.checkSettledRows(), cluster.history.Observe(context.Background(), cluster.getQueryService()))
	cluster.setSlowStep("")
	cluster.checkPromises()
}

func runLargeRulesUnderFaults(cluster *cluster) {
	startLargeRuleRun(cluster, 3*cluster.settings.Window)
	cluster.startTraffic(trafficDuration)
	cluster.startFaults(3 * trafficDuration)
	cluster.checkPromises()
}

func (run *largeRuleRun) checkBudgetProblem(isExpected bool) error {
	status, err := run.getQueryService().GetStatus(context.Background())
	problems := strings.Join(status.Problems, "\n")
	isReported := strings.Contains(problems, `rule "traces" of team "growth" has`) &&
		strings.Contains(problems, "spanfold rules suspend traces --abandon")
	if err == nil && isReported != isExpected {
		return fmt.Errorf("the problems are %q, expected the budget among them: %t", problems, isExpected)
	}
	return err
}

// checkAbandoned expects a warning and no row for the window start of the rule "traces".
func (run *largeRuleRun) checkAbandoned(start int64) error {
	var warnings string
	query := api.ResultQuery{Rule: "traces", Start: &start, End: new(start + 1)}
	query.VisitWarning = func(warning api.Warning) { warnings += warning.Text }
	err := run.getQueryService().StreamResults(context.Background(), query, func(result api.Result) error {
		return fmt.Errorf("an abandoned window has the row %+v", result)
	})
	if err == nil && !strings.Contains(warnings, "abandoned") {
		return fmt.Errorf("the warnings are %q, expected one for the abandoned window", warnings)
	}
	return err
}

func runAbandonment(cluster *cluster) {
	const interval = 5 * time.Minute
	run := startLargeRuleRun(cluster, interval)
	start := cluster.Now().Truncate(interval).Add(interval)
	cluster.sleep(start.Sub(cluster.Now()))
	run.sendSpans(200 * time.Second)
	cluster.waitUntil(time.Minute, func() error { return run.checkBudgetProblem(true) })
	for _, suspension := range []api.Suspension{{Reason: "large"}, {Reason: "large", Abandon: true}, {Resume: true}} {
		suspension.Rules = []string{"traces"}
		_, err := cluster.getQueryService().ApplyRules(context.Background(), api.ApplyRequest{Suspension: &suspension})
		cluster.failures = append(cluster.failures, err)
	}
	cluster.failures = append(cluster.failures, run.checkAbandoned(start.Unix()))
	run.sendSpans(30 * time.Second)
	cluster.failures = append(cluster.failures, run.checkBudgetProblem(false))
	run.sendSpans(100 * time.Second)
	cluster.waitUntil(2*interval, cluster.checkSealed)
	cluster.waitUntilNoGarbage()
	cluster.failures = append(cluster.failures, run.checkAbandoned(start.Unix()))
	delete(run.durations, start.Unix())
	cluster.failures = append(cluster.failures, run.checkSettledRows())
}

func TestLargeRules(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]func(*cluster){
		"queries": runQueriesDuringLargeMerges, "faults": runLargeRulesUnderFaults, "abandonment": runAbandonment,
		"stall":        runStalledLargeMerges,
		"rule changes": withLargeRules(runOverlappingFaults), "export": withLargeRules(runExportUnderFaults),
		"lost workers": withLargeRules(runLossOfTwoWorkers), "restores": withLargeRules(runRepeatedRestores),
	} {
		t.Run(name, func(t *testing.T) { runSeedRange(t, (*seedCount+19)/20, scenario) })
	}
}

package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

const edgeRule = `{record: edges, join_windows: 2, ` +
	`expr: '{} | count_over_time() by (parent.resource.service.name as client, resource.service.name as server)'}`

// drawJoinRules returns groups that change between applies. The traces of startTraffic are often longer than their reach.
func (cluster *cluster) drawJoinRules() (groups []string) {
	for index, rule := range []string{
		edgeRule,
		`{record: tiers, max_groups: 2, expr: '{ status = error } | count_over_time() by (root.span.customer, trace:errorCount)'}`,
		fmt.Sprintf(`{record: lengths, join_windows: %d, expr: '{ span:parentID = nil && span.customer > %d } | `+
			`quantile_over_time(trace:duration, 0.5) by (trace:spanCount)'}`, drawElement(cluster, 1, 3), drawElement(cluster, 5, 20)),
		`{record: waits, join_windows: 1, expr: '{ parent:status != error } | sum_over_time(parent:duration - duration) by (trace:rootService)'}`,
	} {
		if cluster.DrawChance(0.7) {
			interval := time.Duration(1+index%3) * cluster.settings.Window
			groups = append(groups, fmt.Sprintf("- {name: join%d, interval: %s, rules: [%s]}", index, interval, rule))
		}
	}
	return groups
}

func TestRulesAcrossSpansAreExactUnderOverlappingFaults(t *testing.T) {
	t.Parallel()
	runSeedRange(t, (*seedCount+3)/4, func(cluster *cluster) {
		cluster.drawExtraRules = cluster.drawJoinRules
		runOverlappingFaults(cluster)
	})
}

// Without faults no span is in doubt, so the check is exact in every row.
func TestRulesAcrossSpansAreExactThroughRollouts(t *testing.T) {
	t.Parallel()
	runSeedRange(t, (*seedCount+9)/10, func(cluster *cluster) {
		cluster.drawExtraRules = cluster.drawJoinRules
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
		for range 6 {
			cluster.startActivity(cluster.DrawDuration(2*trafficDuration), func() { cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules) })
		}
		cluster.startTraffic(2 * trafficDuration)
		cluster.checkPromises()
	})
}

// A rule becomes one across spans and back, so its series move between the main export and a lane.
func TestExportsOfRulesAcrossSpansAreExactUnderFaults(t *testing.T) {
	t.Parallel()
	runSeedRange(t, (*seedCount+9)/10, func(cluster *cluster) {
		cluster.drawExportFilter = func() string { return drawElement(cluster, "", " && trace:spanCount = 1", " && parent:name = nil") }
		runExportUnderFaults(cluster)
	})
}

func TestCountersOfRulesAcrossSpansCountEachWindowOnce(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 3, func(cluster *cluster) {
		cluster.drawExportFilter = func() string { return " && trace:spanCount = 1" }
		run := startCounterRun(cluster, 1000)
		for index := range 60 {
			run.sendCustomerSpans([]int{index % 3, 7}, 0)
			if cluster.sleep(time.Second); index%20 == 10 {
				cluster.restartNode(drawElement(cluster, cluster.listMachines(state.RoleWorker)...))
			}
		}
		run.waitUntilCountersAreExact()
	})
}

// expectEdges returns a check of the rows of edgeRule, each formatted as "client>server state".
func (cluster *cluster) expectEdges(expected string) func() error {
	return func() error {
		var rows []string
		err := cluster.getQueryService().StreamResults(context.Background(), api.ResultQuery{Rule: "edges"}, func(result api.Result) error {
			if result.Group["server"] == "service-1" {
				rows = append(rows, fmt.Sprintf("%s>%s %s", result.Group["client"], result.Group["server"], result.State))
			}
			return nil
		})
		if actual := strings.Join(rows, ", "); err == nil && actual != expected {
			return fmt.Errorf("the edges are %q, expected %q", actual, expected)
		}
		return err
	}
}

func startEdgeCluster(t *testing.T, scenario func(cluster *cluster, child, parent testSpan)) {
	t.Helper()
	created := newClusterWithHold(1, state.DefaultHold, func(settings *state.Settings) {
		settings.Window, settings.Lateness = 10*time.Second, time.Minute
	})
	failures := created.runToCompletion(func(cluster *cluster) {
		cluster.startWithRuleFile("groups: [{name: a, rules: [{record: total, expr: '{} | count_over_time()'}, " + edgeRule + "]}]")
		traceID := pcommon.TraceID{1}
		scenario(cluster, testSpan{traceID: traceID, index: 1, service: 1, endTime: cluster.Now()},
			testSpan{traceID: traceID, endTime: cluster.Now().Add(2 * cluster.settings.Window)})
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

func TestLateParentMovesPartialRow(t *testing.T) {
	t.Parallel()
	startEdgeCluster(t, func(cluster *cluster, child, parent testSpan) {
		collector := cluster.listMachines(state.RoleCollector)[0]
		cluster.exportSpans(collector, []testSpan{child})
		cluster.waitUntil(30*time.Second, cluster.expectEdges(">service-1 partial"))
		// The child's window has closed, and its parent's has not.
		cluster.sleep(child.endTime.Add(75 * time.Second).Sub(cluster.Now()))
		cluster.exportSpans(collector, []testSpan{parent})
		cluster.waitUntil(30*time.Second, cluster.expectEdges("service-0>service-1 partial"))
		cluster.checkPromises()
		cluster.failures = append(cluster.failures, cluster.expectEdges("service-0>service-1 sealed")())
	})
}

func TestStalledJoinDelaysNoOtherRule(t *testing.T) {
	t.Parallel()
	startEdgeCluster(t, func(cluster *cluster, child, parent testSpan) {
		setSlowStep := func(step state.Kind) {
			for _, target := range cluster.machines {
				target.slowStep = step
			}
		}
		setSlowStep(state.KindJoin)
		cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], []testSpan{child, parent})
		cluster.sleep(10 * time.Minute)
		status, err := cluster.getQueryService().GetStatus(context.Background())
		if err != nil || status.SealedBefore < cluster.Now().Unix()-130 || status.JoinSealedBefore > child.endTime.Unix() ||
			!strings.Contains(strings.Join(status.Problems, "\n"), "rules across spans") {
			cluster.failures = append(cluster.failures, fmt.Errorf("status is %+v with error %w, expected that only the join is behind", status, err))
		}
		setSlowStep("")
		cluster.checkPromises()
	})
}

func TestRestoreKeepsRulesAcrossSpans(t *testing.T) {
	t.Parallel()
	startEdgeCluster(t, func(cluster *cluster, child, parent testSpan) {
		cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], []testSpan{child, parent})
		cluster.waitUntil(recoveryTimeout, cluster.expectEdges("service-0>service-1 sealed"))
		files, err := cluster.saveBackup()
		cluster.failures = append(cluster.failures, err)
		cluster.replaceCluster(5 * time.Minute)
		cluster.waitUntil(recoveryTimeout, func() error { return cluster.restoreBackup(files) })
		cluster.failures = append(cluster.failures, cluster.expectEdges("service-0>service-1 sealed")())
		cluster.sleep(3 * time.Minute) // The gap and the reach of the rule have passed.
		child.endTime, parent.endTime, parent.service = cluster.Now(), cluster.Now(), 2
		cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], []testSpan{child, parent})
		cluster.waitUntil(recoveryTimeout, func() error {
			if cluster.expectEdges("service-2>service-1 sealed, service-0>service-1 sealed")() == nil {
				return nil
			}
			return cluster.expectEdges("service-0>service-1 sealed, service-2>service-1 sealed")()
		})
	})
}

// The replaced rule set stays in the schedule until the next apply.
func TestLowerJoinWindowsShortenSealDelay(t *testing.T) {
	t.Parallel()
	startEdgeCluster(t, func(cluster *cluster, child, parent testSpan) {
		for _, rule := range []string{strings.Replace(edgeRule, "join_windows: 2", "join_windows: 12", 1), edgeRule} {
			cluster.startWithRuleFile("groups: [{name: a, rules: [{record: total, expr: '{} | count_over_time()'}, " + rule + "]}]")
			cluster.sleep(150 * time.Second)
		}
		child.endTime, parent.endTime = cluster.Now(), cluster.Now()
		cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], []testSpan{child, parent})
		cluster.waitUntil(recoveryTimeout, cluster.expectEdges("service-0>service-1 sealed"))
		cluster.waitUntil(time.Minute, func() error {
			snapshot := cluster.readSnapshot()
			if delaySeconds := snapshot.FindSealedBoundary() - snapshot.FindJoinSealedBoundary(); delaySeconds > 20 {
				return fmt.Errorf("the rule with join_windows=2 seals %d s after the others, expected 20 s", delaySeconds)
			}
			return nil
		})
	})
}

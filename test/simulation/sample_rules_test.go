package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/verify"
)

const (
	// The customers of the spans that policyRules matches.
	droppedCustomer, sampledCustomer, boundedCustomer, otherCustomer = 1, 11, 21, 35
	policyRules                                                      = `{sample: never, ratio: 0, expr: '{ span.customer < 10 }'},
		{sample: always, ratio: 1, expr: '{ span.customer >= 10 && span.customer < 15 }'},
		{sample: half, ratio: 0.5, expr: '{ span.customer >= 15 && span.customer < 20 }'},
		{keep: large, expr: '{ span.customer >= 20 && span.customer < 25 && (trace:spanCount > 3 || trace:duration >= 20s) }'}`
)

func (cluster *cluster) applyPolicy(ruleList string, isTeamScoped bool) error {
	content := "groups: [{name: base, rules: [{record: total, expr: '{} | count_over_time()'}, " + ruleList + "]}]"
	_, err := cluster.getQueryService().ApplyRules(context.Background(), api.ApplyRequest{
		Files: []api.RuleFile{{Name: "rules.yaml", Content: content}}, Prune: true, IsTeamScoped: isTeamScoped,
	})
	return err
}

// runWithPolicy starts a cluster whose first rule set has policyRules, so the checker is certain of them.
func runWithPolicy(t *testing.T, seedCount uint64, override func(*state.Settings), scenario func(*cluster)) {
	for seed := *firstSeed; seed < *firstSeed+seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			created := newClusterWithHold(seed, state.DefaultHold, override)
			created.history = verify.NewHistory(verify.Options{
				Concurrency: 1, TraceMemory: created.settings.TraceMemory, SampleRate: max(created.settings.SampleRatio, 1e-9),
			})
			for _, err := range created.runToCompletion(func(cluster *cluster) {
				cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
				cluster.waitUntil(recoveryTimeout, func() error { return cluster.applyPolicy(policyRules, false) })
				cluster.sleep(10 * time.Second)
				scenario(cluster)
			}) {
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
}

func (cluster *cluster) sendCustomerSpan(id pcommon.TraceID, index, customer int) {
	cluster.sendUntilFinal(testSpan{traceID: id, index: index, customer: customer, endTime: cluster.Now()})
}

func sampleAll(settings *state.Settings) {
	settings.SampleRatio, settings.TraceMemory = 1, 15*time.Minute
}

func TestPromisesHoldWithSampleRulesUnderFaults(t *testing.T) {
	t.Parallel()
	sampleMost := func(settings *state.Settings) { settings.SampleRatio, settings.TraceMemory = 0.7, 15*time.Minute }
	runWithPolicy(t, max(*seedCount/4, 1), sampleMost, func(cluster *cluster) {
		cluster.startTraffic(trafficDuration)
		cluster.startFaults(trafficDuration * 3 / 2)
		cluster.startActivity(cluster.DrawDuration(2*trafficDuration), func() {
			cluster.waitUntil(recoveryTimeout, func() error {
				return cluster.applyPolicy(policyRules+", {sample: late, ratio: 0.1, expr: '{ span.customer > 30 }'}", false)
			})
		})
		cluster.checkPromises()
	})
}

// The matching span arrives at any time around the end of the hold, while workers crash.
func TestSampleDecisionIsMadeOnce(t *testing.T) {
	t.Parallel()
	runWithPolicy(t, 4, sampleAll, func(cluster *cluster) {
		const traceCount = 400
		isTimely := map[pcommon.TraceID]bool{}
		for index := range traceCount {
			id, delay := pcommon.TraceID{1, byte(index), byte(index >> 8)}, 20*time.Second+cluster.DrawDuration(40*time.Second)
			cluster.startActivity(time.Duration(index)*200*time.Millisecond, func() {
				sentAt := cluster.Now()
				cluster.sendCustomerSpan(id, 0, []int{otherCustomer, droppedCustomer}[index%2])
				cluster.sleep(delay)
				cluster.sendCustomerSpan(id, 1, []int{droppedCustomer, sampledCustomer}[index%2])
				isTimely[id] = cluster.Now().Sub(sentAt) <= cluster.settings.Hold
			})
		}
		for range 5 {
			cluster.sleep(15*time.Second + cluster.DrawDuration(10*time.Second))
			cluster.restartNode(drawElement(cluster, cluster.listMachines(state.RoleWorker)...))
		}
		cluster.checkPromises()
		counts := map[string]int{}
		for index := range traceCount {
			id := pcommon.TraceID{1, byte(index), byte(index >> 8)}
			if counts[fmt.Sprint(index%2, ": ", cluster.describeTrace(id))]++; isTimely[id] {
				cluster.checkTrace(id, []string{"404", "complete 2"}[index%2])
			}
		}
		if len(counts) != 4 || counts["0: complete 2"] == 0 || counts["0: 404"] == 0 || counts["1: complete 2"] == 0 || counts["1: 404"] == 0 {
			t.Errorf("the traces are %v, expected whole and absent ones of both kinds, and no others", counts)
		}
	})
}

// killOwnerAndPeers returns the machines that it has stopped, so that the streams of owner are missing.
func (cluster *cluster) killOwnerAndPeers(owner *machine) (stopped []*machine) {
	for _, target := range cluster.listMachines(state.RoleCollector) {
		isPeer := func(stream *state.Stream) bool { return stream.Owner.ID == owner.id && stream.Peer.ID == target.id }
		if target == owner || slices.ContainsFunc(cluster.readSnapshot().Streams, isPeer) {
			stopped = append(stopped, target)
		}
	}
	for _, target := range stopped {
		target.killNode()
	}
	return stopped
}

// sendToRunningCollector omits the attempts at stopped collectors, which could take longer than the lateness.
func (cluster *cluster) sendToRunningCollector(spans []testSpan) {
	running := slices.DeleteFunc(cluster.listMachines(state.RoleCollector), func(target *machine) bool { return target.node == nil })
	for index := 0; !cluster.exportSpans(running[index%len(running)], spans); index++ {
		cluster.sleep(100 * time.Millisecond)
	}
}

// The spans of a release without a stream have open sample decisions, and are stored singly.
func TestEstimateCountsSpansReleasedWithoutStream(t *testing.T) {
	t.Parallel()
	sampleHalf := func(settings *state.Settings) { settings.SampleRatio, settings.TraceMemory = 0.5, 15*time.Minute }
	runWithPolicy(t, 2, sampleHalf, func(cluster *cluster) {
		const traceCount = 400
		for range 4 {
			cluster.addMachine(state.RoleCollector)
		}
		cluster.separateRoles()
		start, stopped := cluster.Now(), cluster.killOwnerAndPeers(cluster.machines[len(cluster.machines)-1])
		var spans []testSpan
		for index := range 3 * traceCount {
			customer := []int{otherCustomer, sampledCustomer, droppedCustomer}[index%3]
			spans = append(spans, testSpan{traceID: pcommon.TraceID{1, byte(index), byte(index >> 8)}, customer: customer, endTime: cluster.Now()})
		}
		cluster.sendToRunningCollector(spans)
		cluster.sleep(state.UnconfirmedReleaseTimeout + 2*time.Minute)
		cluster.checkTrace(spans[2].traceID, "pending 1")
		for _, target := range stopped {
			cluster.startNode(target)
		}
		cluster.checkPromises()
		cluster.sleep(2 * time.Minute) // The window seals before the stall ends, during which a query gets status 503.
		for index, expected := range []float64{traceCount, traceCount, 0} {
			var response api.MetricsResponse
			query := fmt.Sprintf("{ span.customer = %d } | count_over_time()", spans[index].customer)
			failure := cluster.queryTempoRange(t, "metrics/query", query, start.Add(-time.Second), &response)
			if len(response.Series) != 1 || math.Abs(response.Series[0].Value-expected) > expected/5 {
				t.Errorf("%s returns %s %s, expected about %v", query, state.Encode(response.Series), failure, expected)
			}
		}
	})
}

// A release without a stream stores every span. That must not fix a decision which the stream's spans change.
func TestSampleDecisionAwaitsMissingStream(t *testing.T) {
	t.Parallel()
	runWithPolicy(t, 2, sampleAll, func(cluster *cluster) {
		for range 4 {
			cluster.addMachine(state.RoleCollector)
		}
		cluster.separateRoles()
		droppedID, sampledID, hiddenID := pcommon.TraceID{1}, pcommon.TraceID{2}, pcommon.TraceID{3}
		owner := cluster.machines[len(cluster.machines)-1]
		if !cluster.exportSpans(owner, []testSpan{
			{traceID: droppedID, index: 1, customer: droppedCustomer, endTime: cluster.Now()},
			{traceID: sampledID, index: 1, customer: sampledCustomer, endTime: cluster.Now()},
			{traceID: hiddenID, customer: otherCustomer, endTime: cluster.Now()},
		}) {
			t.Error("the spans are not acknowledged")
		}
		stopped := cluster.killOwnerAndPeers(owner)
		cluster.sendToRunningCollector([]testSpan{
			{traceID: droppedID, customer: otherCustomer, endTime: cluster.Now()}, {traceID: sampledID, customer: droppedCustomer, endTime: cluster.Now()},
		})
		cluster.sleep(state.UnconfirmedReleaseTimeout + 2*time.Minute)
		if trace, err := cluster.getQueryService().GetTrace(context.Background(), droppedID.String()); trace.KeepReason != "missing_collector" {
			t.Errorf("the keep reason is %q with error %v, expected missing_collector", trace.KeepReason, err)
		}
		for _, target := range stopped {
			cluster.startNode(target)
		}
		cluster.waitUntil(recoveryTimeout, func() error {
			if actual := cluster.describeTrace(hiddenID); actual != "complete 1" {
				return fmt.Errorf("the trace of the missing stream is %q", actual)
			}
			return nil
		})
		cluster.sendCustomerSpan(hiddenID, 1, droppedCustomer)
		cluster.checkPromises()
		cluster.checkTrace(sampledID, "complete 2")
		cluster.checkTrace(hiddenID, "complete 2")
	})
}

// Without the rule's ratio in FindLowestSampleRatio, the returning trace would be within every ratio, and need no proof.
func TestTraceThatSampleRuleFoldedIsNeverComplete(t *testing.T) {
	t.Parallel()
	runWithPolicy(t, 1, func(settings *state.Settings) { settings.SampleRatio, settings.TraceMemory = 1, 10*time.Second }, func(cluster *cluster) {
		foldedID, restoredID, sampledID := pcommon.TraceID{1}, pcommon.TraceID{2}, pcommon.TraceID{3}
		cluster.sendCustomerSpan(foldedID, 1, droppedCustomer)
		cluster.sendCustomerSpan(restoredID, 1, droppedCustomer)
		cluster.sendCustomerSpan(sampledID, 0, otherCustomer)
		cluster.sleep(6 * time.Minute) // Only the archive and the folded index have the traces now.
		cluster.sendCustomerSpan(sampledID, 1, droppedCustomer)
		cluster.failures = append(cluster.failures, cluster.applyPolicy("", false))
		cluster.sleep(2 * time.Minute)
		cluster.sendCustomerSpan(foldedID, 0, otherCustomer)
		cluster.sleep(time.Minute)
		cluster.checkInterfaces(foldedID, expectedFoldedEarlier)
		cluster.checkTrace(sampledID, "complete 2")

		files, err := cluster.saveBackup()
		cluster.failures = append(cluster.failures, err)
		cluster.replaceCluster(time.Minute)
		cluster.waitUntil(recoveryTimeout, func() error { return cluster.restoreBackup(files) })
		cluster.sleep(2 * time.Minute)
		cluster.sendCustomerSpan(restoredID, 0, otherCustomer)
		cluster.sleep(time.Minute)
		cluster.checkTrace(restoredID, "incomplete 1")
	})
}

func TestTraceBoundsSurviveFailover(t *testing.T) {
	t.Parallel()
	sampleNone := func(settings *state.Settings) {
		settings.SampleRatio, settings.TraceMemory, settings.Lateness = 0, 15*time.Minute, time.Minute
	}
	runWithPolicy(t, 2, sampleNone, func(cluster *cluster) {
		start := cluster.Now()
		firstSpan := func(trace byte, customer int) testSpan {
			return testSpan{traceID: pcommon.TraceID{trace}, customer: customer, endTime: start.Add(-10 * time.Second)}
		}
		nextSpan := func(trace byte, index int, duration time.Duration) testSpan {
			return testSpan{traceID: pcommon.TraceID{trace}, index: index, customer: otherCustomer, endTime: start.Add(duration - 10*time.Second)}
		}
		for trace := range byte(6) {
			cluster.sendUntilFinal(firstSpan(trace+1, []int{boundedCustomer, otherCustomer}[trace/5]))
		}
		cluster.sleep(12 * time.Second)
		for _, target := range cluster.listMachines(state.RoleWorker) {
			cluster.restartNode(target)
		}
		cluster.sendUntilFinal(nextSpan(1, 1, 20*time.Second), nextSpan(2, 1, 20*time.Second-1), nextSpan(6, 1, 20*time.Second),
			nextSpan(3, 1, 0), nextSpan(3, 2, 0), nextSpan(3, 3, 0), nextSpan(4, 1, 0), nextSpan(4, 2, 0), nextSpan(4, 2, 0))
		cluster.sleep(2 * time.Minute)
		cluster.sendUntilFinal(nextSpan(5, 1, cluster.Now().Sub(start)+10*time.Second))
		cluster.checkPromises()
		for index, expected := range []string{"complete 2", "404", "complete 4", "404", "incomplete 1", "404"} {
			cluster.checkTrace(pcommon.TraceID{byte(index + 1)}, expected)
		}
	})
}

func TestRawUsageAndPreviewOfPolicies(t *testing.T) {
	t.Parallel()
	runWithPolicy(t, 1, func(settings *state.Settings) { settings.SampleRatio = 0.25 }, func(cluster *cluster) {
		const traceCount = 400
		var spans []testSpan
		for index := range 3 * traceCount {
			for spanIndex := range 4 {
				customer := []int{sampledCustomer, boundedCustomer, otherCustomer}[index%3]
				spans = append(spans, testSpan{traceID: pcommon.TraceID{1, byte(index), byte(index >> 8)}, index: spanIndex, customer: customer, endTime: cluster.Now()})
			}
		}
		cluster.sendUntilFinal(spans...)
		cluster.sleep(time.Minute)
		checkNear := func(subject string, actual, expected uint64) {
			if actual < expected*3/4 || actual > expected*5/4 {
				t.Errorf("%s is %d, expected about %d", subject, actual, expected)
			}
		}
		usage := map[string]uint64{}
		for _, target := range cluster.listMachines(state.RoleCollector) {
			for key, spanCount := range target.node.BuildObservation().RawUsage {
				usage[key.Name] += uint64(spanCount)
			}
		}
		if checkNear("the raw usage of the sample rule", usage["always"], 3*traceCount); len(usage) != 2 || usage["large"] != 4*traceCount {
			t.Errorf("the raw usage is %v, expected the sample rule, and %d spans of the keep rule", usage, 4*traceCount)
		}
		cluster.sleep(time.Minute)
		preview, err := cluster.getQueryService().PreviewRules(context.Background(), api.PreviewRequest{Files: []api.RuleFile{{Content: `groups: [{name: a, rules: [
			{sample: lower, ratio: 0.5, expr: '{ span.customer = 11 }'}, {sample: raise, ratio: 0.75, expr: '{ span.customer = 35 }'},
			{keep: four, expr: '{ trace:spanCount >= 4 }'}, {keep: five, expr: '{ trace:spanCount >= 5 }'}]}]`}}})
		if err != nil {
			t.Errorf("preview: %v", err)
			return
		}
		checkNear("the estimate of all spans", preview.Spans.Estimated, 12*traceCount)
		checkNear("the removal by a lower ratio", preview.Rules[0].RemovedSpans.Estimated, 2*traceCount)
		checkNear("the addition by a higher ratio", preview.Rules[1].AddedSpans.Estimated, 2*traceCount)
		checkNear("the addition by a reached bound", preview.Rules[2].AddedSpans.Estimated, 3*traceCount)
		checkNear("the matches of a bound that is not reached", preview.Rules[3].Matches.Estimated, 0)
		if !strings.Contains(fmt.Sprint(preview.Warnings), "ratio 0") {
			t.Errorf("the warnings are %q, expected one about the rule with the ratio 0", preview.Warnings)
		}
	})
}

// A rule with a low ratio can leave a group without any stored trace. Its margin must not be that of the cluster's ratio.
func TestMarginCoversLowRuleRatio(t *testing.T) {
	t.Parallel()
	runWithPolicy(t, 1, func(settings *state.Settings) { settings.SampleRatio = 0.5 }, func(cluster *cluster) {
		const traceCount = 200
		cluster.failures = append(cluster.failures, cluster.applyPolicy(policyRules+", {sample: rare, ratio: 0.00001, expr: '{ span.customer > 30 }'}", false))
		cluster.sleep(2 * time.Minute)
		start := cluster.Now().Add(-time.Second)
		var spans []testSpan
		for index := range traceCount {
			spans = append(spans, testSpan{traceID: pcommon.TraceID{1, byte(index)}, customer: otherCustomer, endTime: cluster.Now()})
		}
		cluster.sendUntilFinal(spans...)
		for step := range 3 { // The last two steps run after the rule's deletion, and after its set has left the schedule.
			cluster.sleep(3 * time.Minute)
			var response api.MetricsResponse
			failure := cluster.queryTempoRange(t, "metrics/query", "{} | count_over_time()", start, &response)
			if len(response.Series) != 1 || response.Series[0].Margin == nil || math.Abs(response.Series[0].Value-traceCount) > *response.Series[0].Margin {
				t.Errorf("step %d: the estimate is %s %s, expected a margin that covers %d", step, state.Encode(response.Series), failure, traceCount)
			}
			cluster.failures = append(cluster.failures, cluster.applyPolicy(fmt.Sprintf("{keep: other, expr: '{ span.customer = %d }'}", step), false))
		}
	})
}

func TestOnlyAdminLowersSampleRatio(t *testing.T) {
	t.Parallel()
	runWithPolicy(t, 1, func(settings *state.Settings) { settings.SampleRatio = 0.25 }, func(cluster *cluster) {
		checkStatus := func(subject string, err error, expected int) {
			actual := http.StatusOK
			if failure, isAPIError := errors.AsType[*api.Error](err); isAPIError {
				actual = failure.StatusCode
			}
			if actual != expected || (err == nil) != (expected == http.StatusOK) {
				t.Errorf("%s has status %d and error %v, expected %d", subject, actual, err, expected)
			}
		}
		checkStatus("a lower ratio", cluster.applyPolicy(policyRules+", {sample: a, ratio: 0.2, expr: '{}'}", true), http.StatusForbidden)
		checkStatus("a wider filter", cluster.applyPolicy(strings.Replace(policyRules, "< 10", "< 99", 1), true), http.StatusForbidden)
		checkStatus("the cluster's ratio", cluster.applyPolicy(policyRules+", {sample: a, ratio: 0.25, expr: '{}'}", true), http.StatusOK)
		checkStatus("a removal", cluster.applyPolicy("", true), http.StatusOK)
		_, err := cluster.getQueryService().ApplyRules(context.Background(), api.ApplyRequest{RollbackTo: new(int64(1)), IsTeamScoped: true})
		checkStatus("a rollback to a lower ratio", err, http.StatusForbidden)
	})
}

package simulation_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/state"
)

// applyUnequalRules is applyNewVersions, except that "long" keeps its version and has only one group.
// "other" is as large as "short".
func (run *exportRun) applyUnequalRules() error {
	content := fmt.Sprintf(`groups:
- {name: short, rules: [{record: short, expr: '{ name != "%d" } | count_over_time() by (span.customer)'}]}
- {name: other, rules: [{record: other, expr: '{} | count_over_time() by (span.customer)'}]}
- name: long
  interval: %s
  rules: [{record: long, expr: '{ status = error } | count_over_time() by (span.customer)'}]`,
		run.Random.Uint64(), 3*run.settings.Window)
	request := api.ApplyRequest{Files: []api.RuleFile{{Name: "rules.yaml", Content: content}}}
	_, err := run.getQueryService().ApplyRules(context.Background(), request)
	return err
}

// sendCustomers sends a span for each of customerCount customers every 20 s. That of customer 0 is an error.
func (run *exportRun) sendCustomers(customerCount int, duration time.Duration) {
	for end := run.Elapsed() + duration; run.Elapsed() < end; run.sleep(20 * time.Second) {
		spans := make([]testSpan, customerCount)
		for customer := range spans {
			spans[customer] = testSpan{endTime: run.Now(), customer: customer, isError: customer == 0}
			binary.BigEndian.PutUint64(spans[customer].traceID[8:], run.Random.Uint64())
		}
		run.exportSpans(run.listMachines(state.RoleCollector)[0], spans)
	}
}

// checkSmallRuleOnTime expects "long" and "other" to be sent within 30 s, and the gauge to report the lag of "short".
func (run *exportRun) checkSmallRuleOnTime() error {
	snapshot := run.readSnapshot()
	boundaries := map[string]int64{
		`"long"`: snapshot.FindSealedBoundary(), `"long:partial"`: snapshot.FindSettledBoundary(),
		`"other"`: snapshot.FindSealedBoundary(), `"other:partial"`: snapshot.FindSettledBoundary(),
	}
	for name, boundary := range boundaries {
		var actual int64
		for series, lastTime := range run.backend.lastSampleTimes {
			if strings.Contains(series, name) {
				actual = max(actual, lastTime)
			}
		}
		if expected := boundary - 3*run.settings.WindowSeconds() - 30; actual < expected {
			return fmt.Errorf("the newest sample of %s is at %d, expected at least %d", name, actual, expected)
		}
	}
	if actual := run.backend.maxLargeRuleLag; actual < 120 {
		return fmt.Errorf("the lag of large rules has reached %v s, expected at least 120", actual)
	}
	return nil
}

// checkNoRuleDeferred expects no window after since to be deferred.
func (run *exportRun) checkNoRuleDeferred(since time.Time) error {
	for _, kind := range state.ExportKinds {
		for _, cursor := range run.readSnapshot().Cursors.Exports[kind] {
			for _, rule := range cursor.Export.DeferredRules {
				if rule.LastEnd > since.Unix() {
					return fmt.Errorf("%s has deferred %+v, expected no window after %d", kind, rule, since.Unix())
				}
			}
		}
	}
	return nil
}

// runStalledLargeExport stalls a large window, after which its rule becomes small and gets a new version.
func runStalledLargeExport(extraStallDuration time.Duration, expiresBacklog bool) func(*cluster) {
	return func(cluster *cluster) {
		cluster.lowerLargeRuleThresholds()
		cluster.largeRules.LargeRuleBytes, cluster.largeRules.RuleBudgetBytes = 1000, 1<<30
		cluster.largeRules.ShardBytes = 10_000
		run := &exportRun{cluster: cluster, backend: cluster.startExportBackend(), sealedBits: map[sampleKey]uint64{}}
		cluster.waitUntil(recoveryTimeout, run.applyUnequalRules)
		run.backend.stalledRule, run.backend.acceptsOldSamples = "short", extraStallDuration > 0
		run.sendCustomers(600, time.Minute)
		run.sendCustomers(3, time.Minute)
		cluster.waitUntil(recoveryTimeout, run.applyUnequalRules)
		cluster.restartNode(drawElement(cluster, cluster.listMachines(state.RoleWorker)...))
		run.sendCustomers(4, cluster.settings.Lateness+3*time.Minute)
		cluster.failures = append(cluster.failures, run.checkSmallRuleOnTime())
		run.sendCustomers(2, extraStallDuration)
		cluster.failures = append(cluster.failures, run.checkSmallRuleOnTime())
		if minTime := cluster.Now().Add(-cluster.settings.Lateness - 150*time.Second).Unix(); expiresBacklog {
			run.backend.headTime = minTime + 3600
			run.isOptional = func(key sampleKey) bool { return key.time < minTime && strings.Contains(key.series, "short") }
		}

		run.backend.stalledRule = ""
		cluster.sleep(extraStallDuration / 6)
		run.waitUntilReceived()
		cluster.sleep(time.Minute)
		caughtUpTime := cluster.Now()
		run.sendCustomers(3, time.Minute)
		run.waitUntilReceived()
		cluster.failures = append(cluster.failures, run.checkNoRuleDeferred(caughtUpTime))
		hasSkipped := slices.ContainsFunc(run.readSnapshot().Cursors.Exports[state.KindWriteLarge], func(cursor state.ExportCursor) bool {
			return cursor.Export.SkippedWindows.TotalCount > 0
		})
		if hasSkipped != expiresBacklog {
			cluster.failures = append(cluster.failures,
				fmt.Errorf("hasSkipped is %t, expected %t", hasSkipped, expiresBacklog))
		}
	}
}

func TestLargeRuleDelaysOnlyItsOwnRemoteWrite(t *testing.T) {
	t.Parallel()
	runSeedRange(t, (*seedCount+49)/50, runStalledLargeExport(0, false))
}

func TestLargeRuleLosesNoSealedSampleAfterAnHour(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, runStalledLargeExport(export.MaxLead+12*time.Minute, false))
}

// The backend refuses the stalled samples for good once any series is an hour ahead of them.
func TestLargeRuleSkipsOnlyItsOwnOldSamples(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, runStalledLargeExport(0, true))
}

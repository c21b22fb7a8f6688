package simulation_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/state"
)

// runManyGrowingRules expects exact rows, and run objects whose size does not grow with the window's age.
func runManyGrowingRules(cluster *cluster, options merge.LargeRuleOptions, interval time.Duration, spansPerSecond int) {
	const ruleCount, spanCount, maxRunBytes = 80, 150, 32 << 10
	cluster.largeRules = options
	for _, target := range cluster.listMachines(state.RoleWorker) {
		target.killNode()
		cluster.startNode(target)
	}
	cluster.startWithRuleFile(formatPayloadRules(ruleCount, interval))
	cluster.sleep(cluster.Now().Truncate(interval).Add(interval).Sub(cluster.Now()))
	var peakBytes int64
	measureRuns := func() {
		for _, stored := range cluster.readSnapshot().ListObjects(state.CollectionRuns) {
			peakBytes = max(peakBytes, stored.Size)
		}
	}
	for index := range spanCount {
		span := cluster.buildPayloadSpan(index, 3)
		span.payload = fmt.Append(span.payload, cluster.Random.Uint64())
		cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], []testSpan{span})
		if index%spansPerSecond == 0 {
			cluster.sleep(time.Second)
			measureRuns()
		}
	}
	cluster.waitUntil(recoveryTimeout+interval, func() error {
		measureRuns()
		return cluster.checkSealed()
	})
	cluster.waitUntilNoGarbage()
	cluster.failures = append(cluster.failures, cluster.checkSingleSpanRows(ruleCount*spanCount))
	if spansPerSecond == 1 && peakBytes > maxRunBytes { // One batch of a burst is larger.
		err := fmt.Errorf("a run object has %d bytes, expected at most %d", peakBytes, maxRunBytes)
		cluster.failures = append(cluster.failures, err)
	}
}

func TestSharedRunsOfManyRulesAreBounded(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		options        merge.LargeRuleOptions
		interval       time.Duration
		spansPerSecond int
	}{
		"large rules":    {merge.LargeRuleOptions{LargeRuleBytes: 100, RewriteBytes: 16 << 10}, 3 * time.Minute, 1},
		"small rules":    {merge.LargeRuleOptions{RewriteBytes: 16 << 10}, 5 * time.Minute, 1},
		"oversized seal": {merge.LargeRuleOptions{RewriteBytes: 2 << 10}, 10 * time.Second, 150},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := newClusterWithHold(0, state.DefaultHold, func(settings *state.Settings) {
				settings.PartitionCount, settings.Lateness, settings.FlushInterval = 1, 5*time.Second, 10*time.Second
			})
			scenario := func(cluster *cluster) { runManyGrowingRules(cluster, test.options, test.interval, test.spansPerSecond) }
			if err := errors.Join(run.runToCompletion(scenario)...); err != nil {
				t.Fatal(err)
			}
		})
	}
}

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
func runManyGrowingRules(cluster *cluster, largeRuleBytes int64, interval time.Duration, spansPerSecond int) {
	const ruleCount, spanCount, rewriteBytes, maxRunBytes = 80, 150, 16 << 10, 128 << 10
	cluster.largeRules = merge.LargeRuleOptions{LargeRuleBytes: largeRuleBytes, RewriteBytes: rewriteBytes}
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
	if peakBytes > maxRunBytes {
		err := fmt.Errorf("a run object has %d bytes, expected at most %d", peakBytes, maxRunBytes)
		cluster.failures = append(cluster.failures, err)
	}
}

func TestSharedRunsOfManyRulesAreBounded(t *testing.T) {
	for name, scenario := range map[string]func(*cluster){
		"large rules": func(cluster *cluster) { runManyGrowingRules(cluster, 100, 3*time.Minute, 1) },
		"small rules": func(cluster *cluster) { runManyGrowingRules(cluster, 1<<20, 5*time.Minute, 1) },
		"burst":       func(cluster *cluster) { runManyGrowingRules(cluster, 1<<20, 10*time.Second, 150) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newClusterWithHold(0, state.DefaultHold, func(settings *state.Settings) {
				settings.PartitionCount, settings.Lateness, settings.FlushInterval = 1, 5*time.Second, 10*time.Second
			})
			if err := errors.Join(cluster.runToCompletion(scenario)...); err != nil {
				t.Fatal(err)
			}
		})
	}
}

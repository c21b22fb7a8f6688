package simulation_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/state"
)

// runUsageOfLargeRules compares a scan of a sealed window's shards with the counts of its results objects.
func runUsageOfLargeRules(cluster *cluster) {
	const interval = 5 * time.Minute
	run := startLargeRuleRun(cluster, interval)
	cluster.setSlowStep(state.KindLarge)
	end := cluster.Now().Add(time.Minute).Truncate(interval).Add(interval)
	cluster.sleep(end.Sub(cluster.Now()) - time.Minute)
	run.sendSpans(40 * time.Second)
	measureAfter := func(findBoundary func(*state.Snapshot) int64) []api.RuleUsage {
		cluster.waitUntil(recoveryTimeout, func() error {
			if actual := findBoundary(cluster.readSnapshot()); actual < end.Unix() {
				return fmt.Errorf("the boundary is %d, expected at least %d", actual, end.Unix())
			}
			return nil
		})
		usage, err := query.NewUsageMeter(cluster.getQueryService()).GetUsage(context.Background(), api.StateSealed, time.Hour)
		cluster.failures = append(cluster.failures, err)
		return slices.DeleteFunc(usage.Rules, func(rule api.RuleUsage) bool { return rule.Team != "growth" })
	}
	expected := measureAfter((*state.Snapshot).FindSealedBoundary)
	cluster.setSlowStep("")
	actual := measureAfter((*state.Snapshot).FindFinalizedBoundary)
	results, err := state.ReadRecords[state.Object](cluster.meta, state.CollectionResults.Range())
	hasCounts := slices.ContainsFunc(results, func(stored *state.Object) bool { return stored.Rows.GroupCount > 0 })
	if cluster.failures = append(cluster.failures, err); !hasCounts || len(actual) != 4 || fmt.Sprint(actual) != fmt.Sprint(expected) {
		cluster.failures = append(cluster.failures,
			fmt.Errorf("hasCounts=%t usage=%+v, expected counts and these 4 rules: %+v", hasCounts, actual, expected))
	}
}

func TestUsageOfLargeRulesEqualsScan(t *testing.T) {
	t.Parallel()
	runSeedRange(t, (*seedCount+19)/20, runUsageOfLargeRules)
}

package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
)

// checkJoinedTotals compares a rule across spans that counts every span with the rule total, in the windows that both
// have sealed. It fails until the former has sealed a window from firstExpected on.
func (cluster *cluster) checkJoinedTotals(firstExpected int64) error {
	counts, rowCounts := map[string]map[int64]uint64{"total": {}, "joined": {}, "minutely": {}}, map[string]int{}
	var failures []error
	err := cluster.getQueryService().StreamResults(context.Background(), api.ResultQuery{}, func(row api.Result) error {
		key := fmt.Sprint(row.Rule, " in window ", row.WindowStart)
		if rowCounts[key]++; rowCounts[key] > 1 {
			failures = append(failures, fmt.Errorf("%s has several rows", key))
		}
		if row.State == api.StateSealed {
			counts[row.Rule][row.WindowStart] = row.Count
		}
		return nil
	})
	var lastSealed int64
	for window, actual := range counts["joined"] {
		if lastSealed = max(lastSealed, window); actual != counts["total"][window] {
			failures = append(failures, fmt.Errorf("window %d is sealed with %d joined spans, expected %d", window, actual, counts["total"][window]))
		}
	}
	if lastSealed < firstExpected {
		failures = append(failures, fmt.Errorf("window %d is the last sealed one, expected %d", lastSealed, firstExpected))
	}
	return errors.Join(append(failures, err)...)
}

func TestRulesAcrossSpansContinueAfterLosses(t *testing.T) {
	t.Parallel()
	for name, runLoss := range map[string]func(*cluster){
		"two workers": runLossOfTwoWorkers,
		"metadata":    func(cluster *cluster) { rollBackAcrossCompaction(cluster, func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			runShortMemorySeeds(t, max(*seedCount/50, 1), func(cluster *cluster) {
				cluster.drawExtraRules = func() []string {
					return []string{`- {name: joins, rules: [{record: joined, join_windows: 3, expr: '{ trace:spanCount > 0 } | count_over_time()'}]}`}
				}
				runLoss(cluster)
				cluster.sleep(maxAdmissionLead + 3*time.Minute)
				firstExpected := cluster.Now().Unix()
				(&restoreRun{cluster: cluster, spanCounts: map[int64]uint64{}, traceCount: 1 << 15}).sendSpans(20 * time.Second)
				cluster.waitUntil(recoveryTimeout, func() error { return cluster.checkJoinedTotals(firstExpected) })
			})
		})
	}
}

package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

func checkWithLongestHold(t *testing.T, seed uint64, scenario func(*cluster)) {
	t.Parallel()
	if err := errors.Join(newClusterWithHold(seed, state.MaxHold).runToCompletion(scenario)...); err != nil {
		t.Fatal(err)
	}
}

// startTraffic sends errors in the last second of the hold, and the history check requires their traces to be whole.
func TestPromisesHoldWithLongestHold(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			checkWithLongestHold(t, seed, func(cluster *cluster) {
				cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
				cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
				cluster.startTraffic(trafficDuration)
				cluster.startFaults(trafficDuration * 3 / 2)
				cluster.sleep(trafficDuration + 2*state.MaxHold) // The last error's own hold ends then.
				cluster.checkPromises()
			})
		})
	}
}

func TestLongestHoldCausesNoProblemInStatus(t *testing.T) {
	checkWithLongestHold(t, 0, func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.waitUntil(recoveryTimeout, func() error {
			file := api.RuleFile{Content: "groups: [{name: base, rules: [{record: total, expr: '{} | count_over_time()'}]}]"}
			_, err := cluster.getQueryService().ApplyRules(context.Background(), api.ApplyRequest{Files: []api.RuleFile{file}})
			return err
		})
		cluster.startTraffic(10 * time.Second)
		for range state.MaxHold/time.Minute + 2 {
			cluster.sleep(time.Minute)
			status, err := cluster.getQueryService().GetStatus(context.Background())
			if err != nil || len(status.Problems) > 0 || status.HoldSeconds != 600 {
				t.Errorf("at %s: error=%v problems=%q hold_seconds=%d, expected no error, no problem and 600",
					cluster.Elapsed(), err, status.Problems, status.HoldSeconds)
			}
		}
	})
}

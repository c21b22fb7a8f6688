package simulation_test

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"github.com/spanfold/spanfold/internal/api"
)

func runShortenedInterval(cluster *cluster) {
	run := &exportRun{cluster: cluster, backend: cluster.startExportBackend()}
	applyRule := func(interval time.Duration, grouping string) {
		content := fmt.Sprintf(
			`groups: [{name: a, interval: %s, rules: [{record: requests, expr: '{} | count_over_time() %s'}]}]`,
			interval, grouping)
		cluster.waitUntil(recoveryTimeout, func() error {
			request := api.ApplyRequest{Files: []api.RuleFile{{Name: "rules.yaml", Content: content}}}
			_, err := run.getQueryService().ApplyRules(context.Background(), request)
			return err
		})
		run.sendCustomers(1, 9*cluster.settings.Window+time.Minute)
	}
	applyRule(4*cluster.settings.Window, "by (span.customer)")
	applyRule(cluster.settings.Window, "")
	cluster.sleep(cluster.settings.Lateness + 2*time.Minute)
	for _, name := range []string{"requests", "requests:partial"} {
		oldSeries, successorTime := fmt.Sprintf(`{__name__=%q, customer="0"}`, name), int64(math.MaxInt64)
		for key := range run.backend.sampleBits {
			if strings.HasSuffix(key.series, name+`"}`) {
				successorTime = min(successorTime, key.time)
			}
		}
		last := sampleKey{oldSeries, run.backend.lastSampleTimes[oldSeries]}
		if run.backend.sampleBits[last] != value.StaleNaN || last.time > successorTime || successorTime == math.MaxInt64 {
			cluster.failures = append(cluster.failures,
				fmt.Errorf("the last sample is %v, expected a stale marker by %d", last, successorTime))
		}
	}
}

func TestSeriesEndsAtTheFirstWindowOfShorterInterval(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, runShortenedInterval)
}

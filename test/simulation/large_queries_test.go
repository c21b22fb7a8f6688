package simulation_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

func TestCachedRowsOfLargeWindowsFollowLateSpans(t *testing.T) {
	t.Parallel()
	runSeedRange(t, max(*seedCount/25, 1), withLargeRules(addCacheComparison(runLateSpans)))
}

// The rows of each partition exceed the size of a worker's response.
func TestLargeWindowWithManyGroupsIsStreamed(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, withLargeRules(func(cluster *cluster) {
		const content = `groups: [{name: wide, rules: [{record: wide, expr: '{} | quantile_over_time(duration, 0.5) by (span.customer, concat(name, "%s") as padding)'}]}]`
		cluster.waitUntil(recoveryTimeout, func() error {
			file := api.RuleFile{Content: fmt.Sprintf(content, strings.Repeat("x", 1000))}
			_, err := cluster.getQueryService().ApplyRules(context.Background(), api.ApplyRequest{Files: []api.RuleFile{file}})
			return err
		})
		cluster.setSlowStep(state.KindLarge)
		cluster.sleep(2 * time.Minute)
		spans := make([]testSpan, 200*cluster.settings.PartitionCount)
		for index := range spans {
			spans[index] = testSpan{traceID: pcommon.TraceID{1, byte(index), byte(index >> 8)}, customer: index, duration: time.Duration(index), endTime: cluster.Now()}
		}
		cluster.waitUntil(recoveryTimeout, func() error {
			if !cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], spans) {
				return fmt.Errorf("%d spans were not acknowledged", len(spans))
			}
			return nil
		})
		cluster.waitUntil(recoveryTimeout, cluster.checkSealed)
		for _, labels := range []map[string]string{nil, {"span.customer": "7"}, nil} {
			rowCount, expectedCount := 0, len(spans)
			if labels != nil {
				expectedCount = 1
			}
			err := cluster.getQueryService().StreamResults(context.Background(), api.ResultQuery{Rule: "wide", Group: labels}, func(result api.Result) error {
				if rowCount++; result.Quantiles["0.5"] != result.Group["span.customer"] {
					return fmt.Errorf("the row is %+v, expected its customer as the median", result)
				}
				return nil
			})
			cluster.failures = append(cluster.failures, err)
			if windowCount := len(cluster.readSnapshot().LargeWindows); rowCount != expectedCount || windowCount == 0 {
				cluster.failures = append(cluster.failures, fmt.Errorf("rowCount=%d largeWindowCount=%d, expected %d and at least 1", rowCount, windowCount, expectedCount))
			}
		}
	}))
}

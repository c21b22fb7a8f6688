package simulation_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/state"
)

func TestUsageCountsLateSpansAndNeedsNoParticularWorker(t *testing.T) {
	t.Parallel()
	cluster := newClusterWithHold(1, state.DefaultHold, func(settings *state.Settings) {
		settings.Window, settings.Lateness, settings.FlushInterval, settings.PartitionCount = 2*time.Minute, time.Minute, 2*time.Second, 3
	})
	for _, err := range cluster.runToCompletion(runUsageWithLateSpans) {
		if err != nil {
			t.Error(err)
		}
	}
}

func runUsageWithLateSpans(cluster *cluster) {
	service, ctx := cluster.getQueryService(), context.Background()
	cluster.waitUntil(recoveryTimeout, func() error {
		_, err := service.ApplyRules(ctx, api.ApplyRequest{Files: []api.RuleFile{{Content: customerRule}}})
		return err
	})
	cluster.sleep(10 * time.Second)
	meter, endTime := query.NewUsageMeter(service), cluster.Now()
	sendGroups := func(first, end int) {
		var spans []testSpan
		for customer := first; customer < end; customer++ {
			spans = append(spans, testSpan{traceID: pcommon.TraceID{1, byte(customer)}, customer: customer, endTime: endTime})
		}
		cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], spans)
	}
	waitForUsage := func(windowState string, expected int64) {
		cluster.waitUntil(recoveryTimeout, func() error {
			usage, err := meter.GetUsage(ctx, windowState, time.Minute)
			if err == nil && (len(usage.Rules) != 1 || usage.Rules[0].GroupCount != expected || usage.Rules[0].Bytes < 10*expected) {
				return fmt.Errorf("the usage is %+v, expected %d groups of at least 10 bytes", usage, expected)
			}
			return err
		})
	}
	sendGroups(0, 20)
	waitForUsage(api.StatePartial, 20)
	sendGroups(10, 30)
	waitForUsage(api.StatePartial, 30)
	cluster.waitUntil(recoveryTimeout, func() error {
		if actual := cluster.readSnapshot().FindSealedBoundary(); actual <= endTime.Unix() {
			return fmt.Errorf("the sealed boundary is %d, expected one after %d", actual, endTime.Unix())
		}
		return nil
	})
	for _, worker := range cluster.listMachines(state.RoleWorker) {
		if worker.id == cluster.readSnapshot().Coordinator.Assignments[0] {
			worker.killNode()
			break
		}
	}
	if usage, err := meter.GetUsage(ctx, api.StateSealed, time.Minute); err != nil || len(usage.Rules) != 1 || usage.Rules[0].GroupCount != 30 {
		cluster.failures = append(cluster.failures, err, fmt.Errorf("without a worker the usage is %+v, expected 30 groups", usage))
	}
}

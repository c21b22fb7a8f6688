package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// runRestoreAfterClockStep steps clocks beyond the skew after a backup, and offers a span with the wrong time.
// It returns a violation if that span is acknowledged, and the restored cluster seals its window.
func runRestoreAfterClockStep(t *testing.T, stepClocks func(*cluster, time.Duration)) (violation error) {
	const skew, step = 2 * time.Minute, 4 * time.Minute
	created := newClusterWithHold(0, state.DefaultHold, func(settings *state.Settings) { settings.MaxClockSkew = skew })
	failures := created.runToCompletion(func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		files, err := cluster.saveBackup()
		stepClocks(cluster, step)
		cluster.sleep(5 * time.Second)
		span := testSpan{traceID: pcommon.TraceID{1}, endTime: cluster.Now().Add(step)}
		isAcknowledged := cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], []testSpan{span})
		cluster.setClockOffset(0)
		cluster.replaceCluster(0)
		cluster.waitUntil(recoveryTimeout, func() error { return cluster.restoreBackup(files) })
		cluster.sleep(step)
		start := cluster.settings.AlignToWindow(span.endTime.Unix())
		cluster.waitUntil(recoveryTimeout, func() error {
			if cluster.readSnapshot().FindSealedBoundary() <= start {
				return fmt.Errorf("window %d is open", start)
			}
			return nil
		})
		windows, listErr := cluster.getQueryService().ListWindows(context.Background(), &start, new(start+1))
		cluster.failures = append(cluster.failures, err, listErr)
		for _, window := range windows {
			if isAcknowledged && window.State == api.StateSealed {
				violation = fmt.Errorf("window %d is sealed with %d spans, expected 1", start, window.Audit.Unique)
			}
		}
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
	return violation
}

func TestRestoreAfterClockStepOfCollector(t *testing.T) {
	t.Parallel()
	stepCollector := func(cluster *cluster, step time.Duration) {
		cluster.listMachines(state.RoleCollector)[0].process.ClockOffset = step
	}
	if violation := runRestoreAfterClockStep(t, stepCollector); violation != nil {
		t.Error(violation)
	}
}

// A step of most clocks may be a correction, so it admits any time, and nothing tells the new cluster about it.
func TestRestoreAfterClockStepOfMostNodes(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, runRestoreAfterClockStep(t, (*cluster).setClockOffset))
}

// After a restart, the same step cannot be told from downtime, after which every cluster must admit the clocks' time.
func TestRestoreAfterRestartWithWrongClocks(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, runRestoreAfterClockStep(t, func(cluster *cluster, step time.Duration) {
		for _, target := range cluster.machines {
			target.killNode()
			cluster.startNode(target)
		}
		cluster.setClockOffset(step)
		cluster.sleep(20 * time.Second)
	}))
}

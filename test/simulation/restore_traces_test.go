package simulation_test

import (
	"errors"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// runRestoreOfActiveTrace backs up an error trace, sends one more of its spans to a new cluster, restores the backup
// there after restoreDelay, and calls scenario. A trace leaves memory after about 4 minutes.
func runRestoreOfActiveTrace(t *testing.T, restoreDelay time.Duration, scenario func(*cluster)) {
	t.Parallel()
	setTraceMemory := func(settings *state.Settings) { settings.TraceMemory = time.Minute }
	failures := newClusterWithHold(1, state.DefaultHold, setTraceMemory).runToCompletion(func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(2 * time.Minute)
		files, err := cluster.saveBackup()
		cluster.failures = append(cluster.failures, err)
		cluster.retention.SpanRetention = 8 * time.Minute
		cluster.replaceCluster(20 * time.Minute) // No restored block is merged with a new one.
		cluster.sleep(time.Minute)
		cluster.sendUntilFinal(testSpan{traceID: wholeTraceID, index: 11, endTime: cluster.Now()})
		cluster.sleep(restoreDelay)
		cluster.waitUntil(recoveryTimeout, func() error { return cluster.restoreBackup(files) })
		scenario(cluster)
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

func TestRestoredTraceInMemoryKeepsLaterSpans(t *testing.T) {
	runRestoreOfActiveTrace(t, 10*time.Second, func(cluster *cluster) {
		cluster.sleep(20 * time.Second)
		cluster.restartAllNodes()
		cluster.sendHealthyChildren(wholeTraceID)
		cluster.sleep(2 * time.Minute)
		if actual, expected := cluster.describeTrace(wholeTraceID), "incomplete 12"; actual != expected {
			t.Errorf("the trace is %q, expected %q", actual, expected)
		}
	})
}

func TestSpanStoredBeforeRestoreOutlivesSpanRetention(t *testing.T) {
	t.Parallel()
	for name, restoreDelay := range map[string]time.Duration{"in memory": time.Minute, "evicted": 6 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			runRestoreOfActiveTrace(t, restoreDelay, func(cluster *cluster) {
				cluster.sleep(3*cluster.retention.SpanRetention - restoreDelay)
				if actual, expected := cluster.describeTrace(wholeTraceID), "incomplete 2"; actual != expected {
					t.Errorf("the trace is %q, expected %q", actual, expected)
				}
			})
		})
	}
}

package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

func runUntilExpired(cluster *cluster) {
	cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
	cluster.sleep(5 * time.Second)
	traceID, collector := pcommon.TraceID{1}, cluster.listMachines(state.RoleCollector)[0]
	checkTrace := func(expected string) {
		trace, err := cluster.getQueryService().GetTrace(context.Background(), traceID.String())
		if actual := fmt.Sprint(trace.Status, trace.Reasons); actual != expected {
			cluster.failures = append(cluster.failures, err, fmt.Errorf("at %s the trace is %s, expected %s", cluster.Elapsed(), actual, expected))
		}
	}
	cluster.exportSpans(collector, []testSpan{{traceID: traceID, endTime: cluster.Now(), isError: true}})
	cluster.startTraffic(2 * trafficDuration)
	// The trace has left decide's memory, so only the archive can keep its next span.
	cluster.sleep(30 * time.Minute)
	cluster.exportSpans(collector, []testSpan{{traceID: traceID, index: 1, endTime: cluster.Now()}})
	cluster.checkPromises()
	checkTrace("complete[]")
	if actual, limit := len(cluster.readSnapshot().ListObjects(state.CollectionBlocks)), 3*cluster.settings.PartitionCount; actual > limit {
		cluster.failures = append(cluster.failures, fmt.Errorf("%d blocks remain after compaction, expected at most %d", actual, limit))
	}
	cluster.sleep(cluster.retention.TraceRetention + cluster.retention.ComputeTraceDeletionDelay() - 20*time.Minute)
	checkTrace("incomplete[expired]")
	cluster.sleep(time.Hour)
	for _, remaining := range cluster.readSnapshot().Objects {
		if age := cluster.Now().Sub(time.Unix(remaining.MaxTime, 0)); !strings.HasPrefix(remaining.Name, "results.") || age > cluster.retention.ResultRetention+5*time.Minute {
			cluster.failures = append(cluster.failures, fmt.Errorf("object %s has outlived its retention", remaining.Name))
		}
	}
}

func TestDataIsCompactedAndThenExpires(t *testing.T) {
	t.Parallel()
	if err := errors.Join(newCluster(1).runToCompletion(runUntilExpired)...); err != nil {
		t.Fatal(err)
	}
}

// describeTrace returns the status and span count of a trace, or the status code of its error.
func (cluster *cluster) describeTrace(id pcommon.TraceID) string {
	return formatTraceReply(cluster.getQueryService().GetTrace(context.Background(), id.String()))
}

func formatTraceReply(trace api.Trace, err error) string {
	if apiError, isAPIError := errors.AsType[*api.Error](err); isAPIError {
		return fmt.Sprint(apiError.StatusCode)
	} else if err != nil {
		return err.Error()
	}
	return fmt.Sprint(trace.Status, " ", strings.Count(string(trace.Trace), `"spanId"`))
}

// runWithRetention starts a cluster whose collectors have no rules, so they keep every span raw.
func runWithRetention(t *testing.T, retention state.Retention, scenario func(*cluster, func(...testSpan))) {
	t.Parallel()
	failures := newCluster(1).runToCompletion(func(cluster *cluster) {
		cluster.retention = retention
		cluster.restartAllNodes()
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		scenario(cluster, func(spans ...testSpan) {
			for !cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], spans) {
				cluster.sleep(time.Second)
			}
		})
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

func TestSpanScopedKeepsExpireFirstAndTracesExpireWhole(t *testing.T) {
	retention := state.Retention{TraceRetention: 16 * time.Minute, SpanRetention: 5 * time.Minute, ResultRetention: time.Hour}
	runWithRetention(t, retention, func(cluster *cluster, sendSpans func(...testSpan)) {
		// Merged blocks cover 2 minutes, so of these traces, which last 70 s, at least one is in two blocks.
		notKept, firstError, secondError := pcommon.TraceID{1}, pcommon.TraceID{2}, pcommon.TraceID{3}
		sendSpans(testSpan{traceID: notKept, endTime: cluster.Now()}, testSpan{traceID: firstError, endTime: cluster.Now()},
			testSpan{traceID: firstError, index: 2, endTime: cluster.Now().Add(-time.Hour)})
		cluster.sleep(70 * time.Second)
		sendSpans(testSpan{traceID: firstError, index: 1, endTime: cluster.Now(), isError: true}, testSpan{traceID: secondError, endTime: cluster.Now(), isError: true})
		cluster.sleep(70 * time.Second)
		sendSpans(testSpan{traceID: secondError, index: 1, endTime: cluster.Now()})
		cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
		cluster.sleep(time.Minute)
		ids := []pcommon.TraceID{notKept, firstError, secondError}
		descriptions, lifetimes := make([][]string, len(ids)), make([]time.Duration, len(ids))
		for ; cluster.Elapsed() < 25*time.Minute; cluster.sleep(10 * time.Second) {
			for index, id := range ids {
				description := cluster.describeTrace(id)
				if descriptions[index] = slices.Compact(append(descriptions[index], description)); description != "404" {
					lifetimes[index] = cluster.Elapsed()
				}
			}
		}
		if actual, expected := fmt.Sprint(descriptions[1:]), "[[complete 3 404] [complete 2 404]]"; actual != expected {
			t.Errorf("the error traces were %s, expected %s", actual, expected)
		}
		if lifetimes[0] < retention.SpanRetention || lifetimes[0] > 2*retention.SpanRetention || min(lifetimes[1], lifetimes[2]) < retention.TraceRetention {
			t.Errorf("the traces were readable for %v, expected the span retention for the first and the trace retention for the others: %+v", lifetimes, retention)
		}
	})
}

func (cluster *cluster) setClockOffset(offset time.Duration) {
	for _, target := range cluster.machines {
		target.process.ClockOffset = offset
	}
}

func TestForwardedStatusAfterClusterTimeStepsBack(t *testing.T) {
	runWithRetention(t, state.Retention{TraceRetention: time.Hour, SpanRetention: time.Hour, ResultRetention: time.Hour}, func(cluster *cluster, sendSpans func(...testSpan)) {
		run := startExportRun(cluster)
		cluster.sleep(10 * time.Second)
		cluster.setClockOffset(time.Hour)
		cluster.sleep(3 * time.Second)
		sendSpans(testSpan{traceID: pcommon.TraceID{1}, endTime: cluster.Now().Add(time.Hour), isError: true})
		cluster.sleep(10 * time.Second)
		cluster.setClockOffset(0)
		cluster.sleep(time.Minute)
		sendSpans(testSpan{traceID: pcommon.TraceID{1}, index: 1, endTime: cluster.Now()})
		cluster.sleep(time.Minute)
		if expected := []string{api.TraceComplete, api.TraceComplete}; !slices.Equal(run.backend.statuses, expected) {
			t.Errorf("the forwarded statuses are %q, expected %q", run.backend.statuses, expected)
		}
	})
}

func TestTraceIsFoundAfterClusterTimeStepsBack(t *testing.T) {
	runWithRetention(t, state.Retention{TraceRetention: time.Hour, SpanRetention: time.Hour, ResultRetention: time.Hour}, func(cluster *cluster, sendSpans func(...testSpan)) {
		cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
		cluster.setClockOffset(time.Hour)
		cluster.sleep(3 * time.Second)
		sendSpans(testSpan{traceID: pcommon.TraceID{1}, endTime: cluster.Now().Add(time.Hour), isError: true})
		cluster.sleep(10 * time.Second)
		cluster.setClockOffset(0)
		cluster.sleep(time.Minute)
		if actual, expected := cluster.describeTrace(pcommon.TraceID{1}), "complete 1"; actual != expected {
			t.Errorf("the trace is %q, expected %q", actual, expected)
		}
	})
}

// countRowsByWindow returns the row count of each rule version and window.
func (cluster *cluster) countRowsByWindow() map[string]int {
	counts := map[string]int{}
	cluster.failures = append(cluster.failures, cluster.getQueryService().StreamResults(context.Background(), api.ResultQuery{}, func(result api.Result) error {
		counts[fmt.Sprint(result.RuleVersion, " ", result.WindowStart)]++
		return nil
	}))
	return counts
}

// Each partition deletes its own groups of a window, at its own time.
func TestWindowsExpireWhole(t *testing.T) {
	runWithRetention(t, state.Retention{TraceRetention: time.Hour, SpanRetention: time.Hour, ResultRetention: 20 * time.Minute}, func(cluster *cluster, _ func(...testSpan)) {
		cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
		cluster.startTraffic(trafficDuration)
		cluster.sleep(10 * time.Minute)
		sealedCounts := cluster.countRowsByWindow()
		if len(sealedCounts) == 0 {
			t.Error("expected sealed rows")
		}
		cluster.waitUntil(time.Hour, func() (err error) {
			for window, actual := range cluster.countRowsByWindow() {
				if err = fmt.Errorf("window %s has not expired", window); actual != sealedCounts[window] {
					t.Errorf("window %s has %d rows, expected 0 or %d", window, actual, sealedCounts[window])
					return nil
				}
			}
			return err
		})
	})
}

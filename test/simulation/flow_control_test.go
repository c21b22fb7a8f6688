package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// checkIsCurrent fails unless results and stored traces have their usual delay.
func (cluster *cluster) checkIsCurrent() error {
	snapshot, settings := cluster.readSnapshot(), cluster.settings
	settleDelay := cluster.Now().Sub(time.Unix(snapshot.FindSettledBoundary(), 0))
	storeDelay := cluster.Now().Sub(time.Unix(snapshot.FindWatermark(state.KindStore).CoveredTime, 0))
	if settleDelay > settings.Window+maxSettleDelay || storeDelay > settings.Hold+3*settings.FlushInterval {
		return fmt.Errorf("settleDelay=%s storeDelay=%s, expected the usual delays", settleDelay, storeDelay)
	}
	return nil
}

func (cluster *cluster) expectProblem(fragment string) {
	status, err := cluster.getQueryService().GetStatus(context.Background())
	if !slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, fragment) }) {
		err = errors.Join(err, fmt.Errorf("the problems are %q, expected one with %q", status.Problems, fragment))
	}
	cluster.failures = append(cluster.failures, err)
}

// runStalledStep checks that a stall of step keeps the backlog in the streams, moves nothing, and throttles in the end.
func runStalledStep(t *testing.T, cluster *cluster, step state.Kind) {
	const faultDuration, maxFlushLead, maxCutCount = 7 * time.Minute, 2 * time.Minute, 26
	collector := cluster.machines[0]
	trySpan := func(index byte) bool {
		return cluster.exportSpans(collector, []testSpan{{traceID: [16]byte{0xf1, index}, endTime: cluster.Now()}})
	}
	for _, target := range cluster.listMachines(state.RoleCollector) {
		cluster.startPinnedClient(target, faultDuration, 5*time.Second, 0)
	}
	cluster.sleep(20 * time.Second)
	cluster.setSlowStep(step)
	before := cluster.readSnapshot().Coordinator.Latest
	cluster.sleep(100 * time.Second)
	if !trySpan(0) {
		t.Error("a span is refused 100 s into the stall, expected an acknowledgment")
	}
	cluster.sleep(faultDuration - 2*time.Minute)

	snapshot := cluster.readSnapshot()
	flushLead, decideLead := snapshot.FindFlushCut().Uptime-before.Uptime, snapshot.FindDecideCut().Uptime-before.Uptime
	if flushLead > maxFlushLead || decideLead > flushLead+2*cluster.settings.Hold || len(snapshot.Cuts) > maxCutCount {
		t.Errorf("flushLead=%s decideLead=%s with %d cut records, expected at most %s, two holds more and %d",
			flushLead, decideLead, len(snapshot.Cuts), maxFlushLead, maxCutCount)
	}
	if actual, expected := snapshot.FindProgress(state.KindDecide).Cut, snapshot.FindDecideCut().Cut; actual > expected {
		t.Errorf("decide is at cut %d, expected at most %d", actual, expected)
	}
	for _, stream := range snapshot.Streams {
		if stream.HasFinalPosition() || snapshot.FindReducer(stream) != stream.Owner.ID || snapshot.Coordinator.IsMissing(stream.ID) {
			t.Errorf("stream %+v has the reducer %s, expected an open stream with its owner", stream, snapshot.FindReducer(stream))
		}
	}
	if trySpan(1) {
		t.Error("a span is acknowledged at the end of the stall, expected a refusal")
	}
	cluster.expectProblem(collector.id + ": throttled")
	cluster.setSlowStep("")
	cluster.waitUntil(90*time.Second, cluster.checkIsCurrent)
	cluster.checkPromises()
}

func TestStalledStepThrottlesCollectors(t *testing.T) {
	t.Parallel()
	for _, step := range []state.Kind{state.KindDecide, state.KindStore, state.KindMerge} {
		t.Run(string(step), func(t *testing.T) {
			runScenario(t, func(cluster *cluster) { runStalledStep(t, cluster, step) }, setShortTimeouts)
		})
	}
}

// The first cut after the outage is beyond the window, and the backlog is older than the age at which collectors refuse.
func TestWindowOpensAfterMetadataOutage(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 4, func(cluster *cluster) {
		const outageDuration = 220 * time.Second
		cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
		collector := cluster.machines[0]
		cluster.startPinnedClient(collector, outageDuration+3*time.Minute, 2*time.Second, 0)
		cluster.sleep(time.Minute + cluster.DrawDuration(10*time.Second))
		incrementDuring(&cluster.meta.OutageCount, func() { cluster.sleep(outageDuration) })
		for index := range byte(60) {
			if !cluster.exportSpans(collector, []testSpan{{traceID: [16]byte{0xf2, index}, endTime: cluster.Now()}}) {
				t.Errorf("a span is refused %d s after the outage, expected an acknowledgment", index)
			}
			cluster.sleep(time.Second)
		}
		cluster.waitUntil(15*time.Second, cluster.checkIsCurrent)
		cluster.waitUntil(time.Minute, func() error {
			delay := cluster.Now().Sub(time.Unix(cluster.readSnapshot().FindSealedBoundary(), 0))
			if maxDelay := cluster.settings.Lateness + cluster.settings.Hold + 40*time.Second; delay > maxDelay {
				return fmt.Errorf("sealing is %s behind, expected at most %s", delay, maxDelay)
			}
			return nil
		})
		cluster.checkPromises()
	})
}

// No worker outlasts the outage, so none can tell it from a jump of the clocks. See journal/bug-sealing-late-after-outage.md.
func TestSealingAfterOutageWaitsOnlyForRequests(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		incrementDuring(&cluster.meta.OutageCount, func() {
			for _, worker := range cluster.listMachines(state.RoleWorker) {
				cluster.restartNode(worker)
			}
			cluster.sleep(200 * time.Second)
		})
		cluster.sleep(3 * time.Minute)
		for range cluster.settings.WindowSeconds() {
			start := cluster.readSnapshot().FindSealedBoundary()
			windows, err := cluster.getQueryService().ListWindows(t.Context(), &start, new(start+1))
			if text := fmt.Sprint(windows); err != nil || strings.Contains(text, "hold:") && !strings.Contains(text, "clock:") {
				t.Errorf("the oldest unsealed window is %s with error %v, expected it to name the clock step", text, err)
			}
			cluster.sleep(time.Second)
		}
		cluster.startPinnedClient(cluster.machines[0], 10*time.Second, time.Second, 0)
		sentTime := cluster.Now().Unix()
		cluster.waitUntil(3*time.Minute, func() error {
			if actual := cluster.readSnapshot().FindSealedBoundary(); actual < sentTime {
				return fmt.Errorf("the sealed boundary is %d, expected at least %d", actual, sentTime)
			}
			return nil
		})
	}, setShortTimeouts)
}

// Without a rule set no window settles, so merge makes no progress.
func TestWindowStaysOpenWithoutRules(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.startPinnedClient(cluster.machines[0], 4*time.Minute, 5*time.Second, 0)
		cluster.sleep(4 * time.Minute)
		snapshot := cluster.readSnapshot()
		if delay := snapshot.Coordinator.Latest.Uptime - snapshot.FindFlushCut().Uptime; delay > maxSettleDelay {
			t.Errorf("the flush cut is %s old, expected at most %s", delay, maxSettleDelay)
		}
	})
}

package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/verify"
)

// changeSettings returns the time from which the change is in effect.
func (cluster *cluster) changeSettings(request api.SettingsRequest) time.Time {
	var settings api.Settings
	cluster.waitUntil(recoveryTimeout, func() (err error) {
		if settings, err = cluster.getQueryService().ChangeSettings(context.Background(), request); settings.Pending != nil {
			return errors.New("the change of settings is pending")
		}
		return err
	})
	return time.Unix(settings.EffectiveFrom, 0)
}

func (cluster *cluster) checkTrace(id pcommon.TraceID, expected string) {
	if actual := cluster.describeTrace(id); actual != expected {
		cluster.failures = append(cluster.failures, fmt.Errorf("at %s trace %s is %q, expected %q", cluster.Elapsed(), id, actual, expected))
	}
}

// checkPromisesExceptSampleRate is checkPromises for a cluster that has had several ratios.
func (cluster *cluster) checkPromisesExceptSampleRate() {
	for cluster.runningCount > 0 {
		cluster.sleep(time.Second)
	}
	// recoveryTimeout covers only the initial lateness and hold.
	initial, current := cluster.settings, cluster.readSnapshot().Settings.GetConfigured()
	addedDelay := max(current.Lateness+current.Hold-initial.Lateness-initial.Hold, 0)
	cluster.waitUntil(recoveryTimeout+addedDelay, cluster.checkSealed)
	cluster.waitUntilNoGarbage()
	cluster.waitUntil(time.Minute, func() error {
		report, err := verify.Check(context.Background(), cluster.history, cluster.getQueryService())
		if err == nil && slices.ContainsFunc(report.Violations, func(found verify.Violation) bool { return found.Check != verify.CheckSampleRate }) {
			cluster.failures = append(cluster.failures, report.Err())
		}
		return err
	})
}

func runWithSettings(t *testing.T, seed uint64, override func(*state.Settings), scenario func(*cluster)) {
	t.Helper()
	t.Parallel()
	failures := newClusterWithHold(seed, state.DefaultHold, override).runToCompletion(func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
		cluster.sleep(10 * time.Second)
		scenario(cluster)
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

func runSeedsWithSettings(t *testing.T, count uint64, override func(*state.Settings), scenario func(*cluster)) {
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runWithSettings(t, seed, override, scenario) })
	}
}

func TestPromisesHoldWhileSettingsChangeUnderFaults(t *testing.T) {
	// The checker expects every sampled trace to be whole, so none may be forgotten.
	rememberTraces := func(settings *state.Settings) { settings.TraceMemory = 15 * time.Minute }
	runSeedsWithSettings(t, max(*seedCount/8, 1), rememberTraces, func(cluster *cluster) {
		cluster.startTraffic(trafficDuration)
		cluster.startFaults(trafficDuration * 3 / 2)
		for range 5 {
			cluster.sleep(cluster.DrawDuration(trafficDuration / 4))
			cluster.changeSettings(api.SettingsRequest{
				SampleRatio: new(drawElement(cluster, 0, 0.03, 0.5, 1)), LatenessSeconds: new(drawElement[int64](cluster, 0, 20, 120)),
				HoldSeconds: new(drawElement[int64](cluster, 30, 45, 120)),
			})
		}
		cluster.checkPromisesExceptSampleRate()
	})
}

// Each trace has a second span after the change, and a worker crashes around it.
func TestTraceKeepsTheRatioOfItsFirstSpan(t *testing.T) {
	runSeedsWithSettings(t, 4, func(settings *state.Settings) { settings.SampleRatio = 1 }, func(cluster *cluster) {
		firstTimes := map[pcommon.TraceID][2]time.Time{} // When the span was sent, and acknowledged.
		const traceCount = 400
		for index := range traceCount {
			id := pcommon.TraceID{1, byte(index), byte(index >> 8)}
			cluster.startActivity(time.Duration(index)*200*time.Millisecond, func() {
				sentAt := cluster.Now()
				cluster.sendUntilFinal(testSpan{traceID: id, endTime: sentAt})
				firstTimes[id] = [2]time.Time{sentAt, cluster.Now()}
				cluster.sleep(20 * time.Second)
				cluster.sendUntilFinal(testSpan{traceID: id, index: 1, endTime: cluster.Now()})
			})
		}
		var requestTimes, effectiveTimes []time.Time
		for _, ratio := range []float64{0, 1} {
			cluster.sleep(15*time.Second + cluster.DrawDuration(5*time.Second))
			target := drawElement(cluster, cluster.listMachines(state.RoleWorker)...)
			cluster.startActivity(cluster.DrawDuration(5*time.Second), func() {
				target.killNode()
				cluster.startNode(target)
			})
			requestTimes = append(requestTimes, cluster.Now())
			effectiveTimes = append(effectiveTimes, cluster.changeSettings(api.SettingsRequest{SampleRatio: &ratio}))
		}
		cluster.checkPromisesExceptSampleRate()
		counts := map[string]int{}
		for index := range traceCount {
			id := pcommon.TraceID{1, byte(index), byte(index >> 8)}
			actual, sentAt, acknowledgedAt := cluster.describeTrace(id), firstTimes[id][0], firstTimes[id][1]
			switch counts[actual]++; {
			case acknowledgedAt.Before(requestTimes[0]) || sentAt.After(effectiveTimes[1]):
				cluster.checkTrace(id, "complete 2")
			case sentAt.After(effectiveTimes[0]) && acknowledgedAt.Before(requestTimes[1]):
				cluster.checkTrace(id, "404")
			}
		}
		if len(counts) != 2 || counts["complete 2"] < 100 || counts["404"] < 50 {
			t.Errorf("the traces are %v, expected many whole and many absent ones, and no others", counts)
		}
	})
}

func forgetQuickly(settings *state.Settings) {
	settings.SampleRatio, settings.TraceMemory = 0, 10*time.Second
}

func TestLateSpanUnderHigherRatioIsNeverComplete(t *testing.T) {
	runWithSettings(t, 1, forgetQuickly, func(cluster *cluster) {
		forgottenID, rememberedID, newID := pcommon.TraceID{1}, pcommon.TraceID{2}, pcommon.TraceID{3}
		cluster.sendHealthyChildren(forgottenID)
		cluster.sleep(6 * time.Minute)
		cluster.sendHealthyChildren(rememberedID)
		cluster.sleep(time.Minute)
		cluster.changeSettings(api.SettingsRequest{SampleRatio: new(1.0)})
		for _, id := range []pcommon.TraceID{forgottenID, rememberedID, newID} {
			cluster.sendUntilFinal(testSpan{traceID: id, endTime: cluster.Now()})
		}
		cluster.sleep(time.Minute)
		cluster.checkInterfaces(forgottenID, expectedFoldedEarlier)
		cluster.checkInterfaces(newID, expectedComplete)
		cluster.checkTrace(rememberedID, "404")
	})
}

func TestSampledTraceOutlastsLowerRatioAndRestore(t *testing.T) {
	runWithSettings(t, 1, func(settings *state.Settings) { forgetQuickly(settings); settings.SampleRatio = 1 }, func(cluster *cluster) {
		rootlessID, continuedID, foldedID := pcommon.TraceID{1}, pcommon.TraceID{2}, pcommon.TraceID{3}
		cluster.sendHealthyChildren(rootlessID)
		cluster.sendUntilFinal(testSpan{traceID: continuedID, endTime: cluster.Now()})
		cluster.changeSettings(api.SettingsRequest{SampleRatio: new(0.0)})
		cluster.sendHealthyChildren(foldedID)
		cluster.sleep(6 * time.Minute) // Only the archive has the decisions now.
		cluster.sendHealthyChildren(continuedID)
		cluster.sleep(time.Minute)
		cluster.checkTrace(rootlessID, "complete 10")
		cluster.checkTrace(continuedID, "complete 11")
		if trace, err := cluster.getQueryService().GetTrace(context.Background(), continuedID.String()); err != nil || trace.SampleRatio != 1 {
			t.Errorf("the ratio of the trace is %v with error %v, expected 1", trace.SampleRatio, err)
		}
		cluster.sleep(5 * time.Minute)
		files, err := cluster.saveBackup()
		cluster.failures = append(cluster.failures, err)

		for _, ratio := range []float64{0, 1} {
			cluster.settings.SampleRatio, cluster.settings.Hold = ratio, 40*time.Second
			cluster.replaceCluster(time.Minute)
			cluster.waitUntil(recoveryTimeout, func() error { return cluster.restoreBackup(files) })
			cluster.checkTrace(continuedID, "complete 11")
			cluster.sleep(2 * time.Minute)
			cluster.sendUntilFinal(testSpan{traceID: foldedID, endTime: cluster.Now()}, testSpan{traceID: continuedID, index: 11, endTime: cluster.Now()})
			cluster.sleep(2 * time.Minute)
			cluster.checkTrace(continuedID, "incomplete 12") // It spans the gap.
			cluster.checkTrace(foldedID, map[float64]string{0: "404", 1: "incomplete 1"}[ratio])
		}
	})
}

func TestRestoreIntoLongerLatenessSealsOnlyExactWindows(t *testing.T) {
	runSeedsWithSettings(t, 2, func(*state.Settings) {}, func(cluster *cluster) {
		run := &restoreRun{cluster: cluster, spanCounts: map[int64]uint64{}}
		run.sendSpans(3 * time.Minute)
		files, err := cluster.saveBackup()
		cluster.failures = append(cluster.failures, err)
		lateness := cluster.settings.Lateness
		cluster.settings.Lateness = 10 * time.Minute

		cluster.replaceCluster(0)
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.sendUntilFinal(testSpan{traceID: wholeTraceID, endTime: cluster.Now().Add(-5 * time.Minute)})
		if err := cluster.restoreBackup(files); !strings.Contains(fmt.Sprint(err), "overlap") {
			t.Errorf("the restore returned %v, expected a refusal, because a window of the backup has a new span", err)
		}

		cluster.replaceCluster(0)
		cluster.waitUntil(recoveryTimeout, func() error { return cluster.restoreBackup(files) })
		cluster.settings.Lateness = lateness // Only the spans' delays depend on it from here on.
		run.sendSpans(3 * time.Minute)
		cluster.sleep(13 * time.Minute)
		cluster.failures = append(cluster.failures, run.checkWindows(), run.checkResults())
	})
}

// watchStatus fails on any problem, and on any stall of results or traces, during duration.
func (cluster *cluster) watchStatus(duration time.Duration) {
	cluster.startActivity(0, func() {
		service, end := cluster.getQueryService(), cluster.Elapsed()+duration
		for ; cluster.Elapsed() < end; cluster.sleep(time.Second) {
			status, err := service.GetStatus(context.Background())
			stall, stallErr := service.FindSearchStall(cluster.Now().Unix())
			query := api.ResultQuery{VisitWarning: func(warning api.Warning) {
				if warning.Cause == "stall" {
					err = fmt.Errorf("results are stalled: %+v", warning)
				}
			}}
			resultsErr := service.StreamResults(context.Background(), query, func(api.Result) error { return nil })
			if err := errors.Join(err, stallErr, resultsErr); err != nil || len(status.Problems) > 0 || stall.Warning != "" {
				cluster.failures = append(cluster.failures, fmt.Errorf("at %s: problems=%q stall=%q, expected none: %w",
					cluster.Elapsed(), status.Problems, stall.Warning, err))
				return
			}
		}
	})
}

func TestTraceKeepsTheHoldOfItsFirstSpan(t *testing.T) {
	runSeedsWithSettings(t, 2, func(settings *state.Settings) { settings.SampleRatio, settings.FlushInterval = 0, 10*time.Second }, func(cluster *cluster) {
		const longHold = 5 * time.Minute
		sendLateError := func(id pcommon.TraceID, delay time.Duration) {
			cluster.sendHealthyChildren(id)
			cluster.startActivity(delay, func() { cluster.sendErrorRoot(id, 0) })
		}
		cluster.watchStatus(4 * longHold)
		cluster.sleep(cluster.changeSettings(api.SettingsRequest{HoldSeconds: new(state.ToSeconds(longHold))}).Sub(cluster.Now()))
		sendLateError(pcommon.TraceID{1}, longHold-time.Second)
		cluster.sleep(time.Minute)
		sendLateError(pcommon.TraceID{2}, longHold-time.Second)
		effectiveTime := cluster.changeSettings(api.SettingsRequest{HoldSeconds: new(int64(30))})
		if remaining := effectiveTime.Sub(cluster.Now()); remaining > 0 {
			cluster.sleep(remaining - 100*time.Millisecond)
			sendLateError(pcommon.TraceID{3}, longHold-time.Second)
			defer cluster.checkTrace(pcommon.TraceID{3}, "complete 11")
		}
		for end := cluster.Elapsed() + 2*longHold + time.Minute; cluster.Elapsed() < end; {
			releasedCut := cluster.readSnapshot().Coordinator.ReleasedCut
			cluster.sleep(cluster.settings.FlushInterval)
			if count := cluster.readSnapshot().Coordinator.ReleasedCut - releasedCut; count > 50 {
				t.Errorf("at %s, %d cuts were released within one flush interval, expected at most 50", cluster.Elapsed(), count)
			}
		}
		sendLateError(pcommon.TraceID{4}, time.Minute)
		cluster.sleep(2 * time.Minute)
		cluster.checkTrace(pcommon.TraceID{1}, "complete 11")
		cluster.checkTrace(pcommon.TraceID{2}, "complete 11")
		cluster.checkTrace(pcommon.TraceID{4}, "incomplete 1")
		if hold := cluster.readSnapshot().Settings.Hold; hold != state.DefaultHold {
			t.Errorf("the deadlines use a hold of %s, expected %s", hold, state.DefaultHold)
		}
		cluster.checkPromisesExceptSampleRate()
	})
}

func TestLatenessMovesTheFloorButReopensNoWindow(t *testing.T) {
	runWithSettings(t, 1, func(settings *state.Settings) { settings.Lateness = 20 * time.Second }, func(cluster *cluster) {
		checkFloorAge := func(minAge, maxAge time.Duration) {
			if age := cluster.Now().Sub(time.Unix(cluster.readSnapshot().Coordinator.Floor, 0)); age < minAge || age > maxAge {
				t.Errorf("at %s the floor is %s old, expected %s to %s", cluster.Elapsed(), age, minAge, maxAge)
			}
		}
		slack := cluster.settings.Window + 5*time.Second
		cluster.watchStatus(15 * time.Minute)
		cluster.startTraffic(14 * time.Minute)
		cluster.changeSettings(api.SettingsRequest{LatenessSeconds: new(int64(600))})
		checkFloorAge(20*time.Second, 20*time.Second+slack)
		cluster.sleep(12 * time.Minute)
		checkFloorAge(10*time.Minute, 10*time.Minute+slack)
		cluster.sleep(cluster.changeSettings(api.SettingsRequest{LatenessSeconds: new(int64(20))}).Sub(cluster.Now()) + time.Second)
		checkFloorAge(20*time.Second, 20*time.Second+slack)
		cluster.checkPromises()
	})
}

func TestInvalidSettingsChangeNothing(t *testing.T) {
	runWithSettings(t, 1, func(*state.Settings) {}, func(cluster *cluster) {
		cluster.startExportBackend()
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		for _, request := range []api.SettingsRequest{
			{SampleRatio: new(1.5)}, {SampleRatio: new(0.5), HoldSeconds: new(int64(1))}, {LatenessSeconds: new(int64(-1))},
			{HoldSeconds: new(int64(1<<55 + 60))},  // In nanoseconds, it would overflow to a minute.
			{LatenessSeconds: new(int64(50 * 60))}, // Partial samples would lead the sealed ones by too much.
		} {
			_, err := cluster.getQueryService().ChangeSettings(context.Background(), request)
			if refusal, isRefused := errors.AsType[*api.Error](err); !isRefused || refusal.StatusCode != http.StatusBadRequest {
				t.Errorf("%s returned %v, expected status 400", state.Encode(request), err)
			}
		}
		if request := cluster.readSnapshot().SettingsRequest; request.Number != 0 {
			t.Errorf("the cluster has recorded %+v, expected no request", request)
		}
	})
}

func TestLaterChangeDoesNotLengthenAShorteningHold(t *testing.T) {
	runWithSettings(t, 1, func(settings *state.Settings) { settings.Hold, settings.FlushInterval = 5*time.Minute, 10*time.Second }, func(cluster *cluster) {
		getLatestHold := func() time.Duration {
			snapshot := cluster.readSnapshot()
			latest := &snapshot.Coordinator.Latest
			return latest.GetCutSettings(snapshot.Settings).HoldEnd - latest.Uptime
		}
		cluster.changeSettings(api.SettingsRequest{HoldSeconds: new(int64(30))})
		for _, ratio := range []float64{0.5, 0.1, 0.2} {
			cluster.sleep(4 * time.Minute)
			maxHold := getLatestHold()
			cluster.changeSettings(api.SettingsRequest{SampleRatio: &ratio})
			cluster.sleep(5 * time.Second)
			if hold := getLatestHold(); hold > maxHold {
				t.Errorf("the hold is %s after the change to ratio=%v, expected at most %s", hold, ratio, maxHold)
			}
		}
		cluster.sleep(2 * time.Minute)
		if hold := cluster.readSnapshot().Settings.Hold; hold != state.DefaultHold {
			t.Errorf("the deadlines use a hold of %s, expected %s", hold, state.DefaultHold)
		}
	})
}

func TestRefusedSpanStaysAdmissibleForARaisedLateness(t *testing.T) {
	runWithSettings(t, 1, func(settings *state.Settings) { settings.Lateness = 20 * time.Second }, func(cluster *cluster) {
		const lateness = 5 * time.Minute
		cluster.changeSettings(api.SettingsRequest{LatenessSeconds: new(state.ToSeconds(lateness))})
		cluster.sleep(lateness)
		collector := cluster.listMachines(state.RoleCollector)[0]
		span := testSpan{traceID: pcommon.TraceID{1}, endTime: cluster.Now().Add(time.Minute - lateness)}
		incrementDuring(&collector.disk.FullCount, func() {
			cluster.sleep(5 * time.Second)
			if cluster.exportSpans(collector, []testSpan{span}) {
				t.Error("the collector with a full disk gave a final reply, expected a refusal")
			}
		})
		cluster.sleep(lateness - 30*time.Second)
		cluster.sendUntilFinal(span)
		cluster.checkAdmittedSpanCount(1)
	})
}

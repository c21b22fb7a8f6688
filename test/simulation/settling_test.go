package simulation_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

const (
	maxSettleDelay      = 20 * time.Second
	maxFaultSettleDelay = 45 * time.Second
	settlingSeedCount   = 3 // Per 100 of -seed-count.
	settlingFaultStart  = 45 * time.Second
	settlingFaultLength = 130 * time.Second
)

// settlingRun checks invariants 7 and 8 while it sends spans: each window settles in time, and then either counts
// every span that was acknowledged in time or names missing collectors.
type settlingRun struct {
	*cluster
	collectors []*machine
	// settledCounts holds, by window, the number of spans that its settled result must count.
	settledCounts map[int64]uint64
	// namedCollectors holds the IDs that any window has named when it settled.
	namedCollectors map[string]bool
	isStopped       bool
}

// startSettlingRun replaces the cluster's machines with three zones of one worker and two collectors each.
func startSettlingRun(cluster *cluster, maxDelay time.Duration) *settlingRun {
	return startSettlingRunWithCollectors(cluster, maxDelay, 6)
}

func startSettlingRunWithCollectors(cluster *cluster, maxDelay time.Duration, collectorCount int) *settlingRun {
	for _, target := range cluster.machines {
		target.killNode()
	}
	cluster.machines = nil
	for index := range 3 + collectorCount {
		role := []string{state.RoleWorker, state.RoleCollector}[min(index/3, 1)]
		added := &machine{id: fmt.Sprint(role, "-", index), roles: []string{role}, zone: fmt.Sprint(index % 3)}
		added.disk, cluster.machines = simulation.NewDisk(cluster.World), append(cluster.machines, added)
		cluster.startNode(added)
	}
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
	// The second rule makes reduce defer some spans to store.
	const content = `groups: [{name: base, rules: [{record: total, expr: '{} | count_over_time()'},
		{record: customers, expr: '{} | count_over_time() by (span.customer)', max_groups: 1}]}]`
	request := api.ApplyRequest{Files: []api.RuleFile{{Content: strings.ReplaceAll(content, "\t", " ")}}}
	_, err := cluster.getQueryService().ApplyRules(context.Background(), request)
	cluster.failures = append(cluster.failures, err)
	cluster.sleep(10 * time.Second)
	run := &settlingRun{
		cluster: cluster, collectors: cluster.listMachines(state.RoleCollector),
		settledCounts: map[int64]uint64{}, namedCollectors: map[string]bool{},
	}
	cluster.startActivity(0, run.sendTraces)
	cluster.startActivity(0, func() { run.checkSettling(maxDelay) })
	return run
}

func (run *settlingRun) expectTrue(condition bool, format string, arguments ...any) {
	if !condition {
		run.failures = append(run.failures, fmt.Errorf("at %s: %w", run.Elapsed(), fmt.Errorf(format, arguments...)))
	}
}

// sendTo tries the targets in turn, until one acknowledges span.
func (run *settlingRun) sendTo(span testSpan, targets ...*machine) {
	span.endTime = run.Now()
	window := run.settings.AlignToWindow(span.endTime.Unix())
	isAcknowledged := slices.ContainsFunc(targets, func(target *machine) bool {
		return run.exportSpans(target, []testSpan{span})
	})
	if isAcknowledged && run.Now().Unix() < window+run.settings.WindowSeconds()+state.SettleDelaySeconds {
		run.settledCounts[window]++
	}
	if len(targets) > 1 && run.DrawChance(0.5) { // A client has missed the reply.
		run.exportSpans(drawElement(run.cluster, targets...), []testSpan{span})
	}
}

// sendTraces starts a trace each second. Its second span comes within the hold, and may be an error.
func (run *settlingRun) sendTraces() {
	for ; !run.isStopped; run.sleep(time.Second) {
		var traceID pcommon.TraceID
		binary.BigEndian.PutUint64(traceID[8:], run.Random.Uint64())
		for index := range 2 {
			span := testSpan{traceID: traceID, index: index, customer: run.Random.IntN(2)}
			span.isError = index > 0 && run.DrawChance(0.3)
			first := run.Random.IntN(len(run.collectors))
			run.startActivity(time.Duration(index)*run.DrawDuration(run.settings.Hold), func() {
				run.sendTo(span, slices.Concat(run.collectors[first:], run.collectors[:first])...)
			})
		}
	}
}

func (run *settlingRun) checkSettling(maxDelay time.Duration) {
	settings := run.settings
	if settings.Window%settings.FlushInterval != 0 { // Every second window waits for the next flush.
		maxDelay += settings.FlushInterval / 2
	}
	for window := settings.AlignToWindow(run.Now().Unix()); !run.isStopped; window += settings.WindowSeconds() {
		deadline := time.Unix(window, 0).Add(settings.Window + maxDelay)
		for run.readSnapshot().FindSettledBoundary() <= window {
			if run.Now().After(deadline) {
				run.expectTrue(false, "window %d has not settled within %s", window, maxDelay)
				return
			}
			run.sleep(time.Second / 2)
		}
		run.startActivity(0, func() { run.checkSettledWindow(window) })
	}
}

func (run *settlingRun) checkSettledWindow(window int64) {
	ctx, service, end := context.Background(), run.getQueryService(), window+1
	var row api.Result
	var hasWarning bool
	query := api.ResultQuery{Rule: "total", Start: &window, End: &end, VisitWarning: func(warning api.Warning) {
		hasWarning = hasWarning || warning.Cause == api.WarningMissingCollectors
	}}
	err := service.StreamResults(ctx, query, func(result api.Result) error {
		row = result
		return nil
	})
	run.expectTrue(err == nil && (hasWarning || row.Count >= run.settledCounts[window]),
		"settled window %d lacks spans without a warning: count=%d error=%v, expected at least %d",
		window, row.Count, err, run.settledCounts[window])
	run.expectTrue(row.Count == 0 || hasWarning == (len(row.MissingCollectors) > 0),
		"window %d names the collectors %v, and its warning is %t", window, row.MissingCollectors, hasWarning)
	for _, id := range row.MissingCollectors {
		run.namedCollectors[id] = true
	}
}

func (run *settlingRun) expectTrace(traceID pcommon.TraceID, expectedStatus string, expectedSpanCount int) {
	trace, err := run.getQueryService().GetTrace(context.Background(), traceID.String())
	spanCount := bytes.Count(trace.Trace, []byte(`"spanId"`)) - trace.PendingSpanCount
	run.expectTrue(trace.Status == expectedStatus && spanCount == expectedSpanCount,
		"trace %s is %q %v with %d spans and error %v, expected %q with %d",
		traceID, trace.Status, trace.Reasons, spanCount, err, expectedStatus, expectedSpanCount)
}

// finishRun checks that only allowed collectors were named, that no window names any in the end, and all promises.
func (run *settlingRun) finishRun(allowed ...*machine) {
	run.isStopped = true
	run.checkPromises()
	for _, target := range allowed {
		delete(run.namedCollectors, target.id)
	}
	run.expectTrue(len(run.namedCollectors) == 0, "the responsive collectors %v were named", run.namedCollectors)
	windows, err := run.getQueryService().ListWindows(context.Background(), nil, nil)
	run.failures = append(run.failures, err)
	for _, window := range windows {
		isRawAllowed := len(allowed) > 1 || window.Audit.RawByReason["missing_collector"] == 0
		run.expectTrue(len(window.MissingCollectors) == 0 && isRawAllowed, "the final window is %+v", window)
	}
}

// These traces are not in the sample.
var (
	hiddenErrorTraceID = pcommon.TraceID{0xe1}
	newErrorTraceID    = pcommon.TraceID{0xe2}
	healthyTraceID     = pcommon.TraceID{0xe3}
)

// failPair fails both replicas of a collector's active stream just after it has acknowledged an error, whose root a
// survivor holds. That stream has a range that decide has not fetched, unless isIdle.
func (run *settlingRun) failPair(fail groupFault, isIdle bool) (pair []*machine, survivor *machine, end func()) {
	run.sleep(settlingFaultStart + run.DrawDuration(10*time.Second))
	snapshot := run.readSnapshot()
	active := slices.MaxFunc(snapshot.Streams, func(left, right *state.Stream) int {
		return cmp.Compare(left.EvaluatedPosition, right.EvaluatedPosition)
	})
	pair = make([]*machine, 2)
	for _, target := range run.collectors {
		if index := slices.Index([]string{active.Owner.ID, active.Peer.ID}, target.id); index >= 0 {
			pair[index] = target
		} else {
			survivor = target
		}
	}
	run.sendTo(testSpan{traceID: hiddenErrorTraceID}, survivor)
	if !isIdle {
		getPosition := func() int64 { return run.readSnapshot().Coordinator.Latest.Positions[active.ID] }
		previousPosition := getPosition()
		run.sendTo(testSpan{traceID: pcommon.TraceID{0xe0}}, pair[0])
		for getPosition() == previousPosition {
			run.sleep(20 * time.Millisecond)
		}
	}
	run.sendTo(testSpan{traceID: hiddenErrorTraceID, index: 1, isError: true}, pair[0])
	return pair, survivor, fail(run.cluster, pair)
}

func runMissingPair(fail groupFault) func(*cluster) {
	return func(cluster *cluster) {
		run := startSettlingRun(cluster, maxFaultSettleDelay)
		pair, survivor, endFault := run.failPair(fail, cluster.DrawChance(0.3))
		faultTime := run.Now().Unix()
		run.sleep(20 * time.Second)
		run.sendTo(testSpan{traceID: newErrorTraceID, isError: true}, survivor)
		run.sleep(settlingFaultLength - 20*time.Second)
		run.expectTrue(!run.readSnapshot().Coordinator.GetRelease().IsUnconfirmed, "every span is stored raw")
		run.sleep(state.UnconfirmedReleaseTimeout - 40*time.Second)

		run.expectTrace(newErrorTraceID, api.TracePending, 1)
		run.expectTrue(run.namedCollectors[pair[0].id], "no window names %s", pair[0].id)
		status, err := run.getQueryService().GetStatus(context.Background())
		run.expectTrue(err == nil && status.SealedBefore <= faultTime,
			"sealed_before=%d with error %v, expected at most %d", status.SealedBefore, err, faultTime)
		snapshot := run.readSnapshot()
		run.expectTrue(snapshot.Coordinator.Latest.Uptime-snapshot.FindReleasedCut().Uptime < time.Minute,
			"the released cut is %d of %d", snapshot.Coordinator.ReleasedCut, snapshot.Coordinator.Latest.Cut)

		endFault()
		run.sleep(time.Minute)
		run.finishRun(pair...)
		run.expectTrace(hiddenErrorTraceID, api.TraceComplete, 2)
		run.expectTrace(newErrorTraceID, api.TraceComplete, 1)
	}
}

func runSettlingSeeds(t *testing.T, scenario func(*cluster)) {
	runSeedRange(t, max(*seedCount*settlingSeedCount/100, 1), scenario)
}

func TestWindowsSettleWithoutMissingPair(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]groupFault{"killed": killGroup, "paused": pauseGroup, "isolated": isolateGroup} {
		t.Run(name, func(t *testing.T) { runSettlingSeeds(t, runMissingPair(fail)) })
	}
}

func runPairMissingBeyondSpanRetention(cluster *cluster) {
	cluster.retention.SpanRetention = time.Minute
	run := startSettlingRun(cluster, maxFaultSettleDelay)
	_, survivor, endFault := run.failPair(killGroup, true)
	run.sendTo(testSpan{traceID: healthyTraceID}, survivor)
	run.isStopped = true
	run.sleep(state.UnconfirmedReleaseTimeout + 6*time.Minute)
	cutCount := len(run.readSnapshot().Cuts)
	run.expectTrue(cutCount < 30, "%d cuts have a record, expected fewer than 30", cutCount)
	endFault()
	run.sleep(3 * time.Minute)
	run.expectTrace(hiddenErrorTraceID, api.TraceComplete, 2)
	run.expectTrace(healthyTraceID, "", 0)
}

func TestUnconfirmedSpansExpireOnlyAfterThePairReturns(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 2, runPairMissingBeyondSpanRetention)
}

func runSlowCollector(cluster *cluster) {
	run := startSettlingRun(cluster, maxFaultSettleDelay)
	slow := drawElement(cluster, run.collectors...)
	run.sleep(settlingFaultStart)
	faultTime := run.Now().Unix()
	slowDownReduce(cluster, slow, func() { run.sleep(settlingFaultLength + cluster.settings.Lateness) })
	sealedBefore := run.readSnapshot().FindSealedBoundary()
	run.expectTrue(sealedBefore > faultTime, "no window has sealed since %s became slow", slow.id)
	run.finishRun(slow)
}

func TestStreamsOfSlowCollectorAreTakenOver(t *testing.T) {
	t.Parallel()
	runSettlingSeeds(t, runSlowCollector)
}

func TestWindowsSettleWithoutOneZone(t *testing.T) {
	t.Parallel()
	runSettlingSeeds(t, func(cluster *cluster) {
		run := startSettlingRun(cluster, maxFaultSettleDelay)
		zone := drawElement(cluster, cluster.machines...).zone
		lost := slices.DeleteFunc(slices.Clone(cluster.machines), func(other *machine) bool {
			return other.zone != zone
		})
		run.sleep(settlingFaultStart + run.DrawDuration(10*time.Second))
		endFault := drawElement(cluster, killGroup, pauseGroup, isolateGroup)(cluster, lost)
		run.sleep(settlingFaultLength / 2)
		endFault()
		run.finishRun(lost...)
	})
}

func runWithoutFault(cluster *cluster) {
	run := startSettlingRun(cluster, maxSettleDelay)
	run.sleep(settlingFaultStart)
	// Both passes of a flush share one commit.
	const flushCount = 6
	revisions := map[state.StreamID][]meta.Revision{}
	for end := run.Elapsed() + flushCount*run.settings.FlushInterval; run.Elapsed() < end; run.sleep(time.Second / 2) {
		for _, stream := range run.readSnapshot().Streams {
			revisions[stream.ID] = slices.Compact(append(revisions[stream.ID], stream.Revision))
			commitCount := len(revisions[stream.ID]) - 1
			run.expectTrue(commitCount <= flushCount+1, "stream %d has %d commits", stream.ID, commitCount)
		}
	}
	run.finishRun()
}

func TestWindowsSettleBeforeTheHoldEnds(t *testing.T) {
	t.Parallel()
	runSettlingSeeds(t, runWithoutFault)
}

// runDecideFailover kills a worker that has selected among copies of spans and not committed that. Only one of their
// two collectors has asked it for verdicts by then, and its successor may select the other copies.
func runDecideFailover(cluster *cluster) {
	run := startSettlingRun(cluster, maxFaultSettleDelay)
	run.isStopped = true
	for round := range 4 {
		workerID := run.readSnapshot().Coordinator.Assignments[0]
		worker := run.machines[slices.IndexFunc(run.machines, func(other *machine) bool { return other.id == workerID })]
		worker.slowStep = state.KindDecide
		first, second := run.collectors[0], run.collectors[1]
		second.isReduceSlow = true
		for index := range 8 {
			span := testSpan{traceID: pcommon.TraceID{0xd0, byte(round), byte(index)}, endTime: run.Now()}
			run.exportSpans(first, []testSpan{span})
			run.exportSpans(second, []testSpan{span})
		}
		run.sleep(run.settings.FlushInterval + 5*time.Second)
		run.restartNode(worker, func() { worker.slowStep, second.isReduceSlow = "", false })
		run.sleep(30 * time.Second)
	}
	run.checkPromises()
}

func TestFailoverOfDecideCountsEachSpanOnce(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, runDecideFailover)
}

func runSlowStore(cluster *cluster) {
	run := startSettlingRun(cluster, maxFaultSettleDelay)
	for _, step := range []state.Kind{"", state.KindStore, ""} {
		run.setSlowStep(step)
		run.sleep(25 * time.Second)
	}
	run.finishRun()
}

func TestWindowsSettleOnlyWithTheirDeferredSpans(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 2, runSlowStore)
}

func runRemoteWriteWithMissingPair(isGaugeDelayed bool) func(*cluster) {
	return func(cluster *cluster) {
		run := startSettlingRun(cluster, maxFaultSettleDelay)
		run.isStopped = true
		backend := cluster.startExportBackend()
		backend.failsOnMissingCount = isGaugeDelayed
		_, _, endFault := run.failPair(killGroup, true)
		run.sleep(time.Minute)
		endFault()
		run.sleep(time.Minute)
		if isGaugeDelayed {
			entry := run.readSnapshot().Coordinator.FindMissingEntry()
			run.expectTrue(entry == nil, "the coordinator has the entry %+v, expected none", entry)
			backend.failsOnMissingCount = false
			run.sleep(time.Minute)
		}
		actual := slices.Compact(backend.missingCounts)
		run.expectTrue(len(actual) == 3 && actual[0] == 0 && actual[1] <= 2 && actual[2] == 0,
			"the gauge has had the values %v, expected 0, then 1 or 2, then 0", actual)
	}
}

func TestRemoteWriteCountsMissingCollectors(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, runRemoteWriteWithMissingPair(false))
}

func TestRemoteWriteCountsMissingCollectorsAfterTheyReturn(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 2, runRemoteWriteWithMissingPair(true))
}

package simulation_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/state"
)

// expectTrace compares the result of describeTrace with expected.
func (cluster *cluster) expectTrace(t *testing.T, id pcommon.TraceID, expected string) {
	t.Helper()
	if actual := cluster.describeTrace(id); actual != expected {
		t.Errorf("at %s trace %s is %q, expected %q", cluster.Elapsed(), id, actual, expected)
	}
}

func (cluster *cluster) expectReasons(t *testing.T, id pcommon.TraceID, expected string) {
	t.Helper()
	trace, err := cluster.getQueryService().GetTrace(context.Background(), id.String())
	if actual := fmt.Sprint(trace.Reasons); actual != expected {
		t.Errorf("at %s trace %s has the reasons %s (error: %v), expected %s",
			cluster.Elapsed(), id, actual, err, expected)
	}
}

func buildRetention(traces, spans time.Duration) state.Retention {
	return state.Retention{TraceRetention: traces, SpanRetention: spans, ResultRetention: time.Hour}
}

func TestSingleSpanStaysIfItsTraceIsKeptAfterTraceMemory(t *testing.T) {
	runWithRetention(t, buildRetention(time.Hour, 30*time.Minute), func(cluster *cluster, sendSpans func(...testSpan)) {
		sendSpans(testSpan{traceID: lateErrorTraceID, endTime: cluster.Now()},
			testSpan{traceID: wholeTraceID, endTime: cluster.Now()})
		cluster.sleep(28 * time.Minute)
		sendSpans(testSpan{traceID: lateErrorTraceID, index: 1, endTime: cluster.Now(), isError: true})
		cluster.sleep(8 * time.Minute)
		cluster.expectTrace(t, wholeTraceID, "404")
		cluster.expectTrace(t, lateErrorTraceID, "complete 2")
	})
}

func TestDowntimeHidesNoIncompleteTrace(t *testing.T) {
	runWithRetention(t, buildRetention(15*time.Minute, time.Minute), func(cluster *cluster, sendSpans func(...testSpan)) {
		cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules) // A random rollout could outlast the sleep.
		cluster.sleep(time.Minute)
		cluster.sendHealthyChildren(lateErrorTraceID)
		cluster.sleep(time.Minute)
		cluster.sendErrorRoot(lateErrorTraceID, 0)
		cluster.sleep(time.Minute)
		cluster.expectReasons(t, lateErrorTraceID, "[late_error]")
		for _, target := range cluster.machines {
			target.killNode()
		}
		cluster.sleep(15 * time.Minute)
		for _, target := range cluster.machines {
			cluster.startNode(target)
		}
		sendSpans(testSpan{traceID: wholeTraceID, endTime: cluster.Now()})
		cluster.sleep(8 * time.Minute)
		cluster.expectReasons(t, lateErrorTraceID, "[late_error]")
	})
}

func TestLongTraceStaysExpiredAfterRetentionIsRaised(t *testing.T) {
	runWithRetention(t, buildRetention(4*time.Minute, time.Minute), func(cluster *cluster, sendSpans func(...testSpan)) {
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(4 * time.Minute)
		sendSpans(testSpan{traceID: wholeTraceID, index: 1, endTime: cluster.Now()})
		cluster.sleep(3 * time.Minute)
		cluster.expectReasons(t, wholeTraceID, "[expired]")
		cluster.retention.TraceRetention = time.Hour
		cluster.restartAllNodes()
		cluster.sleep(time.Minute)
		cluster.expectReasons(t, wholeTraceID, "[expired]")
	})
}

func TestLongTraceIsVisibleUntilItsLastBlockExpires(t *testing.T) {
	runWithRetention(t, buildRetention(8*time.Minute, time.Minute), func(cluster *cluster, sendSpans func(...testSpan)) {
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(130 * time.Second)
		sendSpans(testSpan{traceID: wholeTraceID, index: 1, endTime: cluster.Now()})
		for cluster.sleep(time.Minute); cluster.describeTrace(wholeTraceID) != "404" && cluster.Elapsed() < time.Hour; {
			cluster.sleep(5 * time.Second)
		}
		if blocks := cluster.readSnapshot().ListObjects(state.CollectionBlocks); len(blocks) > 0 {
			t.Errorf("at %s the trace is absent, but block %s has not expired", cluster.Elapsed(), blocks[0].Name)
		}
	})
}

func TestExpiredTracesDoNotCountAgainstSearchLimit(t *testing.T) {
	runWithRetention(t, buildRetention(8*time.Minute, time.Minute), func(cluster *cluster, sendSpans func(...testSpan)) {
		// Blocks are merged per minute, so the roots and the children, which are 40 s later, expire separately.
		storageTime := cluster.Now().Add(cluster.settings.Hold)
		cluster.sleep(storageTime.Truncate(time.Minute).Add(90 * time.Second).Sub(storageTime))
		startTime := cluster.Now()
		var roots, children []testSpan
		for index := range byte(12) {
			id := pcommon.TraceID{0x20, index}
			roots = append(roots, testSpan{traceID: id, endTime: startTime, isError: true})
			children = append(children, testSpan{traceID: id, index: 1, endTime: startTime.Add(40 * time.Second)})
		}
		sendSpans(roots...)
		cluster.sleep(40 * time.Second)
		shortTrace := testSpan{traceID: wholeTraceID, endTime: startTime.Add(39 * time.Second), isError: true}
		sendSpans(append(children, shortTrace)...)
		hasSeenExpiry := false
		for cluster.sleep(7 * time.Minute); cluster.Elapsed() < time.Hour; cluster.sleep(5 * time.Second) {
			var search struct{ Traces []struct{ TraceID string } }
			path := fmt.Sprintf("api/search?limit=1&start=%d&end=%d", startTime.Unix()-60, startTime.Unix()+60)
			cluster.fetchTempoDocument(path, &search)
			if cluster.describeTrace(wholeTraceID) == "404" {
				break
			}
			hasSeenExpiry = hasSeenExpiry || cluster.describeTrace(roots[0].traceID) == "404"
			if len(search.Traces) != 1 {
				t.Errorf("at %s the search returned %v, expected 1 trace", cluster.Elapsed(), search.Traces)
			}
		}
		if !hasSeenExpiry {
			t.Error("expected the traces with two blocks to expire first")
		}
	})
}

func TestSingleSpansOutliveShorterTraceRetention(t *testing.T) {
	runWithRetention(t, buildRetention(time.Minute, 6*time.Minute), func(cluster *cluster, sendSpans func(...testSpan)) {
		spans := append(buildErrorRoots(cluster.Now()), testSpan{traceID: wholeTraceID, endTime: cluster.Now()})
		sendSpans(spans...)
		cluster.sleep(5 * time.Minute)
		if cluster.describeTrace(wholeTraceID) == "404" {
			t.Error("the single span has expired before the span retention")
		}
		for _, span := range spans[:len(spans)-1] {
			cluster.expectTrace(t, span.traceID, "404")
		}
		cluster.sleep(5 * time.Minute)
		cluster.expectTrace(t, wholeTraceID, "404")
	})
}

// buildErrorRoots returns enough kept traces for each partition to have one.
func buildErrorRoots(endTime time.Time) (spans []testSpan) {
	for index := range byte(32) {
		spans = append(spans, testSpan{traceID: pcommon.TraceID{0x20, index}, endTime: endTime, isError: true})
	}
	return spans
}

func TestSingleSpanDoesNotDelayUploadOfKeptTraces(t *testing.T) {
	runWithRetention(t, buildRetention(time.Hour, time.Hour), func(cluster *cluster, sendSpans func(...testSpan)) {
		cluster.startBucket(20 * time.Second)
		spans := append(buildErrorRoots(cluster.Now()), testSpan{traceID: wholeTraceID, endTime: cluster.Now()})
		sendSpans(spans...)
		cluster.sleep(4 * time.Minute)
		spanCounts := map[bool]int64{}
		for _, block := range cluster.readSnapshot().ListObjects(state.CollectionBlocks) {
			spanCounts[block.IsUploaded()] += block.SpanCount
		}
		if spanCounts[true] != 32 || spanCounts[false] != 1 {
			t.Errorf("%d spans are uploaded and %d are not, expected 32 and 1", spanCounts[true], spanCounts[false])
		}
		for _, span := range spans[:len(spans)-1] {
			cluster.expectTrace(t, span.traceID, "complete 1")
		}
		cluster.expectTrace(t, wholeTraceID, "complete 1")
	})
}

func TestAgeOfResultsCountsFromTheirSeal(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, func(cluster *cluster) {
		cluster.retention.ResultRetention = 2 * time.Minute
		run := startSettlingRun(cluster, maxFaultSettleDelay)
		_, _, endFault := run.failPair(killGroup, false)
		faultTime := run.Now().Unix()
		run.sleep(9 * time.Minute) // The windows with spans fill more than one results object.
		run.isStopped = true
		endFault()
		for _, expected := range []bool{false, true} {
			run.sleep(cluster.retention.ResultRetention)
			if expected {
				run.sleep(time.Minute)
			}
			isExpired := run.readSnapshot().FindLastExpiredWindowEnd() > faultTime
			run.expectTrue(isExpired == expected, "is_expired=%v, expected %v", isExpired, expected)
		}
	})
}

func TestLateErrorStaysForItsOwnRetention(t *testing.T) {
	const retention, errorDelay = 16 * time.Minute, 100 * time.Second
	keptID, foldedID := pcommon.TraceID{1}, lateErrorTraceID
	runScenario(t, func(cluster *cluster) {
		cluster.retention = buildRetention(retention, time.Minute)
		cluster.restartAllNodes()
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.sleep(time.Minute) // With the next sleep, this outlasts every rollout.
		// Blocks are merged per 2 minutes, so the first spans and the errors are in different ones.
		cluster.sleep(cluster.Now().Truncate(2 * time.Minute).Add(150 * time.Second).Sub(cluster.Now()))
		cluster.sendUntilFinal(testSpan{traceID: keptID, endTime: cluster.Now(), isError: true},
			testSpan{traceID: foldedID, endTime: cluster.Now()})
		cluster.sleep(errorDelay)
		for _, id := range []pcommon.TraceID{keptID, foldedID} {
			cluster.sendUntilFinal(testSpan{traceID: id, index: 1, endTime: cluster.Now(), isError: true})
		}
		cluster.sleep(retention - 10*time.Second)
		cluster.expectTrace(t, keptID, "complete 2")
		cluster.expectReasons(t, foldedID, "[late_error]")
		cluster.sleep(6 * time.Minute)
		cluster.expectTrace(t, keptID, "404")
		cluster.expectTrace(t, foldedID, "404")
	}, setShortTimeouts, func(settings *state.Settings) { settings.TraceMemory = 3 * time.Minute })
}

package simulation_test

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
)

func TestFinalStatusIsForwardedForBlockThatIsDueForSplit(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, func(cluster *cluster) {
		run := startSettlingRun(cluster, maxFaultSettleDelay)
		run.isStopped = true
		cluster.startBucket(20 * time.Second)
		backend := cluster.startExportBackend()
		_, survivor, endFault := run.failPair(killGroup, true)
		roots := buildErrorRoots(run.Now())
		for _, root := range roots {
			run.sleep(5 * time.Second)
			root.endTime = run.Now()
			spans := []testSpan{root}
			for index := range byte(8) { // These are stored as single spans, because a stream is missing.
				span := testSpan{traceID: root.traceID, endTime: root.endTime}
				span.traceID[0] = 0x30 + index
				spans = append(spans, span)
			}
			run.exportSpans(survivor, spans)
		}
		run.sleep(2 * time.Minute)
		endFault()
		run.sleep(3 * time.Minute)
		for _, root := range roots {
			actual := backend.statusesByTrace[root.traceID]
			isComplete := len(actual) > 0 && actual[len(actual)-1] == api.TraceComplete
			run.expectTrue(isComplete, "statuses are %q, expected the last to be complete", actual)
		}
	})
}

// The expiry of a block's single spans raises its PeakTime to over 30 minutes after the storage of the next block.
func TestForwardingSkipsNoBlockAfterRewriteRaisesPeakTime(t *testing.T) {
	retention := buildRetention(2*time.Hour, 38*time.Minute)
	runWithRetention(t, retention, func(cluster *cluster, sendSpans func(...testSpan)) {
		backend := cluster.startExportBackend()
		cluster.sleep(10 * time.Second)
		backend.isDown = true
		sendSpans(testSpan{traceID: lateErrorTraceID, endTime: cluster.Now()})
		cluster.sleep(2 * time.Minute)
		roots := buildErrorRoots(cluster.Now())
		sendSpans(roots...)
		cluster.sleep(34 * time.Minute)
		sendSpans(testSpan{traceID: lateErrorTraceID, index: 1, endTime: cluster.Now(), isError: true})
		cluster.sleep(8 * time.Minute)
		cluster.restartAllNodes()
		backend.isDown = false
		cluster.sleep(2 * time.Minute)
		for _, root := range roots {
			if len(backend.statusesByTrace[root.traceID]) == 0 {
				t.Errorf("trace %s was not forwarded", root.traceID)
			}
		}
	})
}

//go:build longtests

package failpoints

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/testkit/verify"
)

func TestDefects(t *testing.T) {
	for _, scenario := range []struct {
		defect        failpoint.Defect
		workerCount   int
		expose        func(*environment)
		expectedCheck verify.CheckName
	}{
		{failpoint.AcknowledgeAfterOneSync, 3, loseDiskAfterAcknowledgment, verify.CheckResult},
		{failpoint.NoDeduplication, 3, retryDurableRequest, verify.CheckResult},
		{failpoint.EarlyRelease, 3, sendErrorsLateInHold, verify.CheckKeptTrace},
		{failpoint.EarlySeal, 3, sendSpansLateInWindow, verify.CheckResult},
		{failpoint.CommitWithoutComparison, 4, resumeMergeAfterTakeover, verify.CheckResult},
	} {
		t.Run(string(scenario.defect)+"/enabled", func(t *testing.T) {
			t.Parallel()
			test := startEnvironment(t, scenario.workerCount, scenario.defect)
			scenario.expose(test)
			var actualChecks []verify.CheckName
			for _, violation := range test.checkHistory().Violations {
				if !slices.Contains(actualChecks, violation.Check) {
					actualChecks = append(actualChecks, violation.Check)
					t.Logf("%s: %s", violation.Check, violation.Message)
				}
			}
			if !slices.Contains(actualChecks, scenario.expectedCheck) {
				t.Errorf("the checks with violations are %v, expected them to include %s", actualChecks, scenario.expectedCheck)
			}
		})
		t.Run(string(scenario.defect)+"/disabled", func(t *testing.T) {
			t.Parallel()
			test := startEnvironment(t, scenario.workerCount)
			scenario.expose(test)
			test.requireNoError(test.checkHistory().Err())
		})
	}
}

// loseDiskAfterAcknowledgment pauses the coordinator, so no cut covers the request and the cluster cannot detect a loss itself.
func loseDiskAfterAcknowledgment(test *environment) {
	coordinator := test.waitUntilLive().Coordinator
	test.writeControlFile(coordinator, string(failpoint.CutAfterCommit), failpoint.PauseAction)
	test.waitForPoint(failpoint.CutAfterCommit, coordinator)
	test.sendSpans(collectorIDs[0], rootSpan, time.Now(), ptrace.StatusCodeOk)
	test.restartWithEmptyDisk(collectorIDs[0])
	test.requireNoError(test.cluster.SignalNode(coordinator, syscall.SIGCONT))
}

func retryDurableRequest(test *environment) {
	stopLoad := test.startLoad()
	test.injectCrash(crash{point: failpoint.IngestBeforeReply, armedIDs: collectorIDs[:1]})
	time.Sleep(5 * time.Second) // stopLoad cancels retries that have not started.
	stopLoad()
}

func sendErrorsLateInHold(test *environment) {
	start := time.Now()
	test.sendSpans(collectorIDs[0], rootSpan, start, ptrace.StatusCodeOk)
	time.Sleep(time.Until(start.Add(25 * time.Second)))
	test.sendSpans(collectorIDs[1], childSpan, time.Now(), ptrace.StatusCodeError)
}

func sendSpansLateInWindow(test *environment) {
	end := time.Now()
	test.sendSpans(collectorIDs[0], rootSpan, end, ptrace.StatusCodeOk)
	time.Sleep(time.Until(end.Add(lateness - 5*time.Second)))
	test.sendSpans(collectorIDs[1], childSpan, end, ptrace.StatusCodeOk)
}

// resumeMergeAfterTakeover lets a paused worker send its merge commit after another has merged the same input.
func resumeMergeAfterTakeover(test *environment) {
	const pausedID = "worker-3" // It is no meta node, so no etcd election can drop its commit.
	point := failpoint.BeforeCommit("merge")
	test.writeControlFile(pausedID, string(point), failpoint.PauseAction)
	// The end time is in the future, so the window is still open after the takeover.
	test.sendSpans(collectorIDs[0], rootSpan, time.Now().Add(10*time.Second), ptrace.StatusCodeOk)
	test.waitForPoint(point, pausedID)
	releasedCut := test.waitForStatus("a released cut", func(status api.Status) bool { return status.Cuts["released"] > 0 }).Cuts["released"]
	test.waitForStatus("another worker to merge the released cut", func(status api.Status) bool { return status.Cuts["merged"] >= releasedCut })
	test.requireNoError(test.cluster.SignalNode(pausedID, syscall.SIGCONT))
}

//go:build longtests

package failpoints

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/state"
)

// crash arms point on armedIDs. Each of them that reaches it before the test notices the first one crashes.
type crash struct {
	point    failpoint.Point
	armedIDs []string
	// trigger leads a node to point. It is nil if the load does that.
	trigger func(*environment, failpoint.Point)
}

// combinerSequence names the cluster that has enough collectors for a combiner.
const combinerSequence = "combiners"

// crashSequences holds the crashes of each cluster, in order. A collector reduces only streams that
// stay open for the whole hold, so its reduce points come before any other crash.
var crashSequences = map[string][]crash{
	"streams": {
		{failpoint.BeforeCommit("reduce"), collectorIDs[:1], nil},
		{failpoint.IngestBeforeAppend, collectorIDs[1:], nil},
		{failpoint.IngestOwnerSynced, collectorIDs[:1], nil},
		{failpoint.IngestPeerSynced, nodeIDs, nil},
		{failpoint.IngestBeforeReply, collectorIDs[1:], nil},
		{failpoint.NodeRegistered, collectorIDs[:1], restartCollector},
		{failpoint.StreamRegistered, collectorIDs[:1], restartCollector},
		{failpoint.BeforeCommit("close"), nodeIDs, killCollector},
		{failpoint.AfterCommit("close"), nodeIDs, killCollector},
		{failpoint.SegmentDeleted, nodeIDs, killAndRestartCollector},
	},
	"tasks": {
		{failpoint.AfterCommit("reduce"), collectorIDs[:1], nil},
		{failpoint.BeforeCommit("store"), workerIDs[:1], nil},
		{failpoint.AfterCommit("store"), workerIDs[1:2], nil},
		{failpoint.BeforeCommit("merge"), workerIDs[2:], nil},
		{failpoint.AfterCommit("merge"), workerIDs[:1], nil},
		{failpoint.OutputsDeleted, workerIDs, nil},
		{failpoint.BeforeCommit("seal"), workerIDs[1:2], nil},
		{failpoint.AfterCommit("seal"), workerIDs[2:], nil},
	},
	combinerSequence: {
		{failpoint.BeforeCommit("combine"), workerIDs, nil},
		{failpoint.AfterCommit("combine"), workerIDs, nil},
		{failpoint.CombineReceived, workerIDs, nil},
	},
	"cuts and objects": {
		{failpoint.CutBeforeCommit, workerIDs, nil},
		{failpoint.CutAfterCommit, workerIDs, nil},
		{failpoint.BeforeCommit("decide"), workerIDs[:1], nil},
		{failpoint.AfterCommit("decide"), workerIDs[1:2], nil},
		{failpoint.ObjectBeforeRename, workerIDs[2:], nil},
		{failpoint.ObjectCopyWritten, workerIDs[:1], nil},
		{failpoint.ObjectDeleted, workerIDs, nil},
	},
	"metadata": {
		{failpoint.RulesBeforeCommit, workerIDs[:1], addRule},
		{failpoint.RulesAfterCommit, workerIDs[:1], addRule},
		{failpoint.MetaLearnerAdmitted, workerIDs[1:2], restartWorker},
		{failpoint.MetaLearnerPromoted, workerIDs[1:2], restartWorker},
		{failpoint.MetaLogApplied, workerIDs, restartAllWorkers},
		{failpoint.MetaGenerationWritten, workerIDs, restartAllWorkers},
		{failpoint.RepairCopyWritten, workerIDs[1:2], emptyWorkerDisk},
	},
}

// pointsAfterFirstSeal are armed only once a window with spans has sealed, so every step has state to lose.
var pointsAfterFirstSeal = []failpoint.Point{failpoint.BeforeCommit("seal"), failpoint.MetaLogApplied, failpoint.BeforeCommit("decide")}

func restartCollector(test *environment, _ failpoint.Point) {
	test.requireNoError(test.cluster.RestartNode(collectorIDs[0]))
}

// killCollector leaves a peer to close a stream that has unreduced records.
func killCollector(test *environment, _ failpoint.Point) {
	test.sendSpans(collectorIDs[0], rootSpan, time.Now(), ptrace.StatusCodeOk)
	test.requireNoError(test.cluster.StopNode(collectorIDs[0], syscall.SIGKILL))
}

// killAndRestartCollector leaves segments of an earlier incarnation, which are deleted instead of being reused.
func killAndRestartCollector(test *environment, point failpoint.Point) {
	killCollector(test, point)
	restartCollector(test, point)
}

func restartWorker(test *environment, _ failpoint.Point) {
	test.requireNoError(test.cluster.RestartNode(workerIDs[1]))
}

func restartAllWorkers(test *environment, _ failpoint.Point) {
	for _, id := range workerIDs {
		test.requireNoError(test.cluster.StopNode(id, syscall.SIGKILL))
	}
	test.restartExitedNodes()
}

func emptyWorkerDisk(test *environment, _ failpoint.Point) {
	test.restartWithEmptyDisk(workerIDs[1])
}

func addRule(test *environment, point failpoint.Point) {
	name := strings.ReplaceAll(string(point), "-", "_")
	content := fmt.Sprintf("groups: [{name: %s, rules: [{record: %[1]s, expr: '{ } | count_over_time() by (kind)'}]}]", name)
	request := api.ApplyRequest{Files: []api.RuleFile{{Name: name + ".yaml", Content: content}}}
	if response, err := test.client.ApplyRules(test.Context(), request); err == nil {
		test.Fatalf("applying rules returned %+v, expected a crash at %s", response, point)
	}
}

func (test *environment) restartWithEmptyDisk(id string) {
	test.requireNoError(test.cluster.StopNode(id, syscall.SIGKILL))
	test.requireNoError(os.RemoveAll(test.cluster.FindNode(id).DataDirectory))
	test.requireNoError(test.cluster.RestartNode(id))
}

func (test *environment) restartExitedNodes() {
	for _, id := range nodeIDs {
		if test.cluster.FindProcess(id) == 0 {
			test.requireNoError(test.cluster.RestartNode(id))
		}
	}
}

// injectCrash returns once a node has killed itself at the point, and all nodes are live again.
func (test *environment) injectCrash(planned crash) {
	start := time.Now()
	for _, id := range planned.armedIDs {
		test.writeControlFile(id, string(planned.point), "")
	}
	if planned.trigger != nil {
		planned.trigger(test, planned.point)
	}
	crashedIDs := test.waitForPoint(planned.point, planned.armedIDs...)
	test.waitUntil(func() error {
		if slices.ContainsFunc(crashedIDs, func(id string) bool { return test.cluster.FindProcess(id) != 0 }) {
			return fmt.Errorf("one of %v is running after it reached %s", crashedIDs, planned.point)
		}
		return nil
	})
	crashTime := time.Now()
	test.restartExitedNodes()
	test.waitUntilLive()
	test.Logf("%s: %v crashed after %.1f s; all nodes were live %.1f s later", planned.point, crashedIDs, crashTime.Sub(start).Seconds(), time.Since(crashTime).Seconds())
}

func TestCrashSequencesCoverEveryPoint(t *testing.T) {
	var actual []failpoint.Point
	for _, sequence := range crashSequences {
		for _, planned := range sequence {
			actual = append(actual, planned.point)
		}
	}
	slices.Sort(actual)
	if expected := slices.Sorted(slices.Values(failpoint.ListPoints())); !slices.Equal(actual, expected) {
		t.Errorf("crashSequences has the points %v, expected %v", actual, expected)
	}
}

func TestCrashes(t *testing.T) {
	for name, sequence := range crashSequences {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			collectorCount := len(collectorIDs)
			if name == combinerSequence {
				collectorCount = state.MinCombinedCollectors
			}
			test := startSizedEnvironment(t, collectorCount, len(workerIDs))
			loadStart, stopLoad := time.Now(), test.startLoad()
			for _, planned := range sequence {
				if slices.Contains(pointsAfterFirstSeal, planned.point) {
					test.waitForStatus("a sealed window with spans", func(status api.Status) bool { return status.SealedBefore > loadStart.Unix() })
				}
				test.injectCrash(planned)
			}
			stopLoad()
			test.requireNoError(test.checkHistory().Err())
			test.waitUntilLive()
			test.waitForStatus("two copies of all data", func(status api.Status) bool { return status.Redundant })
		})
	}
}

//go:build longtests

package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

// TestLongClusterContinuesWithoutTwoWorkers follows "When both copies are lost" in docs/operations.md, under load.
func TestLongClusterContinuesWithoutTwoWorkers(t *testing.T) {
	t.Parallel()
	cluster := startClusterInDirectory(t, t.TempDir(), "--max-clock-skew=10s", "--trace-memory=10s", "--partitions=4")
	lostIDs := []string{"worker-2", "added"}
	cluster.startAddedWorker("added")
	stopLoad := cluster.startLoad()
	cluster.waitUntilSealed(time.Now().Add(40 * time.Second))

	cluster.killNodes(lostIDs...)
	for _, id := range lostIDs {
		clustertest.RequireNoError(t, os.RemoveAll(cluster.FindNode(id).DataDirectory))
	}
	cluster.Description.Nodes = slices.DeleteFunc(cluster.Description.Nodes, func(node localcluster.Node) bool {
		return slices.Contains(lostIDs, node.ID)
	})
	cluster.startAddedWorker("replacement")
	cluster.retryCommand("node", "remove", lostIDs[0], "--disk-lost")
	metadataWaiter.WaitUntil(t, func() error {
		output, err := cluster.runAPICommand("node", "remove", lostIDs[1], "--disk-lost")
		if err == nil {
			t.Fatal("the node with the last copies was removed without --accept-data-loss")
		}
		if !strings.Contains(output, "--accept-data-loss") {
			return fmt.Errorf("the output is %q, expected a description of the loss", output)
		}
		return nil
	})
	_, _ = cluster.runAPICommand("status") // For the test's log.
	cluster.retryCommand("node", "remove", lostIDs[1], "--disk-lost", "--accept-data-loss")

	// Discarding may take 30 s. The loss then lasts for --max-clock-skew, and affects traces for --trace-memory more.
	recoveryTime := time.Now().Add(50 * time.Second)
	time.Sleep(time.Until(recoveryTime) + 10*time.Second)
	requests := stopLoad()
	cluster.waitUntilSealed(time.Now())
	metadataWaiter.WaitUntil(t, func() error {
		return cluster.checkStatus(func(status api.Status) bool { return status.Redundant })
	})
	cluster.checkWindowsAfterLoss(requests, recoveryTime)
	cluster.checkTracesAfterLoss(requests, recoveryTime)
	_, err := cluster.runAPICommand("backup", filepath.Join(t.TempDir(), "backup"))
	clustertest.RequireNoError(t, err)
}

// checkWindowsAfterLoss expects every sealed window to be exact, and every window from recoveryTime on to be sealed.
func (cluster *smallDiskCluster) checkWindowsAfterLoss(requests []sentRequest, recoveryTime time.Time) {
	t, actual, expected := cluster.t, map[int64]uint64{}, map[int64]uint64{}
	for _, request := range requests {
		expected[request.endTime.Truncate(5*time.Second).Unix()] += tracesPerRequest * spansPerTrace
	}
	err := cluster.client.StreamResults(t.Context(), api.ResultQuery{Rule: "spans"}, func(result api.Result) error {
		actual[result.WindowStart] += result.Count
		return nil
	})
	clustertest.RequireNoError(t, err)
	windows, err := cluster.client.ListWindows(t.Context(), nil, new(requests[len(requests)-1].endTime.Unix()+1))
	clustertest.RequireNoError(t, err)
	var states []string
	for _, window := range windows {
		start, isSealed := window.WindowStart, window.State == api.StateSealed
		if isSealed && actual[start] != expected[start] || !isSealed && start >= recoveryTime.Unix() {
			t.Errorf("window %d is %s with %d spans, expected %d", start, window.State, actual[start], expected[start])
		}
		states = append(states, window.State)
		delete(expected, start)
	}
	t.Log("window states:", states)
	if len(expected) > 0 {
		t.Errorf("these windows have spans, and are not listed: %v", expected)
	}
}

// checkTracesAfterLoss expects no complete trace to lack a span, and every trace from recoveryTime on to be complete.
func (cluster *smallDiskCluster) checkTracesAfterLoss(requests []sentRequest, recoveryTime time.Time) {
	countsByStatus := map[string]int{}
	for index := 0; index < len(requests); index += 10 {
		request := requests[index]
		trace, err := cluster.client.GetTrace(cluster.t.Context(), request.errorTraceID.String())
		isComplete := err == nil && trace.Status == api.TraceComplete
		spanCount := strings.Count(string(trace.Trace), `"spanId"`)
		if isComplete && spanCount != spansPerTrace || !isComplete && request.endTime.After(recoveryTime) {
			cluster.t.Errorf("trace %s is %q with %d spans: %v", request.errorTraceID, trace.Status, spanCount, err)
		}
		countsByStatus[trace.Status]++
	}
	cluster.t.Log("trace counts by status:", countsByStatus)
}

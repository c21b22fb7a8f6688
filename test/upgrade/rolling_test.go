package upgrade

import (
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/verify"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/harness"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

const rollingHold, rollingWindow = 5 * time.Second, 5 * time.Second

// rollingCluster is a cluster under load whose nodes run either of two executables.
type rollingCluster struct {
	environment
	run                          *harness.Run
	oldExecutable, newExecutable string
	history                      *verify.History
	// ignoredCheck, unless empty, is a check of the history that does not apply.
	ignoredCheck verify.CheckName
}

func startRollingCluster(t *testing.T, collectorCount, partitionCount int) *rollingCluster {
	t.Helper()
	cluster := &rollingCluster{
		oldExecutable: clustertest.BuildBinary(t, "failpoints"), newExecutable: clustertest.BuildBinary(t, "failpoints", "nextversion"),
		history: verify.NewHistory(verify.Options{Hold: rollingHold}),
	}
	config := workload.NewDefaultConfig()
	config.Rate, config.RuleCount, config.Teams, config.Duration, config.LongIntervalWindows = 500, 40, 10, 5*time.Second, 1
	var err error
	cluster.run, err = harness.Start(t.Context(), harness.Options{
		Cluster: localcluster.Options{
			Executable: cluster.oldExecutable, DataDirectory: t.TempDir(), CollectorCount: collectorCount, WorkerCount: 3,
			NodeArguments: []string{"--hold=" + rollingHold.String(), "--flush-interval=2s", fmt.Sprint("--partitions=", partitionCount)},
		},
		Window: rollingWindow, Lateness: 20 * time.Second, Workload: config, Progress: log.New(io.Discard, "", 0),
	})
	requireNoError(t, err)
	cluster.environment = environment{Cluster: cluster.run.Cluster, client: cluster.run.Client}
	clustertest.StopAtCleanup(t, cluster.Cluster)
	return cluster
}

// startTraffic sends parts of the workload until the result is called, which compares the cluster with the reference.
func (cluster *rollingCluster) startTraffic(t *testing.T) (checkTraffic func()) {
	history := cluster.history
	options := load.Options{Timeout: 10 * time.Second, MaxAttempts: 12, RetryDelay: 250 * time.Millisecond, MaxInFlight: 1000, Connections: 4}
	target, traffic := load.Target{Endpoints: cluster.run.ListEndpoints(), ShardCount: 1}, cluster.run.Traffic[0]
	var isStopping atomic.Bool
	var sender errgroup.Group
	sender.Go(func() error {
		for !isStopping.Load() {
			var attempts []load.Attempt
			traffic.Fleet = traffic.Fleet.StartAt(time.Now())
			summary, err := load.Send(t.Context(), traffic.Fleet, target, options, func(attempt load.Attempt) { attempts = append(attempts, attempt) })
			if err := errors.Join(err, t.Context().Err(), harness.RecordAttempts(t.Context(), history, traffic.Fleet, attempts)); err != nil {
				return err
			}
			if summary.RefusedSpanCount+summary.InDoubtSpanCount > 0 {
				return fmt.Errorf("expected a final reply for each span:\n%s", summary)
			}
		}
		return nil
	})
	t.Cleanup(func() { _ = sender.Wait() }) // checkTraffic reports the error.
	return func() {
		isStopping.Store(true)
		requireNoError(t, sender.Wait())
		requireNoError(t, cluster.run.WaitUntilSealed(t.Context()))
		report, err := verify.Check(t.Context(), history, cluster.client)
		requireNoError(t, err)
		listedCount := len(report.Violations)
		report.Violations = slices.DeleteFunc(report.Violations, func(found verify.Violation) bool { return found.Check == cluster.ignoredCheck })
		report.ViolationCount -= listedCount - len(report.Violations)
		requireNoError(t, report.Err())
		t.Log(report)
		if report.RowCount == 0 || report.CoveredErrorTraceCount == 0 {
			t.Errorf("expected sealed rows and error traces:\n%s", report)
		}
	}
}

// replaceExecutable stops a node with signal, and restarts it.
func (cluster *rollingCluster) replaceExecutable(t *testing.T, id, executable string, signal syscall.Signal) {
	t.Helper()
	requireNoError(t, cluster.StopNode(id, signal))
	cluster.FindNode(id).Command[0] = executable
	cluster.restartNode(t, id)
}

// restartNode kills and starts a node, and returns once the cluster is redundant with its new process.
func (cluster environment) restartNode(t *testing.T, id string) {
	t.Helper()
	requireNoError(t, cluster.RestartNode(id))
	isRestarted := func(node api.Node) bool { return node.ID == id && node.PID == cluster.FindProcess(id) }
	cluster.waitForStatus(t, func(status api.Status) bool {
		return status.Redundant && slices.ContainsFunc(status.Nodes, isRestarted)
	})
}

func (cluster *rollingCluster) checkVersions(t *testing.T, expectedActive, expectedOutdatedCount int) {
	t.Helper()
	var status api.UpgradeStatus
	waitUntil(t, func() (err error) {
		status, err = cluster.client.GetUpgradeStatus(t.Context())
		return err
	})
	if status.ActiveVersion != expectedActive || len(status.OutdatedNodes) != expectedOutdatedCount {
		t.Fatalf("the status is %+v, expected version %d and %d outdated nodes", status, expectedActive, expectedOutdatedCount)
	}
}

// finalizeUpgrade returns the first answer that is not retryable.
func (cluster *rollingCluster) finalizeUpgrade(t *testing.T) (refusal error) {
	t.Helper()
	waitUntil(t, func() error {
		err := cluster.runCommand(t, "upgrade", "finalize")
		if err != nil && strings.Contains(err.Error(), "is unsupported by") {
			refusal, err = err, nil
		}
		return err
	})
	return refusal
}

// countUnreadableLogs returns the number of a stopped worker's log objects whose version the executable refuses.
func (cluster *rollingCluster) countUnreadableLogs(t *testing.T, id, executable string) (count int) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), executable, "inspect", cluster.FindNode(id).DataDirectory).CombinedOutput()
	if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited {
		requireNoError(t, err)
	}
	for line := range strings.Lines(string(output)) {
		if strings.Contains(line, "objects/log.") && strings.Contains(line, "version") {
			count++
		}
	}
	return count
}

// checkOldNodeIsRefused starts the old executable on the directory of a stopped node.
func (cluster *rollingCluster) checkOldNodeIsRefused(t *testing.T, id string) {
	t.Helper()
	node := cluster.FindNode(id)
	node.Command[0] = cluster.oldExecutable
	requireNoError(t, cluster.RestartNode(id))
	waitUntil(t, func() error {
		if cluster.FindProcess(id) != 0 {
			return fmt.Errorf("the old executable still runs as %s", id)
		}
		return nil
	})
	output, err := os.ReadFile(node.LogPath)
	requireNoError(t, err)
	if expected := "too old: it supports cluster version 1, and the active version is 2"; !strings.Contains(string(output), expected) {
		t.Fatalf("the log of %s lacks %q", id, expected)
	}
}

// The build tag nextversion gives decide's log a format that the release cannot read.
func TestRollingUpgradeUnderLoadIsExact(t *testing.T) {
	if testing.Short() {
		t.Skip("this test starts a cluster")
	}
	t.Parallel()
	cluster := startRollingCluster(t, 2, 3)
	checkTraffic := cluster.startTraffic(t)
	cluster.checkVersions(t, 1, 0)
	for _, id := range []string{"worker-1", "collector-0", "worker-2", "worker-0"} {
		cluster.replaceExecutable(t, id, cluster.newExecutable, syscall.SIGTERM)
	}
	if refusal := cluster.finalizeUpgrade(t); refusal == nil || !strings.Contains(refusal.Error(), "collector-1") {
		t.Fatalf("the finalization returned %v, expected a refusal that names collector-1", refusal)
	}
	cluster.replaceExecutable(t, "collector-1", cluster.newExecutable, syscall.SIGKILL)
	cluster.waitForStage(t, "decided")

	// All nodes are new, and have written only what the old executable reads.
	requireNoError(t, cluster.StopNode("worker-1", syscall.SIGKILL))
	if count := cluster.countUnreadableLogs(t, "worker-1", cluster.oldExecutable); count > 0 {
		t.Fatalf("the old executable refuses %d log objects before the finalization, expected none", count)
	}
	cluster.replaceExecutable(t, "worker-1", cluster.oldExecutable, syscall.SIGKILL)
	cluster.checkVersions(t, 1, 1)
	cluster.waitForStage(t, "decided")
	cluster.replaceExecutable(t, "worker-1", cluster.newExecutable, syscall.SIGTERM)

	// The node that has finalized crashes at once, so its successors replay a log with both formats.
	requireNoError(t, cluster.finalizeUpgrade(t))
	cluster.replaceExecutable(t, "worker-0", cluster.newExecutable, syscall.SIGKILL)
	cluster.checkVersions(t, 2, 0)
	for range 3 { // Each commit of a partition has a copy on its own worker.
		cluster.waitForStage(t, "decided")
	}
	requireNoError(t, cluster.StopNode("worker-2", syscall.SIGKILL))
	oldCount := cluster.countUnreadableLogs(t, "worker-2", cluster.oldExecutable)
	if newCount := cluster.countUnreadableLogs(t, "worker-2", cluster.newExecutable); oldCount == 0 || newCount > 0 {
		t.Fatalf("the old executable refuses %d log objects and the new one %d, expected some and none", oldCount, newCount)
	}
	cluster.checkOldNodeIsRefused(t, "worker-2")
	cluster.replaceExecutable(t, "worker-2", cluster.newExecutable, syscall.SIGKILL)
	checkTraffic()
}

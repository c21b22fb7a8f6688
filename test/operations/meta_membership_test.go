//go:build longtests

package operations_test

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

// runCommand runs spanfold with the space-separated arguments, and returns its output.
func (cluster *smallDiskCluster) runCommand(arguments string) (string, error) {
	executable := cluster.FindNode("worker-0").Command[0]
	output, err := exec.CommandContext(cluster.t.Context(), executable, strings.Fields(arguments)...).CombinedOutput()
	cluster.t.Logf("spanfold %s: %s", arguments, output)
	return string(output), err
}

func (cluster *smallDiskCluster) removeLostMetaNode(id string) (output string, err error) {
	command := cluster.FindNode("worker-0").Command
	joinIndex := slices.IndexFunc(command, func(argument string) bool { return strings.HasPrefix(argument, "--join=") })
	return cluster.runCommand(fmt.Sprintf("node remove %s --disk-lost --accept-data-loss --api=%s %s",
		id, cluster.Description.API, command[joinIndex]))
}

// waitForDegradedStatus is waitForStatus for a cluster with stopped nodes.
func (cluster *smallDiskCluster) waitForDegradedStatus(isExpected func(api.Status) bool) {
	cluster.t.Helper()
	metadataWaiter.WaitUntil(cluster.t, func() error { return cluster.checkStatus(isExpected) })
}

// The operator follows each error message, and ends with one meta node and two workers.
func TestLongRemovalOfTwoMetaNodesLeavesClusterNotRedundant(t *testing.T) {
	t.Parallel()
	cluster := startClusterInDirectory(t, t.TempDir())
	cluster.startAddedWorker("added")
	cluster.killNodes("worker-1", "worker-2")
	var remedy string
	for index, expected := range []string{"node remove worker-2 --disk-lost", "node recover worker-0 --accept-data-loss"} {
		output, err := cluster.removeLostMetaNode(metaNodeIDs[index+1])
		_, remedy, _ = strings.Cut(output, "'spanfold ")
		remedy, _, _ = strings.Cut(remedy, "'")
		if err == nil || !strings.HasPrefix(remedy, expected) {
			t.Fatalf("the removal returned %v and the remedy %q, expected an error and %q", err, remedy, expected)
		}
	}
	cluster.killNodes("worker-0", "added", "collector-0")
	cluster.restartNodes("worker-0")
	metadataWaiter.WaitUntil(t, func() error {
		_, err := cluster.runCommand(remedy)
		return err
	})
	cluster.restartNodes("added", "collector-0")
	for _, id := range metaNodeIDs[1:] {
		metadataWaiter.WaitUntil(t, func() error {
			_, err := cluster.removeLostMetaNode(id)
			return err
		})
	}
	cluster.waitForDegradedStatus(func(status api.Status) bool {
		if status.Redundant {
			t.Fatalf("status is %+v, expected a cluster with one meta node not to be redundant", status)
		}
		return status.CopiesVerifiedAt > 0 && matchProblem("the metadata is on one disk")(status)
	})
}

func TestLongOriginalMetaNodeWaitsWhileItsCloneRuns(t *testing.T) {
	t.Parallel()
	cluster := startClusterInDirectory(t, t.TempDir())
	cluster.killNodes("worker-2")
	original, directory := *cluster.FindNode("worker-2"), cluster.directory+"/clone"
	clustertest.RequireNoError(t, os.CopyFS(directory, os.DirFS(original.DataDirectory)))
	cluster.Description.Nodes = append(cluster.Description.Nodes, localcluster.Node{
		ID: "clone", Roles: original.Roles, DataDirectory: directory, LogPath: directory + ".log",
		Command: original.Command,
	})
	port, err := localcluster.FindFreeBasePort()
	clustertest.RequireNoError(t, err)
	cluster.replaceFlags("clone", "--data-dir="+directory, "--monitor-listen=", fmt.Sprint("--listen=127.0.0.1:", port),
		fmt.Sprint("--api-listen=127.0.0.1:", port+1), fmt.Sprint("--meta-listen=127.0.0.1:", port+2))
	isRedundantWith := func(id string) func(api.Status) bool {
		hasPID := func(node api.Node) bool { return node.PID == cluster.FindNode(id).PID }
		return func(status api.Status) bool { return status.Redundant && slices.ContainsFunc(status.Nodes, hasPID) }
	}
	cluster.restartNodes("clone")
	cluster.waitForDegradedStatus(isRedundantWith("clone"))

	cluster.restartNodes("worker-2")
	metadataWaiter.WaitUntilTrue(t, "the original was refused", func() bool {
		if cluster.FindProcess("worker-2") == 0 {
			t.Fatal("the original has voted and then exited, expected it to wait")
		}
		return cluster.findInLog("worker-2", "is not serving.*worker-2 is running at") != ""
	})
	cluster.killNodes("worker-2")
	cluster.restartNodes("worker-1") // With four voters, the other two would have no quorum.
	cluster.waitForDegradedStatus(isRedundantWith("worker-1"))
}

// A paused node accepts no request and refuses none, like one in a zone that is cut off.
func TestLongMetaNodesRestartWhileThirdIsDown(t *testing.T) {
	t.Parallel()
	for name, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "paused": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startClusterInDirectory(t, t.TempDir())
			cluster.sendErrorSpans(3)
			cluster.waitForStatus(func(status api.Status) bool { return status.Redundant })
			markerCount, startTime := cluster.countAbsenceMarkers(), time.Now()
			waitForMarker := func(event string) {
				metadataWaiter.WaitUntilTrue(t, "the leader marked worker-2 as absent", func() bool {
					return cluster.countAbsenceMarkers() > markerCount
				})
				t.Logf("worker-2 was marked %.1f s after %s", time.Since(startTime).Seconds(), event)
				markerCount = cluster.countAbsenceMarkers()
				metadataWaiter.WaitUntil(t, cluster.sendErrorSpan)
			}
			clustertest.RequireNoError(t, cluster.SignalNode("worker-2", signal))
			waitForMarker("it was " + name)
			for _, id := range metaNodeIDs[:2] {
				clustertest.RequireNoError(t, cluster.StopNode(id, syscall.SIGTERM))
				startTime = time.Now()
				cluster.restartNodes(id)
				waitForMarker("the restart of " + id) // Only a generation that serves adds a marker.
			}
			endTime := time.Now().Unix()
			cluster.waitForDegradedStatus(func(status api.Status) bool {
				return status.SealedBefore > endTime && matchProblem("worker-2 does not vote")(status)
			})
			if signal == syscall.SIGSTOP {
				clustertest.RequireNoError(t, cluster.SignalNode("worker-2", syscall.SIGCONT))
			} else {
				cluster.restartNodes("worker-2")
			}
			cluster.checkResults(cluster.traceIDs)
		})
	}
}

func (cluster *smallDiskCluster) countAbsenceMarkers() (markerCount int) {
	for _, id := range metaNodeIDs {
		log, err := os.ReadFile(cluster.FindNode(id).LogPath)
		clustertest.RequireNoError(cluster.t, err)
		markerCount += strings.Count(string(log), "the metadata can recover without a member")
	}
	return markerCount
}

func TestLongPausedMetaNodeFormsQuorumAfterAnotherFails(t *testing.T) {
	t.Parallel()
	cluster := startClusterInDirectory(t, t.TempDir())
	cluster.sendErrorSpans(3)
	cluster.waitForStatus(func(status api.Status) bool { return status.Redundant })
	clustertest.RequireNoError(t, cluster.SignalNode("worker-2", syscall.SIGSTOP))
	time.Sleep(15 * time.Second) // A stopped member would be absent by then.
	clustertest.RequireNoError(t, cluster.StopNode("worker-1", syscall.SIGKILL))
	clustertest.RequireNoError(t, cluster.SignalNode("worker-2", syscall.SIGCONT))
	endTime := time.Now().Unix()
	cluster.waitForDegradedStatus(func(status api.Status) bool { return status.SealedBefore > endTime })
	cluster.restartNodes("worker-1")
	cluster.checkResults(cluster.traceIDs)
}

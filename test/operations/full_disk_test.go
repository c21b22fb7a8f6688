//go:build longtests

package operations_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const (
	smallDiskBytes, smallHeadroomBytes = 288 << 20, 16 << 20
	// Each small disk starts with a file that an operator can delete.
	unrelatedFileName, unrelatedFileBytes = "unrelated", 64 << 20
)

// smallDiskCluster has three workers, each with an etcd member and its own small ext4 file system.
type smallDiskCluster struct {
	*localcluster.Cluster
	t         *testing.T
	directory string
	client    *api.Client
	exporter  *exporter.Client
	// traceIDs holds the acknowledged traces, which have one span each.
	traceIDs []pcommon.TraceID
	// pendingRequest is repeated until it is acknowledged, because a refused attempt may have counted.
	pendingRequest []byte
	pendingID      pcommon.TraceID
	// isPendingInDoubt is true once an attempt of pendingRequest may have been appended.
	isPendingInDoubt bool
}

func mountDirectory(t *testing.T, directory string, arguments ...string) {
	clustertest.RequireNoError(t, os.MkdirAll(directory, 0o700))
	if output, err := exec.Command("mount", append(arguments, directory)...).CombinedOutput(); err != nil {
		t.Skipf("this test needs the privilege to mount file systems: %v: %s", err, output)
	}
	t.Cleanup(func() { clustertest.RequireNoError(t, exec.Command("umount", "--lazy", directory).Run()) })
}

func mountSmallDisk(t *testing.T, directory string) {
	image := filepath.Join(t.TempDir(), "image")
	command := exec.Command(clustertest.FindProgram(t, "mkfs.ext4"), "-q", "-m0", image, fmt.Sprint(smallDiskBytes>>10, "k"))
	clustertest.RequireNoError(t, command.Run())
	mountDirectory(t, directory, "-o", "loop", image)
}

func startSmallDiskCluster(t *testing.T) *smallDiskCluster {
	directory := t.TempDir()
	for index := range 3 {
		workerDirectory := filepath.Join(directory, fmt.Sprint("worker-", index))
		mountSmallDisk(t, workerDirectory)
		path := filepath.Join(workerDirectory, unrelatedFileName)
		clustertest.RequireNoError(t, os.WriteFile(path, make([]byte, unrelatedFileBytes), 0o600))
	}
	return startClusterInDirectory(t, directory)
}

// startClusterInDirectory uses the file systems that are mounted in directory, if any.
func startClusterInDirectory(t *testing.T, directory string, nodeArguments ...string) *smallDiskCluster {
	rulesPath := filepath.Join(t.TempDir(), "rules.yaml")
	const rules = `groups: [{name: test, rules: [{record: spans, expr: '{} | count_over_time()'}]}]`
	clustertest.RequireNoError(t, os.WriteFile(rulesPath, []byte(rules), 0o600))
	cluster := clustertest.StartCluster(t, localcluster.Options{
		DataDirectory: directory, CollectorCount: 1, RulesPath: rulesPath,
		NodeArguments: append([]string{
			"--window=5s", "--lateness=10s", "--flush-interval=2s", "--partitions=2",
			fmt.Sprint("--disk-headroom-bytes=", smallHeadroomBytes),
		}, nodeArguments...),
	})
	sender, err := exporter.Dial(cluster.FindNode("collector-0").OTLPHTTP)
	clustertest.RequireNoError(t, err)
	t.Cleanup(func() { clustertest.RequireNoError(t, sender.Close()) })
	client := api.NewClient(cluster.Description.API)
	return &smallDiskCluster{Cluster: cluster, t: t, directory: directory, client: client, exporter: sender}
}

// waitUntil also ends the test if a node exits, or if more than etcd's writes use the headroom.
func (cluster *smallDiskCluster) waitUntil(check func() error) {
	cluster.t.Helper()
	clustertest.Waiter{Timeout: 8 * time.Minute}.WaitUntil(cluster.t, func() error {
		for _, node := range cluster.Description.Nodes {
			disk, err := platform.OpenDirectory(node.DataDirectory)
			clustertest.RequireNoError(cluster.t, err)
			if err := platform.CheckFreeBytes(disk, smallHeadroomBytes/2); err != nil || cluster.FindProcess(node.ID) == 0 {
				cluster.t.Fatalf("%s has exited, or has used its headroom: %v", node.ID, err)
			}
		}
		return check()
	})
}

func (cluster *smallDiskCluster) checkStatus(isExpected func(api.Status) bool) error {
	status, err := cluster.client.GetStatus(cluster.t.Context())
	if err == nil && !isExpected(status) {
		return fmt.Errorf("unexpected status %+v", status)
	}
	return err
}

func (cluster *smallDiskCluster) waitForStatus(isExpected func(api.Status) bool) {
	cluster.t.Helper()
	cluster.waitUntil(func() error { return cluster.checkStatus(isExpected) })
}

func matchProblem(expected string) func(api.Status) bool {
	return func(status api.Status) bool { return strings.Contains(strings.Join(status.Problems, "\n"), expected) }
}

// buildErrorRequest returns a new trace with one span of 256 KiB that does not compress.
func buildErrorRequest(t *testing.T) (pcommon.TraceID, []byte) {
	traces, payload := ptrace.NewTraces(), make([]byte, 256<<10)
	_, _ = rand.Read(payload) // It never fails.
	span := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	span.SetTraceID(pcommon.TraceID(payload))
	span.SetSpanID(pcommon.SpanID{1})
	span.SetStartTimestamp(pcommon.NewTimestampFromTime(time.Now()))
	span.SetEndTimestamp(span.StartTimestamp())
	span.Status().SetCode(ptrace.StatusCodeError)
	span.Attributes().PutEmptyBytes("payload").FromRaw(payload)
	return span.TraceID(), otlptest.EncodeTraces(t, traces)
}

// sendErrorSpan makes one attempt to send pendingRequest, or else a new one.
func (cluster *smallDiskCluster) sendErrorSpan() error {
	if cluster.pendingRequest == nil {
		cluster.pendingID, cluster.pendingRequest = buildErrorRequest(cluster.t)
	}
	_, err := cluster.exporter.Export(cluster.t.Context(), cluster.pendingRequest, exporter.Options{})
	if err == nil {
		cluster.traceIDs = append(cluster.traceIDs, cluster.pendingID)
	}
	if err != nil && !strings.Contains(err.Error(), "are full") { // Only that refusal precedes the append.
		cluster.t.Logf("trace %s is in doubt: %v", cluster.pendingID, err)
		cluster.isPendingInDoubt = true
	}
	if err == nil || !cluster.isPendingInDoubt {
		cluster.pendingRequest, cluster.isPendingInDoubt = nil, false
	}
	return err
}

func (cluster *smallDiskCluster) sendErrorSpans(spanCount int) {
	for range spanCount {
		cluster.waitUntil(cluster.sendErrorSpan)
	}
}

// fillDisks expects the forecast's warning before the refusal, and returns once the refusal has lasted a minute.
// A shorter one ends when the workers delete consumed outputs.
func (cluster *smallDiskCluster) fillDisks() {
	for _, expected := range []string{"the retention will outgrow the disks", "collectors refuse spans: the disks"} {
		if cluster.checkStatus(matchProblem("is full")) == nil {
			cluster.t.Fatalf("a disk is full, expected the problem %q first", expected)
		}
		cluster.waitUntil(func() error {
			_, _ = cluster.sendErrorSpan(), cluster.sendErrorSpan() // Status shows a refusal.
			time.Sleep(200 * time.Millisecond)
			return cluster.checkStatus(matchProblem(expected))
		})
		cluster.t.Logf("after %d spans: %s", len(cluster.traceIDs), expected)
	}
	lastAcceptedAt := time.Now()
	cluster.waitUntil(func() error {
		for cluster.sendErrorSpan() == nil {
			lastAcceptedAt = time.Now()
			time.Sleep(400 * time.Millisecond)
		}
		if time.Since(lastAcceptedAt) < time.Minute {
			return fmt.Errorf("a span was accepted at %s", lastAcceptedAt)
		}
		return cluster.checkStatus(matchProblem("collectors refuse spans: the disks"))
	})
	// The final count shows that these refusals appended nothing. pendingRequest may be one that is in doubt.
	for range 3 {
		_, request := buildErrorRequest(cluster.t)
		_, err := cluster.exporter.Export(cluster.t.Context(), request, exporter.Options{})
		if !strings.Contains(fmt.Sprint(err), "are full") {
			cluster.t.Fatalf("a new request has the error %v, expected a refusal for full disks", err)
		}
	}
	cluster.t.Logf("the disks stay full after %d spans", len(cluster.traceIDs))
}

// replaceFlags adds flags to a node's command, in place of those with the same names.
func (cluster *smallDiskCluster) replaceFlags(id string, flags ...string) {
	node := cluster.FindNode(id)
	for _, flag := range flags {
		name, _, _ := strings.Cut(flag, "=")
		hasName := func(argument string) bool { return strings.HasPrefix(argument, name+"=") }
		node.Command = append(slices.DeleteFunc(slices.Clone(node.Command), hasName), flag)
	}
}

func (cluster *smallDiskCluster) restartWithFlags(id string, flags ...string) {
	node := cluster.FindNode(id)
	cluster.replaceFlags(id, flags...)
	clustertest.RequireNoError(cluster.t, cluster.StopNode(id, syscall.SIGTERM))
	clustertest.RequireNoError(cluster.t, cluster.RestartNode(id))
	cluster.waitForStatus(func(status api.Status) bool {
		return slices.ContainsFunc(status.Nodes, func(actual api.Node) bool { return actual.PID == node.PID })
	})
}

func (cluster *smallDiskCluster) addWorker() {
	id := fmt.Sprint("added-", len(cluster.Description.Nodes))
	mountSmallDisk(cluster.t, filepath.Join(cluster.directory, id))
	cluster.startAddedWorker(id)
}

func (cluster *smallDiskCluster) startAddedWorker(id string) {
	port, err := localcluster.FindFreeBasePort()
	clustertest.RequireNoError(cluster.t, err)
	directory := filepath.Join(cluster.directory, id)
	cluster.Description.Nodes = append(cluster.Description.Nodes, localcluster.Node{
		ID: id, Roles: []string{state.RoleWorker, state.RoleQuery}, DataDirectory: directory, LogPath: directory + ".log",
		Command: cluster.FindNode("worker-0").Command,
	})
	cluster.restartWithFlags(id, "--id="+id, "--roles=worker,query", "--data-dir="+directory, "--monitor-listen=",
		fmt.Sprint("--listen=127.0.0.1:", port), fmt.Sprint("--api-listen=127.0.0.1:", port+1))
}

// checkResults expects an exact count of all spans, and a complete trace for each of traceIDs.
func (cluster *smallDiskCluster) checkResults(traceIDs []pcommon.TraceID) {
	ctx, endTime := cluster.t.Context(), time.Now().Unix()
	cluster.waitForStatus(func(status api.Status) bool { return status.SealedBefore > endTime && status.Redundant })
	var actual int
	cluster.waitUntil(func() error {
		actual = 0
		return cluster.client.StreamResults(ctx, api.ResultQuery{Rule: "spans"}, func(result api.Result) error {
			actual += int(result.Count)
			return nil
		})
	})
	if actual != len(cluster.traceIDs) {
		cluster.t.Errorf("the results count %d spans, expected %d", actual, len(cluster.traceIDs))
	}
	for _, id := range traceIDs {
		cluster.waitUntil(func() error {
			trace, err := cluster.client.GetTrace(ctx, id.String())
			if err == nil && trace.Status != api.TraceComplete {
				return fmt.Errorf("trace %s is %s, expected complete", id, trace.Status)
			}
			return err
		})
	}
}

// TestLongFullClusterResumes applies each remedy of the runbook's section SpanfoldDiskFull.
func TestLongFullClusterResumes(t *testing.T) {
	for name, applyRemedy := range map[string]func(*smallDiskCluster){
		"one worker": (*smallDiskCluster).addWorker,
		"two workers": func(cluster *smallDiskCluster) {
			cluster.addWorker()
			cluster.addWorker()
		},
		"freed space": func(cluster *smallDiskCluster) {
			for _, node := range cluster.Description.Nodes {
				clustertest.RequireNoError(cluster.t, os.RemoveAll(filepath.Join(node.DataDirectory, unrelatedFileName)))
			}
		},
		"shorter retention": func(cluster *smallDiskCluster) {
			for index := range 3 {
				cluster.restartWithFlags(fmt.Sprint("worker-", index), "--trace-retention=1m")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startSmallDiskCluster(t)
			cluster.fillDisks()
			cluster.restartWithFlags("worker-1") // Its etcd member starts on the full disk.
			startTime := time.Now()
			applyRemedy(cluster)
			cluster.sendErrorSpans(1)
			t.Logf("ingest resumed after %s", time.Since(startTime).Round(time.Second))
			cluster.sendErrorSpans(100)
			if name == "shorter retention" {
				cluster.checkResults(nil)
			} else {
				cluster.checkResults(cluster.traceIDs)
			}
		})
	}
}

func TestLongStatusShowsFormerWorkersAndReadOnlyDisk(t *testing.T) {
	t.Parallel()
	cluster := startSmallDiskCluster(t)
	waitForProblem := func(expected string) {
		cluster.waitForStatus(func(status api.Status) bool { return matchProblem(expected)(status) && !status.Redundant })
	}
	cluster.sendErrorSpans(10)
	cluster.checkResults(cluster.traceIDs)
	cluster.waitForStatus(func(status api.Status) bool { return status.CopiesVerifiedAt > 0 })
	for _, id := range []string{"worker-1", "worker-2"} {
		cluster.restartWithFlags(id, "--roles=query,meta")
	}
	waitForProblem("runs without the worker role")
	cluster.addWorker()
	cluster.waitForStatus(func(status api.Status) bool { return status.Redundant })
	for _, id := range []string{"worker-1", "worker-2"} {
		clustertest.RequireNoError(t, cluster.StopNode(id, syscall.SIGTERM))
		clustertest.RequireNoError(t, os.RemoveAll(filepath.Join(cluster.FindNode(id).DataDirectory, "objects")))
		cluster.restartWithFlags(id)
	}
	cluster.checkResults(cluster.traceIDs)
	for _, id := range []string{"collector-0", "worker-0"} {
		directory := filepath.Join(cluster.FindNode(id).DataDirectory, "objects")
		mountDirectory(t, directory, "-o", "bind,ro", directory)
		waitForProblem(id + ": check that the disk is writable")
	}
}

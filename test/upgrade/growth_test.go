//go:build longtests

package upgrade

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/verify"
)

const (
	maxGrowthSettleDelay = 30 * time.Second
	// The first metaWorkerCount workers are the meta nodes.
	metaWorkerCount, grownWorkerCount, shrunkWorkerCount = 3, 12, 6
	addedWorkerPortCount                                 = 3
)

// growingCluster is a rollingCluster with a client that never retries, and an observer of the settled windows.
type growingCluster struct {
	*rollingCluster
	// balancerMutex is held during each request of that client. excludedID is a collector that is about to stop.
	balancerMutex sync.Mutex
	excludedID    string
}

func formatWorkerID(index int) string { return fmt.Sprint("worker-", index) }

// repeatUntilStopped calls step every interval until the result is called.
func repeatUntilStopped(t *testing.T, interval time.Duration, step func()) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(interval) {
			step()
		}
	})
	t.Cleanup(group.Wait)
	return func() {
		cancel()
		group.Wait()
	}
}

// startSettlingCheck fails the test if any window settles later than maxGrowthSettleDelay after its end.
func (cluster *growingCluster) startSettlingCheck(t *testing.T) (stop func()) {
	var clients []*api.Client
	for index := range metaWorkerCount {
		clients = append(clients, api.NewClient(cluster.FindNode(formatWorkerID(index)).API))
	}
	var maxDelay time.Duration
	awaitedEnd := time.Now().Truncate(rollingWindow).Add(rollingWindow)
	stopPolling := repeatUntilStopped(t, 250*time.Millisecond, func() {
		clients = append(clients[1:], clients[0]) // One of them may be down.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		status, err := clients[0].GetStatus(ctx)
		if maxDelay = max(maxDelay, time.Since(awaitedEnd)); err == nil && status.SettledBefore >= awaitedEnd.Unix() {
			awaitedEnd = time.Unix(status.SettledBefore, 0).Add(rollingWindow)
		}
	})
	return func() {
		if stopPolling(); maxDelay > maxGrowthSettleDelay {
			t.Errorf("a window settled %s after its end, expected at most %s", maxDelay, maxGrowthSettleDelay)
		}
		t.Logf("The slowest window settled %s after its end.", maxDelay.Round(100*time.Millisecond))
	}
}

func isCollectorReady(ctx context.Context, collector localcluster.Node) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+collector.Monitor+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	return err == nil && errors.Join(response.Body.Close()) == nil && response.StatusCode == http.StatusOK
}

// startBalancedClient sends each batch once, to the next collector that passes its health check.
func (cluster *growingCluster) startBalancedClient(t *testing.T) (stop func()) {
	collectors := slices.DeleteFunc(slices.Clone(cluster.Description.Nodes), func(node localcluster.Node) bool { return node.OTLPHTTP == "" })
	batchCount := int64(0)
	stopSending := repeatUntilStopped(t, 100*time.Millisecond, func() {
		cluster.balancerMutex.Lock()
		defer cluster.balancerMutex.Unlock()
		batchCount, collectors = batchCount+1, append(collectors[1:], collectors[0])
		index := slices.IndexFunc(collectors, func(node localcluster.Node) bool {
			return node.ID != cluster.excludedID && isCollectorReady(t.Context(), node)
		})
		if index < 0 {
			t.Errorf("batch %d is lost, because no collector is ready", batchCount)
			return
		}
		span := sentSpan{TraceNumber: batchCount, Name: "failure", EndTime: time.Now().Unix()}
		attempt := verify.Attempt{Request: otlptest.EncodeTraces(t, buildTraces([]sentSpan{span})), SentAt: time.Now()}
		client, err := exporter.Dial(collectors[index].OTLPHTTP)
		if err == nil {
			defer client.Close()
			_, err = client.Export(t.Context(), attempt.Request, exporter.Options{})
		}
		if attempt.RepliedAt = time.Now(); err == nil {
			attempt.Outcome = verify.OutcomeAcknowledged
		} else {
			t.Errorf("batch %d is lost at %s: %v", batchCount, collectors[index].ID, err)
		}
		cluster.history.RecordAttempt(attempt)
	})
	return func() {
		stopSending()
		t.Logf("The client without retries sent %d batches.", batchCount)
	}
}

func (cluster *growingCluster) excludeCollector(id string) {
	cluster.balancerMutex.Lock()
	defer cluster.balancerMutex.Unlock()
	cluster.excludedID = id
}

// addWorker starts a worker without the meta role, with the flags of the first ones.
func (cluster *growingCluster) addWorker(t *testing.T, index, firstPort int) {
	t.Helper()
	template, id := cluster.FindNode(formatWorkerID(0)), formatWorkerID(index)
	directory := filepath.Join(filepath.Dir(template.DataDirectory), id)
	values := map[string]string{"--id": id, "--roles": state.RoleWorker + "," + state.RoleQuery, "--data-dir": directory}
	for offset, flag := range []string{"--listen", "--api-listen", "--monitor-listen"} {
		values[flag] = fmt.Sprint("127.0.0.1:", firstPort+index*addedWorkerPortCount+offset)
	}
	added := localcluster.Node{ID: id, Roles: strings.Split(values["--roles"], ","), DataDirectory: directory, LogPath: directory + ".log"}
	for _, argument := range template.Command {
		if flag, _, _ := strings.Cut(argument, "="); values[flag] != "" {
			added.Command = append(added.Command, flag+"="+values[flag])
		} else if flag != "--meta-listen" {
			added.Command = append(added.Command, argument)
		}
	}
	cluster.Description.Nodes = append(cluster.Description.Nodes, added)
	requireNoError(t, cluster.RestartNode(id))
}

// armCrash makes a node kill itself at point. The result waits for that, and restarts the node.
func (cluster *growingCluster) armCrash(t *testing.T, id string, point failpoint.Point) (recoverNode func()) {
	t.Helper()
	directory := cluster.FindNode(id).DataDirectory + failpoint.DirectorySuffix
	requireNoError(t, os.MkdirAll(directory, 0o700))
	requireNoError(t, os.WriteFile(filepath.Join(directory, string(point)), nil, 0o600))
	return func() {
		waitUntil(t, func() error {
			if cluster.FindProcess(id) != 0 {
				return fmt.Errorf("%s has not reached %s", id, point)
			}
			return nil
		})
		cluster.restartNode(t, id)
	}
}

// changeSettings runs the command while crash runs. A crash of the API's node fails the command, which is then repeated.
func (cluster *growingCluster) changeSettings(t *testing.T, crash func(), flags ...string) {
	t.Helper()
	arguments := append([]string{"settings", "set"}, flags...)
	var group sync.WaitGroup
	group.Go(func() { _ = cluster.runCommand(t, arguments...) })
	defer group.Wait()
	crash()
	waitUntil(t, func() error { return cluster.runCommand(t, arguments...) })
}

// waitForBalance returns once the workers have partitionCount partitions, and none has two more than another.
func (cluster *growingCluster) waitForBalance(t *testing.T, workerCount, partitionCount int) api.Status {
	t.Helper()
	return cluster.waitForStatus(t, func(status api.Status) bool {
		var counts []int
		for _, node := range status.Nodes {
			if slices.Contains(node.Roles, state.RoleWorker) {
				counts = append(counts, len(node.Partitions))
			}
		}
		return status.Redundant && status.PartitionCount == partitionCount && len(counts) == workerCount && slices.Max(counts)-slices.Min(counts) <= 1
	})
}

func findOwner(status api.Status, partition int) string {
	return status.Nodes[slices.IndexFunc(status.Nodes, func(node api.Node) bool { return slices.Contains(node.Partitions, partition) })].ID
}

func (cluster *growingCluster) growCluster(t *testing.T) {
	firstPort, err := localcluster.FindFreePorts(grownWorkerCount * addedWorkerPortCount)
	requireNoError(t, err)
	for index := metaWorkerCount; index < grownWorkerCount; index++ {
		cluster.addWorker(t, index, firstPort)
	}
	cluster.restartNode(t, formatWorkerID(1))
	status := cluster.waitForBalance(t, grownWorkerCount, 6)

	t.Log("Splitting.")
	cluster.changeSettings(t, cluster.armCrash(t, findOwner(status, 1), failpoint.BeforeCommit("fork")), "--partitions=12")
	status = cluster.waitForBalance(t, grownWorkerCount, 12)
	cluster.changeSettings(t, cluster.armCrash(t, findOwner(status, 7), failpoint.AfterCommit("fork")), "--partitions=24")
	status = cluster.waitForBalance(t, grownWorkerCount, 24)

	t.Log("Changing the ratio and the hold.")
	cluster.changeSettings(t, cluster.armCrash(t, status.Coordinator, failpoint.CutAfterCommit), "--sample-ratio=0.2", "--hold=10s")
}

func (cluster *growingCluster) upgradeAllNodes(t *testing.T) {
	for _, node := range cluster.Description.Nodes {
		signal := syscall.SIGTERM
		if node.ID == formatWorkerID(2) || node.ID == formatWorkerID(7) {
			signal = syscall.SIGKILL
		}
		cluster.excludeCollector(node.ID) // As the preStop hook of the Helm chart allows.
		cluster.replaceExecutable(t, node.ID, cluster.newExecutable, signal)
	}
	requireNoError(t, cluster.finalizeUpgrade(t))
	cluster.checkVersions(t, 2, 0)
}

func (cluster *growingCluster) shrinkCluster(t *testing.T) {
	for index := shrunkWorkerCount; index < grownWorkerCount; index++ {
		waitUntil(t, func() error {
			_, err := cluster.client.DrainNode(t.Context(), formatWorkerID(index))
			return err
		})
	}
	cluster.restartNode(t, formatWorkerID(4))
	for index := shrunkWorkerCount; index < grownWorkerCount; index++ {
		id := formatWorkerID(index)
		waitUntil(t, func() error { return cluster.runCommand(t, "node", "drain", id) })
		requireNoError(t, cluster.StopNode(id, syscall.SIGTERM))
		waitUntil(t, func() error { return cluster.runCommand(t, "node", "remove", id) })
	}
	cluster.waitForBalance(t, shrunkWorkerCount, 24)
}

func TestLongGrowthUpgradeAndShrinkUnderLoad(t *testing.T) {
	cluster := &growingCluster{rollingCluster: startRollingCluster(t, 3, 6)}
	checkTraffic := cluster.startTraffic(t)
	stopClient, stopSettlingCheck := cluster.startBalancedClient(t), cluster.startSettlingCheck(t)
	cluster.waitForStage(t, "stored")

	t.Log("Adding workers.")
	cluster.growCluster(t)
	t.Log("Upgrading.")
	cluster.upgradeAllNodes(t)
	t.Log("Removing workers.")
	cluster.shrinkCluster(t)

	stopClient()
	stopSettlingCheck()
	cluster.ignoredCheck = verify.CheckSampleRate // It assumes one ratio.
	checkTraffic()
}

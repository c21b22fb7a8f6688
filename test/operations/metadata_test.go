//go:build longtests

package operations_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

var (
	metaNodeIDs    = []string{"worker-0", "worker-1", "worker-2"}
	metadataWaiter = clustertest.Waiter{Timeout: 3 * time.Minute}
)

// appendUntilFull extends a node's unrelated file until its disk is full, and then gives back freeBytes.
func (cluster *smallDiskCluster) appendUntilFull(id string, freeBytes int64) error {
	path := filepath.Join(cluster.directory, id, unrelatedFileName)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, chunk := range [][]byte{make([]byte, 1<<20), make([]byte, 1<<10)} {
		for err = nil; err == nil; {
			_, err = file.Write(chunk)
		}
		if !errors.Is(err, syscall.ENOSPC) {
			return err
		}
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return file.Truncate(info.Size() - freeBytes)
}

func (cluster *smallDiskCluster) freeMetaDisks() {
	for _, id := range metaNodeIDs {
		clustertest.RequireNoError(cluster.t, os.Truncate(filepath.Join(cluster.directory, id, unrelatedFileName), 0))
	}
}

func (cluster *smallDiskCluster) killNodes(ids ...string) {
	for _, id := range ids {
		clustertest.RequireNoError(cluster.t, cluster.StopNode(id, syscall.SIGKILL))
	}
}

func (cluster *smallDiskCluster) restartNodes(ids ...string) {
	for _, id := range ids {
		clustertest.RequireNoError(cluster.t, cluster.RestartNode(id))
	}
}

// waitForMetaNodes returns the status once each meta node serves it, which requires that its member votes.
func (cluster *smallDiskCluster) waitForMetaNodes() (status api.Status) {
	for _, id := range metaNodeIDs {
		metadataWaiter.WaitUntil(cluster.t, func() (err error) {
			if cluster.FindProcess(id) == 0 {
				cluster.t.Fatalf("%s has exited", id)
			}
			status, err = api.NewClient(cluster.FindNode(id).API).GetStatus(cluster.t.Context())
			return err
		})
	}
	return status
}

func (cluster *smallDiskCluster) findInLog(id, pattern string) string {
	log, err := os.ReadFile(cluster.FindNode(id).LogPath)
	clustertest.RequireNoError(cluster.t, err)
	return string(regexp.MustCompile(pattern).Find(log))
}

// sealWithoutFirstMetaNode stores and seals a span that worker-0's log lacks.
func (cluster *smallDiskCluster) sealWithoutFirstMetaNode() (sealedBefore int64) {
	cluster.killNodes(metaNodeIDs[0])
	cluster.client = api.NewClient(cluster.FindNode(metaNodeIDs[1]).API)
	metadataWaiter.WaitUntil(cluster.t, cluster.sendErrorSpan)
	sealedBefore = time.Now().Unix() + 1
	metadataWaiter.WaitUntil(cluster.t, func() error {
		return cluster.checkStatus(func(status api.Status) bool { return status.SealedBefore >= sealedBefore })
	})
	return sealedBefore
}

func TestLongMetaNodesRestartOnFullDisks(t *testing.T) {
	t.Parallel()
	cluster := startSmallDiskCluster(t)
	sealedBefore := cluster.sealWithoutFirstMetaNode()
	for _, freeBytes := range []int64{30 << 20, 0} {
		for _, fullIDs := range [][]string{metaNodeIDs[1:], metaNodeIDs, metaNodeIDs[:1]} {
			cluster.killNodes(fullIDs...)
			for _, id := range fullIDs {
				clustertest.RequireNoError(t, cluster.appendUntilFull(id, freeBytes))
			}
			startTime := time.Now()
			for _, id := range metaNodeIDs {
				if cluster.FindProcess(id) == 0 {
					cluster.restartNodes(id)
				}
			}
			if actual := cluster.waitForMetaNodes().SealedBefore; actual < sealedBefore {
				t.Fatalf("windows are sealed before %d, expected at least %d", actual, sealedBefore)
			}
			t.Logf("%v returned after %s with free_bytes=%d", fullIDs, time.Since(startTime).Round(time.Second), freeBytes)
		}
	}
	cluster.freeMetaDisks()
	cluster.sendErrorSpans(10)
	cluster.checkResults(cluster.traceIDs)
}

// keepDisksFull takes all space that becomes free on the meta nodes, until the returned function is called.
func (cluster *smallDiskCluster) keepDisksFull() (stop func()) {
	var group sync.WaitGroup
	stopped := make(chan struct{})
	for _, id := range metaNodeIDs {
		group.Go(func() {
			for {
				if err := cluster.appendUntilFull(id, 0); err != nil {
					cluster.t.Error(err)
				}
				select {
				case <-stopped:
					return
				case <-time.After(20 * time.Millisecond):
				}
			}
		})
	}
	return sync.OnceFunc(func() {
		close(stopped)
		group.Wait()
	})
}

func TestLongMetaNodesSurviveAnotherProgramFillingTheirDisks(t *testing.T) {
	t.Parallel()
	cluster := startSmallDiskCluster(t)
	cluster.sendErrorSpans(10)
	status := cluster.waitForMetaNodes()
	store, err := etcdstore.Open([]string{status.Nodes[len(status.Nodes)-1].MetaAddress}, nil)
	clustertest.RequireNoError(t, err)
	defer store.Close()
	writeMetadata := func() error {
		_, err := store.Commit(nil, []meta.Write{{Key: "test", Value: make([]byte, 256<<10)}})
		return err
	}
	const restartMessage = "restarting the process"

	// The reserve covers 8 MiB of writes, in both the log and the database.
	for _, id := range metaNodeIDs {
		clustertest.RequireNoError(t, cluster.appendUntilFull(id, 0))
	}
	for range 32 {
		time.Sleep(500 * time.Millisecond)
		metadataWaiter.WaitUntil(t, writeMetadata)
	}
	cluster.waitForMetaNodes()
	for _, id := range metaNodeIDs {
		if cluster.findInLog(id, restartMessage) != "" {
			t.Fatalf("%s has restarted, expected its reserve to suffice", id)
		}
	}

	stopFilling := cluster.keepDisksFull()
	defer stopFilling()
	metadataWaiter.WaitUntil(t, func() error {
		for _, id := range metaNodeIDs {
			if cluster.findInLog(id, restartMessage) != "" {
				return nil
			}
		}
		return errors.Join(errors.New("no write of etcd has failed"), writeMetadata())
	})
	time.Sleep(10 * time.Second) // The restarted process meets the full disk too.
	stopFilling()
	cluster.freeMetaDisks()
	cluster.waitForMetaNodes()
	cluster.sendErrorSpans(10)
	cluster.checkResults(cluster.traceIDs)
}

// TestLongOperatorRecoversFromStaleMetadata follows "When several logs are lost" in docs/operations.md.
func TestLongOperatorRecoversFromStaleMetadata(t *testing.T) {
	t.Parallel()
	cluster := startSmallDiskCluster(t)
	for range 45 { // Every step of the pipeline then has unfinished work in worker-0's log.
		cluster.sendErrorSpans(1)
		time.Sleep(time.Second)
	}
	sealedBefore := cluster.sealWithoutFirstMetaNode()
	time.Sleep(40 * time.Second) // The nodes delete the files of that work.
	cluster.killNodes(metaNodeIDs...)
	for _, id := range metaNodeIDs[1:] {
		clustertest.RequireNoError(t, os.RemoveAll(filepath.Join(cluster.directory, id, "meta")))
	}
	cluster.killNodes("collector-0")
	cluster.restartNodes(metaNodeIDs...)
	var command string
	metadataWaiter.WaitUntilTrue(t, "worker-0 logged the command", func() bool {
		if _, err := cluster.client.GetStatus(t.Context()); err == nil {
			t.Fatal("the cluster serves stale metadata, expected it to wait")
		}
		command = cluster.findInLog("worker-0", `node recover worker-0 --accept-data-loss --join [^']+`)
		return command != ""
	})
	output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), strings.Fields(command)...).CombinedOutput()
	if err != nil {
		t.Fatalf("spanfold %s: %v\n%s", command, err, output)
	}
	cluster.restartNodes("collector-0")
	cluster.waitForMetaNodes()
	cluster.waitForStatus(func(status api.Status) bool { return status.Redundant })
	oldCount := len(cluster.traceIDs)
	cluster.sendErrorSpans(5)
	endTime := time.Now().Unix()
	cluster.waitForStatus(func(status api.Status) bool { return status.SealedBefore > endTime && status.Redundant })
	for _, id := range cluster.traceIDs[oldCount:] {
		trace, err := cluster.client.GetTrace(t.Context(), id.String())
		if err != nil || !slices.Equal(trace.Reasons, []string{api.ReasonDataLoss}) {
			t.Fatalf("trace %s has the reasons %v and the error %v, expected data_loss", id, trace.Reasons, err)
		}
	}
	windows, err := cluster.client.ListWindows(t.Context(), new(sealedBefore-10), &sealedBefore)
	isSealed := func(window api.Window) bool { return window.State == api.StateSealed }
	if err != nil || len(windows) == 0 || slices.ContainsFunc(windows, isSealed) {
		t.Errorf("the windows that the lost logs had sealed are %+v with error %v, expected partial ones", windows, err)
	}
}

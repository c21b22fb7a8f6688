//go:build longtests

package failpoints

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/verify"
)

const (
	lateness = 25 * time.Second
	// progressTimeout bounds each wait for the cluster.
	progressTimeout = 3 * time.Minute
	pollInterval    = 200 * time.Millisecond
)

var (
	collectorIDs = []string{"collector-0", "collector-1"}
	// workerIDs are the workers that are also meta nodes.
	workerIDs = []string{"worker-0", "worker-1", "worker-2"}
	nodeIDs   = slices.Concat(collectorIDs, workerIDs)
)

// environment is a running cluster and the history of its clients.
type environment struct {
	*testing.T
	dataDirectory string
	cluster       *localcluster.Cluster
	client        *api.Client
	history       *verify.History
}

// startEnvironment starts a cluster with one partition per worker, and with defects on every node.
func startEnvironment(t *testing.T, workerCount int, defects ...failpoint.Defect) *environment {
	t.Helper()
	return startSizedEnvironment(t, len(collectorIDs), workerCount, defects...)
}

// startSizedEnvironment is startEnvironment with further collectors, which have no defect and must not crash.
func startSizedEnvironment(t *testing.T, collectorCount, workerCount int, defects ...failpoint.Defect) *environment {
	t.Helper()
	test := &environment{T: t, dataDirectory: t.ArtifactDir(), history: verify.NewHistory(verify.Options{})}
	for _, defect := range defects {
		for _, id := range collectorIDs {
			test.writeControlFile(id, string(defect), "")
		}
		for index := range workerCount {
			test.writeControlFile(fmt.Sprint("worker-", index), string(defect), "")
		}
	}
	test.cluster = clustertest.StartCluster(t, localcluster.Options{
		Executable: clustertest.BuildBinary(t, "failpoints"), DataDirectory: test.dataDirectory,
		CollectorCount: collectorCount, WorkerCount: workerCount, RulesPath: "testdata/rules.yaml",
		NodeArguments: []string{"--window=5s", "--flush-interval=3s", "--lateness=" + lateness.String(), fmt.Sprint("--partitions=", workerCount)},
	})
	test.client = api.NewClient(test.cluster.Description.API)
	return test
}

func (test *environment) requireNoError(err error) {
	test.Helper()
	if err != nil {
		test.Fatal(err)
	}
}

// waitUntil repeats check until it returns nil.
func (test *environment) waitUntil(check func() error) {
	test.Helper()
	deadline := time.Now().Add(progressTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			status, statusErr := test.client.GetStatus(test.Context())
			test.Fatalf("after %v: %v\nstatus: %+v", progressTimeout, errors.Join(err, statusErr), status)
		}
		time.Sleep(pollInterval)
	}
}

// waitForStatus returns the first status that satisfies isExpected.
func (test *environment) waitForStatus(description string, isExpected func(api.Status) bool) (status api.Status) {
	test.Helper()
	test.waitUntil(func() (err error) {
		if status, err = test.client.GetStatus(test.Context()); err == nil && !isExpected(status) {
			err = fmt.Errorf("expected %s", description)
		}
		return err
	})
	return status
}

// waitUntilLive waits until the current process of every node answers polls, and every collector accepts spans.
func (test *environment) waitUntilLive() api.Status {
	test.Helper()
	return test.waitForStatus("all nodes to be live", func(status api.Status) bool {
		liveCount := 0
		for _, node := range status.Nodes {
			if node.Live && node.PID == test.cluster.FindProcess(node.ID) && (node.Accepting || !slices.Contains(collectorIDs, node.ID)) {
				liveCount++
			}
		}
		return liveCount == len(test.cluster.Description.Nodes)
	})
}

func (test *environment) formatControlPath(id, name string) string {
	return filepath.Join(test.dataDirectory, id+failpoint.DirectorySuffix, name)
}

func (test *environment) writeControlFile(id, name, content string) {
	test.Helper()
	path := test.formatControlPath(id, name)
	test.requireNoError(os.MkdirAll(filepath.Dir(path), 0o700))
	test.requireNoError(platform.ReplaceFile(path, []byte(content)))
}

// waitForPoint waits until one of armedIDs reaches point, disarms the others, and returns those whose log confirms it.
func (test *environment) waitForPoint(point failpoint.Point, armedIDs ...string) (reachedIDs []string) {
	test.Helper()
	test.waitUntil(func() error {
		for _, id := range armedIDs {
			if _, err := os.Stat(test.formatControlPath(id, string(point))); errors.Is(err, fs.ErrNotExist) {
				return nil
			}
		}
		return fmt.Errorf("none of %v has reached %s", armedIDs, point)
	})
	for _, id := range armedIDs {
		if os.Remove(test.formatControlPath(id, string(point))) != nil {
			reachedIDs = append(reachedIDs, id)
		}
	}
	for _, id := range reachedIDs {
		test.waitUntil(func() error {
			log, err := os.ReadFile(test.cluster.FindNode(id).LogPath)
			if expected := fmt.Sprintln("at the failpoint", point); err == nil && !strings.Contains(string(log), expected) {
				err = fmt.Errorf("the log of %s lacks %q", id, expected)
			}
			return err
		})
	}
	return reachedIDs
}

// checkHistory waits until all input is sealed, and returns the report of the history check.
func (test *environment) checkHistory() *verify.Report {
	test.Helper()
	test.waitUntil(func() error {
		isSealed, err := test.history.IsSealed(test.Context(), test.client)
		if err == nil && !isSealed {
			err = errors.New("the last window is not sealed")
		}
		return err
	})
	report, err := verify.Check(test.Context(), test.history, test.client)
	test.requireNoError(err)
	test.Log(report)
	if report.AcknowledgedSpanCount == 0 {
		test.Fatal("the history has no acknowledged span")
	}
	return report
}

// Package e2e tests the spanfold binary as a multi-process cluster, through its public interfaces.
package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/verify"
)

const (
	rulesPath = "testdata/rules.yaml"
	// progressTimeout bounds each wait for the cluster. A window seals about lateness + 45 s after its end.
	progressTimeout = 5 * time.Minute
	pollInterval    = 500 * time.Millisecond
)

// collector is a node of cluster.json.
type collector struct {
	GRPCAddress string `json:"otlp_grpc"`
	HTTPURL     string `json:"otlp_http"`
}

// environment is a running cluster and the history of its clients.
type environment struct {
	cluster    *localcluster.Cluster
	apiURL     string
	client     *api.Client
	collectors []collector
	history    *verify.History
}

// makeSmallClusterOptions returns a cluster with short windows and the rules of rulesPath.
func makeSmallClusterOptions(t *testing.T) localcluster.Options {
	t.Helper()
	return localcluster.Options{
		DataDirectory: t.TempDir(), CollectorCount: 2, WorkerCount: 3, RulesPath: rulesPath,
		NodeArguments: []string{"--window=5s", "--lateness=15s"},
	}
}

func startEnvironment(t *testing.T, options localcluster.Options) *environment {
	t.Helper()
	if testing.Short() {
		t.Skip("end-to-end tests wait for the 30 s hold and for windows to seal")
	}
	test := &environment{history: verify.NewHistory(verify.Options{})}
	test.startCluster(t, options)
	return test
}

func (test *environment) startCluster(t *testing.T, options localcluster.Options) {
	t.Helper()
	test.cluster = clustertest.StartCluster(t, options)
	content, err := os.ReadFile(filepath.Join(options.DataDirectory, "cluster.json"))
	requireNoError(t, err)
	var description struct {
		API   string      `json:"api"`
		Nodes []collector `json:"nodes"`
	}
	requireNoError(t, json.Unmarshal(content, &description))
	test.apiURL, test.client = description.API, api.NewClient(description.API)
	test.collectors = slices.DeleteFunc(description.Nodes, func(node collector) bool { return node.HTTPURL == "" })
}

// checkPromises waits until all input is sealed, and fails the test on any violation.
func (test *environment) checkPromises(t *testing.T) *verify.Report {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
	defer cancel()
	if err := test.history.WaitUntilSealed(ctx, test.client); err != nil {
		t.Fatalf("%v; status:\n%s", err, test.runAPICommand(t, "status"))
	}
	report, err := verify.Check(t.Context(), test.history, test.client)
	requireNoError(t, err)
	t.Log(report)
	if err := report.Err(); err != nil {
		t.Error(err)
	}
	return report
}

// runCommand runs the spanfold binary, requires exit status 0, and returns the standard output.
func runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	var standardError bytes.Buffer
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), arguments...)
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		t.Fatalf("spanfold %v: %v\n%s%s", arguments, err, output, &standardError)
	}
	return string(output)
}

func (test *environment) runAPICommand(t *testing.T, arguments ...string) string {
	t.Helper()
	return runCommand(t, append(arguments, "--api", test.apiURL)...)
}

func waitUntil(t *testing.T, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(progressTimeout); !isSatisfied(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %v expired before %s", progressTimeout, description)
		}
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func checkEqual[T comparable](t *testing.T, subject string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s is %v, expected %v", subject, actual, expected)
	}
}

func checkAtLeast[T int | int64 | uint64](t *testing.T, subject string, actual, minimum T) {
	t.Helper()
	if actual < minimum {
		t.Errorf("%s is %d, expected at least %d", subject, actual, minimum)
	}
}

func checkContains(t *testing.T, subject, actual, expected string) {
	t.Helper()
	if !strings.Contains(actual, expected) {
		t.Errorf("%s is %q, expected it to contain %q", subject, actual, expected)
	}
}

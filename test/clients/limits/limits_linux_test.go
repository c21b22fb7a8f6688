// Package limits tests the limits of docs/reference/limits.md on a running cluster whose nodes have a memory cap.
package limits

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const (
	// memoryCapBytes is each node's RLIMIT_DATA. The Go runtime exits when it cannot map more.
	memoryCapBytes  = 2 << 30
	progressTimeout = 5 * time.Minute
	rulesPath       = "testdata/rules.yaml"
	pollInterval    = 250 * time.Millisecond
	// maxSampleCount is below the default, which takes seconds of CPU time to reach.
	maxSampleCount = 1_000_000
)

type environment struct {
	cluster    *localcluster.Cluster
	native     *api.Client
	collector  *localcluster.Node
	grpc, http *exporter.Client
}

func startEnvironment(t *testing.T, nodeArguments ...string) *environment {
	cluster := clustertest.StartCluster(t, localcluster.Options{
		CollectorCount: 1, RulesPath: rulesPath,
		NodeArguments: append([]string{"--window=1s", "--lateness=20s", "--flush-interval=1s", "--partitions=2"}, nodeArguments...),
	})
	for _, node := range cluster.Description.Nodes {
		otlptest.CheckNoError(t, unix.Prlimit(node.PID, unix.RLIMIT_DATA, &unix.Rlimit{Cur: memoryCapBytes, Max: memoryCapBytes}, nil))
	}
	dialEndpoint := func(endpoint string) *exporter.Client {
		client, err := exporter.Dial(endpoint)
		otlptest.CheckNoError(t, err)
		t.Cleanup(func() { otlptest.CheckNoError(t, client.Close()) })
		return client
	}
	collector := cluster.FindNode("collector-0")
	return &environment{
		cluster: cluster, native: api.NewClient(cluster.Description.API), collector: collector,
		grpc: dialEndpoint("grpc://" + collector.OTLPGRPC), http: dialEndpoint(collector.OTLPHTTP),
	}
}

// runStep runs a subtest, and logs the resources that each node has used since its start.
func (test *environment) runStep(t *testing.T, name string, step func(*testing.T)) {
	t.Run(name, func(t *testing.T) {
		step(t)
		usages, err := test.cluster.MeasureUsage()
		otlptest.CheckNoError(t, err)
		for _, node := range test.cluster.Description.Nodes {
			t.Logf("%s: peak_rss_mib=%d cpu_time=%s", node.ID, usages[node.ID].PeakRSSBytes>>20, usages[node.ID].CPUTime)
		}
	})
}

func TestLimits(t *testing.T) {
	test := startEnvironment(t, fmt.Sprint("--promql-max-samples=", maxSampleCount))
	firstWindow := test.sendGroups(t)
	test.runStep(t, "request size", test.checkRequestSize)
	test.runStep(t, "request contents", test.checkRequestContents)
	lastWindow := max(time.Now().Unix(), firstWindow+fullWindowCount)
	test.runStep(t, "bytes in flight", test.checkBytesInFlight)
	test.runStep(t, "failure metrics", func(t *testing.T) {
		test.checkFailuresAreCounted(t, "too_large", "malformed", "overloaded", "interrupted")
	})
	test.runStep(t, "rules", test.checkRuleLimits)
	test.runStep(t, "compressed rule set", test.checkCompressedRuleSet)
	test.runStep(t, "regular expressions", test.checkPatternLimits)
	test.runStep(t, "query parameters", test.checkQueryParameters)
	test.runStep(t, "costly query", func(t *testing.T) { test.checkSealingDuringCostlyQuery(t, lastWindow) })
	test.runStep(t, "query cost", func(t *testing.T) { test.checkQueryCost(t, firstWindow) })
	test.runStep(t, "query concurrency", test.checkQueryConcurrency)
}

// checkBoundary expects attempt to succeed for limit, and to fail with expectedMessage for limit+1.
func checkBoundary(t *testing.T, limit int, expectedMessage string, attempt func(value int) error) {
	t.Helper()
	if err := attempt(limit); err != nil {
		t.Errorf("value=%d: error is %.500v, expected none", limit, err)
	}
	checkRefusal(t, attempt(limit+1), expectedMessage)
}

func checkRefusal(t *testing.T, actual error, expectedMessage string) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(actual), expectedMessage) || exporter.IsRetryable(actual) {
		t.Errorf("error is %.500v, expected a permanent refusal with %q", actual, expectedMessage)
	}
}

var waitUntil = clustertest.Waiter{Timeout: progressTimeout}.WaitUntilTrue

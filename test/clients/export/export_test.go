// Package export_test runs a cluster between real OpenTelemetry senders, a real Collector and a real Prometheus server.
package export_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const (
	windowSeconds = 2
	windowCount   = 10
	secret        = "c2VjcmV0LXRva2Vu"
	ruleFile      = `groups:
- name: test
  rules:
  - {record: requests, expr: '{ span.customer != nil } | count_over_time() by (span.customer)', labels: {team: test}}
  - {record: latency, expr: '{ span.customer != nil } | quantile_over_time(duration, 0.5)'}
  - {record: classic, expr: '{ span.customer != nil } | histogram_over_time(duration, 100ms)'}
  - {record: native, expr: '{ span.customer != nil } | histogram_over_time(duration)'}`
)

// Offsets from the base port. The cluster uses the lower ones.
const (
	prometheusPort = 90 + iota
	upstreamPort
	downstreamGRPCPort
	downstreamHTTPPort
)

type environment struct {
	localcluster.Description
	basePort int
	client   *api.Client
}

func (environment *environment) formatAddress(portOffset int) string {
	return fmt.Sprint("127.0.0.1:", environment.basePort+portOffset)
}

func (environment *environment) startCluster(t *testing.T, flags ...string) {
	directory := t.TempDir()
	startServer(t, environment.formatAddress(0), clustertest.BuildBinary(t), append([]string{
		"cluster", "--data-dir=" + directory, fmt.Sprint("--base-port=", environment.basePort), "--collectors=2", "--partitions=3", "--sample-ratio=0",
		"--remote-write-url=http://" + environment.formatAddress(prometheusPort) + "/api/v1/write", "--remote-write-partial",
	}, flags...)...)
	waitUntil(t, func() error {
		content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
		return errors.Join(err, json.Unmarshal(content, &environment.Description))
	})
	environment.client = api.NewClient(environment.API)
}

func (environment *environment) waitForStatus(t *testing.T, isExpected func(api.Status) bool) {
	t.Helper()
	waitUntil(t, func() error {
		if status, err := environment.client.GetStatus(t.Context()); err != nil || !isExpected(status) {
			return errors.Join(err, fmt.Errorf("unexpected status %+v", status))
		}
		return nil
	})
}

func hasProblem(status api.Status, text string) bool {
	return slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, text) })
}

func TestExportsSurviveWorkerFailureAndReceiverOutage(t *testing.T) {
	prometheusPath, nodePath, npmPath := clustertest.FindProgram(t, "prometheus"), clustertest.FindProgram(t, "node"), clustertest.FindProgram(t, "npm")
	collectorPath := filepath.Join(filepath.Dir(clustertest.BuildBinary(t)), "otel-collector")
	runProgram(t, "collector", "go", "build", "-o", collectorPath)
	runProgram(t, "javascript", npmPath, "ci")
	runProgram(t, "javascript", npmPath, "exec", "--no", "tsc")
	basePort, err := localcluster.FindFreeBasePort()
	otlptest.CheckNoError(t, err)
	environment, backend := &environment{basePort: basePort}, startTraceBackend(t)
	stopPrometheus, restartPrometheus := environment.startPrometheus(t, prometheusPath)
	stopDownstream := environment.startDownstreamCollector(t, collectorPath, backend)
	headersPath := writeFile(t, "Authorization: Bearer "+secret)
	environment.startCluster(t, fmt.Sprintf("--window=%ds", windowSeconds), "--lateness=10s", "--flush-interval=2s", "--rules="+writeFile(t, ruleFile),
		"--forward-endpoint=grpc://"+environment.formatAddress(downstreamGRPCPort), "--forward-headers-file="+headersPath, "--remote-write-headers-file="+headersPath)
	upstream := environment.startUpstreamCollector(t, collectorPath)

	// The spans end in the future, so the windows seal one after another, before and during the outage.
	firstWindow := time.Now().Unix()/windowSeconds*windowSeconds + windowSeconds
	sentSpans := sendSpans(t, upstream, buildWindowSpans(firstWindow))
	var javascriptTraceIDs map[string]string
	output := runProgram(t, "javascript", nodePath, "dist/send.js", "http://"+environment.Nodes[0].OTLPGRPC, environment.Nodes[0].OTLPHTTP)
	otlptest.CheckNoError(t, json.Unmarshal(output, &javascriptTraceIDs))
	waitUntil(t, func() error { return environment.checkWindow(t, "", firstWindow, 0) })

	stopPrometheus()
	stopDownstream()
	sentSpans = append(sentSpans, sendSpans(t, upstream, []testSpan{{trace: lateErrorTrace, index: 1, end: time.Now().Unix() + 10, isError: true}})...)
	killed := environment.Nodes[len(environment.Nodes)-1]
	otlptest.CheckNoError(t, syscall.Kill(killed.PID, syscall.SIGKILL))
	environment.waitForStatus(t, func(status api.Status) bool {
		return status.SealedBefore >= firstWindow+windowCount*windowSeconds && hasProblem(status, "remote write")
	})
	restartPrometheus("")
	for _, suffix := range []string{"", ":partial"} {
		t.Run("Prometheus has every window"+suffix, func(t *testing.T) {
			for index := range windowCount + 1 {
				waitUntil(t, func() error { return environment.checkWindow(t, suffix, firstWindow, index) })
			}
		})
	}
	t.Run("Prometheus has the end of every settled window", func(t *testing.T) {
		for index := range int64(windowCount + 1) { // The last window is empty.
			windowEnd := firstWindow + (index+1)*windowSeconds
			waitUntil(t, func() error { return environment.checkSettledWindowEnd(t, windowEnd) })
		}
	})
	t.Run("Prometheus has the counters of every window", func(t *testing.T) {
		const spanCount = windowCount * (windowCount + 1) / 2
		lastEnd := time.Unix(firstWindow+windowCount*windowSeconds, 0)
		for query, expected := range map[string]float64{
			"sum(increase(requests_total[1h]))": spanCount, "sum(resets(requests_total[1h]))": 0, "latency_count": spanCount,
			`classic_bucket{le="+Inf"}`: spanCount, "classic_sum": spanCount * spanDuration.Seconds(),
			"histogram_count(native_total)": spanCount, "histogram_sum(native_total)": spanCount * spanDuration.Seconds(),
		} {
			environment.waitForValue(t, query, lastEnd, expected)
		}
	})
	environment.waitForStatus(t, func(status api.Status) bool { return hasProblem(status, "trace forwarding") })

	// The backlog is then sent over HTTP, by processes that have only the cursors.
	for _, worker := range environment.Nodes[2:] {
		restartWorker(t, worker, worker.ID != killed.ID, "--forward-endpoint=http://"+environment.formatAddress(downstreamHTTPPort))
	}
	environment.startDownstreamCollector(t, collectorPath, backend)
	t.Run("spans pass through both Collectors", func(t *testing.T) { backend.checkCollectorSpans(t, sentSpans) })
	for _, name := range []string{"grpc", "protobuf", "json"} {
		t.Run("JavaScript SDK with "+name, func(t *testing.T) { backend.checkJavaScriptTrace(t, name, javascriptTraceIDs[name]) })
	}
	environment.waitForStatus(t, func(status api.Status) bool {
		return !hasProblem(status, "trace forwarding") && !hasProblem(status, "send sequence") && !hasProblem(status, "has rejected")
	})
	for _, node := range environment.Nodes {
		if log, err := os.ReadFile(node.LogPath); err != nil || bytes.Contains(log, []byte(secret)) {
			t.Errorf("the log of %s holds the credential or is unreadable: %v", node.ID, err)
		}
	}
}

func restartWorker(t *testing.T, worker localcluster.Node, isRunning bool, flags ...string) {
	if isRunning {
		otlptest.CheckNoError(t, syscall.Kill(worker.PID, syscall.SIGKILL))
		waitUntil(t, func() error {
			if syscall.Kill(worker.PID, 0) == nil {
				return fmt.Errorf("%s is still running", worker.ID)
			}
			return nil
		})
	}
	command := exec.Command(worker.Command[0], append(slices.Clone(worker.Command[1:]), flags...)...)
	otlptest.CheckNoError(t, command.Start())
	go func() { _ = command.Wait() }() // The cluster command finds the process by its lock file, and stops it.
}

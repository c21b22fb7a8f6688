package monitoring_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const lateService = "größe \"late\"\n"

func TestMonitoring(t *testing.T) {
	if testing.Short() {
		t.Skip("this test waits for the 30 s hold")
	}
	prometheus := clustertest.FindProgram(t, "prometheus")
	test := startCluster(t, "--raw-budget=1000", "--team-raw-budget=search=100;audit=100", "--suspend-over-budget")
	test.startPrometheus(t, prometheus)
	expectedResults := test.sendSpansAroundSuspension(t)
	// These subtests run while the spans are in the hold.
	t.Run("endpoints", test.checkEndpoints)
	t.Run("node without quorum", test.checkNodeWithoutQuorum)
	t.Run("settings that disagree", test.checkDifferentSettings)
	t.Run("rejections", test.checkRejections)

	t.Run("raw budgets", test.checkRawBudgets)
	t.Run("results", func(t *testing.T) { test.waitForSealedResults(t, expectedResults) })
	t.Run("counters", func(t *testing.T) {
		test.waitForVector(t, `sum(spanfold_accepted_spans_total)`, `{} 290`)
		test.waitForVector(t, `sum by (outcome) (spanfold_reduced_spans_total) > 0`,
			`{outcome="cardinality"} 120`, `{outcome="folded"} 50`, `{outcome="out_of_window"} 3`, `{outcome="rule"} 120`)
	})
	t.Run("dashboard", test.checkDashboard)
	t.Run("alerts", test.checkAlerts)
	t.Run("stopped node", func(t *testing.T) {
		// After SIGTERM, a collector would deregister itself.
		otlptest.CheckNoError(t, test.cluster.StopNode("collector-1", syscall.SIGKILL))
		test.waitForVector(t, `count by (node) (ALERTS{alertname="SpanfoldNodeUnreachable"})`, `{node="collector-1"} 1`)
		test.waitForVector(t, `count(ALERTS{alertname=~"SpanfoldNodeDown|SpanfoldNotRedundant"})`, `{} 2`)
	})
	t.Run("drained collector", test.checkDrainedCollector)
	t.Run("lost quorum", func(t *testing.T) {
		otlptest.CheckNoError(t, test.cluster.StopNode("worker-1", syscall.SIGTERM))
		waitForResponse(t, "http://"+test.monitorAddresses["worker-0"]+"/readyz", "", http.StatusServiceUnavailable, "metadata store")
		test.waitForVector(t, `count(ALERTS{alertname="SpanfoldStepFailing", step="read metadata"})`, `{} 1`)
	})
	for _, node := range test.cluster.Description.Nodes {
		checkJSONLog(t, readFile(t, node.LogPath), "INFO joined the cluster")
	}
}

// checkJSONLog returns the level and message of each line.
func checkJSONLog(t *testing.T, log []byte, expected string) (records []string) {
	t.Helper()
	for line := range bytes.Lines(log) {
		var record struct {
			Level   string
			Message string `json:"msg"`
		}
		if err := json.Unmarshal(line, &record); err != nil {
			t.Errorf("log line %q: %v", line, err)
		}
		records = append(records, record.Level+" "+record.Message)
	}
	if !slices.Contains(records, expected) {
		t.Errorf("log records are %q, expected %q", records, expected)
	}
	return records
}

func (test *environment) checkEndpoints(t *testing.T) {
	for id, address := range test.monitorAddresses {
		url := "http://" + address
		waitForResponse(t, url+"/healthz", "", http.StatusOK, "live")
		waitForResponse(t, url+"/readyz", "", http.StatusOK, "ready")
		waitForResponse(t, url+"/readyz?role=unknown", "", http.StatusBadRequest, `role is "unknown"`)
		waitForResponse(t, url+"/debug/pprof/goroutine?debug=1", "", http.StatusOK, "goroutine profile")
		lintMetrics(t, waitForResponse(t, url+"/metrics", "", http.StatusOK, fmt.Sprintf("spanfold_node_info{node=%q", id)))
	}
}

// listQueryNodeArguments returns the command of an additional node.
func (test *environment) listQueryNodeArguments(t *testing.T, metaAddress string, arguments ...string) []string {
	return append([]string{
		"node", "--roles=query", "--data-dir=" + t.TempDir(), "--join=" + metaAddress, "--listen=" + test.allocateAddress(), "--api-listen=" + test.allocateAddress(),
	}, arguments...)
}

func (test *environment) checkNodeWithoutQuorum(t *testing.T) {
	address := test.allocateAddress()
	startProgram(t, test.executable, test.listQueryNodeArguments(t, test.allocateAddress(), "--monitor-listen="+address)...)
	waitForResponse(t, "http://"+address+"/healthz", "", http.StatusOK, "live")
	waitForResponse(t, "http://"+address+"/readyz", "", http.StatusServiceUnavailable, "has not joined")
	waitForResponse(t, "http://"+address+"/metrics", "", http.StatusOK, `spanfold_ready{role="query"} 0`)
}

func (test *environment) checkDifferentSettings(t *testing.T) {
	nodes := test.waitForClusterTime(t, 0).Nodes
	arguments := test.listQueryNodeArguments(t, nodes[len(nodes)-1].MetaAddress, "--config="+writeFile(t, "window: 7s\nlog_format: json\nlog_level: error"))
	log := expectOutput(t, 1, "settings differ from the cluster's: it has --window=7s", test.executable, arguments...)
	if records := checkJSONLog(t, log, "ERROR the node has failed"); len(records) != 1 {
		t.Errorf("log records are %q, expected only the error", records)
	}
}

func (test *environment) checkRejections(t *testing.T) {
	now := time.Now().Unix()
	test.sendSpans(t, "collector-0", http.StatusBadRequest, formatResourceSpans(lateService, now-3600, 1, 3), formatResourceSpans("defective", now, 0, 1))
	test.waitForVector(t, `sum by (service, reason) (ALERTS{alertname="SpanfoldSpansRejected", alertstate="firing"})`,
		`{reason="invalid", service="defective"} 1`, fmt.Sprintf(`{reason="out_of_window", service=%q} 1`, lateService))

	test.sendInvalidSpans(t, "collector-1", 1000)
	selector := fmt.Sprintf(`last_over_time(spanfold_service_rejected_spans{instance=%q}[10m])`, test.monitorAddresses["collector-1"])
	test.waitForVector(t, "count("+selector+")", fmt.Sprint("{} ", state.MaxRejectedServices+1))
	test.waitForVector(t, "sum("+selector+")", "{} 1000")
	test.waitForVector(t, `sum by (reason) (spanfold_rejected_spans_total)`, `{reason="invalid"} 1001`, `{reason="out_of_window"} 3`)
}

func (test *environment) sendInvalidSpans(t testing.TB, collector string, serviceCount int) {
	var resourceSpans []string
	for index := range serviceCount {
		resourceSpans = append(resourceSpans, formatResourceSpans(fmt.Sprint(index, strings.Repeat("ö", 100)), time.Now().Unix(), 0, 1))
	}
	test.sendSpans(t, collector, http.StatusBadRequest, resourceSpans...)
}

func (test *environment) checkDrainedCollector(t *testing.T) {
	test.runCommand(t, 0, "is drained", "node", "drain", "collector-0")
	waitForResponse(t, "http://"+test.monitorAddresses["collector-0"]+"/readyz?role=collector", "", http.StatusServiceUnavailable, "collector: ")
	// The 503 that closes an idle connection has no body and is not counted, and load shedding has another reason.
	request := `{"resourceSpans":[` + formatResourceSpans("billing", time.Now().Unix(), 1, 1) + `]}`
	waitForResponse(t, test.cluster.FindNode("collector-0").OTLPHTTP+"/v1/traces", request, http.StatusServiceUnavailable, "no stream with a live peer")
	test.waitForVector(t, `count(ALERTS{alertname="SpanfoldRequestsRefused"})`, `{} 1`)
}

// BenchmarkScrape measures the latency of /metrics.
func BenchmarkScrape(b *testing.B) {
	test := startCluster(b)
	test.sendInvalidSpans(b, "collector-1", 1000)
	for _, target := range [][2]string{{"collector", "collector-0"}, {"collector_with_257_services", "collector-1"}, {"coordinator", test.waitForClusterTime(b, 0).Coordinator}} {
		b.Run(target[0], func(b *testing.B) {
			var body []byte
			for b.Loop() {
				body = waitForResponse(b, "http://"+test.monitorAddresses[target[1]]+"/metrics", "", http.StatusOK, "")
			}
			b.ReportMetric(float64(bytes.Count(body, []byte("\n"))-bytes.Count(body, []byte("\n#"))-1), "series")
		})
	}
}

package export_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/prometheus/common/model"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const (
	statusRuleFile = `groups: [{name: test, rules: [{record: calls, expr: '{} | count_over_time() by (status)'}]}]`
	// burnRateAlert fires at 14.4 times the error budget of a 99.9% objective.
	burnRateAlert = `groups: [{name: test, interval: 1s, rules: [{alert: BurnRate,
  expr: 'sum(rate(calls_total{status="error"}[5m])) / sum(rate(calls_total[5m])) > 14.4 * 0.001'}]}]`
)

// waitForValue waits until query returns one sample with the value expected. A zero time is the current one.
func (environment *environment) waitForValue(t *testing.T, query string, at time.Time, expected float64) {
	t.Helper()
	waitUntil(t, func() error {
		result, _, _, err := environment.newPrometheusAPI(t).Query(t.Context(), query, at)
		if err != nil {
			return err
		}
		if samples := result.(model.Vector); len(samples) != 1 || !(math.Abs(float64(samples[0].Value)-expected) <= 1e-9*expected) {
			return fmt.Errorf("%s is %v, expected %v", query, samples, expected)
		}
		return nil
	})
}

// startCounterCluster returns a new cluster with default exports, and a client of its first collector.
func startCounterCluster(t *testing.T, flags ...string) (*environment, *exporter.Client) {
	basePort, err := localcluster.FindFreeBasePort()
	otlptest.CheckNoError(t, err)
	created := &environment{basePort: basePort}
	created.startCluster(t, append([]string{
		fmt.Sprintf("--window=%ds", windowSeconds), "--lateness=30s", "--flush-interval=2s", "--collectors=1", "--workers=2",
	}, flags...)...)
	client, err := exporter.Dial(created.Nodes[0].OTLPHTTP)
	otlptest.CheckNoError(t, err)
	t.Cleanup(func() { otlptest.CheckNoError(t, client.Close()) })
	return created, client
}

func TestTwoClustersShareOnePrometheus(t *testing.T) {
	t.Parallel()
	program, rulesFlag := clustertest.FindProgram(t, "prometheus"), "--rules="+writeFile(t, statusRuleFile)
	first, firstClient := startCounterCluster(t, rulesFlag)
	stopPrometheus, restartPrometheus := first.startPrometheus(t, program)
	stopPrometheus()
	restartPrometheus(fmt.Sprintf("rule_files: [%q]", writeFile(t, burnRateAlert)))
	_, secondClient := startCounterCluster(t, rulesFlag, "--remote-write-url=http://"+first.formatAddress(prometheusPort)+"/api/v1/write")

	windowEnd := time.Now().Unix()/windowSeconds*windowSeconds + 2*windowSeconds
	traceNumber := uint64(0)
	sendCount := func(client *exporter.Client, count int, template testSpan) {
		var spans []testSpan
		for range count {
			traceNumber++
			template.trace = traceNumber
			spans = append(spans, template)
		}
		sendSpans(t, client, spans)
	}
	sendCount(firstClient, 3, testSpan{end: windowEnd - 1})
	sendCount(secondClient, 5, testSpan{end: windowEnd - 1})
	for query, expected := range map[string]float64{
		"sum(calls:partial)": 8, "sum(calls_total)": 8, "count(count by (spanfold_cluster) (calls_total))": 2,
		"sum(increase(calls_total[1m]))": 8, "sum(rate(calls_total[1m]))": 8.0 / 60,
	} {
		first.waitForValue(t, query, time.Unix(windowEnd, 0), expected)
	}

	sendCount(firstClient, 1, testSpan{end: windowEnd - 1, isError: true}) // Its window has settled, and its series is new.
	first.waitForValue(t, `ALERTS{alertname="BurnRate", alertstate="firing"}`, time.Time{}, 1)
	first.waitForValue(t, "sum(calls_total)", time.Time{}, 9)
	first.waitForValue(t, "sum(calls)", time.Unix(windowEnd, 0), 9)
}

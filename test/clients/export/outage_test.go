//go:build longtests

package export_test

import (
	"flag"
	"fmt"
	"maps"
	"testing"
	"time"

	prometheusv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const (
	outageWindow   = 10 * time.Second
	outageRuleFile = "groups: [{name: test, rules: [{record: requests, expr: '{} | count_over_time() by (span.customer)'}]}]"
)

var outageDuration = flag.Duration("outage-duration", 61*time.Minute, "time for which Prometheus is stopped")

type sampleKey struct {
	customer  string
	windowEnd int64
}

// outageRun sends 1 to 5 spans per window, for a customer that the next two windows lack.
type outageRun struct {
	*environment
	collector               *exporter.Client
	firstWindow, nextWindow time.Time
	expectedCounts          map[sampleKey]model.SampleValue
}

func (run *outageRun) sendWindows(t *testing.T, duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		time.Sleep(time.Until(run.nextWindow))
		index := len(run.expectedCounts)
		spans := make([]testSpan, index%5+1)
		for spanIndex := range spans {
			spans[spanIndex] = testSpan{trace: uint64(index + 1), index: byte(spanIndex), end: run.nextWindow.Unix(), customer: formatCustomer(index)}
		}
		sendSpans(t, run.collector, spans)
		run.nextWindow = run.nextWindow.Add(outageWindow)
		run.expectedCounts[sampleKey{formatCustomer(index), run.nextWindow.Unix()}] = model.SampleValue(len(spans))
	}
}

// checkCounts evaluates metric at each window end. A missing stale marker shows as an additional sample.
func (run *outageRun) checkCounts(t *testing.T, metric string) error {
	result, _, _, err := run.newPrometheusAPI(t).QueryRange(t.Context(), metric, prometheusv1.Range{Start: run.firstWindow, End: run.nextWindow.Add(outageWindow), Step: outageWindow})
	if err != nil {
		return err
	}
	actual := map[sampleKey]model.SampleValue{}
	for _, series := range result.(model.Matrix) {
		for _, sample := range series.Values {
			actual[sampleKey{string(series.Metric["customer"]), sample.Timestamp.Unix()}] = sample.Value
		}
	}
	if !maps.Equal(actual, run.expectedCounts) {
		return fmt.Errorf("%s has the %d samples %v, expected the %d samples %v", metric, len(actual), actual, len(run.expectedCounts), run.expectedCounts)
	}
	return nil
}

func TestRemoteWriteSurvivesLongOutage(t *testing.T) {
	basePort, err := localcluster.FindFreeBasePort()
	otlptest.CheckNoError(t, err)
	run := &outageRun{environment: &environment{basePort: basePort}, expectedCounts: map[sampleKey]model.SampleValue{}}
	stopPrometheus, restartPrometheus := run.startPrometheus(t, clustertest.FindProgram(t, "prometheus"))
	run.startCluster(t, fmt.Sprint("--window=", outageWindow), "--lateness=20s", "--rules="+writeFile(t, outageRuleFile))
	run.collector, err = exporter.Dial("grpc://" + run.Nodes[0].OTLPGRPC)
	otlptest.CheckNoError(t, err)
	defer func() { otlptest.CheckNoError(t, run.collector.Close()) }()
	run.firstWindow = time.Now().Truncate(outageWindow).Add(outageWindow)
	run.nextWindow = run.firstWindow
	run.sendWindows(t, 90*time.Second)

	stopPrometheus()
	t.Logf("stopped Prometheus at %s for %s", time.Now().Format(time.TimeOnly), *outageDuration)
	run.sendWindows(t, *outageDuration/2)
	restartWorker(t, run.Nodes[len(run.Nodes)-1], true)
	run.sendWindows(t, *outageDuration/2)
	run.waitForStatus(t, func(status api.Status) bool { return hasProblem(status, "remote write") })

	// The server now also scrapes itself, so it accepts a sample older than an hour only as out of order.
	restartPrometheus(fmt.Sprintf(`
storage: {tsdb: {out_of_order_time_window: 1d}}
scrape_configs: [{job_name: self, scrape_interval: 1s, static_configs: [{targets: [%q]}]}]`, run.formatAddress(prometheusPort)))
	restartTime := time.Now()
	for _, metric := range []string{"requests:partial", "requests"} {
		clustertest.Waiter{Timeout: waitTimeout + *outageDuration/4}.WaitUntil(t, func() error { return run.checkCounts(t, metric) })
		t.Logf("%s has all %d windows %s after the restart", metric, len(run.expectedCounts), time.Since(restartTime).Round(time.Second))
	}
	run.waitForStatus(t, func(status api.Status) bool { return !hasProblem(status, "remote write") })
}

package export_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// limitedReceiver rejects every request with a series of the rule "requests", and stores nothing of it.
type limitedReceiver struct {
	mutex        sync.Mutex
	requestCount int
	valuesByName map[string]map[int64]float64 // Then by Unix time.
}

func (receiver *limitedReceiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var decoded prompb.WriteRequest
	body, readErr := io.ReadAll(request.Body)
	body, err := snappy.Decode(nil, body)
	if err := errors.Join(readErr, err, decoded.Unmarshal(body)); err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	receiver.mutex.Lock()
	defer receiver.mutex.Unlock()
	for _, series := range decoded.Timeseries {
		if strings.HasPrefix(series.Labels[0].Value, "requests") {
			receiver.requestCount++
			http.Error(writer, "series limit exceeded (err-mimir-max-series-per-metric)", http.StatusBadRequest)
			return
		}
	}
	for _, series := range decoded.Timeseries {
		name := series.Labels[0].Value
		if receiver.valuesByName[name] == nil {
			receiver.valuesByName[name] = map[int64]float64{}
		}
		for _, sample := range series.Samples {
			receiver.valuesByName[name][sample.Timestamp/1000] = sample.Value
		}
	}
}

func TestRejectedRuleCausesBoundedWork(t *testing.T) {
	receiver := &limitedReceiver{valuesByName: map[string]map[int64]float64{}}
	server := httptest.NewServer(receiver)
	t.Cleanup(server.Close)
	basePort, err := localcluster.FindFreeBasePort()
	otlptest.CheckNoError(t, err)
	environment := &environment{basePort: basePort}
	environment.startCluster(t, fmt.Sprintf("--window=%ds", windowSeconds), "--lateness=10s", "--flush-interval=2s",
		"--rules="+writeFile(t, ruleFile), "--remote-write-url="+server.URL, "--remote-write-counters=false")
	collector, err := exporter.Dial(environment.Nodes[0].OTLPHTTP)
	otlptest.CheckNoError(t, err)
	defer collector.Close()

	windowEnd := time.Now().Unix()/windowSeconds*windowSeconds + 2*windowSeconds
	var spans []testSpan
	for index := range uint64(9000) {
		spans = append(spans, testSpan{trace: index + 1, end: windowEnd - 1, customer: fmt.Sprint(index)})
	}
	sendSpans(t, collector, spans)
	// The next window has the stale markers, which every partition has sent when the one after it starts.
	laterEnd := windowEnd + 2*windowSeconds
	for _, expected := range []struct {
		name  string
		time  int64
		value float64
	}{
		{"latency:partial", windowEnd, spanDuration.Seconds()},
		{"latency", windowEnd, spanDuration.Seconds()},
		{"spanfold_settled_window_end_seconds", laterEnd, float64(laterEnd)},
		{"spanfold_sealed_window_end_seconds", laterEnd, float64(laterEnd)},
	} {
		waitUntil(t, func() error {
			receiver.mutex.Lock()
			defer receiver.mutex.Unlock()
			if actual := receiver.valuesByName[expected.name][expected.time]; actual != expected.value {
				return fmt.Errorf("the sample is %v, expected %+v", actual, expected)
			}
			return nil
		})
	}
	environment.waitForStatus(t, func(status api.Status) bool { return hasProblem(status, "rule requests") })
	receiver.mutex.Lock()
	defer receiver.mutex.Unlock()
	// 2 exports, 3 partitions and 2 windows. Isolating every group would take 108,000 rejected requests.
	const maxRequestCount = 2 * 3 * 2 * 100
	if receiver.requestCount > maxRequestCount {
		t.Errorf("the receiver rejected %d requests, expected at most %d", receiver.requestCount, maxRequestCount)
	}
	t.Logf("rejected requests: %d", receiver.requestCount)
}

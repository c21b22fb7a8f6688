package export_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	prometheusapi "github.com/prometheus/client_golang/api"
	prometheusv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func (environment *environment) startPrometheus(t *testing.T, program string) (stop func(), restart func(configuration string) (stop func())) {
	address := environment.formatAddress(prometheusPort)
	arguments := []string{
		"--storage.tsdb.path=" + t.TempDir(), "--web.listen-address=" + address,
		"--web.enable-remote-write-receiver", "--enable-feature=native-histograms,exemplar-storage",
	}
	restart = func(configuration string) func() {
		return startServer(t, address, program, append(arguments, "--config.file="+writeFile(t, configuration))...)
	}
	return restart(""), restart
}

// buildWindowSpans gives window i the count i+1. Its customer is absent from the next two windows, and
// its first span is an error. The late error's trace has a span that is folded.
func buildWindowSpans(firstWindow int64) []testSpan {
	spans := []testSpan{{trace: lateErrorTrace, end: firstWindow}}
	for window := range windowCount {
		for index := range window + 1 {
			spans = append(spans, testSpan{trace: uint64(len(spans)), end: firstWindow + int64(window*windowSeconds), customer: formatCustomer(window), isError: index == 0})
		}
	}
	return spans
}

func formatCustomer(window int) string { return fmt.Sprint("\"größe\"\n", window%3) }

func (environment *environment) newPrometheusAPI(t *testing.T) prometheusv1.API {
	client, err := prometheusapi.NewClient(prometheusapi.Config{Address: "http://" + environment.formatAddress(prometheusPort)})
	otlptest.CheckNoError(t, err)
	return prometheusv1.NewAPI(client)
}

// checkWindow compares instant queries at the end of a window. After the last window, all series must have ended.
func (environment *environment) checkWindow(t *testing.T, suffix string, firstWindow int64, index int) error {
	count := model.SampleValue(index + 1)
	for query, expected := range map[string]map[string]model.SampleValue{
		"1 * requests%s":            {fmt.Sprintf(`{customer=%q, team="test"}`, formatCustomer(index)): count},
		"1 * latency%s":             {`{quantile="0.5"}`: model.SampleValue(spanDuration.Seconds())},
		"1 * classic:bucket%s":      {`{le="0.1"}`: 0, `{le="+Inf"}`: count},
		"histogram_count(native%s)": {"{}": count},
	} {
		query = fmt.Sprintf(query, suffix)
		result, _, _, err := environment.newPrometheusAPI(t).Query(t.Context(), query, time.Unix(firstWindow+int64(index+1)*windowSeconds, 0))
		if err != nil {
			return err
		}
		actual := map[string]model.SampleValue{}
		for _, sample := range result.(model.Vector) {
			delete(sample.Metric, "spanfold_cluster") // Its value is random.
			actual[sample.Metric.String()] = sample.Value
		}
		if index == windowCount {
			clear(expected)
		}
		if !maps.Equal(actual, expected) {
			return fmt.Errorf("%s in window %d is %v, expected %v", query, index, actual, expected)
		}
	}
	return nil
}

// checkSettledWindowEnd evaluates the left side of the stall alert of docs/querying.md, one second after windowEnd.
func (environment *environment) checkSettledWindowEnd(t *testing.T, windowEnd int64) error {
	const query = `time() - max(last_over_time(spanfold_settled_window_end_seconds{spanfold_cluster!=""}[1d]))`
	result, _, _, err := environment.newPrometheusAPI(t).Query(t.Context(), query, time.Unix(windowEnd+1, 0))
	if err != nil {
		return err
	}
	if samples := result.(model.Vector); len(samples) != 1 || samples[0].Value != 1 {
		return fmt.Errorf("%s at %d is %v, expected 1", query, windowEnd+1, samples)
	}
	return nil
}

package export_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/export/destination"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// TestPrometheusAdmission checks the responses on which the cursors, and the simulation's receiver, rely.
func TestPrometheusAdmission(t *testing.T) {
	basePort, err := localcluster.FindFreeBasePort()
	otlptest.CheckNoError(t, err)
	environment := &environment{basePort: basePort}
	stop, restart := environment.startPrometheus(t, clustertest.FindProgram(t, "prometheus"))
	destinations, _, err := destination.Config{RemoteWriteURL: "http://" + environment.formatAddress(prometheusPort) + "/api/v1/write"}.Open(state.Settings{}, state.WorkerSettings{})
	otlptest.CheckNoError(t, err)
	now := time.Now()
	sendSample := func(name string, age time.Duration, value float64) error {
		series := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: name}}, Samples: []prompb.Sample{{Timestamp: now.Add(-age).UnixMilli(), Value: value}}}
		request, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{series}}).Marshal()
		otlptest.CheckNoError(t, err)
		return destinations.Results(request)
	}
	waitUntil(t, func() error { return sendSample("recent", 0, 1) })
	if err := sendSample("recent", 0, 1); err != nil {
		t.Errorf("a repeated sample got %v, expected success", err)
	}
	if rejection, isRejected := errors.AsType[*export.RejectedError](sendSample("recent", 0, 2)); !isRejected || !rejection.IsDuplicate {
		t.Errorf("a changed sample got %#v, expected a rejection as a duplicate", rejection)
	}
	err = sendSample("backlog", 71*time.Minute, 1)
	rejection, isRejected := errors.AsType[*export.RejectedError](err)
	if !isRejected || !rejection.IsTooOld || !strings.Contains(fmt.Sprint(err), "out_of_order_time_window") {
		t.Errorf("an old sample got %v, expected a rejection as too old that names the setting", err)
	}
	stop()
	restart("storage: {tsdb: {out_of_order_time_window: 1d}}")
	waitUntil(t, func() error { return sendSample("backlog", 71*time.Minute, 1) })
}

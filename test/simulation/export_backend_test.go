package simulation_test

import (
	"errors"
	"math"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

type sampleKey struct {
	series string
	time   int64 // Unix seconds.
}

// exportBackend is a trace store, and a receiver that admits samples as a default Prometheus server does.
type exportBackend struct {
	isDown bool
	// maxResultAge applies to the nodes that start from now on.
	maxResultAge time.Duration
	// failureRate is the share of requests that are lost, and of responses.
	failureRate float64
	// acceptsOldSamples stands for a long out_of_order_time_window.
	acceptsOldSamples bool
	// isInvalid, unless nil, selects samples whose requests are refused.
	isInvalid func(sampleKey) bool

	sampleBits      map[sampleKey]uint64
	lastSampleTimes map[string]int64
	headTime        int64
	// sealedKeys holds each sealed sample, in the order of first arrival.
	sealedKeys []sampleKey
	// stalledRule, unless empty, is a rule whose requests fail, as if its window took arbitrarily long to send.
	stalledRule string
	// maxLargeRuleLag is the highest sample of the gauges of the lag of large rules, in seconds.
	maxLargeRuleLag float64
	// arrivalIndexes numbers the traces by their first arrival.
	arrivalIndexes map[pcommon.TraceID]int
	// statuses holds the trace status of each received span.
	statuses        []string
	statusesByTrace map[pcommon.TraceID][]string
	// missingCounts holds the samples of the gauge of missing collectors.
	missingCounts []float64
	// counters holds the samples of each cumulative series. The nodes that start while it is nil send none.
	counters         map[string][]prompb.Sample
	maxCounterSeries int
	// failsOnMissingCount fails each request in which that gauge is positive, so that only partition 0 lags.
	failsOnMissingCount bool
}

// startExportBackend restarts all nodes with the backend as their destination.
func (cluster *cluster) startExportBackend() *exportBackend {
	defer cluster.restartAllNodes()
	return cluster.addExportBackend()
}

// addExportBackend returns the destination of the nodes that start from now on.
func (cluster *cluster) addExportBackend() *exportBackend {
	backend := &exportBackend{sampleBits: map[sampleKey]uint64{}, lastSampleTimes: map[string]int64{}, arrivalIndexes: map[pcommon.TraceID]int{}}
	backend.statusesByTrace = map[pcommon.TraceID][]string{}
	cluster.newDestinations = func(process *simulation.Process) export.Destinations {
		newSender := func(handleRequest export.Sender) export.Sender {
			return func(request []byte) error {
				platform.Sleep(process, cluster.DrawDuration(100*time.Millisecond))
				if backend.isDown || cluster.DrawChance(backend.failureRate) {
					return errors.New("connection refused")
				}
				err := handleRequest(request)
				platform.Sleep(process, cluster.DrawDuration(500*time.Millisecond))
				if cluster.DrawChance(backend.failureRate) {
					return errors.New("connection reset")
				}
				return err
			}
		}
		return export.Destinations{
			Traces: newSender(backend.storeTraces), Results: newSender(backend.storeSamples), SendsPartial: true,
			MaxResultAge: backend.maxResultAge, ExternalLabels: []labels.Label{{Name: "spanfold_cluster"}},
			SendsCounters: new(backend.counters != nil), MaxCounterSeries: backend.maxCounterSeries,
		}
	}
	return backend
}

func (cluster *cluster) restartAllNodes() {
	for _, target := range cluster.machines {
		cluster.restartNode(target)
	}
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
}

func (backend *exportBackend) storeTraces(request []byte) error {
	return new(otlp.Scanner).Scan(request, func(span *otlp.Span) error {
		backend.statuses = append(backend.statuses, string(otlp.DecodeValue(otlp.FindAttribute(span.Attributes, "spanfold.trace_status")).Bytes))
		id := pcommon.TraceID(span.TraceID)
		backend.statusesByTrace[id] = append(backend.statusesByTrace[id], backend.statuses[len(backend.statuses)-1])
		if backend.arrivalIndexes[id] == 0 {
			backend.arrivalIndexes[id] = len(backend.arrivalIndexes) + 1
		}
		return nil
	})
}

// storeSamples stores all samples of a request or none.
func (backend *exportBackend) storeSamples(encoded []byte) error {
	var request prompb.WriteRequest
	if err := request.Unmarshal(encoded); err != nil {
		return err
	}
	if len(request.Timeseries) > 0 && isCounterSeries(request.Timeseries[0]) {
		return backend.storeCounters(request.Timeseries)
	}
	accepted := map[sampleKey]uint64{}
	for _, series := range request.Timeseries {
		key := sampleKey{series: series.ToLabels(&labels.ScratchBuilder{}, nil).String(), time: series.Samples[0].Timestamp / 1000}
		if strings.Contains(key.series, "_window_end_seconds") && series.Samples[0].Value == float64(key.time) {
			continue // With any other value, the gauge is stored and fails the comparison with the results.
		}
		if strings.Contains(key.series, "spanfold_export_probe") {
			continue
		}
		if strings.Contains(key.series, "spanfold_missing_collectors:partial") {
			if backend.failsOnMissingCount && series.Samples[0].Value > 0 {
				return errors.New("connection refused")
			}
			backend.missingCounts = append(backend.missingCounts, series.Samples[0].Value)
			continue
		}
		if strings.Contains(key.series, "spanfold_large_rule_lag_seconds") {
			backend.maxLargeRuleLag = max(backend.maxLargeRuleLag, series.Samples[0].Value)
			continue
		}
		if backend.stalledRule != "" && strings.HasPrefix(key.series, `{__name__="`+backend.stalledRule) {
			return errors.New("timeout")
		}
		accepted[key] = math.Float64bits(series.Samples[0].Value)
		switch lastTime := backend.lastSampleTimes[key.series]; {
		case key.time < backend.headTime-3600 && !backend.acceptsOldSamples:
			return &export.RejectedError{Message: "out of bounds", IsTooOld: true}
		case backend.isInvalid != nil && backend.isInvalid(key):
			return &export.RejectedError{Message: "invalid label"}
		case key.time < lastTime:
			return &export.RejectedError{Message: "out of order sample", IsOutOfOrder: true}
		case key.time == lastTime && backend.sampleBits[key] != accepted[key]:
			return &export.RejectedError{Message: "duplicate sample for timestamp", IsDuplicate: true}
		}
	}
	for key, bits := range accepted {
		if backend.sampleBits[key] != bits && !strings.Contains(key.series, ":partial") {
			backend.sealedKeys = append(backend.sealedKeys, key)
		}
		backend.sampleBits[key], backend.lastSampleTimes[key.series], backend.headTime = bits, key.time, max(backend.headTime, key.time)
	}
	return nil
}

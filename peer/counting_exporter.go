package main

import (
	"context"
	"encoding/json"
	"os"
	"sync"
	"time"

	"go.opentelemetry.io/collector/component"
	"go.opentelemetry.io/collector/consumer"
	"go.opentelemetry.io/collector/exporter"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.uber.org/zap"
)

const (
	countsFormatVersion = 1
	writeInterval       = time.Second
)

type countingConfig struct {
	Path             string `mapstructure:"path"` // The file that is replaced with the counts every writeInterval.
	CountErrorTraces bool   `mapstructure:"count_error_traces"`
}

// counts is the content of the output file. internal/testkit/benchmark/peer reads it.
type counts struct {
	Version             int              `json:"version"`
	SpanCount           int64            `json:"span_count"`
	ErrorTraceCount     int64            `json:"error_trace_count"`
	ErrorTraceSpanCount int64            `json:"error_trace_span_count"`
	DataPointCount      int64            `json:"data_point_count"`
	MatchCounts         map[string]int64 `json:"match_counts"` // By metric name: the total of a sum, or a histogram's count.
}

type traceState struct {
	uncountedSpanCount int32 // Spans that are not yet in counts.ErrorTraceSpanCount.
	hasError           bool
}

// countingExporter counts and discards its input.
type countingExporter struct {
	config *countingConfig
	logger *zap.Logger
	stop   chan struct{}

	mutex  sync.Mutex
	counts counts
	traces map[pcommon.TraceID]traceState
}

func newCountingFactory() exporter.Factory {
	return exporter.NewFactory(component.MustNewType("counting"),
		func() component.Config { return &countingConfig{} },
		exporter.WithTraces(func(_ context.Context, settings exporter.Settings, config component.Config) (exporter.Traces, error) {
			return newCountingExporter(settings, config), nil
		}, component.StabilityLevelStable),
		exporter.WithMetrics(func(_ context.Context, settings exporter.Settings, config component.Config) (exporter.Metrics, error) {
			return newCountingExporter(settings, config), nil
		}, component.StabilityLevelStable))
}

func newCountingExporter(settings exporter.Settings, config component.Config) *countingExporter {
	return &countingExporter{
		config: config.(*countingConfig), logger: settings.Logger, stop: make(chan struct{}),
		counts: counts{Version: countsFormatVersion, MatchCounts: map[string]int64{}},
		traces: map[pcommon.TraceID]traceState{},
	}
}

func (*countingExporter) Capabilities() consumer.Capabilities { return consumer.Capabilities{} }

func (e *countingExporter) Start(context.Context, component.Host) error {
	go func() {
		for {
			select {
			case <-e.stop:
				return
			case <-time.After(writeInterval):
				if err := e.writeCounts(); err != nil {
					e.logger.Error("write counts", zap.Error(err))
				}
			}
		}
	}()
	return e.writeCounts()
}

func (e *countingExporter) Shutdown(context.Context) error {
	close(e.stop)
	return nil
}

func (e *countingExporter) writeCounts() error {
	e.mutex.Lock()
	encoded, err := json.Marshal(&e.counts)
	e.mutex.Unlock()
	if err != nil {
		return err
	}
	temporaryPath := e.config.Path + ".tmp"
	if err := os.WriteFile(temporaryPath, encoded, 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, e.config.Path)
}

func (e *countingExporter) ConsumeTraces(_ context.Context, traces ptrace.Traces) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.counts.SpanCount += int64(traces.SpanCount())
	if !e.config.CountErrorTraces {
		return nil
	}
	for _, resource := range traces.ResourceSpans().All() {
		for _, scope := range resource.ScopeSpans().All() {
			for _, span := range scope.Spans().All() {
				e.countSpan(span)
			}
		}
	}
	return nil
}

func (e *countingExporter) countSpan(span ptrace.Span) {
	state := e.traces[span.TraceID()]
	state.uncountedSpanCount++
	if !state.hasError && span.Status().Code() == ptrace.StatusCodeError {
		state.hasError = true
		e.counts.ErrorTraceCount++
	}
	if state.hasError {
		e.counts.ErrorTraceSpanCount += int64(state.uncountedSpanCount)
		state.uncountedSpanCount = 0
	}
	e.traces[span.TraceID()] = state
}

func (e *countingExporter) ConsumeMetrics(_ context.Context, metrics pmetric.Metrics) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.counts.DataPointCount += int64(metrics.DataPointCount())
	for _, resource := range metrics.ResourceMetrics().All() {
		for _, scope := range resource.ScopeMetrics().All() {
			for _, metric := range scope.Metrics().All() {
				e.counts.MatchCounts[metric.Name()] += countMatches(metric)
			}
		}
	}
	return nil
}

func countMatches(metric pmetric.Metric) (matchCount int64) {
	switch metric.Type() {
	case pmetric.MetricTypeSum:
		for _, point := range metric.Sum().DataPoints().All() {
			matchCount += point.IntValue()
		}
	case pmetric.MetricTypeHistogram:
		for _, point := range metric.Histogram().DataPoints().All() {
			matchCount += int64(point.Count())
		}
	case pmetric.MetricTypeExponentialHistogram:
		for _, point := range metric.ExponentialHistogram().DataPoints().All() {
			matchCount += int64(point.Count())
		}
	}
	return matchCount
}

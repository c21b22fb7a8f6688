package api

import (
	"context"
	"net/url"
)

// AccuracyHeader has the Accuracy of a MetricsResponse.
const AccuracyHeader = "Spanfold-Accuracy"

// The values of MetricsResponse.Accuracy and Status.
const (
	AccuracyExact        = "exact"
	AccuracyEstimated    = "estimated"
	MetricsStatusPartial = "PARTIAL"
)

// MetricsResponse is the result of Tempo's /api/metrics/query_range and /api/metrics/query. Accuracy and the margins
// are extensions.
type MetricsResponse struct {
	Series   []MetricsSeries `json:"series"`
	Metrics  ScanMetrics     `json:"metrics"`
	Accuracy string          `json:"accuracy"`
	// Status is MetricsStatusPartial if a limit, a loss or a stall has omitted spans. Message has the warnings.
	Status  string `json:"status,omitempty"`
	Message string `json:"message,omitempty"`
}

// MetricsSeries has Samples for a range, and otherwise one Value.
type MetricsSeries struct {
	Labels    []KeyValue        `json:"labels"`
	Samples   []MetricsSample   `json:"samples,omitempty"`
	Exemplars []MetricsExemplar `json:"exemplars,omitempty"`
	*MetricsValue
}

// MetricsValue is a result. The true value of an estimate is within Margin of it in 95% of the cases, unless that is nil.
type MetricsValue struct {
	Value  float64  `json:"value"`
	Margin *float64 `json:"margin,omitempty"`
}

// MetricsSample describes the spans that end in the step before TimestampMs.
type MetricsSample struct {
	TimestampMs int64 `json:"timestampMs,string"`
	MetricsValue
}

// MetricsExemplar has the label trace:id.
type MetricsExemplar struct {
	Labels      []KeyValue `json:"labels"`
	Value       float64    `json:"value"`
	TimestampMs int64      `json:"timestampMs,string"`
}

// QueryTraceMetrics calls /api/metrics/query_range if parameters has a step, and otherwise /api/metrics/query.
func (client *Client) QueryTraceMetrics(ctx context.Context, parameters url.Values) (MetricsResponse, []Warning, error) {
	if parameters.Has("step") {
		return fetchTempoDocument[MetricsResponse](ctx, client, "/metrics/query_range", parameters)
	}
	return fetchTempoDocument[MetricsResponse](ctx, client, "/metrics/query", parameters)
}

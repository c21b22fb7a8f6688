package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
)

// SearchResponse is the result of Tempo's /api/search. Grafana rejects a key that Tempo's schema lacks.
type SearchResponse struct {
	Traces  []SearchTrace `json:"traces"`
	Metrics ScanMetrics   `json:"metrics"`
}

// ScanMetrics says how much a request has read. It is partial if CompletedJobs is below TotalJobs.
type ScanMetrics struct {
	InspectedBytes  int64 `json:"inspectedBytes,string"`
	TotalBlocks     int   `json:"totalBlocks"`
	TotalBlockBytes int64 `json:"totalBlockBytes,string"`
	CompletedJobs   int   `json:"completedJobs"`
	TotalJobs       int   `json:"totalJobs"`
}

// SearchTrace is one matching trace.
type SearchTrace struct {
	TraceID           string    `json:"traceID"`
	RootServiceName   string    `json:"rootServiceName"`
	RootTraceName     string    `json:"rootTraceName"`
	StartTimeUnixNano uint64    `json:"startTimeUnixNano,string"`
	DurationMs        uint32    `json:"durationMs"`
	SpanSets          []Spanset `json:"spanSets"`
}

// Spanset lists some of Matched spans.
type Spanset struct {
	Spans      []SearchSpan `json:"spans"`
	Matched    int          `json:"matched"`
	Attributes []KeyValue   `json:"attributes,omitempty"`
}

// SearchSpan is one matching span.
type SearchSpan struct {
	SpanID            string     `json:"spanID"`
	Name              string     `json:"name"`
	StartTimeUnixNano uint64     `json:"startTimeUnixNano,string"`
	DurationNanos     uint64     `json:"durationNanos,string"`
	Attributes        []KeyValue `json:"attributes,omitempty"`
}

// KeyValue is OTLP's message of that name, with a scalar value.
type KeyValue struct {
	Key   string   `json:"key"`
	Value AnyValue `json:"value"`
	// IsMissing is an extension for the labels of a MetricsSeries. It distinguishes a missing value from the text "nil".
	IsMissing bool `json:"missing,omitempty"`
}

// AnyValue has one field that is not nil.
type AnyValue struct {
	String *string  `json:"stringValue,omitempty"`
	Int    *int64   `json:"intValue,omitempty,string"`
	Double *float64 `json:"doubleValue,omitempty"`
	Bool   *bool    `json:"boolValue,omitempty"`
}

// FormatText returns the value without its type.
func (value AnyValue) FormatText() string {
	if value.String != nil {
		return *value.String
	}
	for _, field := range []any{value.Int, value.Double, value.Bool} {
		if encoded, _ := json.Marshal(field); string(encoded) != "null" { // A decoded number is finite, so it encodes.
			return string(encoded)
		}
	}
	return ""
}

// SearchTraces calls Tempo's /api/search.
func (client *Client) SearchTraces(ctx context.Context, parameters url.Values) (SearchResponse, []Warning, error) {
	return fetchTempoDocument[SearchResponse](ctx, client, "/search", parameters)
}

func fetchTempoDocument[Document any](
	ctx context.Context, client *Client, path string, parameters url.Values,
) (document Document, warnings []Warning, err error) {
	response, err := client.sendRequestToPath(ctx, http.MethodGet, "/tempo/api"+path+"?"+parameters.Encode(), nil)
	if err != nil {
		return document, nil, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&document); err != nil {
		return document, nil, fmt.Errorf("decode response of %s: %w", path, err)
	}
	return document, listWarnings(response.Header), nil
}

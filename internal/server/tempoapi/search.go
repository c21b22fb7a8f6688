package tempoapi

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query/search"
)

const (
	defaultTraceLimit    = 20
	defaultSpansPerTrace = 3
	maxSpansPerTrace     = 100
)

// Grafana rejects a search response that has a key which Tempo's schema lacks.
type searchResponse struct {
	Traces  []traceMetadata `json:"traces"`
	Metrics scanMetrics     `json:"metrics"`
}

type scanMetrics struct {
	InspectedBytes  int64 `json:"inspectedBytes,string"`
	TotalBlocks     int   `json:"totalBlocks"`
	TotalBlockBytes int64 `json:"totalBlockBytes,string"`
	CompletedJobs   int   `json:"completedJobs"`
	TotalJobs       int   `json:"totalJobs"`
}

type traceMetadata struct {
	TraceID           string    `json:"traceID"`
	RootServiceName   string    `json:"rootServiceName"`
	RootTraceName     string    `json:"rootTraceName"`
	StartTimeUnixNano uint64    `json:"startTimeUnixNano,string"`
	DurationMs        uint32    `json:"durationMs"`
	SpanSets          []spanSet `json:"spanSets"`
}

type spanSet struct {
	Spans   []matchedSpan `json:"spans"`
	Matched int           `json:"matched"`
}

type matchedSpan struct {
	SpanID            string      `json:"spanID"`
	Name              string      `json:"name"`
	StartTimeUnixNano uint64      `json:"startTimeUnixNano,string"`
	DurationNanos     uint64      `json:"durationNanos,string"`
	Attributes        []attribute `json:"attributes,omitempty"`
}

// attribute is always a string. Grafana gives each key one column type, and panics on an array or a value of another type.
type attribute struct {
	Key   string      `json:"key"`
	Value stringValue `json:"value"`
}

type stringValue struct {
	Text string `json:"stringValue"`
}

func formatMetrics(coverage search.Coverage) scanMetrics {
	return scanMetrics{
		InspectedBytes: coverage.ScannedBytes, TotalBlocks: coverage.BlockCount, TotalBlockBytes: coverage.TotalBytes,
		CompletedJobs: coverage.ScannedBlockCount, TotalJobs: coverage.BlockCount,
	}
}

func searchTraces(searcher traceSource, request *http.Request) (response, error) {
	for _, name := range []string{"tags", "minDuration", "maxDuration"} {
		if request.FormValue(name) != "" {
			return response{}, api.NewBadRequestError(fmt.Errorf("parameter %s is not supported; write the condition as a TraceQL filter in q", name))
		}
	}
	times, timesErr := parseTimeRange(request)
	limit, limitErr := parseLimit(request, "limit", defaultTraceLimit, search.MaxTraceLimit)
	spansPerTrace, spansErr := parseLimit(request, "spss", defaultSpansPerTrace, maxSpansPerTrace)
	if err := cmp.Or(timesErr, limitErr, spansErr); err != nil {
		return response{}, err
	}
	stall, err := searcher.findStall(times.End)
	if err != nil {
		return response{}, err
	}
	result, err := searcher.SearchTraces(request.Context(), search.TraceQuery{Filter: request.FormValue("q"), Times: times, Limit: limit, SpansPerTrace: spansPerTrace})
	if err != nil {
		return response{}, err
	}
	if len(result.Traces) == 0 && stall.FailsEmptySearch { // Grafana shows no Warning header.
		return response{}, errors.New(stall.Warning)
	}
	document := searchResponse{Traces: make([]traceMetadata, len(result.Traces)), Metrics: formatMetrics(result.Coverage)}
	warnings := []string{stall.Warning}
	if result.Partial != nil {
		warnings = append(warnings, "the search is partial: "+result.Partial.Error())
		document.Metrics.TotalJobs = max(document.Metrics.TotalJobs, document.Metrics.CompletedJobs+1) // The summaries count as a job.
	} else if len(result.Traces) == limit {
		warnings = append(warnings, fmt.Sprintf("limit=%d was reached; more traces may match", limit))
	}
	if result.IsOverlapTruncated && len(result.Traces) < limit {
		warnings = append(warnings, "the search outside the range reached its limit, "+
			"so a long trace may be missing if none of its matching spans ends in the range")
	}
	if slices.ContainsFunc(result.Traces, hasUnverifiedPeriod) {
		warnings = append(warnings, "some unmarked traces may lack spans because of an upgrade, a restore or an accepted loss; "+
			"a lookup by ID reports the period")
	}
	for index, trace := range result.Traces {
		if trace.Status.Status == api.TraceComplete && stall.AffectsTrace(trace.EndUnixNanos) {
			trace.Status.Status = api.TracePending
		}
		if document.Traces[index] = formatTrace(trace); result.Partial != nil { // Grafana shows no Warning header.
			document.Traces[index].RootTraceName = formatPartialMark(result.Partial.Covered) + document.Traces[index].RootTraceName
		}
	}
	return newJSONResponse(document, joinWarnings(warnings...))
}

func formatPartialMark(covered search.TimeRange) string {
	if covered.Start >= covered.End {
		return "<partial search> "
	}
	return fmt.Sprintf("<partial search: from %s> ", time.Unix(covered.Start, 0).UTC().Format(time.RFC3339))
}

// hasUnverifiedPeriod reports whether a trace is complete only for the spans of a limited period.
func hasUnverifiedPeriod(trace search.TraceSummary) bool {
	return describeUnverifiedPast(trace.Status) != "" || describeLaterGap(trace.Status) != ""
}

func formatTrace(trace search.TraceSummary) traceMetadata {
	matches := spanSet{Matched: trace.MatchCount}
	for _, span := range trace.Matches {
		formatted := matchedSpan{SpanID: span.ID.String(), Name: span.Name, StartTimeUnixNano: span.StartUnixNanos, DurationNanos: span.EndUnixNanos - span.StartUnixNanos}
		for _, label := range span.Labels {
			formatted.Attributes = append(formatted.Attributes, attribute{Key: label.Name, Value: stringValue{Text: label.Text}})
		}
		matches.Spans = append(matches.Spans, formatted)
	}
	rootService := "<root span not stored>"
	if trace.HasRoot {
		rootService = cmp.Or(trace.RootService, unknownService)
	}
	if status := trace.Status; status.Status != api.TraceComplete { // Tempo's schema has no field for it.
		mark := strings.TrimSuffix(status.Status+": "+strings.Join(status.Reasons, ", "), ": ")
		trace.RootName = strings.TrimSuffix(fmt.Sprintf("<%s> %s", mark, trace.RootName), " ")
	}
	return traceMetadata{
		TraceID: trace.ID.String(), RootServiceName: rootService, RootTraceName: trace.RootName, StartTimeUnixNano: trace.StartUnixNanos,
		DurationMs: uint32(min((trace.EndUnixNanos-trace.StartUnixNanos)/1e6, math.MaxUint32)), SpanSets: []spanSet{matches},
	}
}

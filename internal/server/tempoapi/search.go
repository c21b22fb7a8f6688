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

func formatMetrics(coverage search.Coverage) api.ScanMetrics {
	return api.ScanMetrics{
		InspectedBytes: coverage.ScannedBytes, TotalBlocks: coverage.BlockCount, TotalBlockBytes: coverage.TotalBytes,
		CompletedJobs: coverage.ScannedBlockCount, TotalJobs: coverage.BlockCount,
	}
}

func searchTraces(searcher traceSource, request *http.Request) (response, error) {
	query, queryErr := buildQuery(request)
	times, timesErr := parseTimeRange(request)
	limit, limitErr := parseLimit(request, "limit", defaultTraceLimit, search.MaxTraceLimit)
	spansPerTrace, spansErr := parseLimit(request, "spss", defaultSpansPerTrace, maxSpansPerTrace)
	if err := cmp.Or(queryErr, timesErr, limitErr, spansErr); err != nil {
		return response{}, err
	}
	stall, err := searcher.findStall(times.End)
	if err != nil {
		return response{}, err
	}
	result, err := searcher.SearchTraces(request.Context(), search.TraceQuery{Filter: query, Times: times, Limit: limit, SpansPerTrace: spansPerTrace})
	if err != nil {
		return response{}, err
	}
	if len(result.Traces) == 0 && stall.FailsEmptySearch { // Grafana shows no Warning header.
		return response{}, errors.New(stall.Warning)
	}
	document := api.SearchResponse{Traces: make([]api.SearchTrace, len(result.Traces)), Metrics: formatMetrics(result.Coverage)}
	var partialMark string // Grafana shows no Warning header.
	if result.Partial != nil || len(result.UnevaluatedIDs) > 0 {
		document.Metrics.TotalJobs = max(document.Metrics.TotalJobs, document.Metrics.CompletedJobs+1) // The summaries count as a job.
		partialMark = formatPartialMark(result.Partial)
	}
	types := columnTypes{}
	for _, trace := range result.Traces {
		for _, set := range trace.Spansets {
			types.addLabels(set.Labels)
			for _, span := range set.Matches {
				types.addLabels(span.Labels)
			}
		}
	}
	for index, trace := range result.Traces {
		if trace.Status.Status == api.TraceComplete && stall.AffectsTrace(trace.EndUnixNanos) {
			trace.Status.Status = api.TracePending
		}
		document.Traces[index] = formatTrace(trace, types)
		document.Traces[index].RootTraceName = partialMark + document.Traces[index].RootTraceName
	}
	return newJSONResponse(document, joinWarnings(append([]string{stall.Warning}, listSearchWarnings(result, limit)...)...))
}

func listSearchWarnings(result search.TraceResult, limit int) (warnings []string) {
	if result.Partial != nil {
		warnings = append(warnings, "the search is partial: "+result.Partial.Error())
	} else if len(result.Traces) == limit {
		warnings = append(warnings, fmt.Sprintf("limit=%d was reached; more traces may match", limit))
	}
	if len(result.UnevaluatedIDs) > 0 {
		warnings = append(warnings, "the search is partial: "+result.DescribeUnevaluated())
	}
	if result.IsOverlapTruncated && len(result.Traces) < limit {
		warnings = append(warnings, "the search outside the range reached its limit, "+
			"so a long trace may be missing if none of its matching spans ends in the range")
	}
	if result.HasMoreLongTraces && len(result.Traces) < limit {
		warnings = append(warnings, fmt.Sprintf("a trace with a span of over 15 minutes may be missing, because only the newest %d were evaluated as a whole", search.MaxLongTraceCount))
	}
	if slices.ContainsFunc(result.Traces, hasUnverifiedPeriod) {
		warnings = append(warnings, "some unmarked traces may lack spans because of an upgrade, a restore or an accepted loss; "+
			"a lookup by ID reports the period")
	}
	if slices.ContainsFunc(result.Traces, func(trace search.TraceSummary) bool { return trace.SpansetCount > len(trace.Spansets) }) {
		warnings = append(warnings, fmt.Sprintf("only the first %d spansets of a trace are listed", search.MaxSpansetCount))
	}
	return warnings
}

// formatPartialMark accepts nil.
func formatPartialMark(partial *search.PartialScan) string {
	if partial == nil || partial.Covered.Start >= partial.Covered.End {
		return "<partial search> "
	}
	return fmt.Sprintf("<partial search: from %s> ", time.Unix(partial.Covered.Start, 0).UTC().Format(time.RFC3339))
}

// hasUnverifiedPeriod reports whether a trace is complete only for the spans of a limited period.
func hasUnverifiedPeriod(trace search.TraceSummary) bool {
	return describeUnverifiedPast(trace.Status) != "" || describeLaterGap(trace.Status) != ""
}

func formatTrace(trace search.TraceSummary, types columnTypes) api.SearchTrace {
	sets := make([]api.Spanset, len(trace.Spansets))
	for index, set := range trace.Spansets {
		sets[index] = api.Spanset{Matched: set.MatchCount, Attributes: types.formatLabels(set.Labels)}
		for _, span := range set.Matches {
			sets[index].Spans = append(sets[index].Spans, api.SearchSpan{
				SpanID: span.ID.String(), Name: span.Name, StartTimeUnixNano: span.StartUnixNanos,
				DurationNanos: span.EndUnixNanos - span.StartUnixNanos, Attributes: types.formatLabels(span.Labels),
			})
		}
	}
	rootService := "<root span not stored>"
	if trace.HasRoot {
		rootService = cmp.Or(trace.RootService, unknownService)
	}
	if status := trace.Status; status.Status != api.TraceComplete { // Tempo's schema has no field for it.
		mark := strings.TrimSuffix(status.Status+": "+strings.Join(status.Reasons, ", "), ": ")
		trace.RootName = strings.TrimSuffix(fmt.Sprintf("<%s> %s", mark, trace.RootName), " ")
	}
	return api.SearchTrace{
		TraceID: trace.ID.String(), RootServiceName: rootService, RootTraceName: trace.RootName, StartTimeUnixNano: trace.StartUnixNanos,
		DurationMs: uint32(min((trace.EndUnixNanos-trace.StartUnixNanos)/1e6, math.MaxUint32)), SpanSets: sets,
	}
}

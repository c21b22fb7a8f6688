// Package tempo tests the Tempo API and rule previews of a multi-process cluster.
package tempo

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// dataSource makes the requests of Grafana's Tempo data source, and fails the test on a response
// that the data source would reject, panic on or display incompletely. Its value is the base URL.
type dataSource string

type httpResponse struct {
	statusCode        int
	warning, accuracy string
	body              []byte
}

func (source dataSource) sendRequest(tb testing.TB, path, accept string) httpResponse {
	tb.Helper()
	request, err := http.NewRequestWithContext(tb.Context(), http.MethodGet, string(source)+path, nil)
	otlptest.CheckNoError(tb, err)
	request.Header.Set("Accept", accept)
	response, err := http.DefaultClient.Do(request)
	otlptest.CheckNoError(tb, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	otlptest.CheckNoError(tb, err)
	return httpResponse{statusCode: response.StatusCode, warning: response.Header.Get("Warning"), accuracy: response.Header.Get("Spanfold-Accuracy"), body: body}
}

// fetchJSON rejects unknown, duplicate and wrongly capitalized keys, and returns the Warning header.
func (source dataSource) fetchJSON(tb testing.TB, path string, document any) string {
	tb.Helper()
	response := source.sendRequest(tb, path, "application/json")
	if response.statusCode != http.StatusOK {
		tb.Fatalf("GET %s: status is %d, expected 200: %s", path, response.statusCode, response.body)
	}
	decodeMessage := json.UnmarshalFunc(protojson.Unmarshal)
	otlptest.CheckNoError(tb, json.Unmarshal(response.body, document, json.RejectUnknownMembers(true), json.WithUnmarshalers(decodeMessage)))
	return response.warning
}

type displayedTrace struct {
	spans     []*tracepb.Span
	isPartial bool
	message   string
}

func listDisplayedSpans(tb testing.TB, batches []*tracepb.ResourceSpans) (spans []*tracepb.Span) {
	tb.Helper()
	for _, batch := range batches {
		if len(batch.GetResource().GetAttributes()) == 0 {
			tb.Fatal("a resource is nil or has no attributes")
		}
		for _, scopeSpans := range batch.ScopeSpans {
			for _, span := range scopeSpans.Spans {
				if spans = append(spans, span); scopeSpans.Scope == nil || span.Status == nil {
					tb.Fatalf("span %q has a nil scope or status", span.Name)
				}
			}
		}
	}
	return spans
}

func decodeTrace(tb testing.TB, encoded []byte) []*tracepb.Span {
	tb.Helper()
	var trace tracepb.TracesData
	otlptest.CheckNoError(tb, proto.Unmarshal(encoded, &trace))
	return listDisplayedSpans(tb, trace.ResourceSpans)
}

func (source dataSource) getTrace(tb testing.TB, id fmt.Stringer) displayedTrace {
	tb.Helper()
	return source.fetchTrace(tb, id.String())
}

// fetchTrace takes a trace ID, which may be followed by a query string.
func (source dataSource) fetchTrace(tb testing.TB, target string) (trace displayedTrace) {
	tb.Helper()
	response, hasTrace := source.sendRequest(tb, "/api/v2/traces/"+target, "application/protobuf"), false
	for body := response.body; response.statusCode == http.StatusOK && len(body) > 0; {
		number, wireType, length := protowire.ConsumeField(body)
		otlptest.CheckNoError(tb, protowire.ParseError(length))
		switch payload, _ := protowire.ConsumeBytes(body[1:]); {
		case number == 1 && wireType == protowire.BytesType:
			trace.spans, hasTrace = decodeTrace(tb, payload), true
		case number == 3 && wireType == protowire.VarintType:
			trace.isPartial = body[1] == 1
		case number == 4 && wireType == protowire.BytesType:
			trace.message = string(payload)
		default:
			tb.Fatalf("unexpected field %d with wire type %d", number, wireType)
		}
		body = body[length:]
	}
	if !hasTrace {
		tb.Fatalf("the response for %s has status %d and no trace: %q", target, response.statusCode, response.body)
	}
	return trace
}

type scanMetrics struct {
	InspectedBytes  uint64 `json:"inspectedBytes,string"`
	TotalBlockBytes uint64 `json:"totalBlockBytes,string"`
	TotalBlocks     uint32 `json:"totalBlocks"`
	CompletedJobs   uint32 `json:"completedJobs"`
	TotalJobs       uint32 `json:"totalJobs"`
}

type searchResponse struct {
	Traces []struct {
		TraceID           string `json:"traceID"`
		RootServiceName   string `json:"rootServiceName"`
		RootTraceName     string `json:"rootTraceName"`
		StartTimeUnixNano uint64 `json:"startTimeUnixNano,string"`
		DurationMs        uint32 `json:"durationMs"`
		SpanSets          []struct {
			Matched    uint32               `json:"matched"`
			Attributes []*commonpb.KeyValue `json:"attributes"`
			Spans      []struct {
				SpanID            string               `json:"spanID"`
				Name              string               `json:"name"`
				StartTimeUnixNano uint64               `json:"startTimeUnixNano,string"`
				DurationNanos     uint64               `json:"durationNanos,string"`
				Attributes        []*commonpb.KeyValue `json:"attributes"`
			} `json:"spans"`
		} `json:"spanSets"`
	} `json:"traces"`
	Metrics scanMetrics `json:"metrics"`
	warning string
}

// searchTraces appends extraParameters, such as "&limit=1", to the URL.
func (source dataSource) searchTraces(tb testing.TB, filter, extraParameters string) searchResponse {
	tb.Helper()
	var response searchResponse
	response.warning = source.fetchJSON(tb, "/api/search?q="+url.QueryEscape(filter)+extraParameters, &response)
	return response
}

// listTagValues returns each value as TYPE:VALUE.
func (source dataSource) listTagValues(tb testing.TB, tag, parameters string) (values []string, warning string) {
	tb.Helper()
	var response struct {
		TagValues []struct {
			Type  string `json:"type"`
			Value string `json:"value"`
		} `json:"tagValues"`
		Metrics scanMetrics `json:"metrics"`
	}
	warning = source.fetchJSON(tb, "/api/v2/search/tag/"+url.PathEscape(tag)+"/values?"+parameters, &response)
	for _, value := range response.TagValues {
		values = append(values, value.Type+":"+value.Value)
	}
	return values, warning
}

// fetchMember returns one member of a JSON response, as text.
func (source dataSource) fetchMember(tb testing.TB, path, name string) string {
	tb.Helper()
	var members map[string]jsontext.Value
	source.fetchJSON(tb, path, &members)
	return string(members[name])
}

//go:build longtests

package storage_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	promclient "github.com/prometheus/client_golang/api"
	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// absent describes a trace or result that an API does not return.
const absent = "absent"

func (environment environment) describeTrace(t *testing.T, id pcommon.TraceID) string {
	return describeLookup(environment.client.GetTrace(t.Context(), id.String()))
}

func (environment environment) describeSpanStream(t *testing.T, id pcommon.TraceID) string {
	var trace api.Trace
	var lines []byte
	err := environment.client.StreamSpans(t.Context(), id.String(), func(line json.RawMessage) error {
		trace, lines = api.Trace{}, append(lines, line...)
		return json.Unmarshal(line, &trace)
	})
	trace.Trace = lines
	return describeLookup(trace, err)
}

func describeLookup(trace api.Trace, err error) string {
	if apiError, isAPIError := errors.AsType[*api.Error](err); isAPIError && apiError.StatusCode == http.StatusNotFound {
		return absent
	} else if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("%s%v %d", trace.Status, trace.Reasons, strings.Count(string(trace.Trace), `"spanId"`))
}

// fetchTempoDocument returns "" after status 200, and otherwise describes the response.
func (environment environment) fetchTempoDocument(t *testing.T, path string, document any) string {
	response, err := http.Get(environment.Description.API + "/tempo/api" + path)
	otlptest.CheckNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	otlptest.CheckNoError(t, err)
	if response.StatusCode == http.StatusNotFound {
		return absent
	} else if response.StatusCode != http.StatusOK {
		return fmt.Sprintf("%s: %s", response.Status, body)
	}
	otlptest.CheckNoError(t, json.Unmarshal(body, document))
	return ""
}

func (environment environment) describeTempoTrace(t *testing.T, id pcommon.TraceID) string {
	var document struct {
		Status string          `json:"status"`
		Trace  json.RawMessage `json:"trace"`
	}
	failure := environment.fetchTempoDocument(t, "/v2/traces/"+id.String(), &document)
	return cmp.Or(failure, fmt.Sprint(cmp.Or(document.Status, "COMPLETE"), " ", strings.Count(string(document.Trace), `"spanId"`)))
}

// describeSearchMatch returns the number of the trace's spans that a search matches, and its name if that has a mark.
func (environment environment) describeSearchMatch(t *testing.T, id pcommon.TraceID) string {
	var document struct {
		Traces []struct {
			TraceID  string `json:"traceID"`
			RootName string `json:"rootTraceName"`
			SpanSets []struct {
				Matched int `json:"matched"`
			} `json:"spanSets"`
		} `json:"traces"`
	}
	failure := environment.fetchTempoDocument(t, "/search", &document)
	for _, trace := range document.Traces {
		if trace.TraceID == id.String() && strings.HasPrefix(trace.RootName, "<") {
			return fmt.Sprint(trace.SpanSets[0].Matched, trace.RootName)
		} else if trace.TraceID == id.String() {
			return fmt.Sprint(trace.SpanSets[0].Matched)
		}
	}
	return cmp.Or(failure, absent)
}

func (environment environment) describeResult(t *testing.T, spanName string) string {
	description := absent
	err := environment.client.StreamResults(t.Context(), api.ResultQuery{Rule: "spans"}, func(result api.Result) error {
		if result.Group["name"] == spanName {
			description = fmt.Sprint(result.State, " ", result.Count)
		}
		return nil
	})
	if err != nil {
		return err.Error()
	}
	return description
}

func (environment environment) newPrometheusClient(t *testing.T) promv1.API {
	client, err := promclient.NewClient(promclient.Config{Address: environment.Description.API + "/prometheus"})
	otlptest.CheckNoError(t, err)
	return promv1.NewAPI(client)
}

func (environment environment) describePromQLTotal(t *testing.T, spanName string) string {
	value, _, _, err := environment.newPrometheusClient(t).Query(t.Context(), fmt.Sprintf("sum(sum_over_time(spans{name=%q}[20m]))", spanName), time.Now())
	if err != nil {
		return err.Error()
	}
	sample, _, _ := strings.Cut(value.String(), " @")
	return cmp.Or(sample, absent)
}

// describeExemplar returns the description of the trace of a group's first exemplar, or "none".
func (environment environment) describeExemplar(t *testing.T, spanName string, expectedID pcommon.TraceID) string {
	found, err := environment.newPrometheusClient(t).QueryExemplars(t.Context(), fmt.Sprintf("spans{name=%q}", spanName), time.Now().Add(-20*time.Minute), time.Now())
	switch {
	case err != nil:
		return err.Error()
	case len(found) == 0:
		return "none"
	case string(found[0].Exemplars[0].Labels["trace_id"]) != expectedID.String():
		return fmt.Sprint(found)
	}
	return environment.describeTrace(t, expectedID)
}

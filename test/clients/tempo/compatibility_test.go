package tempo

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const compatibilityRules = `groups:
  - name: compatibility
    rules:
      - {keep: statements, expr: '{ span.sql =~ ".*FROM.*" }'}
      - {record: selects, expr: '{ span.sql =~ ".*FROM.*" && trace:id = "ABC" } | count_over_time()'}
      - {record: timeouts, expr: '{ event.type = "TimeoutError" } | count_over_time() by (event.type)'}
      - {record: lists, expr: '{ name = "query" } | count_over_time() by (span.list)'}
      - {record: latency, expr: '{ name = "query" } | avg_over_time(duration - 0ms)'}`

// buildCompatibilityBatch returns two traces. Only the keep rule stores trace abc: a root of two hours with the
// descendants handler, query, fetch and decode. Trace def has no span between its two spans, which are 20 s apart.
func buildCompatibilityBatch(now time.Time) *tracepb.ResourceSpans {
	var spans []*tracepb.Span
	for index, name := range []string{"job", "handler", "query", "fetch", "decode"} {
		spans = append(spans, newSpan(newTraceID(0xabc), uint64(index+1), name, now))
		if index > 0 {
			spans[index].ParentSpanId = binary.BigEndian.AppendUint64(nil, uint64(index))
		}
	}
	spans[0].StartTimeUnixNano -= uint64(2 * time.Hour)
	notANumber := &commonpb.AnyValue{Value: &commonpb.AnyValue_DoubleValue{DoubleValue: math.NaN()}}
	list := &commonpb.AnyValue_ArrayValue{ArrayValue: &commonpb.ArrayValue{Values: []*commonpb.AnyValue{{}, notANumber}}}
	spans[2].Attributes = []*commonpb.KeyValue{
		newStringAttribute("sql", "SELECT 1\nFROM orders"), {Key: "list", Value: &commonpb.AnyValue{Value: list}},
	}
	spans[2].Events = []*tracepb.Span_Event{
		{Name: "retry", Attributes: []*commonpb.KeyValue{newStringAttribute("type", "IOError")}},
		{Name: "exception", Attributes: []*commonpb.KeyValue{newStringAttribute("type", "TimeoutError")}},
	}
	publish := markFailed(newSpan(newTraceID(0xdef), 1, "publish", now.Add(-20*time.Second)))
	return newBatch("shop", append(spans, publish, newSpan(newTraceID(0xdef), 2, "consume", now))...)
}

func TestQueriesHaveTemposMeaning(t *testing.T) {
	if testing.Short() {
		t.Skip("the test waits for the hold")
	}
	t.Parallel()
	arguments := []string{"--window=5s", "--flush-interval=2s", "--sample-ratio=0"}
	options := localcluster.Options{CollectorCount: 2, NodeArguments: arguments}
	cluster := clustertest.StartCluster(t, clustertest.ShortenHold(t, options))
	source, client := dataSource(cluster.Description.API+"/tempo"), api.NewClient(cluster.Description.API)
	applied, err := client.ApplyRules(t.Context(), api.ApplyRequest{Files: []api.RuleFile{{Content: compatibilityRules}}})
	otlptest.CheckNoError(t, err)
	waitUntil(t, "the collector loaded the keep rule", func() bool {
		status, err := client.GetRulesStatus(t.Context())
		return err == nil && status.Collectors["collector-0"] == applied.RuleSet
	})
	now := time.Now()
	sendBatches(t, cluster.FindNode("collector-0").OTLPHTTP, buildCompatibilityBatch(now))
	waitUntil(t, "the window settled and both traces were stored", func() bool {
		status, err := client.GetStatus(t.Context())
		kept, _ := client.GetTrace(t.Context(), "abc")
		failed, _ := client.GetTrace(t.Context(), "def")
		isStored := kept.Status != api.TracePending && failed.Status == api.TraceComplete
		return err == nil && status.SettledBefore > now.Unix() && isStored
	})
	t.Run("rules", func(t *testing.T) { checkRuleResults(t, dataSource(cluster.Description.API+"/prometheus"), now) })
	t.Run("filters", func(t *testing.T) { checkFilterSpellings(t, source) })
	t.Run("time range", func(t *testing.T) { checkTimeRanges(t, source, now) })
	t.Run("trace by ID with q", func(t *testing.T) { checkSpanFilter(t, source) })
}

func checkRuleResults(t *testing.T, prometheus dataSource, now time.Time) {
	for rule, expected := range map[string]string{
		"selects": `,"1"]`, "timeouts": `:"TimeoutError"`, "lists": `:"[null,\"NaN\"]"`, "latency": `,"0.1"]`,
	} {
		path := fmt.Sprintf("/api/v1/query?query=%s&time=%d", rule, now.Unix()/5*5+5)
		checkContains(t, "result of "+rule, prometheus.fetchMember(t, path, "data"), expected)
	}
}

func checkFilterSpellings(t *testing.T, source dataSource) {
	for filter, expectedCount := range map[string]int{
		`{span.sql=~".*FROM.*"}`: 1, `{span.sql=~"SELECT.*orders"}`: 1, `{span.sql!~".*FROM.*"}`: 0,
		`{trace:id="def"}`: 1, `{trace:id="0000000000000DEF"}`: 1, `{trace:id=~"abc|def"}`: 2, `{trace:id!="def"}`: 1,
		`{span:id="5"}`: 1, `{span:parentID="4"}`: 1, `{span:parentID="0000000000000000"}`: 2,
	} {
		checkEqual(t, "trace count of "+filter, len(source.searchTraces(t, filter, "").Traces), expectedCount)
	}
	span := source.searchTraces(t, `{event.type="TimeoutError"}`, "").Traces[0].SpanSets[0].Spans[0]
	checkEqual(t, "listed event attribute", span.Attributes[0].Value.GetStringValue(), "TimeoutError")
	names, _ := source.listTagValues(t, "event:name", "")
	checkEqual(t, "event names", names, []string{"string:exception", "string:retry"})
}

func checkTimeRanges(t *testing.T, source dataSource, now time.Time) {
	for _, test := range []struct {
		filter        string
		start, end    int64 // Seconds after now.
		expectedCount int
	}{
		{`{name="publish"}`, -12, -10, 1},
		{`{name="consume"}`, -12, -10, 1},
		{`{name="publish"}`, -1, 60, 1},
		{`{name="consume"}`, -60, -19, 1},
		{`{name="consume"}`, -60, -22, 0},
		{`{name="job"}`, -3700, -3600, 1},
		{`{name="query"}`, -3700, -3600, 1},
		{`{}`, -9000, -7202, 0},
		{`{}`, 1, 60, 0},
	} {
		parameters := fmt.Sprintf("&start=%d&end=%d", now.Unix()+test.start, now.Unix()+test.end)
		response := source.searchTraces(t, test.filter, parameters)
		checkEqual(t, fmt.Sprintf("trace count of %+v", test), len(response.Traces), test.expectedCount)
		checkEqual(t, "warning", response.warning, "")
	}
	checkEqual(t, "trace count without a range", len(source.searchTraces(t, "{}", "&start=0&end=0").Traces), 2)
}

func checkSpanFilter(t *testing.T, source dataSource) {
	filter := "q=" + url.QueryEscape(`{ name = "query" }`)
	for parameters, expected := range map[string]string{
		"q=":                            "decode fetch handler job query",
		"q={}":                          "decode fetch handler job query",
		"q={false}":                     "",
		filter:                          "query",
		filter + "&ancestor_depth=1":    "query",
		filter + "&keep_hierarchy=true": "handler job query",
		filter + "&match_depth=-1":      "decode fetch query",
		filter + "&keep_hierarchy=true&ancestor_depth=1&match_depth=1": "fetch handler query",
	} {
		trace := source.fetchTrace(t, "ABC?"+parameters)
		var names []string
		for _, span := range trace.spans {
			names = append(names, span.Name)
		}
		slices.Sort(names)
		checkEqual(t, "spans of "+parameters, strings.Join(names, " "), expected)
		isMarked := trace.isPartial && strings.Contains(trace.message, "filtered")
		checkEqual(t, "presence of a mark for "+parameters, isMarked, len(names) < 5)
	}
	for _, parameters := range []string{"q={name=}", "q=%zz", "q={}&match_depth=-2", "q={}&keep_hierarchy=yes"} {
		actual := source.sendRequest(t, "/api/v2/traces/def?"+parameters, "").statusCode
		checkEqual(t, "status of "+parameters, actual, http.StatusBadRequest)
	}
}

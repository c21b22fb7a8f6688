package tempo

import (
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const progressTimeout = 3 * time.Minute

var waitUntil = clustertest.Waiter{Timeout: progressTimeout}.WaitUntilTrue

func checkEqual[Value any](tb testing.TB, subject string, actual, expected Value) {
	tb.Helper()
	if !reflect.DeepEqual(actual, expected) {
		tb.Fatalf("%s is %v, expected %v", subject, actual, expected)
	}
}

func checkContains(t *testing.T, subject, actual, expected string) {
	t.Helper()
	if !strings.Contains(actual, expected) {
		t.Errorf("%s is %q, expected it to contain %q", subject, actual, expected)
	}
}

func TestTempoAPIAndRulePreview(t *testing.T) {
	if testing.Short() {
		t.Skip("the test waits for the 30 s hold")
	}
	cluster := clustertest.StartCluster(t, localcluster.Options{CollectorCount: 2, NodeArguments: []string{"--window=5s", "--flush-interval=2s"}})
	apiURL, collectorURL := cluster.Description.API, cluster.FindNode("collector-0").OTLPHTTP
	source, client, now := dataSource(apiURL+"/tempo"), api.NewClient(apiURL), time.Now()
	ruleFiles, err := rules.ReadFiles(previewRulesPath)
	otlptest.CheckNoError(t, err)
	sendBatches(t, collectorURL, buildFirstBatches(now)...)
	waitUntil(t, "the trace was known", func() bool {
		_, err := client.GetTrace(t.Context(), checkoutTraceID.String())
		return err == nil
	})
	t.Run("pending trace", func(t *testing.T) {
		trace := source.getTrace(t, checkoutTraceID)
		checkEqual(t, "isPartial", trace.isPartial, true)
		checkContains(t, "message", trace.message, "pending")
	})
	t.Run("status codes", func(t *testing.T) { checkStatusCodes(t, source) })
	time.Sleep(5 * time.Second) // The root goes to a later flush, and so to another block.
	sendBatches(t, collectorURL, newBatch("frontend", newSpan(checkoutTraceID, 1, rootName, now.Add(time.Second))))
	waitUntil(t, "all spans were stored", func() bool {
		trace, traceErr := client.GetTrace(t.Context(), checkoutTraceID.String())
		preview, err := client.PreviewRules(t.Context(), api.PreviewRequest{Files: ruleFiles})
		return traceErr == nil && err == nil && trace.Status == api.TraceComplete && preview.End > now.Unix()
	})
	t.Run("trace by ID", func(t *testing.T) { checkTraceByID(t, source) })
	t.Run("search", func(t *testing.T) { checkSearch(t, source, now) })
	t.Run("metrics", func(t *testing.T) { checkMetrics(t, source, now) })
	t.Run("tags", func(t *testing.T) { checkTags(t, source) })
	t.Run("preview before the first rule set", func(t *testing.T) { checkPreview(t, apiURL) })
	t.Run("preview with a rule set", func(t *testing.T) {
		applied, err := client.ApplyRules(t.Context(), api.ApplyRequest{Files: ruleFiles})
		otlptest.CheckNoError(t, err)
		checkEqual(t, "number of rules that the preview had not applied", len(applied.Added), 6)
		waitUntil(t, "the window settled", func() bool {
			status, err := client.GetStatus(t.Context())
			return err == nil && status.SettledBefore > now.Unix()
		})
		checkPreview(t, apiURL)
	})
	t.Run("search with a killed worker", func(t *testing.T) {
		otlptest.CheckNoError(t, cluster.StopNode("worker-2", syscall.SIGKILL))
		waitUntil(t, "the metadata store had a leader", func() bool { return source.sendRequest(t, "/api/search", "").statusCode == http.StatusOK })
		// A search does not wait for a partition's new worker: it finds every trace, but cannot verify those of that partition.
		checkSearchCounts(t, source)
		waitUntil(t, "the killed worker's partitions were served", func() bool {
			response := source.sendRequest(t, "/api/search?limit=1000", "")
			return response.statusCode == http.StatusOK && !strings.Contains(string(response.body), api.ReasonUnverified)
		})
		checkSearch(t, source, now)
	})
}

func checkStatusCodes(t *testing.T, source dataSource) {
	for path, expected := range map[string]struct {
		statusCode int
		text       string
	}{
		"/api/echo":                            {200, "echo"},
		"/api/search?start=1&end=2":            {200, `"traces":[]`},
		"/api/v2/traces/xyz":                   {400, "not hexadecimal"},
		"/api/v2/traces/ffffff":                {404, "not stored"},
		"/api/traces/ffffff":                   {404, "not stored"},
		"/api/search?q={name=}":                {400, "column 7"},
		"/api/search?q={}>>":                   {400, "column 5"},
		"/api/search?q={}|rate()":              {400, "/api/metrics/query_range"},
		"/api/metrics/query?q={}":              {400, "metrics function"},
		"/api/metrics/query_range?step=1ms":    {400, "lengthen the step"},
		"/api/metrics/query?end=1800000000000": {400, "parameter end"},
		"/api/search?q=%zz":                    {400, "%zz"},
		"/api/search?limit=1001":               {400, "0 to 1000"},
		"/api/search?start=5&end=4":            {400, "start=5 is after end=4"},
		"/api/search?end=1800000000000":        {400, "parameter end"},
		"/api/search?tags=a":                   {400, "parameter tags"},
		"/api/v2/search/tags?scope=host":       {400, `"host"`},
		"/api/v2/search/tag/rootname/values":   {400, `"rootname"`},
		"/api/metrics/query_range":             {400, "expected a TraceQL filter"},
	} {
		actual := source.sendRequest(t, path, "")
		checkContains(t, "body of "+path, string(actual.body), expected.text)
		checkEqual(t, "status of "+path, actual.statusCode, expected.statusCode)
	}
}

func checkTraceByID(t *testing.T, source dataSource) {
	complete, incomplete := source.getTrace(t, checkoutTraceID), source.getTrace(t, rootlessTraceID)
	checkEqual(t, "span counts", []int{len(complete.spans), len(incomplete.spans)}, []int{3, 1})
	checkEqual(t, "isPartial", []bool{complete.isPartial, incomplete.isPartial}, []bool{false, true})
	checkContains(t, "message", incomplete.message, api.ReasonRootMissing)
	checkEqual(t, "span count of v1", len(decodeTrace(t, source.sendRequest(t, "/api/traces/1", "application/protobuf").body)), 3)

	var version1 struct {
		Batches []*tracepb.ResourceSpans `json:"batches"`
	}
	checkContains(t, "warning of v1", source.fetchJSON(t, "/api/traces/2", &version1), api.ReasonRootMissing)
	checkEqual(t, "trace ID in v1 JSON", listDisplayedSpans(t, version1.Batches)[0].TraceId, rootlessTraceID[:])
	var version2 struct {
		Trace   *tracepb.TracesData `json:"trace"`
		Status  string              `json:"status"`
		Message string              `json:"message"`
	}
	source.fetchJSON(t, "/api/v2/traces/2?start=1&end=2", &version2)
	checkEqual(t, "v2 JSON", []string{version2.Status, version2.Message, listDisplayedSpans(t, version2.Trace.ResourceSpans)[0].Name}, []string{"PARTIAL", incomplete.message, "refund"})
}

func checkSearchCounts(t *testing.T, source dataSource) {
	for filter, expectedCount := range map[string]int{
		`{status=error}`: failedTraceCount + 2,
		`{resource.service.name="shop" && status=error}`: failedTraceCount,
		`{.service.name="payment"}`:                      2,
		`{name="refund" || name=~"aud.*"}`:               2,
		`{span.example.com/order=4611686018427387905}`:   1,
		`{span.example.com/order=4611686018427387904}`:   0,
		`{resource.service.name="absent"}`:               0,
		`{duration>100ms}`:                               0,
	} {
		response := source.searchTraces(t, filter, "&limit=1000")
		checkEqual(t, "trace count of "+filter, len(response.Traces), expectedCount)
		checkEqual(t, "completed jobs of "+filter, response.Metrics.CompletedJobs, response.Metrics.TotalJobs)
		checkEqual(t, "warning of "+filter, response.warning, "")
	}
}

func checkSearch(t *testing.T, source dataSource, now time.Time) {
	checkSearchCounts(t, source)
	limited := source.searchTraces(t, "{}", "")
	checkEqual(t, "default trace count", len(limited.Traces), 20)
	checkContains(t, "warning", limited.warning, "limit=20")
	checkEqual(t, "newest trace", source.searchTraces(t, `{resource.service.name="payment"}`, "").Traces[0].TraceID, rootlessTraceID.String())
	later := source.searchTraces(t, "{}", fmt.Sprintf("&start=%d&end=%[1]d", now.Unix()+3))
	checkEqual(t, "trace count of one second", len(later.Traces), 1)
	checkEqual(t, "root service", later.Traces[0].RootServiceName, "<root span not stored>")

	trace := source.searchTraces(t, `{span.code="503"}`, "&spss=1").Traces[0]
	checkEqual(t, "root", []string{trace.TraceID, trace.RootServiceName, trace.RootTraceName}, []string{checkoutTraceID.String(), "frontend", rootName})
	checkEqual(t, "start", trace.StartTimeUnixNano, uint64(now.UnixNano()-100e6))
	checkEqual(t, "durationMs", trace.DurationMs, 1100)
	checkEqual(t, "matched and listed spans", []int{int(trace.SpanSets[0].Matched), len(trace.SpanSets[0].Spans)}, []int{2, 1})
	// One span has an integer and the other a string. Grafana panics if their types differ in the response.
	for _, span := range source.searchTraces(t, `{span.code=503}`, "").Traces[0].SpanSets[0].Spans {
		checkEqual(t, "attribute", span.Attributes[0].Key+"="+span.Attributes[0].Value.GetStringValue(), "code=503")
		checkEqual(t, "durationNanos", span.DurationNanos, 100e6)
	}
}

func checkTags(t *testing.T, source dataSource) {
	checkContains(t, "scopes", source.fetchMember(t, "/api/v2/search/tags?limit=5000", "scopes"),
		`[{"name":"resource","tags":["service.name"]},{"name":"span","tags":["code","example.com/order","route"]},{"name":"intrinsic","tags":["name","status",`)
	checkEqual(t, "v1 names", source.fetchMember(t, "/api/search/tags?scope=resource", "tagNames"), `["service.name"]`)
	checkEqual(t, "v1 values", source.fetchMember(t, "/api/search/tag/service.name/values", "tagValues"), `["frontend","payment","shop"]`)
	for _, test := range []struct{ tag, parameters, expectedValues, expectedWarning string }{
		{"resource.service.name", "", "string:frontend string:payment string:shop", ""},
		{".code", "", "int:503 string:503", ""},
		{"span.example.com/order", "", "int:4611686018427387905", ""},
		{"status", "", "keyword:error keyword:unset", ""},
		{"name", "q=" + url.QueryEscape(`{resource.service.name="payment"}`), "string:charge string:refund", ""},
		{"span.code", "q={span.code=}", "int:503 string:503", "ignored"},
		{"name", "q=" + url.QueryEscape(`{resource.service.name="payment" && name=}`), "string:charge string:refund", "ignored"},
		{"span.code", "limit=1", "int:503", "partial"},
		{"span.code", "start=1&end=2", "", ""},
	} {
		values, warning := source.listTagValues(t, test.tag, test.parameters)
		checkEqual(t, "values of "+test.tag, strings.Join(values, " "), test.expectedValues)
		checkEqual(t, "presence of a warning", warning != "", test.expectedWarning != "")
		checkContains(t, "warning", warning, test.expectedWarning)
	}
}

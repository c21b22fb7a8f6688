package tempo

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/searchtest"
)

var zipkinTraceID = newTraceID(0x21b)

// buildZipkinBatch returns a root with a client span, a server span with the same ID, and that span's child.
func buildZipkinBatch(end time.Time) *tracepb.ResourceSpans {
	root := newSpan(zipkinTraceID, 1, "GET /Cart", end, newStringAttribute("plan", "Gold"), newIntegerAttribute("items", 3))
	client, server := newSpan(zipkinTraceID, 2, "call", end), newSpan(zipkinTraceID, 2, "serve", end)
	client.Kind, server.Kind = tracepb.Span_SPAN_KIND_CLIENT, tracepb.Span_SPAN_KIND_SERVER
	child := markFailed(newSpan(zipkinTraceID, 3, "read", end, newIntegerAttribute("rows", 7)))
	child.ParentSpanId = server.SpanId
	return newBatch("zipkin", root, client, server, child)
}

func sendTraces(t *testing.T, collectorURL string, traces ptrace.Traces) {
	var data tracepb.TracesData
	otlptest.CheckNoError(t, proto.Unmarshal(otlptest.EncodeTraces(t, traces), &data))
	sendBatches(t, collectorURL, data.ResourceSpans...)
}

func countMatchedSpans(response searchResponse) (spanCount int) {
	for _, trace := range response.Traces {
		for _, set := range trace.SpanSets {
			spanCount += int(set.Matched)
		}
	}
	return spanCount
}

func TestWholeTraceQueries(t *testing.T) {
	if testing.Short() {
		t.Skip("the test waits for the hold")
	}
	t.Parallel()
	arguments := []string{"--window=5s", "--flush-interval=2s", "--sample-ratio=1"}
	cluster := clustertest.StartCluster(t, clustertest.ShortenHold(t, localcluster.Options{CollectorCount: 2, NodeArguments: arguments}))
	source, random, now := dataSource(cluster.Description.API+"/tempo"), rand.New(rand.NewPCG(2, 0)), time.Now()
	parts, spanCount := searchtest.GenerateTraces(random, 120, 2, now), 4
	for index, part := range parts { // Each part is stored before the next is sent, so that a trace is in several blocks.
		collectorURL := cluster.FindNode(fmt.Sprint("collector-", index)).OTLPHTTP
		if sendTraces(t, collectorURL, part); index == 0 {
			sendBatches(t, collectorURL, buildZipkinBatch(now.Add(3*time.Second)))
		}
		spanCount += part.SpanCount()
		waitUntil(t, "the spans were stored", func() bool {
			return source.sendRequest(t, "/api/search", "").statusCode == 200 && countMatchedSpans(source.searchTraces(t, "{}", "&limit=1000")) >= spanCount
		})
	}
	traces := slices.Collect(maps.Values(searchtest.GroupTraces(parts)))
	t.Run("random searches", func(t *testing.T) { checkRandomSearches(t, source, random, traces) })
	t.Run("random metrics", func(t *testing.T) { checkRandomMetrics(t, source, random, traces, now) })
	t.Run("attributes", func(t *testing.T) { checkResultAttributes(t, source) })
	t.Run("older parameters", func(t *testing.T) { checkOlderParameters(t, source) })
	t.Run("shared ID", func(t *testing.T) {
		namesByID, parentNames := map[string]string{}, map[string]string{}
		spans := source.getTrace(t, zipkinTraceID).spans
		for _, span := range spans {
			namesByID[string(span.SpanId)] = span.Name
		}
		for _, span := range spans {
			parentNames[span.Name] = namesByID[string(span.ParentSpanId)]
		}
		checkEqual(t, "parents", parentNames, map[string]string{"GET /Cart": "", "call": "GET /Cart", "serve": "call", "read": "serve"})
	})
}

func checkRandomSearches(t *testing.T, source dataSource, random *rand.Rand, traces []*searchtest.Trace) {
	for range 60 {
		query, actual := searchtest.GenerateQuery(random, random.IntN(3)), map[string]string{}
		response := source.searchTraces(t, query.Text, "&limit=1000&spss=100")
		for _, trace := range response.Traces {
			durations := make([][]uint64, len(trace.SpanSets))
			for position, set := range trace.SpanSets {
				for _, span := range set.Spans {
					durations[position] = append(durations[position], span.DurationNanos)
				}
			}
			actual[trace.TraceID] = searchtest.FormatSpansets(durations)
		}
		delete(actual, zipkinTraceID.String())
		checkEqual(t, "result of "+query.Text, actual, query.ListResults(traces))
		checkEqual(t, "completed jobs of "+query.Text, response.Metrics.CompletedJobs, response.Metrics.TotalJobs)
	}
}

func formatKeyValues(attributes []*commonpb.KeyValue) string {
	var texts []string
	for _, attribute := range attributes {
		texts = append(texts, fmt.Sprintf("%s=%s", attribute.Key, strings.Join(strings.Fields(attribute.Value.String()), "")))
	}
	return strings.Join(texts, " ")
}

func checkResultAttributes(t *testing.T, source dataSource) {
	const filter = `nestedSetParent<0 && resource.service.name="zipkin"`
	for query, expected := range map[string]string{
		`{root.span.plan="Gold" && status=error} | select(span.rows) with(most_recent=true)`: `read rows=int_value:7 plan=string_value:"Gold" status=string_value:"error"`,
		`{name="serve"} > {} | by(name) | max(span.rows) > 1`:                                `by(name)=string_value:"read" max(span.rows)=int_value:7 read`,
		fmt.Sprintf(`({%s} &>> {status=error}) || ({%[1]s}) | select(name, nestedSetParent, nestedSetLeft, nestedSetRight) | {name="read"}`, filter): "read " +
			`nestedSetParent=int_value:3 nestedSetLeft=int_value:4 nestedSetRight=int_value:5 span:parentID=string_value:"0000000000000002" ` +
			`service.name=string_value:"zipkin" status=string_value:"error"`,
	} {
		set := source.searchTraces(t, query, "").Traces[0].SpanSets[0]
		actual := fmt.Sprint(formatKeyValues(set.Attributes), " ", set.Spans[0].Name, " ", formatKeyValues(set.Spans[0].Attributes))
		checkEqual(t, "attributes of "+query, strings.TrimSpace(actual), expected)
	}
	names, _ := source.listTagValues(t, "rootName", "")
	checkEqual(t, "root names", names, []string{"string:GET /Cart", "string:get", "string:list", "string:put"})
}

func checkOlderParameters(t *testing.T, source dataSource) {
	for parameters, expectedCount := range map[string]int{
		"tags=" + url.QueryEscape(`plan=gold rows=7 name="get /c" error=true`): 1,
		"tags=" + url.QueryEscape(`root.service.name=zip items=4`):             0,
		"tags=service.name%3Dzipkin&minDuration=100ms&maxDuration=0.1s":        1,
		"tags=service.name%3Dzipkin&minDuration=101ms":                         0,
		"q={span.rows=7}&maxDuration=99ms":                                     0,
		"q={span.rows=7}&minDuration=99ms":                                     1,
	} {
		var response searchResponse
		source.fetchJSON(t, "/api/search?"+parameters, &response)
		checkEqual(t, "trace count of "+parameters, len(response.Traces), expectedCount)
	}
}

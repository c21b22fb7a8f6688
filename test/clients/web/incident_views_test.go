package web

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/spanfold/spanfold/internal/api"
)

func checkDeepestError(mock *programmableAPI, page *browser) {
	mock.setTrace(api.TraceComplete, `{"name": "root", "spanId": "01", "status": {"code": 2}}`,
		`{"name": "early", "spanId": "02", "parentSpanId": "01", "status": {"code": 2}}`,
		`{"name": "caller", "spanId": "03", "parentSpanId": "01"}`,
		`{"name": "cause", "spanId": "04", "parentSpanId": "03", "status": {"code": 2}}`,
		`{"name": "healthy", "spanId": "05", "parentSpanId": "04"}`)
	mock.openView(page, "trace?id=01")
	page.waitForText(selectedSpanSelector, "cause")
	mock.openView(page, "trace?id=01&span=02")
	page.waitForText(selectedSpanSelector, "early")
	page.sendKeys(".waterfall", kb.ArrowDown)
	page.waitForText(selectedSpanSelector, "caller")
	page.runActions(chromedp.Reload())
	page.waitForText(selectedSpanSelector, "caller")
}

func checkPartialSearch(mock *programmableAPI, page *browser) {
	mock.setHandler("/tempo/api/search", func(writer http.ResponseWriter, _ *http.Request) {
		api.AddWarningHeader(writer.Header(), "the search is partial: "+markup)
		span := api.SearchSpan{Name: markup, Attributes: []api.KeyValue{{Key: markup, Value: api.AnyValue{String: new(markup)}}}}
		writeLines(writer, api.SearchResponse{
			Traces:  []api.SearchTrace{{RootTraceName: markup, SpanSets: []api.Spanset{{Matched: 8, Spans: []api.SearchSpan{span}}}}},
			Metrics: api.ScanMetrics{CompletedJobs: 1, TotalJobs: 2},
		})
	})
	mock.openView(page, "search?q={}")
	page.checkContainsText("[aria-label=Traces]", "partial 1 stored trace from")
	page.checkTexts("main .notice", "the search is partial: "+markup)
	page.checkContainsText("tbody", markup+"="+markup+" and 7 more")
	page.checkElementCount("main img, main b", 0, 0)
}

func checkEstimatedErrors(mock *programmableAPI, page *browser) {
	mock.setResponse("/windows")
	mock.setResponse("/tempo/api/metrics/query", api.MetricsResponse{
		Accuracy: api.AccuracyEstimated, Status: api.MetricsStatusPartial, Message: "a share was read",
		Series: []api.MetricsSeries{{
			Labels: []api.KeyValue{{Value: api.AnyValue{String: new("shop")}}}, MetricsValue: &api.MetricsValue{Value: 1000, Margin: new(40.0)},
		}},
	})
	mock.openView(page, "overview")
	page.waitForText(errorServicesSelector, "partial estimated * a share was read * shop ≈ 1,000 ± 40")
	page.checkElementCount(graphSelector+"[hidden]", 1, 1)
	mock.setText("/tempo/api/metrics/query", http.StatusServiceUnavailable, "storing has stalled")
	page.waitForText(errorServicesSelector, "unknown storing has stalled")
	page.checkElementCount(errorServicesSelector+" .table[hidden]", 1, 1)
}

// checkCostlyErrorQuery expects no second scan, neither at a refresh nor at a return to the overview.
func checkCostlyErrorQuery(mock *programmableAPI, page *browser) {
	mock.setResponse("/windows")
	mock.setResponse("/tempo/api/metrics/query", api.MetricsResponse{Accuracy: api.AccuracyExact, Metrics: api.ScanMetrics{InspectedBytes: 1 << 30}})
	mock.openView(page, "search")
	page.evaluateNumber("window.now = Date.now(), Date.now = () => window.now, 0")
	page.followLink("nav a[href='#overview']")
	page.waitForText(errorServicesSelector, "No error was found")
	mock.setText("/tempo/api/metrics/query", http.StatusInternalServerError, "the scan was repeated")
	page.followLink("nav a[href='#search']")
	page.waitForText("h1", "Search")
	page.followLink("nav a[href='#overview']")
	page.waitForText(errorServicesSelector, "No error was found")
	page.evaluateNumber("window.now += 120000")
	page.waitForText(errorServicesSelector, "the scan was repeated")
}

// checkLargeGraph has a cycle, more edges than are drawn, and no rule for the failures.
func checkLargeGraph(mock *programmableAPI, page *browser) {
	mock.setResponse("/windows")
	mock.setResponse("/status", api.Status{ClusterTime: mockTime + 30, WindowSeconds: 10, JoinSettledBefore: mockTime + 10, Problems: []string{}, Nodes: []api.Node{}})
	mock.setRules(1, api.Rule{Name: "traces_service_graph_request", Version: "new", IntervalSeconds: 10})
	var rows []any
	for index := range 200 {
		row := newResult("", "", 0)
		row.Count, row.Group = uint64(1000-index), map[string]string{"client": fmt.Sprint("service-", index/4), "server": fmt.Sprint("service-", (index+1)%29)}
		rows = append(rows, row)
	}
	mock.setResponse("/results", rows...)
	mock.openView(page, "overview")
	page.waitForText(graphSelector, "The graph has 30 of 200 edges* Failures may be missing* service-0 → service-1 100 – –")
	page.checkElementCount(".graph .edge", 30, 30)
	page.checkPhoneLayout("large-graph")
}

func checkLargePipeline(mock *programmableAPI, page *browser) {
	pipeline := api.Pipeline{
		Steps:      []api.PipelineStep{{Name: "decide", MedianSeconds: 1.5, MaxSeconds: 40, SlowestWorker: "worker-0"}},
		Collectors: []api.Node{{ID: "collector-7", Roles: []string{"collector"}}}, CollectorCount: 3000, AcceptingCount: 2999,
		SpansPerSecond: 12e6, MaxSpansPerSecond: 16e6, UnmeasuredWorkerCount: 1,
	}
	for index := range 120 {
		pipeline.Workers = append(pipeline.Workers, api.PipelineWorker{ID: fmt.Sprint("worker-", index), State: api.WorkerLive, CPUPercent: new(index / 2)})
	}
	pipeline.Workers[0].State, pipeline.Workers[0].PausedPercent = api.WorkerPaused, new(97)
	mock.setResponse("/pipeline", pipeline)
	mock.openView(page, "pipeline")
	for _, expected := range []string{
		"1 paused 119 live", "41% spare", "Worker memory unknown", "25% spare", "Partial: 1 of 120 workers", "1.5 s 40 s worker-0",
		"1–10 of 120", "worker-0 paused ≥ 97%", "2,999 of 3,000 accept spans", "collector-7 down",
	} {
		page.checkContainsText("main", expected)
	}
	page.checkPhoneLayout("large-pipeline")
	mock.setText("/pipeline", http.StatusServiceUnavailable, "the coordinator does not answer")
	page.waitForText(".worker-states", "unknown")
}

func checkRepeatedProblems(mock *programmableAPI, page *browser) {
	status := api.Status{Consequences: "Acknowledged data is safe; ingest continues.", Warnings: []string{"worker-2 is slow"}, Nodes: []api.Node{}}
	for _, problem := range []string{"a: windows settle without its stream 1", "a: windows settle without its stream 2", "a: does not answer"} {
		status.Problems = append(status.Problems, api.AddRemedy(problem, "start a")+". "+status.Consequences)
	}
	status.Problems = append(status.Problems, "an export is delayed. "+status.Consequences,
		api.AddRemedy("b: is paused", "replace it"), api.AddRemedy("c: is paused", "replace it"))
	status.Storage = &api.Storage{StoredBytes: 1, CapacityBytes: 2, RequiredBytes: 3}
	mock.setResponse("/status", status)
	mock.setResponse("/windows")
	mock.openView(page, "overview")
	page.waitForText("main .notice", "worker-2 is slow")
	page.checkContainsText("[aria-label=Storage]", "1 B too small")
	page.checkTexts(".notice.bad li", "a: does not answer. To resolve: start a 2 more with this remedy", "an export is delayed",
		"b: is paused; c: is paused. To resolve: replace it", status.Consequences)
}

func checkChangedRules(mock *programmableAPI, page *browser) {
	mock.setResponse("/rules/history", api.RuleHistoryEntry{RuleSet: api.RuleSet{Number: 1}, Changes: []api.RuleChange{
		{Before: &api.Rule{Name: "a", Version: "old", Expression: markup, MaxGroups: 5}, After: &api.Rule{Name: "a", Version: "new", Expression: "{}"}},
		{Before: &api.Rule{Name: "b", Expression: "{}"}},
	}})
	mock.openView(page, "rollout")
	page.checkContainsText("[aria-label='Changed rules']", "Rule set 1: 1 changed, 1 removed")
	page.checkTexts("[aria-label='Changed rules'] tbody tr", "a changed - expr: "+markup+" + expr: {} - max_groups: 5 + max_groups: (none)", "b removed - {}")
	page.checkPhoneLayout("changes")
}

func checkViewState(mock *programmableAPI, page *browser) {
	const tableSelector = "[aria-label='By rule']"
	var ruleList []api.Rule
	for index := range 30 {
		ruleList = append(ruleList, api.Rule{Name: fmt.Sprint("rule-", index), Version: fmt.Sprint(index), Expression: "{}"})
	}
	mock.setRules(1, ruleList...)
	mock.setText("/usage", http.StatusOK, `{"rules": [], "teams": []}`)
	mock.setResults()
	mock.openView(page, "rules")
	page.sendKeys(tableSelector+" input", "rule-2")
	page.waitForText(tableSelector, "1–11 of 11")
	page.followLink(tableSelector + " a[href$=rule-25]")
	page.waitForText("h1", "rule-25")
	checkState := func(expectedCount string) {
		page.waitForText(tableSelector, expectedCount)
		waitUntil(page.tb, func() error {
			if page.evaluateNumber(`Number(document.activeElement.textContent === "rule-25")`) != 1 {
				return fmt.Errorf("with %s rows, the link rule-25 lacks the focus", expectedCount)
			}
			return nil
		})
	}
	page.evaluateNumber("history.back(), 0")
	checkState("1–11 of 11")
	page.runActions(chromedp.Reload())
	checkState("1–11 of 11")
	mock.setRules(2, ruleList[:29]...)
	checkState("1–10 of 10")
}

func checkPhoneChart(mock *programmableAPI, page *browser) {
	mock.openResults(page, newResult(strings.Repeat("long", 30), "1", 600), newResult("x", "2", 10), newResult("x", "3", 20))
	page.checkPhoneLayout("rule")
}

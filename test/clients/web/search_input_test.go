package web

import (
	"fmt"
	"net/http"

	"github.com/chromedp/chromedp/kb"

	"github.com/spanfold/spanfold/internal/api"
)

// echoSearchQueries makes the page show the query of each search as its error.
func (mock *programmableAPI) echoSearchQueries() {
	mock.setHandler("/tempo/api/search", func(writer http.ResponseWriter, request *http.Request) {
		http.Error(writer, "q is "+request.FormValue("q")+";", http.StatusBadRequest)
	})
}

func checkServiceNamedNil(mock *programmableAPI, page *browser) {
	mock.setResponse("/windows")
	mock.echoSearchQueries()
	createSeries := func(isMissing bool, count float64) api.MetricsSeries {
		label := api.KeyValue{Value: api.AnyValue{String: new("nil")}, IsMissing: isMissing}
		return api.MetricsSeries{Labels: []api.KeyValue{label}, MetricsValue: &api.MetricsValue{Value: count}}
	}
	mock.setResponse("/tempo/api/metrics/query", api.MetricsResponse{
		Accuracy: api.AccuracyExact, Series: []api.MetricsSeries{createSeries(false, 3), createSeries(true, 2)},
	})
	for index, condition := range []string{`resource.service.name = "nil"`, `(resource.service.name = nil || resource.service.name = "")`} {
		mock.openView(page, "overview")
		page.waitForText(errorServicesSelector+" tbody", "nil 3 (no service) 2")
		page.followLink(fmt.Sprintf("%s tr:nth-child(%d) td a", errorServicesSelector, index+1))
		page.waitForText("#error", "q is { "+condition+" && status = error };")
	}
}

func checkSearchInput(mock *programmableAPI, page *browser) {
	mock.echoSearchQueries()
	mock.setResponse("/tempo/api/v2/search/tags", map[string]any{"scopes": []any{}})
	for input, expected := range map[string]string{
		`name = "GET /{id}"`:   `{ name = "GET /{id}" }`,
		`{ name = "GET /{id}"`: `{ name = "GET /{id}" }`,
		"name =~ `\\d{3}`":     "{ name =~ `\\d{3}` }",
		`{} > { name = "a"`:    `{} > { name = "a" }`,
		`count() > 2`:          `count() > 2`,
	} {
		mock.openView(page, "search")
		page.sendKeys("textarea", input+kb.Enter)
		page.waitForText("#error", "q is "+expected+";")
	}
	// Tempo prints an ID without its leading zeros.
	const shortID = "bcf72838b15bc74bcf72838b15bc74a"
	mock.openView(page, "search")
	page.sendKeys("textarea", shortID+kb.Enter)
	page.waitForText("h1", "Trace "+shortID)
}

func checkNumericSuggestions(mock *programmableAPI, page *browser) {
	mock.setResponse("/tempo/api/v2/search/tags", map[string]any{"scopes": []any{}})
	mock.setText("/tempo/api/v2/search/tag/span.n/values", http.StatusOK, `{"tagValues": [{"type": "int", "value": "1"}, {"type": "float", "value": "1"}]}`)
	for input, expected := range map[string][]string{"{ span.n > ": {"1"}, "{ trace:duration > ": {"10ms", "100ms", "1s", "10s"}} {
		mock.openView(page, "search")
		page.sendKeys("textarea", input)
		page.waitForText(".suggestions button", expected[0])
		page.checkTexts(".suggestions button", expected...)
	}
}

// checkUnknownTraceRoute expects an error for a status 404 that is not the cluster's answer about the trace, such as a proxy's.
func checkUnknownTraceRoute(mock *programmableAPI, page *browser) {
	mock.setText("/traces/01", http.StatusNotFound, "no route matches")
	mock.openView(page, "trace?id=01")
	page.waitForText("#error", "no route matches (HTTP 404)")
	page.checkTexts(".trace-summary", "")
}

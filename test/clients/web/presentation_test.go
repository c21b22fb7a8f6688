package web

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/server/webui"
)

// programmableAPI serves the page, and API responses that a test can replace while the page is open.
type programmableAPI struct {
	server   *httptest.Server
	handlers sync.Map // http.HandlerFunc by path, without api.PathPrefix.
}

func startProgrammableAPI(t *testing.T) *programmableAPI {
	mock := &programmableAPI{}
	mock.server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		value, _ := mock.handlers.Load(strings.TrimPrefix(request.URL.Path, api.PathPrefix))
		if handler, isSet := value.(http.HandlerFunc); isSet {
			handler(writer, request)
		} else {
			webui.ServeFile(writer, request)
		}
	}))
	t.Cleanup(mock.server.Close)
	mock.setResponse("/status", api.Status{
		ClusterTime: mockTime + 30, WindowSeconds: 10, SettledBefore: mockTime + 10, SealedBefore: mockTime + 10,
		Problems: []string{mockProblem}, Nodes: []api.Node{},
	})
	mock.setRules(1, api.Rule{Name: "a", Version: "new", IntervalSeconds: 10})
	return mock
}

func (mock *programmableAPI) setHandler(path string, handler http.HandlerFunc) {
	mock.handlers.Store(path, handler)
}

func (mock *programmableAPI) setResponse(path string, rows ...any) {
	mock.setHandler(path, func(writer http.ResponseWriter, _ *http.Request) { writeLines(writer, rows...) })
}

func (mock *programmableAPI) setText(path string, statusCode int, text string) {
	mock.setHandler(path, func(writer http.ResponseWriter, _ *http.Request) { http.Error(writer, text, statusCode) })
}

func (mock *programmableAPI) setRules(number int64, ruleList ...api.Rule) {
	set := api.RuleSet{Number: number, Rules: ruleList}
	mock.setResponse(fmt.Sprint("/rules/", number), set)
	mock.setResponse("/rules", map[string]any{"rule_sets": []any{set}})
}

// setDurationVersions defines the versions "old" and "new" of a rule on durations.
func (mock *programmableAPI) setDurationVersions() {
	mock.setRules(1, api.Rule{Name: "a", Version: "new", IntervalSeconds: 10, IsDuration: true})
	mock.setText("/rules/history", http.StatusOK,
		`{"changes": [{"after": {"version": "old", "interval_seconds": 10, "is_duration": true}}]}`)
}

// openResults opens the rule's view.
func (mock *programmableAPI) openResults(page *browser, rows ...api.Result) {
	mock.setResults(rows...)
	mock.openView(page, "rule?name=a")
}

// setResults serves rows. The parameter top selects the last of them, and newest the first.
func (mock *programmableAPI) setResults(rows ...api.Result) {
	mock.setHandler("/results", func(writer http.ResponseWriter, request *http.Request) {
		readInteger := func(name string) int64 {
			value, _ := strconv.ParseInt(request.FormValue(name), 10, 64) // An absent parameter gives 0.
			return value
		}
		start, end := readInteger("start"), readInteger("end")
		selected := slices.DeleteFunc(slices.Clone(rows), func(row api.Result) bool {
			return row.WindowStart < start || (end > 0 && row.WindowStart >= end)
		})
		writeLines(writer, selected[max(0, len(selected)-int(readInteger("top"))):]...)
		writeLines(writer, selected[:min(len(selected), int(readInteger("newest")))]...)
	})
}

// openView returns once the first load of the view has ended.
func (mock *programmableAPI) openView(page *browser, route string) {
	page.openURL(mock.server.URL + "/#" + route)
	page.waitForText("main[aria-busy=false]", "")
}

func (mock *programmableAPI) setTrace(status string, spans ...string) {
	mock.setText("/traces/01", http.StatusOK, fmt.Sprintf(
		`{"status": %q, "reasons": [], "trace": {"resourceSpans": [{"scopeSpans": [{"spans": [%s]}]}]}}`,
		status, strings.Join(spans, ",")))
}

func newResult(label, value string, ageSeconds int64) api.Result {
	return api.Result{
		RuleVersion: "new", WindowStart: mockTime - ageSeconds, State: api.StateSealed,
		Group: map[string]string{"name": label}, Count: 1, Value: value,
	}
}

func (page *browser) checkTexts(selector string, expected ...string) {
	page.tb.Helper()
	if actual := page.readTexts(selector); !slices.Equal(actual, expected) {
		page.tb.Errorf("selector %s has the texts %q, expected %q", selector, actual, expected)
	}
}

func (page *browser) checkContainsText(selector, expected string) {
	page.tb.Helper()
	if actual := page.readTexts(selector); !strings.Contains(strings.Join(actual, "\n"), expected) {
		page.tb.Errorf("selector %s has the texts %q, expected %q among them", selector, actual, expected)
	}
}

func TestPagePresentsResponses(t *testing.T) {
	t.Parallel()
	shared := startBrowser(t)
	for name, check := range map[string]func(*programmableAPI, *browser){
		"changed quantile": checkChangedQuantile, "changed unit": checkChangedUnit, "old group": checkOldGroup,
		"time axis": checkTimeAxis, "white space": checkWhiteSpace, "largest group": checkLargestGroup,
		"numeric order": checkNumericOrder, "warning text": checkWarningText, "shared span ID": checkSharedSpanID,
		"ranked quantile": checkRankedQuantile, "stopped server": checkStoppedServer, "folded trace": checkFoldedTrace,
		"repeated trace ID": checkRepeatedTraceID, "token scope": checkTokenScope, "rule list": checkRuleListRefresh,
		"earlier interval": checkEarlierInterval, "unsettled window": checkUnsettledWindow, "usage": checkUsageView,
		"deepest error": checkDeepestError, "partial search": checkPartialSearch, "estimated errors": checkEstimatedErrors,
		"large pipeline": checkLargePipeline, "repeated problems": checkRepeatedProblems, "changed rules": checkChangedRules,
		"view state": checkViewState, "phone chart": checkPhoneChart, "large graph": checkLargeGraph, "costly error query": checkCostlyErrorQuery,
		"service named nil": checkServiceNamedNil, "search input": checkSearchInput, "numeric suggestions": checkNumericSuggestions,
		"unknown trace route": checkUnknownTraceRoute, "team token": checkTeamToken,
	} {
		t.Run(name, func(t *testing.T) { check(startProgrammableAPI(t), &browser{tb: t, ctx: shared.ctx}) })
	}
}

// checkEarlierInterval expects a refresh to fetch the running window of a replaced version, although it had no row.
func checkEarlierInterval(mock *programmableAPI, page *browser) {
	const windowStart = mockTime - mockTime%86400
	mock.setDurationVersions()
	mock.setRules(3, api.Rule{Name: "a", Version: "new", IntervalSeconds: 10})
	// Set 1 had the daily version, and has ended before that window. The page must not need any set but the newest.
	mock.setText("/rules/1", http.StatusNotFound, "rule set 1 is not needed")
	mock.setHandler("/rules", func(writer http.ResponseWriter, request *http.Request) {
		status := api.RulesStatus{RuleSets: []api.RuleSet{{Number: 1, ActiveUntil: windowStart + 10}, {Number: 3}}}
		if request.FormValue("rule") == "a" {
			status.UnsealedStart = windowStart
		}
		writeLines(writer, status)
	})
	mock.setResponse("/results")
	mock.openView(page, "rule?name=a&range=86400")
	row := newResult("daily", "1", mockTime-windowStart)
	row.RuleVersion, row.State = "old", api.StatePartial
	mock.setResults(row)
	page.waitForText("tbody", "daily")
}

func checkChangedQuantile(mock *programmableAPI, page *browser) {
	earlier, current := newResult("x", "", 10), newResult("x", "", 0)
	earlier.RuleVersion, earlier.Quantiles = "old", map[string]string{"0.99": "99000000"}
	current.Quantiles = map[string]string{"0.5": "50000000", "0.95": "95000000"}
	mock.setDurationVersions()
	mock.openResults(page, earlier, current)
	page.checkTexts("td:nth-child(-n+2)", "x (version new) p95", "95 ms", "x (version old)", "99 ms")
	page.checkElementCount("circle", 2, 2)
}

func checkChangedUnit(mock *programmableAPI, page *browser) {
	histogram, quantile := newResult("x", "", 10), newResult("x", "", 0)
	histogram.RuleVersion, histogram.Buckets = "old", []uint64{1}
	quantile.Quantiles = map[string]string{"0.99": "99000000"}
	mock.setDurationVersions()
	mock.openResults(page, histogram, quantile)
	page.checkTexts("h2:has(+ div > .chart)", "Duration", "Span count of the histogram")
	page.checkContainsText(".chart text", "100 ms")
}

func checkOldGroup(mock *programmableAPI, page *browser) {
	mock.openResults(page, newResult("recovered", "500", 580), newResult("failing", "3", 0))
	page.checkTexts("td:nth-child(1)", "failing", "recovered")
	page.checkTexts("td:nth-child(4)", "08:00:00", "07:50:20 old ended 10 min ago")
}

func checkUnsettledWindow(mock *programmableAPI, page *browser) {
	rows := []api.Result{newResult("failing", "20", 0), newResult("quiet", "5", 0), newResult("failing", "2", -10), newResult("new", "1", -10)}
	rows[2].State, rows[3].State = api.StatePartial, api.StatePartial
	mock.openResults(page, rows...)
	page.checkTexts("td:nth-child(1)", "failing", "quiet", "new")
	page.checkTexts("td:nth-child(2)", "20", "5", "1")
}

func checkTimeAxis(mock *programmableAPI, page *browser) {
	mock.openResults(page, newResult("x", "1", 960))
	page.checkTexts(".chart text[text-anchor=middle]", "07:10", "07:20", "07:30", "07:40", "07:50", "08:00")
}

func checkWhiteSpace(mock *programmableAPI, page *browser) {
	var rows []api.Result
	for _, label := range []string{"a b", "a b ", "a\tb", "a\u00a0b", `"a b "`, ""} {
		rows = append(rows, newResult(label, "1", 0))
	}
	mock.openResults(page, rows...)
	page.checkTexts("td:nth-child(1)", "a b", `"a b "`, `"a\tb"`, `"a\u{a0}b"`, `"\"a b \""`, `""`)
}

func checkLargestGroup(mock *programmableAPI, page *browser) {
	var rows []api.Result
	for index := range 1201 {
		rows = append(rows, newResult(fmt.Sprint("group-", index), fmt.Sprint(index), 0))
	}
	mock.openResults(page, rows...)
	page.checkTexts("tr:first-child td:first-child", "group-1200")
}

func checkNumericOrder(mock *programmableAPI, page *browser) {
	var rows []api.Result
	for _, value := range []string{"NaN", "-Inf", "9007199254740992", "9007199254740993", "-1.5", "+Inf"} {
		rows = append(rows, newResult(value, value, 0))
	}
	mock.openResults(page, rows...)
	page.clickElement("th:nth-child(2) button")
	page.checkTexts("td:nth-child(2)", "+Inf", "9007199254740993", "9007199254740992", "-1.5", "-Inf", "NaN")
}

func checkWarningText(mock *programmableAPI, page *browser) {
	const text = `rule "a" is suspended: zu groß 😀 \u00e9`
	mock.setHandler("/results", func(writer http.ResponseWriter, _ *http.Request) {
		addWarning(writer, "suspension", text, mockTime)
	})
	mock.openView(page, "rule?name=a")
	page.checkTexts("main .notice li", text)
}

func checkRankedQuantile(mock *programmableAPI, page *browser) {
	mock.setHandler("/results", func(writer http.ResponseWriter, request *http.Request) {
		writeLines(writer, newResult("ranked by "+request.FormValue("quantile"), "1", 0))
	})
	mock.openView(page, "rule?name=a")
	page.checkTexts("td:first-child", "ranked by 1")
	mock.openView(page, "rule?name=a&quantile=0.5")
	page.checkTexts("td:first-child", "ranked by 0.5")
}

func checkSharedSpanID(mock *programmableAPI, page *browser) {
	mock.setTrace(api.TraceComplete, `{"name": "root", "spanId": "01"}`,
		`{"name": "client", "spanId": "02", "parentSpanId": "01", "kind": 3}`,
		`{"name": "sibling", "spanId": "04", "parentSpanId": "01"}`,
		`{"name": "server", "spanId": "02", "parentSpanId": "01", "kind": 2}`,
		`{"name": "child", "spanId": "03", "parentSpanId": "02"}`)
	mock.openView(page, "trace?id=01")
	page.waitForText(".span-label", "root")
	page.checkTexts(".span-label",
		"(no service) root", "(no service) client", "(no service) server", "(no service) child", "(no service) sibling")
}

func checkStoppedServer(mock *programmableAPI, page *browser) {
	mock.setResponse("/windows")
	mock.openView(page, "overview")
	page.waitForText("main .notice", mockProblem)
	mock.server.Close()
	page.waitForText("[aria-label=Cluster]", "unknown")
	page.waitForText("#error", "out of date")
	page.checkContainsText("#error", "UTC. The server is unreachable")
	page.checkTexts("main .notice li, [aria-label='Sealed before']")
}

func checkFoldedTrace(mock *programmableAPI, page *browser) {
	mock.setTrace(api.TracePending, `{"spanId": "01"}`)
	mock.openView(page, "trace?id=01")
	mock.setText("/traces/01", http.StatusNotFound, "trace 01 is not stored: no keep-exception applies")
	page.waitForText("body", "no keep-exception applies")
	page.checkContainsText(".trace-summary", "not stored no keep-exception applies")
	page.checkTexts("#error:not(:empty), .span-row, main .notice li")
}

func checkRepeatedTraceID(mock *programmableAPI, page *browser) {
	mock.setTrace(api.TraceComplete, `{"spanId": "01"}`)
	mock.openView(page, "trace?id=01")
	mock.setTrace(api.TraceComplete, `{"spanId": "01"}`, `{"spanId": "02"}`)
	page.sendKeys("#trace-form input", "01"+kb.Enter)
	page.waitForText(".trace-summary", "2 stored")
}

func checkTokenScope(mock *programmableAPI, page *browser) {
	mock.setHandler("/traces/01", func(writer http.ResponseWriter, request *http.Request) {
		statusCodes := map[string]int{
			"": http.StatusUnauthorized, "Bearer ingest": http.StatusForbidden, "Bearer read": http.StatusNotFound,
		}
		http.Error(writer, "trace 01 is not stored: it has expired", statusCodes[request.Header.Get("Authorization")])
	})
	page.openURL(mock.server.URL + "/#trace?id=01")
	page.sendKeys("dialog[open] input:invalid", "ingest"+kb.Enter)
	page.sendKeys("dialog[open] input:invalid", "read"+kb.Enter)
	page.waitForText(".trace-summary", "not stored it has expired")
}

func checkTeamToken(mock *programmableAPI, page *browser) {
	mock.setResponse("/status", api.Status{Teams: []string{"shop"}, ClusterTime: mockTime, WindowSeconds: 10, Problems: []string{}, Nodes: []api.Node{}})
	mock.setText("/windows", http.StatusForbidden, "permission denied")
	mock.setText("/pipeline", http.StatusForbidden, "permission denied")
	mock.setText("/rules/history", http.StatusOK, "")
	for route, expected := range map[string]string{
		"overview": "Sealed before", "rollout": "Rule sets", "windows": "reads only its teams", "pipeline": "reads only its teams",
	} {
		page.openURL("about:blank")
		mock.openView(page, route)
		page.waitForText("main", expected)
		page.checkTexts("#error:not(:empty), dialog[open]")
		if count := page.evaluateNumber(`[...document.querySelectorAll(".cluster-only")].filter((element) => element.checkVisibility()).length`); count != 0 {
			page.tb.Errorf("view %s shows %v elements about the cluster, expected 0", route, count)
		}
	}
}

func checkRuleListRefresh(mock *programmableAPI, page *browser) {
	mock.setText("/usage", http.StatusOK, `{"rules": [{"rule": "a", "rule_version": "new"}], "teams": []}`)
	mock.openView(page, "rules")
	mock.setText("/usage", http.StatusInternalServerError, "the usage was requested again")
	mock.setRules(2, api.Rule{Name: "added", Version: "other"})
	page.waitForText("[aria-label='By rule'] tbody", "added")
	page.checkTexts("#error:not(:empty)")
}

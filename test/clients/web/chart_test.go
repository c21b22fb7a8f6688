package web

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/server/webui"
)

const (
	mockTime    = 1800000000
	mockProblem = "worker-1: does not answer"
	mockRules   = `groups: [{name: a, rules: [{record: calls, expr: '{} | rate() by (span.source, span.destination)'}]}]`
)

// chartAPI is a cluster with one rule, whose windows of 10 s each have rejected spans.
// Unless it is stalled, it seals one window per status request.
type chartAPI struct {
	groups                []map[string]string
	sealedWindowCount     atomic.Int64
	isStalled, hasOpenRow atomic.Bool
}

func writeLines[Row any](writer http.ResponseWriter, rows ...Row) {
	for _, row := range rows {
		_ = json.NewEncoder(writer).Encode(row) // The page may have aborted the request.
	}
}

func (mock *chartAPI) serveStatus(writer http.ResponseWriter, _ *http.Request) {
	status := api.Status{ClusterTime: mockTime + 300, WindowSeconds: 10, Problems: []string{}, Nodes: []api.Node{}}
	if mock.isStalled.Load() {
		status.Problems = []string{mockProblem}
	} else {
		mock.sealedWindowCount.Add(1)
	}
	status.SealedBefore = mockTime + 10*mock.sealedWindowCount.Load()
	writeLines(writer, status)
}

func (mock *chartAPI) serveResults(writer http.ResponseWriter, request *http.Request, version string) {
	readInteger := func(name string) int64 {
		value, _ := strconv.ParseInt(request.FormValue(name), 10, 64) // An absent parameter gives 0.
		return value
	}
	windowStart := readInteger("start")
	if end := readInteger("end"); end > 0 {
		windowStart = end - 10
		addWarning(writer, "rejection", fmt.Sprintf("spans of second %d were rejected", windowStart-mockTime), windowStart)
	} else if mock.isStalled.Load() {
		addWarning(writer, "stall", "results are stalled", windowStart)
		if !mock.hasOpenRow.Load() {
			http.Error(writer, "results are stalled", http.StatusServiceUnavailable)
			return
		}
	}
	for _, group := range mock.groups[:min(len(mock.groups), int(readInteger("top")+readInteger("newest")))] {
		writeLines(writer, api.Result{
			RuleVersion: version, WindowStart: windowStart, State: api.StateSealed, Group: group, Count: 1, Value: "1",
		})
	}
}

func addWarning(writer http.ResponseWriter, cause, text string, start int64) {
	api.AddWarningHeader(writer.Header(), text)
	writer.Header().Add("Spanfold-Warning", fmt.Sprintf(`{"cause":%q,"start":%d}`, cause, start))
}

func (mock *chartAPI) startServer(t *testing.T) (url string) {
	ruleList, err := rules.Parse([]api.RuleFile{{Name: "rules.yaml", Content: mockRules}}, 10)
	requireNoError(t, err)
	set, mux := api.RuleSet{Number: 1, Rules: []api.Rule{*rules.FormatRule(ruleList[0])}}, http.NewServeMux()
	var windows []any
	for index := range int64(30) {
		row := api.Window{WindowStart: mockTime + 10*index, State: api.StatePartial, Settled: index == 0}
		if row.Audit.RawByReason = map[string]uint64{}; row.Settled {
			row.Audit.Unique, row.Audit.Folded = 50, 50
		}
		windows = append(windows, row)
	}
	for path, rows := range map[string][]any{
		"/rules": {map[string]any{"rule_sets": []any{set}}}, "/rules/1": {set}, "/windows": windows,
	} {
		mux.HandleFunc(api.PathPrefix+path, func(writer http.ResponseWriter, _ *http.Request) { writeLines(writer, rows...) })
	}
	mux.HandleFunc("/", webui.ServeFile)
	mux.HandleFunc(api.PathPrefix+"/status", mock.serveStatus)
	mux.HandleFunc(api.PathPrefix+"/results", func(writer http.ResponseWriter, request *http.Request) {
		mock.serveResults(writer, request, set.Rules[0].Version)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func TestChartsDescribeTheirData(t *testing.T) {
	t.Parallel()
	shared := startBrowser(t)
	for name, check := range map[string]func(*chartAPI, *testing.T, *browser){
		"group labels": (*chartAPI).checkGroupLabels, "group limit": (*chartAPI).checkGroupLimit,
		"unsettled windows": (*chartAPI).checkUnsettledWindows, "cause of a stall": (*chartAPI).checkStallCause,
		"repeated warning": (*chartAPI).checkRepeatedWarning,
	} {
		mock := &chartAPI{groups: []map[string]string{
			{"span.source": "us", "span.destination": "asia"}, {"span.source": "eu"}, {"span.destination": "eu"},
		}}
		t.Run(name, func(t *testing.T) { check(mock, t, &browser{tb: t, ctx: shared.ctx}) })
	}
}

func (mock *chartAPI) openChart(t *testing.T, page *browser) {
	page.openURL(mock.startServer(t) + "/#rule?name=calls")
	page.waitForText("tbody", "asia")
}

func (mock *chartAPI) checkGroupLabels(t *testing.T, page *browser) {
	mock.openChart(t, page)
	expected := []string{`span.source="us" · span.destination="asia"`, `span.source="eu"`, `span.destination="eu"`}
	if actual := page.readTexts("tbody .legend-entry"); !slices.Equal(actual, expected) {
		t.Errorf("the groups are %q, expected %q", actual, expected)
	}
	page.checkElementCount("[aria-label^=Newest] p:not([hidden])", 0, 0)
}

func (mock *chartAPI) checkGroupLimit(t *testing.T, page *browser) {
	for index := range 1200 {
		mock.groups = append(mock.groups, map[string]string{"span.source": fmt.Sprint(index)})
	}
	mock.openChart(t, page)
	page.checkElementCount("[aria-label^=Newest] p:not([hidden])", 1, 1)
}

func (mock *chartAPI) checkUnsettledWindows(t *testing.T, page *browser) {
	mock.isStalled.Store(true)
	page.openURL(mock.startServer(t))
	page.waitForText("[aria-label=Throughput]", "5 spans/s")
	page.checkElementCount(".bar .unknown", 29, 29)
	page.saveScreenshot("stall")
	page.waitForText("[aria-label=Throughput]", "ended 4.83 min ago")
}

func (mock *chartAPI) checkStallCause(t *testing.T, page *browser) {
	mock.openChart(t, page)
	mock.isStalled.Store(true)
	page.waitForText("#error", "results are stalled")
	for range 2 { // First without an open row, which fails the request, and then with one.
		if actual := page.readTexts("main .notice li"); !slices.Contains(actual, "Cluster problem: "+mockProblem) {
			t.Errorf("the warnings are %q, expected %q among them", actual, mockProblem)
		}
		mock.hasOpenRow.Store(true)
		mock.openChart(t, page)
	}
}

func (mock *chartAPI) checkRepeatedWarning(t *testing.T, page *browser) {
	mock.openChart(t, page)
	page.waitForText("main .notice li", "spans of second 0 were rejected")
	page.checkElementCount("main .notice li", 1, 1)
}

package web

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

func TestPageShowsRunningCluster(t *testing.T) {
	t.Parallel()
	page, test := startBrowser(t), startFixture(t)
	runSubtest := func(name string, check func(*testing.T, *browser)) {
		t.Run(name, func(t *testing.T) { check(t, &browser{tb: t, ctx: page.ctx}) })
	}
	firstWindow := time.Now().Truncate(2 * window).Add(window) // It ends with a window of every rule.
	test.sendMarkupTrace(t, firstWindow)
	test.sendCyclicTrace(t, firstWindow)
	test.sendChartSpans(t, firstWindow)
	test.sendSpans(t, "shop", func(spans ptrace.SpanSlice) { appendSpan(spans, lateErrorTraceID, 1, 0, firstWindow, time.Second) })
	test.sendLargeTrace(t, largeTraceID, 100000, firstWindow.Add(time.Minute))

	runSubtest("security policy", test.checkSecurityPolicy)
	runSubtest("token", test.checkTokenPrompt)
	runSubtest("rollout", test.checkRollout)
	runSubtest("600 collectors", test.checkLargeRollout)
	runSubtest("large trace", test.checkLargeTrace)

	// The large trace is stored, so the earlier root span of this trace has been folded.
	test.sendSpans(t, "shop", func(spans ptrace.SpanSlice) {
		appendSpan(spans, lateErrorTraceID, 2, 1, time.Now().Add(time.Minute), time.Second).Status().SetCode(ptrace.StatusCodeError)
	})
	runSubtest("pending trace", test.checkPendingTrace)
	waitUntil(t, func() error {
		status, err := test.client.GetStatus(t.Context())
		if err == nil && status.SealedBefore <= firstWindow.Unix() {
			return fmt.Errorf("window %d waits for %q", firstWindow.Unix(), status.WaitingFor)
		}
		return err
	})
	runSubtest("windows", func(_ *testing.T, page *browser) { test.checkWindows(page, firstWindow) })
	runSubtest("overview", test.checkOverview)
	runSubtest("usage endpoint", test.checkUsageEndpoint)
	runSubtest("rules", test.checkRules)
	runSubtest("chart", test.checkChart)
	runSubtest("newest points", test.checkNewestPoints)
	runSubtest("exemplar", test.checkExemplar)
	runSubtest("cyclic trace", test.checkCyclicTrace)
	runSubtest("invalid input", test.checkInvalidInput)
	runSubtest("incomplete trace", test.checkIncompleteTrace)
	runSubtest("suspension", test.checkSuspension)
	runSubtest("earlier version", test.checkEarlierVersion)
	runSubtest("node failure", test.checkNodeFailure)
}

func (test *fixture) checkSecurityPolicy(t *testing.T, _ *browser) {
	response, err := http.Get(test.url)
	requireNoError(t, err)
	defer response.Body.Close()
	if policy := response.Header.Get("Content-Security-Policy"); !strings.HasPrefix(policy, "default-src 'none'") || strings.Contains(policy, "unsafe") {
		t.Errorf("Content-Security-Policy is %q, expected default-src 'none' and no unsafe source", policy)
	}
}

// startProxy returns the URL of a reverse proxy that serves the cluster under a path prefix.
// It forwards each request for which intercept returns false.
func (test *fixture) startProxy(t *testing.T, intercept func(http.ResponseWriter, *http.Request) bool) string {
	target, err := url.Parse(test.url)
	requireNoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.StripPrefix("/prefix", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !intercept(writer, request) {
			proxy.ServeHTTP(writer, request)
		}
	})))
	t.Cleanup(server.Close)
	return server.URL + "/prefix"
}

func (test *fixture) checkTokenPrompt(t *testing.T, page *browser) {
	proxyURL := test.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		isRefused := strings.HasPrefix(request.URL.Path, api.PathPrefix) && request.Header.Get("Authorization") != "Bearer correct"
		if isRefused {
			writer.WriteHeader(http.StatusUnauthorized)
		}
		return isRefused
	})
	page.openURL(proxyURL + "/#rollout")
	page.sendKeys("dialog[open] input:invalid", "incorrect"+kb.Enter)
	page.sendKeys("dialog[open] input:invalid", "correct"+kb.Enter)
	page.waitForText(".statistic", "2 of 2 collectors hold rule set 1")
	page.openURL(proxyURL + "/#overview")
	page.waitForText("tr", "collector-0")
}

func (test *fixture) checkRollout(t *testing.T, page *browser) {
	config := workload.NewDefaultConfig()
	files := workload.FormatRuleFiles(config, workload.GenerateRules(config), window)
	_, err := test.client.ApplyRules(t.Context(), api.ApplyRequest{Files: files, ActivateAfterSeconds: new(int64(900))})
	requireNoError(t, err)
	page.openURL(test.url + "/#rollout")
	page.waitForText(".statistic", "1 of 2 collectors hold rule set 2")
	page.waitForText("[aria-label=Collectors] tbody", "collector-1 outdated – 1 collector-0 current – 2")
	page.waitForText("[aria-label='Rule sets'] tr", "2 * 1,404")
	page.waitForText("[aria-label='Changed rules']", "Rule set 2: 1,400 added")
	page.followLink("[aria-label='Rule sets'] tr:last-child a")
	page.waitForText("[aria-label='Changed rules']", "Rule set 1: 4 added * route:latency added sales + { kind = server }")
}

// checkLargeRollout replaces the status response, because 600 processes do not fit on a test machine.
func (test *fixture) checkLargeRollout(t *testing.T, page *browser) {
	var status api.Status
	for index := range 600 {
		status.Nodes = append(status.Nodes, api.Node{ID: fmt.Sprint("collector-", index), Roles: []string{"collector"}, Live: index != 300, RuleSet: int64(1 + min(index%3, 1))})
	}
	page.openURL(test.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		return request.URL.Path == api.PathPrefix+"/status" && json.NewEncoder(writer).Encode(status) == nil
	}) + "/#rollout")
	page.waitForText(".statistic", "400 of 600 collectors hold rule set 2")
	page.checkElementCount(".collector-grid [data-state=outdated]", 199, 199)
	page.saveScreenshot("rollout")
	page.sendKeys("[aria-label=Collectors] input", "down")
	page.waitForText("[aria-label=Collectors]", "1–1 of 1 * collector-300 down")
}

func (test *fixture) checkWindows(page *browser, firstWindow time.Time) {
	page.openURL(test.url)
	page.clickElement("nav a[href='#windows']")
	closeTime := firstWindow.Add(chartWindowCount*window + 15*time.Second)
	page.waitForText("tr", "partial * lateness: the window accepts spans until "+closeTime.UTC().Format(time.TimeOnly))
	page.saveScreenshot("windows")
	page.sendKeys("main input", "sealed")
	page.waitForText("tr", firstWindow.UTC().Format(time.DateTime)+" sealed 1 18 13 5 * 0 error 5")
}

func (test *fixture) checkOverview(_ *testing.T, page *browser) {
	page.openURL(test.url)
	page.waitForText("[aria-label=Cluster]", "healthy 4 of 4 nodes live, redundant")
	page.waitForText("[aria-label=Throughput]", "2.4 spans/s")
	page.waitForText(".bar:not(.partial) title", "(sealed) folded 13 raw: error 5")
	page.waitForText(".legend-entry", "raw: error *%")
}

func (test *fixture) checkNodeFailure(t *testing.T, page *browser) {
	requireNoError(t, test.cluster.StopNode("collector-1", syscall.SIGKILL))
	page.openURL(test.url)
	page.waitForText("[aria-label=Nodes] tbody tr:first-child", "collector-1 down")
	page.waitForText("[aria-label=Cluster]", "degraded 3 of 4 nodes live, not redundant")
	page.waitForText(".notice", "collector-1: does not answer")
	page.saveScreenshot("degraded")
}

func (test *fixture) checkInvalidInput(_ *testing.T, page *browser) {
	page.openURL(test.url)
	page.sendKeys("#trace-form input", "<b>xyz"+kb.Enter)
	page.waitForText("#error", "<b>xyz*(HTTP 400)")
	page.openURL(test.formatTraceURL(absentTraceID))
	page.waitForText(".trace-summary", "not stored the cluster has not seen it*spans acknowledged since 20*Z are not visible yet")
	page.checkTexts("#error:not(:empty)")
	page.openURL(test.url + "/#rule?name=absent")
	page.waitForText("main", `has no rule "absent"`)
	page.openURL(test.url + "/#absent")
	page.waitForText("#error", `The view "absent" does not exist`)
}

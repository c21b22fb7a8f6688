package web

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/localcluster"
)

const (
	errorServicesSelector = "[aria-label='Services with errors']"
	graphSelector         = "[aria-label='Service graph']"
	failingService        = `pay\"ments ` + markup
)

// sendCalls sends a healthy and a failed trace, in which shop calls failingService.
func (test *fixture) sendCalls(tb testing.TB, number int) {
	end := time.Now()
	for spanID, service := range map[int]string{1: "shop", 2: "shop", 3: failingService} {
		test.sendSpans(tb, service, func(spans ptrace.SpanSlice) {
			for _, code := range []ptrace.StatusCode{ptrace.StatusCodeOk, ptrace.StatusCodeError} {
				span := appendSpan(spans, formatCallID(code, number), spanID, spanID-1, end, time.Second/time.Duration(spanID))
				span.SetKind([]ptrace.SpanKind{ptrace.SpanKindClient, ptrace.SpanKindServer}[spanID%2])
				span.Status().SetCode(code)
				span.Attributes().PutStr("customer.tier", "gold")
			}
		})
	}
}

func formatCallID(code ptrace.StatusCode, number int) pcommon.TraceID {
	return pcommon.TraceID{byte(code), byte(number >> 8), byte(number)}
}

// repeatUntilCleanup calls run in a goroutine until the test ends.
func repeatUntilCleanup(t *testing.T, run func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for ctx.Err() == nil {
			run()
		}
	})
	t.Cleanup(func() {
		cancel()
		group.Wait()
	})
}

func TestPageLeadsFromErrorsToCause(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	test := startFixtureWithOptions(t, localcluster.Options{
		CollectorCount: 1, WorkerCount: 3, RulesPath: repositoryRoot + "/examples/tempo.yaml",
		NodeArguments: []string{"--window=30s", "--flush-interval=3s", "--partitions=3", "--sample-ratio=0"},
	})
	// The overview shows only recent spans, so each attempt sends some.
	page.openURL(test.url)
	callCount := 0
	waitUntil(t, func() error {
		test.sendCalls(t, callCount)
		callCount++
		errorText, graphText := page.readTexts(errorServicesSelector)[0], page.readTexts(graphSelector)[0]
		if !strings.Contains(errorText, failingService) || !strings.Contains(graphText, "shop → "+failingService) || !strings.Contains(graphText, "50%") {
			time.Sleep(time.Second)
			return fmt.Errorf("the cards are %q and %q, expected the failing service in both", errorText, graphText)
		}
		return nil
	})
	page.checkElementCount(".graph .node.bad", 2, 2)
	page.checkElementCount("main img, main b", 0, 0)
	page.checkPhoneLayout("graph")

	page.followLink(errorServicesSelector + " a[href*=ments]")
	page.waitForSearchResult("shop *operation-1 operation-3")
	page.followLink("[aria-label=Traces] td a")
	page.waitForText(selectedSpanSelector, failingService+" operation-3 error")
	page.checkPhoneLayout("error-trace")

	test.checkSuggestions(page)
	page.sendKeys("#trace-form input", "traceparent: 00-"+formatCallID(ptrace.StatusCodeOk, 0).String()+"-0000000000000001-01"+kb.Enter)
	page.waitForText("main", "not stored * This is normal for a healthy trace")
	page.checkTexts("#error:not(:empty)")
	test.checkPausedWorker(t, page)
}

func (test *fixture) checkSuggestions(page *browser) {
	// The scan for suggestions has a timeout, after which only a further input repeats it.
	const retryExpression = `document.querySelector(".suggestions span:only-child") && document.querySelector("textarea").click(), 0`
	page.openURL(test.url + "/#search")
	page.sendKeys("textarea", "{ status = error && tier")
	page.repeatUntilText(retryExpression, ".suggestions button:first-child", "span.customer.tier")
	page.followLink(".suggestions button")
	page.repeatUntilText(retryExpression, ".suggestions button:first-child", `"gold"`)
	page.checkPhoneLayout("suggestions")
	page.followLink(".suggestions button")
	page.followLink(".search-form button")
	page.waitForSearchResult("shop *operation-1")
	if page.evaluateNumber(`Number(document.querySelector("textarea").value === '{ status = error && span.customer.tier = "gold" }')`) != 1 {
		page.tb.Errorf("the query is %q, expected both suggestions in it", page.readTexts("textarea"))
	}
	page.openURL(test.url + "/#search?q={ status = }")
	page.repeatUntilText(resubmitExpression, "#error", "(HTTP 400)")
}

// checkPausedWorker stops a worker for 97% of the time. It selects one that neither coordinates nor serves the page.
func (test *fixture) checkPausedWorker(t *testing.T, page *browser) {
	page.openURL(test.url + "/#pipeline")
	page.waitForText("[aria-label='Delay of each step'] tbody", "flush * decide * merge * store")
	page.waitForText("[aria-label='Worker CPU']", "% spare")
	var id string
	var pid int
	waitUntil(t, func() error {
		status, err := test.client.GetStatus(t.Context())
		for _, node := range status.Nodes {
			if node.Live && node.ID != status.Coordinator && (node.ID == "worker-1" || node.ID == "worker-2") {
				id, pid = node.ID, node.PID
				return nil
			}
		}
		return errors.Join(err, errors.New("no such worker is live"))
	})
	repeatUntilCleanup(t, func() {
		stopErr := syscall.Kill(pid, syscall.SIGSTOP)
		time.Sleep(485 * time.Millisecond)
		if err := errors.Join(stopErr, syscall.Kill(pid, syscall.SIGCONT)); err != nil {
			t.Errorf("signal %s: %v", id, err)
		}
		time.Sleep(15 * time.Millisecond)
	})
	// On a busy machine, so little CPU time can also make it miss its heartbeats.
	waitUntil(t, func() error {
		rows := strings.Join(page.readTexts("[aria-label='Workers, slowest first'] tbody tr"), "\n")
		if !strings.Contains(rows, id+" paused ≥") && !strings.Contains(rows, id+" down") {
			return fmt.Errorf("the workers are %q, expected %s to be paused or down", rows, id)
		}
		return nil
	})
	page.checkPhoneLayout("paused")
	page.openURL(test.url)
	page.waitForText("main", id+": * degraded")
	page.saveScreenshot("paused-overview")
}

// Package web tests the web page and docs/getting-started.md in Chromium.
package web

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

const waitTimeout = 4 * time.Minute

var screenshotDirectory = flag.String("screenshot-directory", "", "Directory in which to save a screenshot of each view.")

var requireNoError = clustertest.RequireNoError

var waitUntil = clustertest.Waiter{Timeout: waitTimeout}.WaitUntil

// browser is one Chromium process with one tab. Its methods fail the test on an error.
type browser struct {
	tb  testing.TB
	ctx context.Context
}

// startBrowser fails the test on any uncaught exception or Content-Security-Policy violation.
// chromedp adds --no-sandbox only when it runs as root.
func startBrowser(tb testing.TB) *browser {
	tb.Helper()
	options := slices.Concat(chromedp.DefaultExecAllocatorOptions[:], []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(clustertest.FindProgram(tb, "chromium")), chromedp.StartTimeout(waitTimeout), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.Flag("no-proxy-server", true),
	})
	allocatorContext, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(allocatorContext)
	messages := chromedp.Console(ctx)
	var consoleReader sync.WaitGroup
	consoleReader.Go(func() {
		for message, err := range messages {
			if err != nil {
				return
			}
			// Network messages report the error responses that the tests provoke.
			if message.Exception != nil || (message.Type == "error" && message.Source != "network") {
				tb.Errorf("browser console: %s:%d: %s", message.URL, message.Line, message.Text)
			}
		}
	})
	tb.Cleanup(func() {
		closeTab()
		stopBrowser()
		consoleReader.Wait()
	})
	requireNoError(tb, chromedp.Do(ctx, chromedp.EmulateViewport(1280, 780)))
	return &browser{tb: tb, ctx: ctx}
}

func (page *browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	page.tb.Helper()
	ctx, cancel := context.WithTimeout(page.ctx, waitTimeout)
	defer cancel()
	requireNoError(page.tb, chromedp.Do(ctx, actions...))
}

// openURL loads a new document, even if url differs from the current URL only in its fragment.
func (page *browser) openURL(url string) {
	page.tb.Helper()
	page.runActions(chromedp.Navigate("about:blank"), chromedp.Navigate(url))
}

func (page *browser) clickElement(selector string) {
	page.tb.Helper()
	page.runActions(chromedp.Click(chromedp.CSS(selector)))
}

func (page *browser) sendKeys(selector, keys string) {
	page.tb.Helper()
	page.runActions(chromedp.SendKeys(chromedp.CSS(selector), keys))
}

// readTexts returns the text of each element that selector matches, with white space collapsed.
func (page *browser) readTexts(selector string) []string {
	page.tb.Helper()
	script := fmt.Sprintf(`[...document.querySelectorAll(%q)].map((element) => (element.innerText ?? element.textContent).replace(/\s+/g, " ").trim())`, selector)
	texts, err := chromedp.Run(page.ctx, chromedp.Evaluate[[]string](script))
	requireNoError(page.tb, err)
	return texts
}

// waitForText waits until an element that selector matches contains expected, in which * matches any text.
func (page *browser) waitForText(selector, expected string) {
	page.tb.Helper()
	page.repeatUntilText("", selector, expected)
}

// resubmitExpression submits a search again, once its load has ended.
const resubmitExpression = `document.querySelector("main[aria-busy=false] .search-form")?.requestSubmit(), 0`

// waitForSearchResult submits the search again after a load without expected, which a busy cluster can cause.
func (page *browser) waitForSearchResult(expected string) {
	page.tb.Helper()
	page.repeatUntilText(resubmitExpression, "[aria-label=Traces] tbody", expected)
}

// repeatUntilText is waitForText, which regularly evaluates retryExpression unless that is empty.
func (page *browser) repeatUntilText(retryExpression, selector, expected string) {
	page.tb.Helper()
	const retryInterval = 5 * time.Second
	retryTime := time.Now()
	pattern := regexp.MustCompile(strings.ReplaceAll(regexp.QuoteMeta(expected), `\*`, ".*"))
	waitUntil(page.tb, func() error {
		if actual := page.readTexts(selector); !slices.ContainsFunc(actual, pattern.MatchString) {
			if retryExpression != "" && time.Since(retryTime) > retryInterval {
				retryTime = time.Now()
				page.evaluateNumber(retryExpression)
			}
			return fmt.Errorf("selector %s has the texts %q, expected %q", selector, actual, expected)
		}
		return nil
	})
}

func (page *browser) checkElementCount(selector string, minimum, maximum int) {
	page.tb.Helper()
	if actual := len(page.readTexts(selector)); actual < minimum || actual > maximum {
		page.tb.Errorf("selector %s matches %d elements, expected %d to %d", selector, actual, minimum, maximum)
	}
}

// evaluateNumber returns the value of a JavaScript expression.
func (page *browser) evaluateNumber(expression string) float64 {
	page.tb.Helper()
	value, err := chromedp.Run(page.ctx, chromedp.Evaluate[float64](expression))
	requireNoError(page.tb, err)
	return value
}

// followLink clicks the first element that selector matches in one script, so a refresh cannot replace it meanwhile.
func (page *browser) followLink(selector string) {
	page.tb.Helper()
	script := fmt.Sprintf(`Number([...document.querySelectorAll(%q)].slice(0, 1).map((element) => {
		element.focus();
		element.dispatchEvent(new MouseEvent("click", {bubbles: true, cancelable: true}));
	}).length)`, selector)
	clustertest.Waiter{Timeout: waitTimeout}.WaitUntilTrue(page.tb, selector+" exists", func() bool { return page.evaluateNumber(script) == 1 })
}

// checkPhoneLayout expects the page to fit a width of 390 pixels, with legible text in its charts.
func (page *browser) checkPhoneLayout(name string) {
	page.tb.Helper()
	page.saveScreenshot(name)
	page.runActions(chromedp.EmulateViewport(390, 1100))
	defer page.runActions(chromedp.EmulateViewport(1280, 780))
	waitUntil(page.tb, func() error {
		const script = `Math.min(1, ...[...document.querySelectorAll(".chart")].map((svg) => svg.clientWidth / svg.viewBox.baseVal.width))`
		if scale := page.evaluateNumber(script); scale < 0.9 {
			return fmt.Errorf("a chart of the view %s has the scale %g, expected at least 0.9", name, scale)
		}
		return nil
	})
	if excess := page.evaluateNumber("document.documentElement.scrollWidth - document.documentElement.clientWidth"); excess > 0 {
		page.tb.Errorf("the view %s is %g pixels wider than a phone", name, excess)
	}
	page.saveScreenshot(name + "-phone")
}

func (page *browser) saveScreenshot(name string) {
	page.tb.Helper()
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(page.ctx, chromedp.CaptureScreenshot())
		requireNoError(page.tb, err)
		requireNoError(page.tb, os.WriteFile(filepath.Join(*screenshotDirectory, "web-"+name+".png"), image, 0o644))
	}
}

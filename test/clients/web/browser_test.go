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
	pattern := regexp.MustCompile(strings.ReplaceAll(regexp.QuoteMeta(expected), `\*`, ".*"))
	waitUntil(page.tb, func() error {
		if actual := page.readTexts(selector); !slices.ContainsFunc(actual, pattern.MatchString) {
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

func (page *browser) saveScreenshot(name string) {
	page.tb.Helper()
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(page.ctx, chromedp.CaptureScreenshot())
		requireNoError(page.tb, err)
		requireNoError(page.tb, os.WriteFile(filepath.Join(*screenshotDirectory, "web-"+name+".png"), image, 0o644))
	}
}

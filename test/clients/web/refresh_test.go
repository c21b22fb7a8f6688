package web

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/server/webui"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

// mockAPI serves the page, and the status of a cluster without spans.
type mockAPI struct {
	url string
	// statusDelay and windowsDelay delay the responses to the requests that arrive from now on.
	statusDelay, windowsDelay atomic.Int64
	windowsRequestCount       atomic.Int64
	hasFailingDisk            atomic.Bool
}

func startMockAPI(t *testing.T) *mockAPI {
	mock, mux := &mockAPI{}, http.NewServeMux()
	delayResponse := func(request *http.Request, delay int64) {
		select {
		case <-time.After(time.Duration(delay)):
		case <-request.Context().Done():
		case <-t.Context().Done():
		}
	}
	mux.HandleFunc("/", webui.ServeFile)
	mux.HandleFunc(api.PathPrefix+"/windows", func(_ http.ResponseWriter, request *http.Request) {
		mock.windowsRequestCount.Add(1)
		delayResponse(request, mock.windowsDelay.Load())
	})
	mux.HandleFunc(api.PathPrefix+"/status", func(writer http.ResponseWriter, request *http.Request) {
		delayResponse(request, mock.statusDelay.Load())
		status := api.Status{
			ClusterTime: 1800000000, CopiesVerifiedAt: 1800000000 - 7200, Redundant: true, Problems: []string{},
			Storage: &api.Storage{StoredBytes: 1 << 30, CapacityBytes: 1 << 40, RequiredBytes: 3 << 30},
			Nodes:   []api.Node{{ID: "worker-0", Roles: []string{"worker"}, Live: true, DiskFreeBytes: 5 << 30}},
		}
		if mock.hasFailingDisk.Load() {
			status.Redundant, status.Nodes[0].Disk = false, api.DiskFailing
		}
		_ = json.NewEncoder(writer).Encode(status) // The page may have aborted the request.
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	mock.url = server.URL
	return mock
}

func TestOverviewNeverShowsOldHealth(t *testing.T) {
	t.Parallel()
	const cluster = "[aria-label=Cluster]"
	page, mock := startBrowser(t), startMockAPI(t)
	// Ten times this delay exceeds waitTimeout, so only a capped refresh delay passes.
	mock.windowsDelay.Store(int64(25 * time.Second))
	page.openURL(mock.url)
	page.waitForText(cluster, "healthy")
	mock.statusDelay.Store(int64(time.Hour))
	page.waitForText(cluster, "unknown")
	page.waitForText("#error", "The data below is out of date. *sent nothing for 10 s")
	page.waitForText("[aria-label=Nodes] tbody", "worker-0 unknown")

	mock.statusDelay.Store(0)
	page.waitForText(cluster, "healthy 1 of 1 nodes live, redundant, copies verified within 2 h")
	page.waitForText("[aria-label=Storage]", "1 GiB of 1 TiB; the retention needs 3 GiB")
	mock.windowsDelay.Store(int64(time.Hour))
	clustertest.Waiter{Timeout: waitTimeout}.WaitUntilTrue(t, "the windows were refreshed", func() bool {
		return mock.windowsRequestCount.Load() > 1
	})
	mock.hasFailingDisk.Store(true)
	page.waitForText(cluster, "degraded")
	page.waitForText("[aria-label=Nodes] tbody", "worker-0 live * failing 5 GiB")

	// As in a hidden tab, no refresh starts, while the wall clock advances.
	const script = `window.requestAnimationFrame = () => 0;
		const readClock = Date.now, start = readClock();
		Date.now = () => start + 10 * (readClock() - start); true`
	_, err := chromedp.Run(page.ctx, chromedp.Evaluate[bool](script))
	requireNoError(t, err)
	page.waitForText(cluster, "unknown")
}

// checkNewestPoints expects the same settled point for all routes. Their counts are equal, so /route-11
// is in the top 10 of no window, and /route-12 only in that of its additional span.
func (test *fixture) checkNewestPoints(t *testing.T, page *browser) {
	// A healthy cluster has no warning about a whole response, so the proxy adds one to that of the sealed windows.
	page.openURL(test.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		if request.URL.Query().Has("end") {
			api.AddWarningHeader(writer.Header(), markup)
		}
		return false
	}) + "/#rule?name=route:requests")
	page.waitForText("circle", "/route-12 * 3 from 3 spans")
	waitUntil(t, func() error {
		values, windows := page.readTexts("tbody td:nth-child(2)"), page.readTexts("tbody td:nth-child(4)")
		if len(values) != routeCount || len(slices.Compact(values)) != 1 || len(slices.Compact(windows)) != 1 {
			return fmt.Errorf("the rows are %q, expected %d with one window and value", page.readTexts("tr"), routeCount)
		}
		return nil
	})
	page.waitForText("main .notice li", markup)
	// The traffic continues, so every route also has a row in a window that has not settled.
	page.waitForText("circle", "not settled")
	page.checkElementCount("tbody [title*='not settled']", 0, 0)
}

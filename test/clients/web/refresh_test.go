package web

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster/clustertest"
	"github.com/spanfold/spanfold/internal/webui"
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

// checkNewestPoints expects the last window of each route, although /route-1 has displaced /route-3 from its top 10,
// and /route-2 is in the top 10 of no window.
func (test *fixture) checkNewestPoints(page *browser, firstWindow time.Time) {
	lastWindow := firstWindow.Add((chartWindowCount - 1) * window).UTC().Format(time.TimeOnly)
	page.openURL(test.url + "/#rule?name=route:latency")
	for _, expected := range []string{"/route-1 50 ms 2 ", "/route-3 30 ms 1 ", "/route-2 20 ms 1 "} {
		page.waitForText("tbody tr", expected+lastWindow)
	}
	page.checkElementCount("tbody tr", routeCount, routeCount)
	page.waitForText("main .notice li", "settled")
	page.checkElementCount("tbody [title*=settled]", routeCount, routeCount)
}
